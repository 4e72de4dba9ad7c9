package prom_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"tracefold/internal/center/prom"
	"tracefold/internal/link/spool"
)

// dashboard asks for a graph every 5 s until a minute. It fails if one ends before the last did, and returns the last.
func (c *live) dashboard(expr string, step time.Duration, end func(now time.Time) time.Time, until int) func() *prom.Result {
	var result *prom.Result
	done := make(chan struct{})
	go func() {
		defer close(done)
		var drawn int64
		for time.Sleep(time.Until(c.at(2).Add(time.Second))); time.Now().Before(c.at(until)); time.Sleep(5 * time.Second) {
			result = c.run(prom.Query{Text: expr, Start: c.at(0), End: end(time.Now()), Step: step})
			var last int64
			for _, series := range result.Value.(promql.Matrix) {
				last = max(last, series.Floats[len(series.Floats)-1].T)
			}
			if last < drawn {
				c.t.Errorf("at %v, %s by %v has lost its last %d s", time.Since(c.at(0)), expr, step, (drawn-last)/1000)
			}
			drawn = last
		}
	}()
	return func() *prom.Result { <-done; return result }
}

func present(now time.Time) time.Time { return now }

func TestAGraphNeverTakesBackAPoint(t *testing.T) {
	const usual, minutes = 25 * time.Second, 16
	always := func(d time.Duration) func(int) time.Duration { return func(int) time.Duration { return d } }
	// Windows 7 to 11 come in the 13th minute, 10 s apart.
	cut := func(m int) time.Duration {
		if m < 7 || m > 11 {
			return usual
		}
		return time.Duration(11-m)*time.Minute + 30*time.Second + time.Duration(m-7)*10*time.Second
	}
	for name, test := range map[string]struct {
		late, delay, other func(minute int) time.Duration // r1's lateness and delay, and r2's delay
		otherFrom          int
	}{
		"spans are late":    {late: always(2 * time.Minute), delay: always(usual)},
		"they become later": {late: func(m int) time.Duration { return time.Duration(1+3*min(m/7, 1)) * time.Minute }, delay: always(usual)},
		"deliveries vary":   {late: always(2 * time.Minute), delay: func(m int) time.Duration { return usual + time.Duration(m%2)*40*time.Second }},
		"a cut":             {late: always(4 * time.Minute), delay: cut},
		"another's cut":     {late: always(0), delay: always(usual), other: cut},
		"a new region":      {late: always(0), delay: always(usual), other: always(100 * time.Second), otherFrom: 6},
	} {
		t.Run(name, func(t *testing.T) {
			withLive(t, func(c *live) {
				rate := "sum(rate(" + calls + "[1m]))"
				var graphs []func() *prom.Result
				for _, expr := range []string{rate, rate + ` or tracefold_window_state{state="applied"} == 1`, "sum(rate(traces_service_graph_request_total[1m]))"} {
					graphs = append(graphs,
						c.dashboard(expr, 15*time.Second, present, minutes),
						c.dashboard(expr, time.Minute, func(now time.Time) time.Time { return now.Truncate(time.Minute) }, minutes),
						c.dashboard(expr, 15*time.Second, func(now time.Time) time.Time { return now.Add(-time.Minute) }, minutes))
				}
				delivered := make(chan struct{})
				go func() {
					defer close(delivered)
					for m := test.otherFrom; m < minutes && test.other != nil; m++ {
						c.deliverAfter(test.other(m), "r2", c.window(m, c.calls(m, 20, "get", 0)))
					}
				}()
				for m := range minutes {
					c.deliverAfter(test.delay(m), "r1", c.window(m, c.calls(m, 85, "get", 0), c.calls(m-int(test.late(m)/time.Minute), 15, "get", 0)))
				}
				<-delivered
				for i, graph := range graphs {
					if len(graph().Value.(promql.Matrix)) == 0 {
						t.Errorf("graph %d is empty", i)
					}
				}
			})
		})
	}
}

