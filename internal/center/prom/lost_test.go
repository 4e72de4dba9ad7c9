package prom_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/prom"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/span"
)

func TestALostWindowStaysAGapWhenSpansComeLateForIt(t *testing.T) {
	c := newCenter(t, prom.Config{})
	c.steady("r1", 0, 3)
	c.Rebuild("r1")
	c.Deliver("r1", c.window(6, append(c.calls(4, 30, "get", 0), c.calls(6, 60, "get", 0)...)))
	c.steady("r1", 7, 11)

	warnings := c.graph("increase("+calls+"[1m])", 0, "- 60 60 60 - - - 60 60")
	if !strings.Contains(strings.Join(warnings, "\n"), "is lost") {
		t.Errorf("the warnings are %q", warnings)
	}
	c.graph(`tracefold_window_state{state="lost"}`, 3, "0 1 1 1 0")
	c.graph(`tracefold_window_incomplete`, 3, "1 - - - 1")

	// The late spans count, and no rate dips or jumps for them.
	c.graph("increase("+calls+"[5m])", 7, "150 150 210")
	c.graph("rate("+calls+"[5m])", 3, "1 - - - 1 1 1 1")
}

// ratesAfterOutage has a steady span a second, of which a sender queues those of minutes 5 to 8. It returns a rule's rates from their delivery on.
func (c *live) ratesAfterOutage(rebuilt bool) []float64 {
	rates := c.rule("round(sum(rate("+calls+"[5m])), 0.1)", 30, 12, false)
	var queue []querytest.Trace
	for m := range 16 {
		queue = append(queue, c.calls(m, 60, "get", 0)...)
		switch {
		case m < 5 || m > 8:
			c.deliverAfter(25*time.Second, "r1", c.window(m, queue))
			queue = nil
		case !rebuilt:
			c.deliverAfter(25*time.Second, "r1", c.window(m))
		case m == 5:
			c.Rebuild("r1")
		}
	}
	return rates()[5:]
}

func TestTheSpansOfLostWindowsRaiseARulesRateForOneRun(t *testing.T) {
	withLive(t, func(c *live) {
		if rates := c.ratesAfterOutage(true); !slices.Equal(rates, []float64{5, 1, 1, 1, 1, 1, 1}) {
			c.t.Errorf("a steady 1/s reads as %v", rates)
		}
	})
}

func TestABacklogRaisesARulesLongRateForOneRunAtMost(t *testing.T) {
	withLive(t, func(c *live) {
		if rates := c.ratesAfterOutage(false); slices.Max(rates[1:]) != 1 {
			c.t.Errorf("a steady 1/s reads as %v", rates)
		}
	})
}

func TestLateErrorsStayInARulesRateForItsWholeRange(t *testing.T) {
	withLive(t, func(c *live) {
		rates := c.rule("round(300 * sum(rate("+failed+"[5m])))", 30, 9, false)
		for m := range 13 {
			traces := c.calls(m, 60, "get", 0)
			if m == 7 {
				traces = append(traces, c.calls(1, 5, "put", span.StatusError)...)
			}
			c.deliverAfter(25*time.Second, "r1", c.window(m, traces))
		}
		if got := rates()[3:]; !slices.Equal(got, []float64{5, 5, 5, 5, 5, 0}) {
			c.t.Errorf("5 late errors read as %v", got)
		}
	})
}

// Half of the spans come in time, and half in a batch every third window.
func TestSpansThatComeInBatchesReadAsSteady(t *testing.T) {
	withLive(t, func(c *live) {
		rates := c.rule("round(sum(rate(traces_spanmetrics_calls_total[6m])), 0.01)", 30, 14, false)
		for m := range 18 {
			traces := c.calls(m, 60, "get", 0)
			for back := 0; m%3 == 2 && back < 3; back++ {
				traces = append(traces, c.calls(m-back, 60, "put", 0)...)
			}
			c.deliverAfter(25*time.Second, "r1", c.window(m, traces))
		}
		if got := rates()[8:]; slices.Min(got) != 4 || slices.Max(got) != 4 {
			c.t.Errorf("a steady 4/s reads as %v", got)
		}
	})
}

// W160: a part of a service is read from the same models as its whole.
func TestABacklogLeavesBothSidesOfARulesRatioTogether(t *testing.T) {
	withLive(t, func(c *live) {
		ratios := c.rule("sum(rate("+failed+"[5m])) / sum(rate(traces_spanmetrics_calls_total[5m]))", 30, 9, false)
		for m := range 13 {
			traces := c.calls(m, 10, "get", 0)
			if m == 7 {
				traces = slices.Concat(traces, c.calls(1, 900, "get", 0), c.calls(1, 100, "put", span.StatusError))
			}
			c.deliverAfter(25*time.Second, "r1", c.window(m, traces))
		}
		if got := ratios()[3:]; got[0] < 0.04 || slices.Max(got) > 0.05 {
			c.t.Errorf("one error in twenty spans reads as %v", got)
		}
	})
}

// W161
func TestAFewSpansThatAreAlwaysLateReadAsSteady(t *testing.T) {
	withLive(t, func(c *live) {
		rates := c.rule("round(60 * sum(rate(traces_spanmetrics_calls_total[5m])), 0.1)", 30, 14, false)
		for m := range 18 {
			traces := c.calls(m, 1000, "get", 0)
			if m >= 6 {
				traces = append(traces, c.calls(m-6, 3, "put", span.StatusError)...)
			}
			c.deliverAfter(25*time.Second, "r1", c.window(m, traces))
		}
		if got := rates()[8:]; slices.Min(got) != 2006 || slices.Max(got) != 2006 {
			c.t.Errorf("a steady 2,006 a minute read as %v", got)
		}
	})
}
