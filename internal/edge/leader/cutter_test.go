package leader

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/edge/cut"
	"tracefold/internal/edge/segment"
)

func TestLeavingOutCutsDelaysNoSeal(t *testing.T) {
	schedule := cut.Schedule{Window: 15 * time.Second, Grace: 6 * time.Second}
	at := func(second int) int64 { return int64(time.Duration(second)*time.Second + 10*time.Millisecond) }
	last, made := &cut.Cut{Time: at(150)}, []int{}
	for second := 151; second <= 165; second++ {
		if c := (&cut.Cut{Since: last.Time, Time: at(second)}); !canWait(last, schedule, c) {
			last, made = c, append(made, second-150)
		}
	}
	if want := []int{2, 3, 5, 6, 8, 10, 12, 14, 15}; !slices.Equal(made, want) {
		t.Errorf("cuts at seconds %v of the window, want %v", made, want)
	}
	if canWait(last, schedule, &cut.Cut{Since: last.Time, Time: at(166), Pushback: "the spool is full"}) {
		t.Error("push-back was put off")
	}
}

func TestOwedSegmentsAreCutAgainGraduallyOnceTheirFingerprintsAreBack(t *testing.T) {
	const size = 20 << 20
	snap := &cut.Snapshot{State: &cut.State{Base: map[segment.ID]int64{}, Doubts: map[segment.ID]cut.Doubt{}}, Cuts: []*cut.Cut{{}}}
	obs := observation{fileAway: true}
	for _, id := range []segment.ID{"a", "b", "c"} {
		snap.State.Base[id], snap.State.Doubts[id] = size, cut.Doubt{Unread: new(int64), Deferred: true}
		obs.segments = append(obs.segments, segment.State{ID: id, Length: size, Readable: size, Closed: true})
	}
	var again []uint64
	for seq := range 400 {
		obs.fileAway = seq < 299
		c := nextCut(snap, obs)
		for range c.Ranges {
			again = append(again, c.Seq)
		}
		snap.Cuts = append(snap.Cuts, c)
	}
	if want := []uint64{300, 311, 322}; !slices.Equal(again, want) {
		t.Errorf("cut again in %v, want %v", again, want)
	}
}

func TestTailThatALateCloseAddsKeepsItsAge(t *testing.T) {
	const since = int64(time.Minute)
	snap := &cut.Snapshot{
		State: &cut.State{Doubts: map[segment.ID]cut.Doubt{"a": {}}},
		Cuts:  []*cut.Cut{{Time: int64(time.Hour), Unsure: []cut.Unsure{{Segment: "a", Since: since}}}},
	}
	now := time.Now()
	for _, s := range []segment.State{{Closing: true}, {Closed: true, Length: 9, Readable: 9}} {
		s.ID, s.Current, s.Covers = "a", true, now
		obs := observation{time: snap.Last().Time + int64(cut.Every), local: now, segments: []segment.State{s}}
		snap.Cuts = append(snap.Cuts, nextCut(snap, obs))
	}
	if last := snap.Last(); len(last.Ranges) != 1 || last.Ranges[0].Since != since || len(last.Unsure) != 0 {
		t.Errorf("%+v", last)
	}
}
