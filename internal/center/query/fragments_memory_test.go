package query_test

import (
	"encoding/binary"
	"fmt"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/scratch"
	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// peakHeap returns the most that any collection found live during fn, beyond what was before.
func peakHeap(fn func()) int64 {
	defer debug.SetGCPercent(debug.SetGCPercent(10))
	before, done, peak := heapInUse(), make(chan struct{}), make(chan int64)
	go func() {
		var most int64
		for sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}; ; {
			metrics.Read(sample)
			most = max(most, int64(sample[0].Value.Uint64()))
			select {
			case <-done:
				peak <- most
				return
			case <-time.After(time.Millisecond):
			}
		}
	}()
	fn()
	close(done)
	return <-peak - before
}

// loneServers returns a model of so many requests whose callers send no spans.
func loneServers(t *testing.T, n int) []byte {
	cfg, op := model.Config{CrossRegion: true, Withhold: true}, span.NewOp("shop", "op", span.KindServer)
	f := model.NewFitter(cfg)
	for i := range n {
		end, id := at(0).Add(time.Duration(i)*time.Minute/time.Duration(n)).UnixNano(), span.TraceID{1}
		binary.BigEndian.PutUint64(id[8:], uint64(i))
		f.AddTrace(id, []span.Span{{ID: 1, Parent: 2, Start: end - 1e7 - int64(i%5000)*1000, End: end, Op: op, Resource: span.NewResource(nil)}})
	}
	file, _, err := new(model.Link).Finish(cfg, model.Budget{}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// Y130. Each fragment took over 1,000 bytes. The bound is about twice what it takes now, as a collection also finds what is allocated while it runs.
func TestManyFragmentsTakeLittleMemoryAtTheCenter(t *testing.T) {
	testenv.Long(t)
	const fragments, fragmentBytes, ledgerBytes = 400_000, 600, 48 << 20
	file, disk := loneServers(t, fragments), vfs.OS(t.TempDir())
	peak := peakHeap(func() {
		synctest.Test(t, func(t *testing.T) {
			c := querytest.OnDisk(t, disk, ledger.Config{MemoryBytes: ledgerBytes, Scratch: scratch.New(disk, 0, func() int64 { return 1 << 40 })})
			c.Deliver("r1", spool.Window{Start: at(0), Model: file})
			time.Sleep(time.Minute) // for the joins
			synctest.Wait()
			if len(c.Ledger.Cached().Region("r1").Records[0].Orphans) == 0 {
				t.Error("no step of the joins has taken the fragments in")
			}
		})
	})
	if peak > fragments*fragmentBytes {
		t.Errorf("each fragment took %d bytes", peak/fragments)
	}
}

// The ledger has memory for 16 keys at a time, and writes every query index to a file.
func TestACenterWithLittleMemoryCountsEachCallOnce(t *testing.T) {
	testenv.Long(t)
	const minutes = 5
	models, truth, sent, _ := cutWorkload(t, minutes, false)
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		c := querytest.OnDisk(t, disk, ledger.Config{MemoryBytes: 64 << 10, Scratch: scratch.New(disk, 0, func() int64 { return 1 << 40 })})
		for minute := range minutes {
			for region := range models {
				c.Deliver(fmt.Sprint("r", region), models[region][minute])
			}
			time.Sleep(time.Minute)
		}
		compareEdges(t, edges(t, c, query.SumsQuery{Table: sums.Calls, Step: query.PerWindow}), sums.Calls, truth)
		compareEdges(t, edges(t, c, query.SumsQuery{Table: sums.Calls, Step: query.PerWindow, CallerSide: true}), sums.Calls, sent)
		digestExport(t, c.Engine, query.Filter{From: at(0), To: at(1)}, func(int) {})
		if left, err := disk.List("scratch"); len(left) > 0 || err != nil {
			t.Errorf("these scratch files are left: %v, %v", left, err)
		}
	})
}
