package ledger_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// ownNames returns a window with 50 calls, to operations that no other window has.
func ownNames(t *testing.T, i int) spool.Window {
	var traces []querytest.Trace
	for n := range 50 {
		traces = append(traces, querytest.Call(uint64(n+1), fmt.Sprintf("%c%c%c", 'a'+i, 'a'+n/10, 'a'+n%10), at(i).Add(time.Second), time.Duration(1+i*n)*time.Millisecond, span.StatusOK))
	}
	return spool.Window{Start: at(i), Model: querytest.Fit(t, time.Minute, traces...)}
}

// Y23.
func TestABlockThatIsTooLargeForAFileIsStoredInParts(t *testing.T) {
	const limit = 4000
	run(t, ledger.Config{FileBytes: limit}, func(t *testing.T, c center) {
		var windows []spool.Window
		for i := range 22 {
			if windows = append(windows, c.window(i, i)); i >= 10 && i < 20 {
				windows[i] = ownNames(t, i)
			}
		}
		c.send(c.chain(0, "a", windows...)...)
		time.Sleep(time.Hour)
		v := c.Ledger.Cached()
		if pieces := v.Region("r1").Pieces(at(0), at(20), 0); len(pieces) != 2 || pieces[1].Sums.Bytes <= limit || pieces[1].Sums.PartBytes == 0 || !v.Settled() {
			t.Errorf("there are %d pieces, and the keeper is done: %v", len(pieces), v.Settled())
		}
		if answer, err := c.Sums(t.Context(), query.SumsQuery{}); err != nil || answer.Series[0].Points[0].Count != 2*512 {
			t.Errorf("%+v, %v", answer, err)
		}
	})
}

// Y24.
func TestAModelIsStoredWithoutAGuideThatDoesNotFit(t *testing.T) {
	w := ownNames(t, 0)
	run(t, ledger.Config{FileBytes: int64(len(w.Model))}, func(t *testing.T, c center) {
		c.Deliver("r1", w)
		spans := 0
		err := c.Export(t.Context(), query.TraceQuery{}, func(query.Coverage) {}, func(trace *regen.Trace) error {
			spans += len(trace.Spans)
			return nil
		})
		if stored := c.Ledger.Cached().Region("r1").Records[0].Model.Bytes; stored != int64(len(w.Model)) || spans != 100 || err != nil {
			t.Errorf("a model of %d bytes takes %d, and has %d spans: %v", len(w.Model), stored, spans, err)
		}
	})
}

// Y20: each model needs most of the memory for summing, and the first one's disk is slow.
func TestAModelThatIsBeingStoredKeepsNoOtherFromBeingSummed(t *testing.T) {
	w := ownNames(t, 0)
	m, err := model.Open(w.Model)
	if err != nil {
		t.Fatal(err)
	}
	run(t, ledger.Config{MemoryBytes: 3 * m.TallyBytes()}, func(t *testing.T, c center) {
		time.Sleep(time.Minute)
		c.Disk.SetFault(func(op vfs.Op, _ string) error {
			if op == vfs.OpCreate {
				time.Sleep(5 * time.Second)
			}
			return nil
		})
		var first sync.WaitGroup
		defer first.Wait()
		first.Go(func() { c.Deliver("r1", w) })
		time.Sleep(time.Second)
		c.Disk.SetFault(nil)
		began := time.Now()
		if c.Deliver("r2", w); time.Since(began) > time.Second {
			t.Errorf("the second model waited %v", time.Since(began))
		}
	})
}
