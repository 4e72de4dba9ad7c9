package model_test

import (
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
)

func TestAKeyThatAFileLacksSeldomCostsARead(t *testing.T) {
	const keys, absent = 300_000, 500
	key := func(i int) stitch.Key { return stitch.Key(stitch.Mix(uint64(i+1)) >> (64 - stitch.KeyBits)) }
	anchors := make([]stitch.End, keys)
	for i := range anchors {
		anchors[i] = stitch.End{Key: key(i), Piece: uint32(i)}
	}
	file, reads := model.EncodeAnswered(anchors, nil), 0
	answered, err := model.OpenAnswered(int64(len(file)), func(offset, n int64) ([]byte, error) { reads++; return file[offset : offset+n], nil })
	if err != nil {
		t.Fatal(err)
	}
	for i := range absent {
		if found, err := answered.WithKey(key(keys + i)); err != nil || len(found) > 0 {
			t.Fatalf("a key that was not added has %v, %v", found, err)
		}
	}
	if reads > absent/20 {
		t.Errorf("%d keys took %d reads", absent, reads)
	}
	for i := range keys {
		if found, err := answered.WithKey(key(i)); err != nil || len(found) != 1 || found[0].Piece != uint32(i) {
			t.Fatalf("key %d has %v, %v", i, found, err)
		}
	}
}
