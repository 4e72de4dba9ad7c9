package remotewrite

import (
	"testing"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/config"
	"tracefold/internal/span"
)

// A region runs from a snapshot that has one call of a window. Then its own disks bring that call and two more.
func TestAModelThatIsReplacedCountsOnce(t *testing.T) {
	t.Run("after it was sent", func(t *testing.T) { replaceAModel(t, true) })
	t.Run("before it was sent", func(t *testing.T) { replaceAModel(t, false) })
}

func replaceAModel(t *testing.T, sent bool) {
	s := newSite(t, config.RemoteWrite{}, "")
	seal := func(sealer, after string, minute int, calls uint64, until int64) spool.Entry {
		var traces []querytest.Trace
		for id := range calls {
			traces = append(traces, querytest.Call(id+1, "op", at(minute), time.Millisecond, span.StatusUnset))
		}
		w := spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, traces...)}
		if calls > 0 {
			w.Origin = spool.Origin{Writers: []string{"e1"}, Stamps: []spool.Stamps{{w.Start.Unix(), w.Start.Unix() + until}}, Arrived: w.Start}
		}
		e, err := spool.Describe(w, time.Minute, first, after)
		if e.Sealer = sealer; sealer == "restored" {
			e.SealerStarted = at(5)
		}
		if err == nil {
			err = s.Ledger.Deliver(t.Context(), "r1", []link.SentWindow{{Entry: e, Model: w.Model}})
		}
		if err != nil {
			t.Fatal(err)
		}
		return e
	}
	shared := seal("own", "", 0, 0, 0)
	if s.sentUntil(1); !sent {
		s.stop()
	}
	partial := seal("restored", shared.Hash(), 1, 1, 10)
	if sent {
		s.sentUntil(2)
	}
	seal("own", shared.Hash(), 1, 3, 59)
	s.restart()
	next := seal("restored", partial.Hash(), 2, 0, 0)
	s.sentUntil(3)

	counted, err := s.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{Service: "back"}})
	if err != nil || counted.Series[0].Points[0].Count != 3 {
		t.Fatalf("the center has %+v, %v", counted, err)
	}
	s.wants(back, at(3), just(3))
	s.wants(`sum(traces_span_metrics_duration_milliseconds_count{service_name="back"})`, at(3), just(3))

	// The next node does not take the first model back again.
	s.restart()
	seal("restored", next.Hash(), 3, 2, 59)
	s.sentUntil(4)
	s.wants(back, at(4), just(5))
}
