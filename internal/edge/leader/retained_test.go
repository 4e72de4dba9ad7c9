package leader

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/edge/position"
)

// If a model is withdrawn, its segments are read again. They also hold spans that the windows on each side have counted.
func TestAHeldModelKeepsItsNeighboursFingerprintsThoughItTookOldData(t *testing.T) {
	const window = 3600 // in seconds; an hour before it, a node went away with a segment
	seal := &position.Position{Seq: 1, Since: second(window), Time: second(window + 16), Ranges: []position.Range{
		{Segment: "old", To: 100, Since: second(5), Again: true}, {Segment: "new", To: 100}}}
	c := &commit{schedule: schedule, window: second(window), seal: seal, snap: &position.Snapshot{Positions: []*position.Position{seal}}}
	c.state.Retained = []position.Retained{c.retained()}
	for at := 0; at < 2*window; at += 10 {
		c.snap.Fingerprints = append(c.snap.Fingerprints, &position.Fingerprints{Window: second(at), Accepting: time.Duration(at+16) * time.Second})
	}
	c.seal = &position.Position{Accepting: 2 * window * time.Second}
	c.replay = []*position.Position{c.seal}
	for at, want := range map[int]bool{0: false, window / 2: true, window - 10: false, window + 10: false} {
		if slices.ContainsFunc(c.expired(), func(f *position.Fingerprints) bool { return f.Window == second(at) }) != want {
			t.Errorf("the fingerprints of second %d expire: %v", at, !want)
		}
	}
}
