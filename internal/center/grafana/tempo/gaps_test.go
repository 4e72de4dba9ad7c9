package tempo_test

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/grafana/tempo/tempotest"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// Grafana reads neither the status nor the message of a graph. It shows series' labels and errors, and breaks a line only if it knows the step.
func TestAGraphSaysWhatItLacksWhereGrafanaShowsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t, 0)
		_, answer := c.graph(`{} | rate()`, "step", "15s")
		if last := answer.Series[len(answer.Series)-1]; answer.Step != time.Minute || !strings.Contains(string(last.Labels), "is lost") || len(last.Samples) > 0 {
			t.Errorf("with a lost window the answer is %+v", answer)
		}
		if _, answer := c.graph(`{ .cloud.region = "r1" } | rate()`); len(answer.Series) != 1 {
			t.Errorf("without one the answer is %+v", answer)
		}
		c.from, c.to = c.to.Add(time.Minute), c.to.Add(5*time.Minute)
		for _, route := range []string{"metrics/query_range", "metrics/query"} {
			if status, body := c.Ask(route, "", c.during("q", `{} | rate()`)...); status != http.StatusNotFound || !strings.Contains(string(body), "is pending") {
				t.Errorf("%s of regions that are cut off: %d %s", route, status, body)
			}
		}
	})
}

func (c *center) wantRate(q string, want float64) {
	c.T.Helper()
	answer := tempotest.Get[tempotest.Instant](c.Client, "metrics/query", c.during("q", q)...)
	if s := answer.Series[0]; math.Abs(s.Value-want) > 1e-9 || !strings.Contains(string(s.Labels), "windows are missing") {
		c.T.Errorf("%s gives %+v, want %g", q, answer, want)
	}
}

func TestOneRateForARangeLeavesOutTheTimeOfMissingWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t, 0)
		for range 2 {
			c.wantRate(`{ .service.name = "back" && name = "get" && .cloud.region = "r2" } | rate()`, 0.4)
			c.wantRate(`{ .service.name = "back" && name = "get" } | rate()`, 0.8)
			c.wantRate(`{ .service.name = "back" && duration <= 100ms } | rate() by (name)`, 0.8)
			c.to = c.to.Add(10 * time.Minute) // both regions are overdue there
		}
	})
}

func TestATotalOfAStepThatIsStillFillingIsNotDrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t, time.Hour)
		c.to = c.to.Add(10 * time.Minute)
		for step, want := range map[string]string{"4m": " 4:96", "12m": " 12:144"} {
			if got, _ := c.graph(`{ .cloud.region = "r1" && name = "get" && .service.name = "back" } | count_over_time()`, "step", step); !strings.HasSuffix(got, `"`+want) {
				t.Errorf("steps of %s give %s", step, got)
			}
		}
	})
}

func TestAnOutageIsNotDrawnAsAFall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, c := querytest.New(t, ledger.Config{}), &center{oneTrace: &oneTrace{}, from: time.Now().Add(-5 * time.Minute), to: time.Now()}
		for m := range 10 {
			start, region := c.from.Add(time.Duration(m/2)*time.Minute), fmt.Sprint("r", 1+m%2)
			call := querytest.Call(uint64(m+1), "get "+region, start.Add(time.Second), time.Millisecond, span.StatusUnset)
			switch m {
			case 2:
				data.Outage(region, start, 0, 1)
			case 4: // the region is back, but its senders are not
				data.Deliver(region, spool.Window{Start: start, Model: querytest.Fit(t, time.Minute)})
			default:
				data.Deliver(region, spool.Window{Start: start, Model: querytest.Fit(t, time.Minute, call)})
			}
		}
		c.serve(t, data, time.Minute)
		for q, want := range map[string]string{
			`{ .service.name = "back" }`: " 1:2 4:2 5:2", `{ .service.name = "back" && .cloud.region = "r1" }`: " 1:1 4:1 5:1",
			`{ .service.name = "back" && name = "get r2" }`: " 1:1 2:1 3:1 4:1 5:1",
		} {
			if got, _ := c.graph(q + " | count_over_time()"); !strings.HasSuffix(got, `"`+want) {
				t.Errorf("%s gives %s", q, got)
			}
		}
		c.wantRate(`{ .service.name = "back" } | rate()`, 2.0/60)
	})
}

