package dedup

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/scratch"
	"tracefold/internal/base/vfs"
)

func indexOnDisk(read ReadFunc, memory int64) (*Index, *vfs.Mem) {
	x, local := NewIndex(read), vfs.NewMem()
	x.UseDisk(scratch.New(local, 0, func() int64 { return 1 << 40 }), memory/8)
	x.Allow(memory / 2)
	return x, local
}

// addPart adds ten spans to each of some traces, and returns how many were new. Each part of a trace has other spans.
func addPart(x *Index, traces, part uint64) (fresh int) {
	var keys [10]Key
	var verdicts [10]Verdict
	for trace := range traces {
		rng := rand.New(rand.NewPCG(trace, part))
		for i := range keys {
			keys[i] = key(Tick(trace>>12)+Tick(i%2), rng.Uint64())
		}
		fresh += x.AddTrace(trace+1, keys[:], true, 0, verdicts[:])
	}
	return fresh
}

func TestAWindowOfAnySizeFitsTheIndexsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memory, traces = 2 << 20, 40_000
		d := disk{}
		x, local := indexOnDisk(d.read, memory)
		expect := func(when string, part uint64, want int) {
			t.Helper()
			if got := addPart(x, traces, part); got != want {
				t.Errorf("%s: %d spans were new, want %d", when, got, want)
			}
			synctest.Wait()
			if recent, open, rest := x.Bytes(); recent+open+rest+int64(x.cache.Len()*blockBytes) > memory {
				t.Errorf("%s: it holds %d, %d and %d bytes, and %d blocks", when, recent, open, rest, x.cache.Len())
			}
		}
		expect("at first", 0, 10*traces)
		expect("resent", 0, 0)
		expect("later spans of the same traces", 1, 10*traces)
		sealed := x.Seal(0)
		expect("resent after the seal", 1, 0)
		f := d.save(sealed)
		f.Own, f.Until = new(int64(0)), time.Hour
		x.SetFiles(1, []File{f})
		expect("resent after the commit", 0, 0)
		expect("late", 2, 10*traces)
		x.Close()
		if synctest.Wait(); len(local.Files()) > 0 || x.Lost() != nil {
			t.Errorf("%v are left, and the error is %v", local.Files(), x.Lost())
		}
	})
}

func TestFingerprintsThatTheDiskLosesAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, local := indexOnDisk(nil, 2<<20)
		defer x.Close()
		addPart(x, 5000, 0)
		synctest.Wait()
		local.SetFault(func(vfs.Op, string) error { return syscall.EIO })
		if addPart(x, 5000, 0); !errors.Is(x.Lost(), scratch.ErrDamaged) {
			t.Errorf("the error is %v", x.Lost())
		}
	})
}

// The cache holds a third of the blocks, and the spans come in no order of their hashes.
func TestLateSpansSeldomReadAFile(t *testing.T) {
	const traces = 4000
	for _, own := range []*int64{new(int64(0)), nil} {
		d, bytes := disk{}, 0
		x := NewIndex(func(name string, offset int64, size int) ([]byte, error) {
			bytes += size
			return d.read(name, offset, size)
		})
		x.cache.Resize(traces * 10 / blockEntries / 3)
		addPart(x, traces, 0)
		f := d.save(x.Seal(0))
		f.Own, f.Until = own, time.Hour
		x.SetFiles(1, []File{f})
		if fresh, blocks := addPart(x, traces, 1), bytes/(blockEntries*(BytesEach-1)); fresh != 10*traces || blocks > fresh/100 {
			t.Errorf("%d late spans were new, and cost reads of %d blocks", fresh, blocks)
		}
	}
}

// BenchmarkWindow adds a window of six million spans, and then as many that are late.
func BenchmarkWindow(b *testing.B) {
	const traces = 600_000
	var fresh, late time.Duration
	var held uint64
	for b.Loop() {
		d, before, began := disk{}, liveHeap(), time.Now()
		x := NewIndex(d.read)
		x.UseDisk(scratch.New(vfs.OS(b.TempDir()), 0, func() int64 { return 1 << 40 }), mostRun)
		addPart(x, traces, 0)
		sealed := x.Seal(0)
		fresh, held, began = time.Since(began), liveHeap()-before, time.Now()
		f := d.save(sealed)
		f.Own, f.Until = new(int64(0)), time.Hour
		x.SetFiles(1, []File{f})
		fresh, began = fresh+time.Since(began), time.Now()
		rng := rand.New(rand.NewPCG(1, 2))
		var verdict [1]Verdict
		for second := range uint64(60) { // each second's come from all over the window
			for trace := second; trace < traces; trace += 60 {
				for range 10 {
					x.AddTrace(trace+1, []Key{key(Tick(trace>>12), rng.Uint64())}, true, 0, verdict[:])
				}
			}
		}
		late = time.Since(began)
		x.Close()
	}
	b.ReportMetric(float64(fresh)/traces/10, "ns/fresh-span")
	b.ReportMetric(float64(late)/traces/10, "ns/late-span")
	b.ReportMetric(float64(held)/1e6, "MB-at-seal")
}

func liveHeap() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}