func TestAGraphThatIsRoundedToItsStepDoesNotDipAndSaysWhatItLacks(t *testing.T) {
	withLive(t, func(c *live) {
		for m := range 8 {
			c.deliverAfter(25*time.Second, "r1", c.window(m, c.calls(m, 85, "get", 0), c.calls(m-1, 15, "get", 0)))
		}
		result := c.run(prom.Query{Text: "sum(increase(" + calls + "[1m]))", Start: c.at(6), End: c.at(8), Step: time.Minute})
		points := result.Value.(promql.Matrix)[0].Floats
		if len(points) != 2 || points[1].F != 100 || !strings.Contains(fmt.Sprint(result.Infos), "the graph ends at "+c.at(7).Format(time.RFC3339)) {
			t.Errorf("the graph is %v, with %q", points, result.Infos)
		}
		if got := c.points(`tracefold_window_state{state="applied"}`, 6); got != "1 1 1" {
			t.Errorf("the states are %s", got)
		}
	})
}

func TestAGraphNamesWhatItLacksOfARegionThatIsBehind(t *testing.T) {
	withLive(t, func(c *live) {
		deliver := func(region string, m int) {
			c.deliverAfter(25*time.Second, region, c.window(m, c.calls(m, 60, "get", 0)))
		}
		graph := func() *prom.Result {
			return c.run(prom.Query{Text: "sum(rate(" + calls + "[1m]))", Start: c.at(1), End: time.Now(), Step: time.Minute})
		}
		deliver("r1", 0)
		deliver("r2", 0)
		deliver("r1", 1)
		if result := graph(); len(result.Warnings) > 0 || !strings.Contains(fmt.Sprint(result.Infos), "the graph ends at "+c.at(1).Format(time.RFC3339)) {
			t.Errorf("while it waits for r2, a graph has %q and %q", result.Warnings, result.Infos)
		}
		deliver("r1", 2)
		deliver("r1", 3)
		deliver("r2", 1) // it was overdue, and is now on time
		if result := graph(); len(result.Value.(promql.Matrix)[0].Floats) != 3 || !strings.Contains(fmt.Sprint(result.Warnings), "is pending") {
			t.Errorf("while r2 catches up, the graph is %v, with %q", result.Value, result.Warnings)
		}
	})
}

func TestAGraphOfOneRegionKeepsItsWindowsWhenItsFirstCallFromAnotherComes(t *testing.T) {
	withLive(t, func(c *live) {
		const expr = `sum(increase(traces_service_graph_request_total{region="r1", server="back"}[1m]))`
		c.deliverAfter(25*time.Second, "r2", c.window(0, c.calls(0, 60, "get", 0)))
		c.Deliver("r1", c.window(0, c.calls(0, 60, "get", 0)))
		c.deliverAfter(25*time.Second, "r1", c.window(1, c.calls(1, 60, "get", 0)))
		before := c.points(expr, 1)
		callee := c.calls(2, 1, "get", 0)
		callee[0].Spans = callee[0].Spans[len(callee[0].Spans)-1:]
		c.deliverAfter(25*time.Second, "r1", c.window(2, c.calls(2, 60, "get", 0), callee))
		if after := c.points(expr, 1); before != "60 60" || after != before {
			t.Errorf("the graph was %q, and is %q", before, after)
		}
	})
}

func TestAGraphWarnsOfLateSpansThoughItsRegionIsOverdue(t *testing.T) {
	withLive(t, func(c *live) {
		for m := range 8 {
			c.deliverAfter(25*time.Second, "r1", c.window(m, c.calls(m, 15, "get", 0), c.calls(m-1, 85, "get", 0)))
		}
		time.Sleep(5 * time.Minute)
		for _, end := range []time.Time{c.at(8), time.Now()} {
			result := c.run(prom.Query{Text: "sum(increase(" + calls + "[1m]))", Start: c.at(6), End: end, Step: time.Minute})
			if !strings.Contains(fmt.Sprint(result.Warnings), "r1 still waits for late spans after "+c.at(7).Format(time.RFC3339)) {
				t.Errorf("up to %v: %v, with the warnings %q", end, result.Value, result.Warnings)
			}
		}
	})
}

