package model

import (
	"os"
	"slices"
	"testing"

	"tracefold/internal/model/stitch"
)

// Release 1672ed94 wrote these files from one list of 203 anchors. Those whose Node is one more than a multiple of 3 go at the first step of thinning.
func TestTheKeysOfRelease1672ed94AreRead(t *testing.T) {
	read := func(name string) []byte {
		b, err := os.ReadFile("testdata/keys-1672ed94/" + name)
		if err != nil {
			t.Fatal(err)
		}
		return b
	}
	answered, err := ReadAnswered(read("answered"))
	if err != nil {
		t.Fatal(err)
	}
	all, numbers, err := answered.Numbered()
	if err != nil || len(all) != 203 || slices.ContainsFunc(all, func(a stitch.End) bool { return numbers[a.Key] != a.Piece%5 }) {
		t.Fatalf("%d answered anchors, or other numbers: %v", len(all), err)
	}
	if reply, err := stitch.Decode(read("reply"), false, nil); err != nil || !slices.Equal(reply.Anchors, all) {
		t.Errorf("the reply has other anchors: %v", err)
	}
	ask := stitch.AskFor(all, false)
	if !slices.Equal(ask.Steps, read("ask")) {
		t.Error("an ask by key is not what that release's regions read")
	}
	if !slices.Equal(answerOf(t, read("index"), ask), all) {
		t.Error("the span index has other anchors")
	}
	all = slices.DeleteFunc(all, func(a stitch.End) bool { return a.Node%3 == 1 })
	for i := range all {
		all[i].Stamp = all[i].Stamp.Plain()
	}
	thinned := read("thinned")
	r, err := OpenSpanIndex(int64(len(thinned)), inMemory(thinned).read)
	if err != nil || !r.Lacking() || !slices.Equal(answerOf(t, thinned, ask), all) {
		t.Errorf("the thinned span index has other anchors, or lacks none: %v", err)
	}
}
