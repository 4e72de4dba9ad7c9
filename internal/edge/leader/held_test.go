package leader

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/edge/cut"
)

// If a model is withdrawn, its segments are read again. They also hold spans that the windows on each side have counted.
func TestAHeldModelKeepsItsNeighboursFingerprintsThoughItTookOldData(t *testing.T) {
	const window = 3600 // in seconds; an hour before it, a node went away with a segment
	seal := &cut.Cut{Seq: 1, Since: second(window), Time: second(window + 16), Ranges: []cut.Range{
		{Segment: "old", To: 100, Since: second(5), Again: true}, {Segment: "new", To: 100}}}
	c := &commit{schedule: schedule, window: second(window), seal: seal, snap: &cut.Snapshot{Cuts: []*cut.Cut{seal}}}
	c.state.Held = []cut.Held{c.held()}
	for at := 0; at < 2*window; at += 10 {
		c.snap.Fingerprints = append(c.snap.Fingerprints, &cut.Fingerprints{Window: second(at), Accepting: time.Duration(at+16) * time.Second})
	}
	c.seal = &cut.Cut{Accepting: 2 * window * time.Second}
	c.replay = []*cut.Cut{c.seal}
	for at, want := range map[int]bool{0: false, window / 2: true, window - 10: false, window + 10: false} {
		if slices.ContainsFunc(c.expired(), func(f *cut.Fingerprints) bool { return f.Window == second(at) }) != want {
			t.Errorf("the fingerprints of second %d expire: %v", at, !want)
		}
	}
}
