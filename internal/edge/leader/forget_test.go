package leader

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
)

func minutes(n int) int64 { return int64(n) * int64(time.Minute) }

// remembering returns a region that has so many files of 100 bytes for each minute so far.
func remembering(age, files int) *position.Snapshot {
	now := minutes(age + 1)
	snap := &position.Snapshot{State: &position.State{Next: minutes(age)}, Positions: []*position.Position{{Time: now, Accepting: time.Duration(now)}}}
	for at := range age {
		f := position.FingerprintFile{File: dedup.File{Size: 100, Ends: dedup.Ticks{{1, 1}}, Profiles: make([]byte, dedup.BytesEach)}}
		snap.Fingerprints = append(snap.Fingerprints, &position.Fingerprints{
			Window: minutes(at), Newest: minutes(at), Accepting: time.Duration(minutes(at + 1)), Files: slices.Repeat([]position.FingerprintFile{f}, files)})
	}
	return snap
}

func TestOldFingerprintsGoOnlyAtABound(t *testing.T) {
	for name, c := range map[string]struct {
		age, files int
		crowded    int64
		gone       int
	}{
		"a day":           {age: 24 * 60, files: 3},
		"over two days":   {age: 48*60 + 5, files: 1, gone: 5},
		"too many files":  {age: mostFiles/64 + 7, files: 64, gone: 7},
		"some room lacks": {age: 100, files: 1, crowded: 250, gone: 3},
		"all room lacks":  {age: 100, files: 1, crowded: 1 << 40, gone: 100 - 16},
	} {
		snap := remembering(c.age, c.files)
		snap.Last().Crowded = c.crowded
		commit := newCommit(schedule, snap, nil, nil, nil)
		if !slices.Equal(commit.forget, snap.Fingerprints[:c.gone]) {
			t.Errorf("%s: %d windows go, not %d", name, len(commit.forget), c.gone)
		}
		if got := commit.marks.Forgotten; c.gone == 0 && !got.IsZero() || c.gone > 0 && got.UnixNano() != schedule.End(minutes(c.gone-1)) {
			t.Errorf("%s: it has forgotten up to %v", name, got)
		}
		if slim := commit.slimmed(); c.gone < c.age-16 && (slim.Window != minutes(c.gone) || slim.Files[0].Profiles != nil) {
			t.Errorf("%s: it rewrites %+v", name, slim)
		}
	}
}

func TestFingerprintsThatDataWaitsForLeaveOthersToMakeRoom(t *testing.T) {
	snap := remembering(100, 1)
	snap.Last().Crowded, snap.Last().UnknownLength = 100, []position.UnknownLength{{Since: minutes(1)}}
	if gone := newCommit(schedule, snap, nil, nil, nil).forget; len(gone) != 1 || gone[0].Window < minutes(16) {
		t.Errorf("%+v go", gone)
	}
}

func TestSpansThatAShardCouldNotLookForAreMarked(t *testing.T) {
	for _, blind := range []bool{true, false} {
		snap := remembering(2500, 1)
		got := newCommit(schedule, snap, []shard.Result{{}, {Blind: blind}}, nil, nil).marks.Forgotten
		if got.IsZero() == blind || blind && got.UnixNano() != schedule.End(snap.State.Next) {
			t.Errorf("with a file lost (%v), it has forgotten up to %v", blind, got)
		}
	}
}

// However much is offered, the fingerprints of a horizon fit, and no pause lasts much over two minutes.
func TestThePaceBoundsFingerprintsAndEveryPause(t *testing.T) {
	const disk, request = 1 << 30, 4000
	for _, offered := range []int64{50_000, 100_000, 1 << 20, 1 << 30} {
		obs := observation{schedule: schedule, live: 3}
		obs.disk = disk
		last, paused := new(position.Position), 0
		var taken []int64
		for range 3600 {
			n := offered
			if last.DiskLimit.Share > 0 {
				n = min(n, 3*(last.DiskLimit.Share+request))
			}
			if paused++; last.DiskLimit.Paused || last.DiskLimit.Share == 0 {
				n = 0
			} else {
				paused = 0
			}
			c := &position.Position{Accepting: last.Accepting + time.Second}
			c.DiskLimit = nextDiskLimit(obs, last, c, n)
			last, taken = c, append(taken, n)
			var young int64
			for _, n := range taken[max(len(taken)-int(position.KeepFingerprints/time.Second), 0):] {
				young += n * dedup.BytesEach
			}
			if young > disk*3/4 || paused > 125 || offered == 50_000 && c.DiskLimit.Paused {
				t.Fatalf("offered %d a second, it holds %d bytes and has paused for %d s", offered, young, paused)
			}
		}
	}
}
