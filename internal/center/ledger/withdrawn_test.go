package ledger_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
)

// withdrawn is p after its region has withdrawn it, when the window until was the next to be committed.
func (c center) withdrawn(p link.SentWindow, until int) link.SentWindow {
	p.Replaces, p.Recount = p.Hash(), spool.Recount{Since: p.Start, Until: at(until)}
	p.Model, p.Taken = c.window(0).Model, model.Totals{}
	p.ModelHash = spool.Hash(p.Model)
	return p
}

func TestAWithdrawnModelMarksItsWindowsUntilTheRegionKnowsOfIt(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		parcels := c.chain(0, "a", c.window(0, 0), c.window(1, 1), c.window(2, 0))
		parcels[0].Taken.Spans, parcels[1].Taken.Spans = 3, 2
		if u, _ := errors.AsType[link.Unreadable](c.Ledger.Deliver(t.Context(), "r1", parcels)); !u.Start.Equal(at(0)) {
			t.Fatalf("a model that lacks a span: %v", u)
		}
		c.send(c.withdrawn(parcels[0], 2), parcels[1])
		c.expect("0? 1?")
		c.send(parcels[2])
		c.expect("1 1 0")
	})
}

func TestAModelThatIsAppliedAndAlsoWithdrawnMayCountTwice(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		p := c.chain(0, "a", c.window(0, 0))[0]
		c.send(p)
		c.send(c.withdrawn(p, 1))
		if w := c.windows(0, 1)[0]; !strings.Contains(fmt.Sprint(w.Incomplete), "twice") {
			t.Errorf("%+v", w)
		}
	})
}

// No summary lists the service of a profile with a bad clock.
func TestABadClockOfAProfileMayCountTwiceAfterARestart(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		w := c.profiled(1)
		w.BadClocks = true
		c.send(c.chain(0, "a", c.window(0, 0))...)
		c.send(c.chain(1, "b", w)...)
		time.Sleep(time.Until(at(2)))
		if w := c.windows(1, 2)[0]; !strings.Contains(fmt.Sprint(w.Incomplete), "twice") {
			t.Errorf("%+v", w)
		}
	})
}
