package dedup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/scratch"
	"tracefold/internal/base/vfs"
)

// lateKeys returns the keys of a minute in which so many spans, or profiles, came late for each of two ticks.
func lateKeys(minute int64, n int) (keys []Key) {
	rng := rand.New(rand.NewPCG(uint64(minute), 9))
	for range n {
		keys = append(keys, key(7, rng.Uint64()), ProfileKey(Tick(9).End()-1, rng.Uint64(), rng.Uint64()))
	}
	return keys
}

// Y30: other late spans used to leave no time for the files between the 32 newest and the 8 oldest.
func TestADuplicateIsFoundInAFloodOfLateSpans(t *testing.T) {
	const minutes = 200
	x, _ := oldFiles(minutes, func(minute int64) []Key { return lateKeys(minute, 50) })
	for _, k := range lateKeys(minutes, 150_000) {
		if x.Add(k, 1) != New {
			t.Fatalf("%v came once", k)
		}
	}
	for minute := range int64(minutes) {
		for _, k := range lateKeys(minute, 50) {
			if x.Add(k, 1) != Duplicate {
				t.Fatalf("one of minute %d counts twice", minute)
			}
		}
	}
}

// lateRegion is an index on a disk, whose files all have the same two ticks.
type lateRegion struct {
	*Index
	t     *testing.T
	local *vfs.Mem
	room  int64
	store disk
	away  map[string]bool
	files []File
	each  int
	next  int64
}

func newLateRegion(t *testing.T, minutes, each int) *lateRegion {
	r := &lateRegion{t: t, local: vfs.NewMem(), room: 1 << 40, store: disk{}, away: map[string]bool{}, each: each}
	r.Index = NewIndex(func(name string, offset int64, size int) ([]byte, error) {
		if r.away[name] {
			return nil, ErrLater
		}
		return r.store.read(name, offset, size)
	})
	r.UseDisk(scratch.New(r.local, 0, func() int64 { return r.room }), leastRun)
	r.Breathe = synctest.Wait
	t.Cleanup(r.Close)
	r.addFiles(minutes)
	return r
}

func (r *lateRegion) addFiles(minutes int) {
	for range minutes {
		x := NewIndex(nil)
		for _, k := range lateKeys(r.next, r.each) {
			x.Add(k, 0)
		}
		f := r.store.save(x.Seal(r.next))
		f.Old = true
		r.files, r.next = append(r.files, f), r.next+1
	}
	r.load()
}

func (r *lateRegion) load() { r.SetFiles(r.next, r.files) }

// expect asks about a few of the keys of some minutes, and records nothing.
func (r *lateRegion) expect(want Verdict, from, to int64) {
	r.t.Helper()
	for minute := from; minute < to; minute++ {
		for _, k := range lateKeys(minute, 1) {
			if got := r.FindSpan(k.fingerprint.Hash, k, 1); got != want {
				r.t.Fatalf("one of minute %d is %v, want %v", minute, got, want)
			}
		}
	}
}

func (r *lateRegion) unmerged() int {
	return len(slices.DeleteFunc(slices.Clone(r.Index.files), func(f *file) bool { return f.merged.has(7) }))
}

func TestMergedRunsFollowFilesThatComeAndGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const kept = 150
		r := newLateRegion(t, kept, 300)
		for range 20 {
			r.files = r.files[11:]
			r.addFiles(11)
			r.expect(New, r.next-kept-22, r.next-kept)
			r.expect(Duplicate, r.next-kept, r.next)
			if synctest.Wait(); r.unmerged() > mostUnmerged || len(r.merged[7]) > 3 || r.space.OnDisk() > 2*kept*600*BytesEach {
				t.Fatalf("%d files are unmerged, beside %d runs of %d bytes", r.unmerged(), len(r.merged[7]), r.space.OnDisk())
			}
		}
		r.files = nil
		r.load()
		if synctest.Wait(); len(r.local.Files()) > 0 {
			t.Errorf("%v outlast their files", r.local.Files())
		}
	})
}

func TestAFileThatIsAwayIsMergedOnlyOnceItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newLateRegion(t, 50, 10)
		r.away["20"] = true
		r.expect(Unknown, 20, 21)
		r.expect(Unknown, 50, 51)
		r.expect(Duplicate, 21, 50)
		if !slices.Equal(r.Missing(), []string{"20"}) {
			t.Errorf("%v are missing", r.Missing())
		}
		clear(r.away)
		r.addFiles(40)
		r.expect(Duplicate, 0, 90)
		r.expect(New, 90, 91)
		if r.unmerged() > 0 {
			t.Errorf("%d files are unmerged", r.unmerged())
		}
	})
}

func TestAFileThatBreaksInTheMiddleOfAMergeIsStillAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newLateRegion(t, 33, 5*blockEntries)
		r.Breathe = func() { r.away["20"] = true }
		r.expect(Duplicate, 0, 1)
		r.Breathe = func() {}
		clear(r.away)
		r.load()
		for _, k := range lateKeys(20, r.each) {
			if r.Add(k, 1) != Duplicate {
				t.Fatalf("%v counts twice", k)
			}
		}
		if r.unmerged() != 1 {
			t.Errorf("%d files are unmerged", r.unmerged())
		}
	})
}

func TestNoTroubleOfTheScratchDiskChangesAVerdictOnOldFiles(t *testing.T) {
	failing := func(r *lateRegion) { r.local.SetFault(func(vfs.Op, string) error { return syscall.EIO }) }
	for name, trouble := range map[string]func(*lateRegion){"full": func(r *lateRegion) { r.room = 0 }, "failing": failing} {
		for _, mergedBefore := range []int{0, 40} {
			t.Run(fmt.Sprint(name, mergedBefore), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					r := newLateRegion(t, mergedBefore, blockEntries)
					r.expect(New, 100, 101)
					r.cache.Purge()
					trouble(r)
					for range 2 {
						r.addFiles(40)
						r.expect(Duplicate, 0, r.next)
						r.expect(New, r.next, r.next+5)
					}
					if held := r.mergedInMemory(); held > 2*leastRun || r.Lost() != nil || r.doubts.Failure != nil {
						t.Errorf("it holds %d bytes, with the errors %v and %v", held, r.Lost(), r.doubts.Failure)
					}
				})
			})
		}
	}
}

// BenchmarkStoppedClock looks for new spans whose tick has 10,000 fingerprints in each of a day's files.
func BenchmarkStoppedClock(b *testing.B) {
	x, reads := oldFiles(24*60, func(minute int64) (keys []Key) {
		return slices.DeleteFunc(lateKeys(minute, 10_000), func(k Key) bool { return k.group == profileGroup })
	})
	x.UseDisk(scratch.New(vfs.OS(b.TempDir()), 0, func() int64 { return 1 << 40 }), mostRun)
	defer x.Close()
	rng, began := rand.New(rand.NewPCG(1, 2)), time.Now()
	x.Add(key(7, rng.Uint64()), 1)
	first := time.Since(began)
	for b.Loop() {
		x.Add(key(7, rng.Uint64()), 1)
	}
	b.ReportMetric(first.Seconds(), "s-first")
	b.ReportMetric(float64(*reads), "reads")
}
