package model_test

import (
	"strings"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/tools/workload"
)

// traitBytes returns what a model's traits take. They give way before anything else.
func traitBytes(t *testing.T, m *model.Model) int64 {
	t.Helper()
	usage, err := m.Usage()
	if err != nil {
		t.Fatal(err)
	}
	var bytes float64
	for column, n := range usage {
		if strings.HasPrefix(column, "traits/") {
			bytes += n
		}
	}
	return int64(bytes)
}

func TestTraitsTakeOnlyTheRoomThatIsLeft(t *testing.T) {
	parts, sent := shards(model.Config{}, small(workload.Reference), 2)
	whole, full := finish(t, model.Config{}, model.Budget{}, parts...)
	traits := traitBytes(t, whole)
	hard := int64(len(full)) - traits/4
	m, file := finish(t, model.Config{}, model.Budget{Hard: hard}, parts...)
	checkFlags(t, m, sent)
	if kept := traitBytes(t, m); int64(len(file)) > hard || kept == 0 || kept >= traits || len(flagged(m)) > 0 {
		t.Errorf("%d bytes for a budget of %d, with %d of %d bytes of traits, and the flags %v", len(file), hard, kept, traits, flagged(m))
	}
}
