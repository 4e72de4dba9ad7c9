package model

import (
	"os"
	"slices"
	"testing"

	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// Release 1672ed94 wrote these files from one list of 203 anchors. Those whose Node is one more than a multiple of 3 go at the first step of thinning.
func TestTheKeysOfRelease1672ed94AreRead(t *testing.T) {
	read := func(name string) []byte { return keysOf1672ed94(t, name) }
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

// W300. A region may be upgraded while its disks are full of these files.
func TestTheKeysOfRelease1672ed94AreThinned(t *testing.T) {
	thin := func(file []byte, step stitch.Thinning) []byte {
		r, err := OpenSpanIndex(int64(len(file)), inMemory(file).read)
		if err == nil {
			file, err = r.Thin(step)
		}
		if err != nil {
			t.Fatal(err)
		}
		return file
	}
	whole, want := keysOf1672ed94(t, "index"), keysOf1672ed94(t, "thinned")
	got := thin(whole, stitch.NoSpares)
	if got == nil || len(got) > len(want) || thin(got, stitch.NoSpares) != nil {
		t.Fatalf("%d of %d bytes are left, or more go at the same step. That release left %d", len(got), len(whole), len(want))
	}
	ask := stitch.Ask{Steps: keysOf1672ed94(t, "ask")}
	if r, err := OpenSpanIndex(int64(len(got)), inMemory(got).read); err != nil || !r.Lacking() || r.LacksRoots() || !slices.Equal(answerOf(t, got, ask), answerOf(t, want, ask)) {
		t.Errorf("other anchors are left than that release kept, or the file does not say which it lacks: %v", err)
	}

	// These fill several pages, and a third of them goes at each of that release's two steps.
	var w oldIndexWriter
	var all []stitch.End
	for i := range uint32(5 * oldPageAnchors) {
		trace := stitch.TraceOf(span.TraceID{byte(i >> 3), byte(i >> 11)})
		a := stitch.End{Key: stitch.KeyOf(trace.Hash, uint64(i)), Check: trace.Check(uint64(i)), Piece: i / 8, Node: i % 3, Stamp: stitch.AnchorStamp(span.Kind(i%6), int64(i)<<25)}
		w.add(a, stitch.Thinning(a.Node))
		all = append(all, a)
	}
	stitch.SortByKey(all)
	file, ask := w.thinnedFile(), stitch.AskFor(all, false)
	if firm := ThinnestBytes(file, int64(len(file))); firm/100 != int64(len(file))/300 {
		t.Errorf("%d of %d bytes are expected to stay", firm, len(file))
	}
	for step := stitch.NoSpares; step <= stitch.NoAnswered; step++ {
		file, all = thin(file, step), slices.DeleteFunc(all, func(a stitch.End) bool { return a.Node == uint32(step) })
		if !slices.Equal(answerOf(t, file, ask), all) {
			t.Errorf("step %d leaves other anchors", step)
		}
	}
	if thin(file, stitch.Thinnest) != nil {
		t.Error("the third step, which that release lacked, takes keys")
	}
}

func keysOf1672ed94(t *testing.T, name string) []byte {
	b, err := os.ReadFile("testdata/keys-1672ed94/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return b
}
