package dedup

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"

	"tracefold/internal/base/scratch"
	"tracefold/internal/base/vfs"
)

// randomKeys returns the keys of a minute in which a sender with a random clock sent so many spans.
func randomKeys(minute int64, n int) (keys []Key) {
	rng := rand.New(rand.NewPCG(uint64(minute), 11))
	for range n {
		keys = append(keys, key(Tick(rng.Uint32N(1<<28)), rng.Uint64()))
	}
	return keys
}

// Y140: each group of each file took a read, and all their directories stayed in memory.
func TestARandomClockCostsAFewReadsForEachFile(t *testing.T) {
	const minutes, each, lookUps = 300, 1000, 200
	x, reads := oldFiles(minutes, func(minute int64) []Key { return randomKeys(minute, each) })
	for _, k := range randomKeys(minutes, lookUps) {
		if x.Add(k, 1) != New {
			t.Fatalf("%v came once", k)
		}
	}
	listed := 0
	for _, f := range x.files {
		listed += len(f.dir)
	}
	if *reads > 4*minutes+mostUnmerged*lookUps || listed > mostUnmerged*timeGroups {
		t.Errorf("%d files cost %d reads, and the directories in memory list %d groups", minutes, *reads, listed)
	}
	if x.InFiles(Tick(1 << 29).End()) {
		t.Error("a time that no file has is looked up")
	}
	for minute := range int64(minutes) {
		for _, k := range randomKeys(minute, 5) {
			if x.Add(k, 1) != Duplicate {
				t.Fatalf("one of minute %d counts twice", minute)
			}
		}
	}
}

// Wide and narrow files of several runs come and go, while files and the scratch disk fail in turn.
func TestVerdictsOnWideFilesSurviveEveryTrouble(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, rng := newLateRegion(t, 0, 0), rand.New(rand.NewPCG(1, 2))
		keys := func(minute int64) []Key {
			keys := lateKeys(minute, 200+int(minute%50/49)*3*blockEntries)
			if minute%3 > 0 {
				keys = append(keys, randomKeys(minute, 400)...)
			}
			return keys
		}
		const kept = 150
		for round := range 8 {
			for range 60 {
				x, all := NewIndex(nil), keys(r.next)
				rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
				for _, k := range all {
					if x.Add(k, 0); rng.IntN(len(all)) < 2 {
						x.flush()
					}
				}
				f := r.store.save(x.Seal(r.next))
				f.Old = true
				r.files, r.next = append(r.files, f), r.next+1
			}
			r.files = r.files[max(len(r.files)-kept, 0):]
			clear(r.away)
			r.load()
			away := int64(-1)
			switch round {
			case 2:
				away = r.next - 2
				r.away[r.files[len(r.files)-2].Name] = true
			case 5:
				r.cache.Purge()
				r.local.SetFault(func(vfs.Op, string) error { return syscall.EIO })
			case 6:
				r.local.SetFault(nil)
				r.space = scratch.New(r.local, 0, func() int64 { return r.room })
			}
			for minute := max(r.next-kept-20, 0); minute < r.next; minute++ {
				want := Duplicate
				if minute < r.next-kept {
					want = New
				}
				all := keys(minute)
				for range 6 {
					k := all[rng.IntN(len(all))]
					if got := r.FindSpan(k.fingerprint.Hash, k, 1); got != want && (got != Unknown || away < 0 || want == Duplicate && minute != away) {
						t.Fatalf("round %d: one of minute %d is %v, want %v", round, minute, got, want)
					}
				}
			}
			if round != 5 && len(r.merged[allTicks]) == 0 || r.doubts.Failure != nil {
				t.Fatalf("round %d: %d runs of wide files, and the failure %v", round, len(r.merged[allTicks]), r.doubts.Failure)
			}
		}
	})
}
