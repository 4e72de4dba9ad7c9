package tempo_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/grafana/tempo/tempotest"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// The spans of r1 always come two minutes late, the service back of r2 has a bad clock, and r3 has refused late spans.
func TestACountInTheRingsHasTheMarksThatAreTrueOfThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, c := querytest.New(t, ledger.Config{}), &center{oneTrace: &oneTrace{counts: true}, from: time.Now().Add(-6 * time.Minute), to: time.Now()}
		for m := range 9 {
			start := c.from.Add(time.Duration(m-3) * time.Minute)
			for region, late := range map[string]time.Duration{"r1": 2 * time.Minute, "r2": 0, "r3": 0} {
				w, traces := spool.Window{Start: start}, make([]querytest.Trace, 20)
				for i := range traces {
					if traces[i] = querytest.Call(uint64(m*100+i+1), "get", start.Add(time.Second-late), time.Millisecond, span.StatusUnset); region == "r2" {
						traces[i].Spans[1].Flags |= span.BadClock
					}
				}
				if w.Model = querytest.Fit(t, time.Minute, traces...); region == "r3" && m == 5 {
					w.Notes = []spool.Note{{Reason: spool.LateTurnedAway, From: start, To: start.Add(time.Minute)}}
				}
				data.Deliver(region, w)
			}
		}
		c.serve(t, data, time.Minute)
		time.Sleep(2 * time.Minute)
		c.to = c.to.Add(time.Minute) // only the rings have this minute yet
		for conditions, want := range map[string]string{
			`.tracefold.region = "r1"`: mark.Filling.Sentence(), `.tracefold.region = "r1" && .service.name = "other"`: "",
			`.tracefold.region = "r2"`: "bad clock", `.tracefold.region = "r2" && .service.name = "front"`: "",
			`.tracefold.region = "r3"`: mark.LateTurnedAway.Sentence(),
		} {
			q := `{ span:parentID != "0000000000000001" && ` + conditions + " } | count_over_time()"
			got, graph := c.graph(q, "step", "1m")
			one := tempotest.Get[tempotest.Instant](c.Client, "metrics/query", c.during("q", q)...)
			if !strings.Contains(graph.Message, want) || (graph.Message == "") != (want == "") || strings.Contains(string(one.Series[0].Labels), "warning") == (want == "") {
				t.Errorf("%s says %q and gives %+v, want %q", q, graph.Message, one, want)
			}
			if want == mark.Filling.Sentence() && !strings.HasSuffix(got, " 4:0") {
				t.Errorf("%s draws zeros for spans that are still to come: %s", q, got)
			}
		}
		if _, graph := c.graph(`{ span:parentID != "0000000000000001" && .tracefold.region = "r2" } | rate()`, "step", "7h"); !strings.Contains(graph.Message, "are left out") {
			t.Errorf("a step that has not ended says %q", graph.Message)
		}
	})
}
