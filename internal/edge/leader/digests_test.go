package leader

import (
	"testing"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
)

func TestDigestsGoAfterTwoDaysOrPastTheirOwnRoom(t *testing.T) {
	const all = 1 << 40
	for name, c := range map[string]struct {
		age           int // each minute has 100 bytes of fingerprints and 10 of digests
		crowded, room int64
		gone          int
	}{
		"under two days":                 {age: 47 * 60},
		"over two days":                  {age: 48*60 + 5, room: all, gone: 5},
		"full disks":                     {age: 100, crowded: all, room: 1000},
		"full disks and too many":        {age: 100, crowded: all, room: 970, gone: 3},
		"old fingerprints make the room": {age: 100, crowded: 84 * 100},
		"they do not make all of it":     {age: 100, crowded: 84*100 + 20, gone: 2},
	} {
		snap := remembering(c.age, 1)
		snap.Last().Crowded = c.crowded
		for _, f := range snap.Fingerprints {
			snap.Digests = append(snap.Digests, &position.Digests{Window: f.Window, Accepting: f.Accepting, File: dedup.File{Size: 10}})
		}
		if gone := len(newCommit(schedule, snap, nil, nil, nil).forgetDigests(c.room)) / 2; gone != c.gone {
			t.Errorf("%s: the digests of %d windows go, not %d", name, gone, c.gone)
		}
	}
}
