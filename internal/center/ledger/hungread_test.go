package ledger_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// hangingDisk is a disk on which no read returns from the files that have some bytes.
type hangingDisk struct {
	vfs.FS
	having atomic.Pointer[string]
	end    <-chan struct{}
}

type hungFile struct {
	vfs.File
	end <-chan struct{}
}

func (d *hangingDisk) Open(name string) (vfs.File, error) {
	f, err := d.FS.Open(name)
	if having := d.having.Load(); having != nil && err == nil {
		if b, _ := vfs.ReadFile(d.FS, name); bytes.Contains(b, []byte(*having)) {
			return hungFile{f, d.end}, nil
		}
	}
	return f, err
}

func (f hungFile) ReadAt(b []byte, offset int64) (int, error) {
	<-f.end
	return f.File.ReadAt(b, offset)
}

// callAcross delivers a window in which r1 calls r2, and has r1 answer from its reserve.
func callAcross(t *testing.T, c *querytest.Center, window int) {
	call := querytest.Call(uint64(window+1), "op", at(window).Add(time.Second), time.Millisecond, span.StatusOK)
	call.Spans[0].Op, call.Spans[0].Flags = span.NewOp("front", "call", span.KindClient), span.LocalParent
	caller := withheld(t, window, querytest.Trace{ID: call.ID, Spans: call.Spans[:1]})
	c.Deliver("r1", caller)
	c.Deliver("r2", spool.Window{Start: at(window), Model: querytest.Fit(t, time.Minute, querytest.Trace{ID: call.ID, Spans: call.Spans[1:]})})
	ask, err := c.Ledger.Ask(t.Context(), "r2", at(window), true)
	must(t, err)
	answered, _, err := model.Exchange(caller.SpanIndex, ask)
	must(t, err)
	anchors, _, err := answered.Numbered()
	must(t, err)
	must(t, c.Ledger.Reply(t.Context(), "r1", &link.Reply{Answers: []link.Answer{{Window: at(window), ModelHash: spool.Hash(caller.Model), Anchors: anchors}}}))
	time.Sleep(time.Minute)
}

func TestAFileThatCannotBeReadStopsNoLaterJoin(t *testing.T) {
	for name, choose := range map[string]func(*ledger.View) ledger.File{
		"the callee's sums":    func(v *ledger.View) ledger.File { return v.Region("r2").Records[0].Sums },
		"the caller's answers": func(v *ledger.View) ledger.File { return v.Region("r1").Records[0].Answers },
	} {
		synctest.Test(t, func(t *testing.T) {
			disk := &hangingDisk{FS: vfs.NewMem(), end: t.Context().Done()}
			c := querytest.OnDisk(t, disk, ledger.Config{})
			callAcross(t, c, 0)
			hung := choose(c.Ledger.Cached()).Name
			disk.having.Store(&hung)
			if _, err := c.Store.Get(t.Context(), hung); err == nil {
				t.Fatalf("%s can be read", name)
			}
			callAcross(t, c, 1)
			got, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{From: at(1), To: at(2)}, Table: sums.Calls, By: query.ByService})
			if err != nil || len(got.Series) != 1 || got.Series[0].Service != "front" || got.Series[0].Points[0].Count != 1 {
				t.Errorf("without %s: %+v, %v", name, got, err)
			}
		})
	}
}
