package ledger_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// slowReads is a disk on which each read takes a second, once slow is set.
type slowReads struct {
	vfs.FS
	slow atomic.Bool
}

type slowFile struct {
	vfs.File
	disk *slowReads
}

func (d *slowReads) Open(name string) (vfs.File, error) {
	f, err := d.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return slowFile{f, d}, nil
}

func (f slowFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.disk.slow.Load() {
		time.Sleep(time.Second)
	}
	return f.File.ReadAt(b, offset)
}

func TestAStepOfTheJoinsThatOutlastsAWindowIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &slowReads{FS: vfs.NewMem()}
		c, empty := querytest.OnDisk(t, disk, ledger.Config{}), querytest.Fit(t, time.Minute)
		call := querytest.Call(1, "op", at(0).Add(time.Second), time.Millisecond, span.StatusOK)
		call.Spans[0].Op = span.NewOp("front", "call", span.KindClient)
		time.Sleep(time.Millisecond) // the keeper now rests, so it joins after both deliveries
		for i, region := range []string{"r1", "r2"} {
			c.Deliver(region, spool.Window{Start: at(0), Model: querytest.Fit(t, time.Minute, querytest.Trace{ID: call.ID, Spans: call.Spans[1-i : 2-i]})})
		}
		disk.slow.Store(true)
		var joined bool
		for window := 1; window < 100 && !joined; window++ { // a window comes during every read
			c.Deliver("r1", spool.Window{Start: at(window), Model: empty})
			time.Sleep(700 * time.Millisecond)
			for _, rec := range c.Ledger.Cached().Region("r1").Records {
				joined = joined || rec.Joins != nil
			}
		}
		disk.slow.Store(false)
		time.Sleep(time.Minute)
		got, err := c.Sums(t.Context(), query.SumsQuery{Table: sums.Calls})
		if !joined || err != nil || len(got.Series) != 1 || got.Series[0].Points[0].Count != 1 {
			t.Errorf("joined while windows came: %v; then %+v, %v", joined, got, err)
		}
	})
}