func TestASearchWithoutARangeSaysHowFarTheRingsReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t, 0)
		c.covered = archive.RingResults{Regions: []archive.RegionCovered{{Region: "r1", State: archive.Finished, HeldFrom: c.to}}, Notes: []string{"r1: short rings"}}
		if status, body := c.Ask("search", "", "q", `{ .n = 9 }`); status != http.StatusNotFound || !strings.Contains(string(body), "short rings") {
			t.Errorf("%d %s", status, body)
		}
	})
}

func TestAColumnHasOneType(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, c := querytest.New(t, ledger.Config{}), &center{from: time.Now().Add(-2 * time.Minute), to: time.Now()}
		c.oneTrace = &oneTrace{at: c.from}
		var traces []querytest.Trace
		for i, p := range []*span.Pair{
			span.NewPair("n", span.TypeInt, "\x07\x00\x00\x00\x00\x00\x00\x00"), span.NewOpaquePair("n", span.TypeInt), span.NewPair("m", span.TypeString, "x"), span.NewPair("m", span.TypeBool, "\x01"),
		} {
			for range 4 {
				call := querytest.Call(uint64(len(traces)+1), fmt.Sprint("get", i), c.from.Add(time.Second), time.Millisecond, span.StatusUnset)
				call.Spans[1].Attrs, traces = []span.Attr{{Pair: p}}, append(traces, call)
			}
		}
		data.Deliver("r1", spool.Window{Start: c.from, Model: querytest.Fit(t, time.Minute, traces...)})
		data.Deliver("r1", spool.Window{Start: c.from.Add(time.Minute), Model: querytest.Fit(t, time.Minute)})
		cells := map[string]tempotest.Pairs{}
		for _, found := range c.serve(t, data, time.Minute).search(`{ resource.tracefold.synthetic = true && .service.name = "back" } | select(span.n, span.m)`).Traces {
			cells[found.SpanSet.Spans[0].Name] = found.SpanSet.Spans[0].Attributes[len(`tracefold.synthetic=true service.name="back"`):]
		}
		if got := fmt.Sprint(cells); got != `map[get0: n=7 get1: get2: m="x" get3: m="true"]` {
			t.Errorf("the cells are %s", got)
		}
	})
}

func TestALookUpObeysItsFilterOfSpans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t, 0)
		regenerated := c.search(`{ resource.tracefold.synthetic = true && name = "put" }`, "limit", 1).Traces[0].TraceID
		for _, test := range []struct {
			id         string
			parameters []any
			spans      int
		}{
			{realID.String(), []any{"q", "{ status = error }"}, 1},
			{realID.String(), []any{"q", "{ status = error }", "keep_hierarchy", true}, 2},
			{realID.String(), []any{"q", "{ .n = 4 }", "keep_hierarchy", true}, 3},
			{realID.String(), []any{"q", "{ .n = 4 }", "keep_hierarchy", true, "ancestor_depth", 1}, 2},
			{realID.String(), []any{"q", "{ .n = 1 }", "match_depth", 1}, 3},
			{realID.String(), []any{"q", "{ .n = 1 }", "match_depth", -1}, 4},
			{realID.String(), []any{"q", `{ .tracefold.region = "r2" }`}, 2},
			{realID.String(), []any{"q", "{ .n = 9 }"}, 0},
			{regenerated, []any{"q", `{ span.tenant = "acme" }`}, 1},
			{regenerated, []any{"q", `{ .n = 9 }`}, 0},
		} {
			status, body := c.Ask("v2/traces/"+test.id, "", test.parameters...)
			if status != http.StatusOK || strings.Count(string(body), `"spanId"`) != test.spans || !strings.Contains(string(body), fmt.Sprint("leaves ", test.spans, " of")) {
				t.Errorf("%v: %d %s", test, status, body)
			}
		}
		for _, parameters := range [][]any{{"q", "{"}, {"q", "{} | rate()"}, {"q", "{}", "match_depth", -2}, {"q", "{}", "keep_hierarchy", "maybe"}} {
			if status, body := c.Ask("v2/traces/"+realID.String(), "", parameters...); status != http.StatusBadRequest {
				t.Errorf("%v: %d %s", parameters, status, body)
			}
		}
	})
}