// The models of an outage bring none of the late spans that the windows before it wait for.
func TestAGraphWarnsOfLateSpansThatAnOutageHolds(t *testing.T) {
	withLive(t, func(c *live) {
		for m := range 8 {
			c.deliverAfter(25*time.Second, "r1", c.window(m, c.calls(m, 15, "get", 0), c.calls(m-1, 85, "get", 0)))
		}
		warned := func() string {
			return fmt.Sprint(c.run(prom.Query{Text: "sum(increase(" + calls + "[1m]))", Start: c.at(6), End: c.at(8), Step: time.Minute}).Warnings)
		}
		for m := 8; m < 10; m++ {
			w := c.window(m)
			w.Notes = []spool.Note{{Reason: "refused", From: c.at(m), To: c.at(m + 1)}}
			c.deliverAfter(25*time.Second, "r1", w)
		}
		if !strings.Contains(warned(), "r1 still waits for late spans after "+c.at(7).Format(time.RFC3339)) {
			t.Errorf("after the outage the warnings are %s", warned())
		}
		c.deliverAfter(25*time.Second, "r1", c.window(10, c.calls(7, 85, "get", 0), c.calls(10, 15, "get", 0)))
		if strings.Contains(warned(), "late spans") {
			t.Errorf("once they have come the warnings are %s", warned())
		}
	})
}

// The region delivers, but does not look in its reserves. It may do so at any moment, and later windows then wait again.
func TestAGraphGoesOnWithoutJoinsOnlyForTheWindowsThatAreOverdue(t *testing.T) {
	withLive(t, func(c *live) {
		for m := range 6 {
			w := c.window(m, c.calls(m, 60, "get", 0))
			w.SpanIndex = []byte{1}
			c.deliverAfter(25*time.Second, "r1", w)
		}
		if got := c.points(`sum(increase(traces_service_graph_request_total{server="back"}[1m]))`, 1); got != "60 60 60 60" {
			t.Errorf("at %v the graph is %q", time.Since(c.at(0)), got)
		}
	})
}

func TestAGraphStaysFreshHoweverLateItsSpansAre(t *testing.T) {
	const minutes, late = 14, 8
	withLive(t, func(c *live) {
		done := make(chan struct{})
		go func() {
			defer close(done)
			for m := range minutes {
				c.deliverAfter(25*time.Second, "r1", c.window(m, c.calls(m, 45, "get", 0), c.calls(m-late, 15, "get", 0)))
			}
		}()
		for time.Sleep(time.Until(c.at(late + 1))); time.Now().Before(c.at(minutes)); time.Sleep(13 * time.Second) {
			for _, expr := range []string{"sum(increase(" + calls + "[1m]))", calls, "sum(rate(traces_service_graph_request_total[1m]))"} {
				for _, q := range []prom.Query{
					{Start: c.at(1), Step: time.Minute}, {Start: c.at(1), Step: 15 * time.Second}, {Start: c.at(1).Add(time.Second), Step: time.Minute},
					{Start: time.Now().Add(-5 * time.Minute), Step: 7 * time.Second},
				} {
					q.Text, q.End = expr, time.Now()
					result := c.run(q)
					var last time.Time
					for _, series := range result.Value.(promql.Matrix) {
						last = time.UnixMilli(series.Floats[len(series.Floats)-1].T)
					}
					if time.Since(last) > 180*time.Second || !strings.Contains(fmt.Sprint(result.Warnings), "r1 still waits for late spans") {
						t.Errorf("at %v, %s by %v ends %v ago, with the warnings %q", time.Since(c.at(0)), expr, q.Step, time.Since(last), result.Warnings)
					}
				}
			}
		}
		<-done
	})
}
