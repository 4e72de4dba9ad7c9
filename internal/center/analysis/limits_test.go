package analysis

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// backlogWork is the bytes that a center allocates for one model with a span in each of many windows.
// Allocation stands in for time, as it does not depend on the machine's load.
type backlogWork struct {
	fromModel, fromBlocks uint64 // for a query by value, before and after the blocks are made
	blocks                uint64 // to make those
}

// allocated counts for the whole process. So it needs virtual time, in which the center's other work rests while fn computes.
func allocated(fn func()) uint64 {
	var before, after runtime.MemStats
	synctest.Wait()
	runtime.ReadMemStats(&before)
	fn()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func workOfABacklog(t *testing.T, windows int) (work backlogWork) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(at(1)))
		etcd := coord.NewMem(1)
		etcd.SetFaultByKeys(func(_ string, keys []string, _ bool) error {
			if slices.ContainsFunc(keys, func(key string) bool { return strings.HasSuffix(key, "role/ledger/r1") }) {
				return errors.New("the region is to have no owner, who would make blocks")
			}
			return nil
		})
		s := siteOf(t, querytest.OnEtcd(t, vfs.NewMem(), etcd, ledger.Config{}))
		var traces []querytest.Trace
		for w := range windows {
			trace := querytest.Call(uint64(w+1), "get", at(-w).Add(time.Second), ms, span.StatusOK)
			for i := range trace.Spans {
				trace.Spans[i].Attrs = []span.Attr{{Pair: span.NewPair("tenant", span.TypeString, fmt.Sprint("t", w%3))}}
			}
			traces = append(traces, trace)
		}
		s.Deliver("r1", spool.Window{Start: at(0), Model: querytest.Fit(t, time.Minute, traces...)})
		ask := func() {
			if got := get[byValue](s, route("values", -windows, 1, "service", "back", "key", "tenant")); got.Total.Count != uint64(windows) {
				t.Fatalf("%d spans read as %+v", windows, got.Total)
			}
		}
		hasBlocks := func() bool {
			pieces := s.Ledger.Cached().Region("r1").DetailPieces(at(-windows), at(1), 0)
			return slices.ContainsFunc(pieces, func(p ledger.Piece) bool { return p.Record == nil })
		}
		if work.fromModel = allocated(ask); hasBlocks() {
			t.Fatal("blocks were made beside the first query")
		}
		etcd.SetFault(nil)
		work.blocks = allocated(func() { s.await(hasBlocks) })
		work.fromBlocks = allocated(ask)
	})
	return work
}

func TestTheWorkOfByValueGrowsInLineWithABacklog(t *testing.T) {
	short, long := workOfABacklog(t, 300), workOfABacklog(t, 1200)
	if t.Logf("%+v, and for four times the windows %+v", short, long); long.fromModel > 8*short.fromModel || long.fromBlocks > 8*short.fromBlocks {
		t.Error("four times the windows took a query over eight times the bytes")
	}
}

func TestTheWorkOfMakingBlocksGrowsInLineWithABacklog(t *testing.T) {
	testenv.KnownBug(t, "D1261", "eight times the windows took")
	if short, long := workOfABacklog(t, 150).blocks, workOfABacklog(t, 1200).blocks; long > 12*short {
		t.Errorf("eight times the windows took %d bytes for %d", long, short)
	}
}
