package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// slowDisk takes some time for each read.
type slowDisk struct {
	vfs.FS
	delay atomic.Int64
}

type slowFile struct {
	vfs.File
	disk *slowDisk
}

func (d *slowDisk) Open(name string) (vfs.File, error) {
	f, err := d.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return slowFile{f, d}, nil
}

func (f slowFile) ReadAt(b []byte, offset int64) (int, error) {
	time.Sleep(time.Duration(f.disk.delay.Load()))
	return f.File.ReadAt(b, offset)
}

// callsOf returns a call from each of some services to the next, which ends at a time.
func callsOf(services int, end time.Time) (traces []querytest.Trace) {
	for i := range services {
		t := querytest.Call(uint64(end.Unix())<<8+uint64(i), "GET", end, time.Millisecond, span.StatusUnset)
		for j := range t.Spans {
			t.Spans[j].Op = span.NewOp(fmt.Sprint("s", i+j), "GET", span.KindServer)
		}
		traces = append(traces, t)
	}
	return traces
}

// A slow disk stands for a large fleet: either way, each file takes long.
func TestTheWholeGraphIsRefusedEarlyOnlyIfItCannotEndInTime(t *testing.T) {
	const services, minutes, limit = 20, 60, 30 * time.Second
	synctest.Test(t, func(t *testing.T) {
		disk, start := &slowDisk{FS: vfs.OS(t.TempDir())}, time.Date(2026, 3, 2, 10, 0, 0, 0, time.UTC)
		c := querytest.OnDisk(t, disk, ledger.Config{})
		for i := range minutes {
			at := start.Add(time.Duration(i) * time.Minute)
			c.Deliver("r1", spool.Window{Start: at, Model: querytest.Fit(t, time.Minute, callsOf(services, at.Add(time.Second))...)})
		}
		ask := func(delay time.Duration) (*httptest.ResponseRecorder, time.Duration) {
			mux, w := http.NewServeMux(), httptest.NewRecorder()
			api.Mount(mux, query.New(c.Ledger, c.Store, query.Limits{Time: limit, MemoryBytes: 128 << 10}))
			disk.delay.Store(0)
			path := fmt.Sprintf("/tracefold/v1/edges?from=%d&to=%d", start.Unix(), start.Unix()+60*minutes)
			mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path+"&service=s0", nil)) // which reads the indexes
			disk.delay.Store(int64(delay))
			defer time.Sleep(delay) // for the reads that a failed request has left behind
			defer disk.delay.Store(0)
			began := time.Now()
			mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
			return w, time.Since(began)
		}

		w, took := ask(200 * time.Millisecond)
		var answer api.Edges
		if err := json.Unmarshal(w.Body.Bytes(), &answer); err != nil || len(answer.Edges) != services || answer.Edges[0].Calls != minutes || took < limit/2 {
			t.Errorf("a graph that is slow but in time got %d after %v: %.300s", w.Code, took, w.Body)
		}
		// With the first of these, each of the request's reads would end in time by itself.
		for _, delay := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond} {
			w, took = ask(delay)
			if w.Code != http.StatusUnprocessableEntity || took > limit/3 || !strings.Contains(w.Body.String(), "it would take about") {
				t.Errorf("with %v for each read, the graph got %d after %v: %.300s", delay, w.Code, took, w.Body)
			}
		}
	})
}
