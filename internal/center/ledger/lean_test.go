package ledger_test

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

func TestAnOlderModelBecomesLeanAndKeepsItsTraces(t *testing.T) {
	testenv.Long(t)
	f := model.NewFitter(model.Config{})
	for trace := range workload.New(workload.Config{Seed: 1, SpansPerSecond: 1000}).Traces(0, at(0), at(1)) {
		f.AddTrace(trace.ID, trace.Spans)
	}
	file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		sentWindows := c.chain(0, "a", append([]spool.Window{{Start: at(0), Model: file}}, c.idle(1, 41)...)...)
		export := func(begin func(query.Coverage)) (spans int, nanos int64) {
			err := c.Export(t.Context(), query.TraceQuery{}, begin, func(trace *regen.Trace) error {
				for _, s := range trace.Spans {
					spans, nanos = spans+1, nanos+s.End-s.Start
				}
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
			return spans, nanos
		}
		c.send(sentWindows[:20]...)
		synctest.Wait()
		full := c.Ledger.Cached().Region("r1").Records[0].Model
		wantSpans, wantNanos := export(func(query.Coverage) {})
		c = c.withoutEtcd(ledger.Config{}) // which has empty caches
		c.send(sentWindows[20])
		spans, nanos := export(func(query.Coverage) {
			c.send(sentWindows[21:40]...)
			time.Sleep(time.Hour)
		})
		lean := c.Ledger.Cached().Region("r1").Records[0].Model
		if lean.Bytes >= full.Bytes || c.Store.Named(full.Name) || spans != wantSpans || nanos != wantNanos || spans < 50_000 {
			t.Errorf("%d bytes of %d are left, with %d spans of %d, which take %d ns of %d", lean.Bytes, full.Bytes, spans, wantSpans, nanos, wantNanos)
		}
		c = c.withoutEtcd(ledger.Config{})
		c.send(sentWindows[40])
		if got, err := c.Ledger.Model(t.Context(), "r1", sentWindows[0].ModelHash); err != nil || !bytes.Equal(got, file) {
			t.Errorf("the lean model does not come back from its label: %v", err)
		}
	})
}
