package query_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// farDisk makes each of the store's reads take a round trip, once it is on.
type farDisk struct {
	vfs.FS
	on atomic.Bool
}

const roundTrip = time.Millisecond

func (d *farDisk) Open(name string) (vfs.File, error) {
	if d.on.Load() {
		time.Sleep(roundTrip)
	}
	return d.FS.Open(name)
}

// Each region has 40 entries that call the service and 30 others. One request fails, in the last region.
func TestASearchForARareFailureWaitsForFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const regions, entries = 6, 40
		disk := &farDisk{FS: vfs.NewMem()}
		c := querytest.OnDisk(t, disk, ledger.Config{})
		for region := range regions {
			var traces []querytest.Trace
			for entry := range entries {
				spans := []span.Span{ending(0, 1, 0, fmt.Sprint("entry", entry), span.KindServer), ending(0, 2, 1, "rare", span.KindServer)}
				for i := range uint64(30) {
					spans = append(spans, ending(0, 3+i, 1, fmt.Sprint("other", i), span.KindServer))
				}
				if region == regions-1 && entry == 0 {
					spans[1].Status = span.StatusError
				}
				traces = append(traces, querytest.Trace{ID: span.TraceID{1, byte(region), byte(entry)}, Spans: spans})
			}
			c.Deliver(fmt.Sprint("r", region), spool.Window{Start: at(0), Model: querytest.Fit(t, time.Minute, traces...)})
		}
		time.Sleep(time.Minute) // for the joins
		disk.on.Store(true)
		defer disk.on.Store(false)
		began := time.Now()
		found, err := query.New(c.Ledger, c.Store, query.Limits{}).Search(t.Context(), query.TraceQuery{Filter: query.Filter{Service: "rare"}, Errors: true, Bare: true})
		if err != nil || len(found.Traces) != 1 || !slices.ContainsFunc(found.Traces[0].Spans, func(s regen.Span) bool { return s.Status == span.StatusError }) {
			t.Fatalf("%+v, %v", found, err)
		}
		if trips := time.Since(began) / roundTrip; trips > 60 {
			t.Errorf("it waited for %d round trips", trips)
		}
	})
}
