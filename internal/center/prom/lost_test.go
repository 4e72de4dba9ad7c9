package prom_test

import (
	"strings"
	"testing"

	"tracefold/internal/center/prom"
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
