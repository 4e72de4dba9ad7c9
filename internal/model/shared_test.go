package model_test

import (
	"maps"
	"testing"

	"tracefold/internal/model"
)

func TestCountsThatFollowFromTheTreesAreNotShipped(t *testing.T) {
	parts, _ := shards(model.Config{}, busy, 2)
	derived, file := finish(t, model.Config{}, model.Budget{}, parts...)
	counted, without := finish(t, model.Config{}, model.Budget{NoShared: true}, parts...)
	if less, all := derived.Summary().Bytes["attributes"], counted.Summary().Bytes["attributes"]; less > all*9/10 {
		t.Errorf("attributes take %d bytes, and %d with all their counts", less, all)
	}
	if !maps.Equal(census(t, file), census(t, without)) {
		t.Error("the derived counts are not those that were counted")
	}
}
