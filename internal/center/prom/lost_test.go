package prom_test

import (
	"strings"
	"testing"

	"tracefold/internal/center/prom"
)

func TestSpansThatWereQueuedInALostWindowAreDrawnWithAWarning(t *testing.T) {
	c := newCenter(t, prom.Config{})
	c.steady("r1", 0, 3)
	c.Rebuild("r1")
	c.Deliver("r1", c.window(6, append(c.calls(4, 30, "get", 0), c.calls(6, 60, "get", 0)...)))
	c.steady("r1", 7, 11)

	warnings := c.graph("increase("+calls+"[1m])", 0, "- 60 60 60 - 30 - 60 60")
	if !strings.Contains(strings.Join(warnings, "\n"), "its own model is lost") {
		t.Errorf("the warnings are %q", warnings)
	}
	c.graph(`tracefold_window_state{state="lost"}`, 3, "0 1 0 1 0")
	c.graph(`tracefold_window_incomplete`, 3, "1 - 1 - 1")
}
