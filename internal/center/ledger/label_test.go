package ledger

import "testing"

func TestLabelsAreReadWhetherOrNotTheyAreCompressed(t *testing.T) {
	want := label{Kind: modelKind, Region: "r1", Record: Record{Hash: "h"}}
	old := format
	old.Version = 4
	for _, stored := range [][]byte{old.WrapJSON(want), want.encode()} {
		if got, err := readLabel(stored); err != nil || got.Kind != want.Kind || got.Region != want.Region || got.Record.Hash != "h" {
			t.Errorf("%q is read as %+v: %v", stored, got, err)
		}
		if _, err := readLabel(stored[:len(stored)-1]); err == nil {
			t.Errorf("%q is read without its last byte", stored)
		}
	}
}
