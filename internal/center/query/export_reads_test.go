package query_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// One call crosses from r0 to r1, and the center has joined it. The later models have no part of its trace.
func TestAnExportReadsNoModelsThatItsTracesAreNotIn(t *testing.T) {
	testenv.KnownBug(t, "D34+", `it read \d+ files beside unrelated models, and \d+ without`)
	filesRead := func(minutes int) (n int) {
		synctest.Test(t, func(t *testing.T) {
			disk := vfs.NewMem()
			c := querytest.OnDisk(t, disk, ledger.Config{})
			for minute := range minutes {
				for region, s := range []span.Span{ending(minute, 1, 0, "front", span.KindClient), ending(minute, 2, 1, "back", span.KindServer)} {
					file := querytest.Fit(t, time.Minute, querytest.Trace{ID: span.TraceID{1, byte(minute)}, Spans: []span.Span{s}})
					c.Deliver(fmt.Sprint("r", region), spool.Window{Start: at(minute), Model: file})
				}
			}
			time.Sleep(time.Minute) // for the joins
			synctest.Wait()
			var read sync.Map
			disk.SetFault(func(op vfs.Op, name string) error {
				if op == vfs.OpRead {
					read.Store(name, true)
				}
				return nil
			})
			if d := digestExport(t, query.New(c.Ledger, c.Store, query.Limits{}), query.Filter{From: at(0), To: at(1)}, func(int) {}); d.spans != 2 {
				t.Fatalf("the export has %d spans", d.spans)
			}
			for range read.Range {
				n++
			}
		})
		return n
	}
	if alone, beside := filesRead(1), filesRead(12); beside > 2*alone {
		t.Errorf("it read %d files beside unrelated models, and %d without", beside, alone)
	}
}
