package model_test

import (
	"errors"
	"testing"

	"tracefold/internal/base/codec"
	"tracefold/internal/model"
)

func TestAChunkOfAnEarlierReleaseIsToldBeforeItIsMerged(t *testing.T) {
	for _, chunk := range tinyParts() {
		if err := model.CheckChunk(chunk); err != nil {
			t.Error(err)
		}
	}
	if err := model.CheckChunk(codec.Format{Magic: "TFMP", Version: 5}.Wrap(nil, []byte{0})); !errors.Is(err, codec.ErrVersion) {
		t.Errorf("a chunk of version 5 gives %v", err)
	}
}
