package ledger_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

const away = "acknowledged data may be on nodes that were away at the seal"

// marked returns window i with marks, and a call that ends in each of the windows given.
func (c center) marked(i int, marks spool.Marks, ends ...int) spool.Window {
	w := c.window(i, ends...)
	w.Marks = marks
	return w
}

func TestUnreadDataMarksEveryWindowUntilTheNextModel(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		c.Deliver("r1", c.marked(0, spool.Marks{Notes: []spool.Note{{Reason: "down \xff", From: at(0), To: at(0).Add(time.Second)}}}))
		c.Deliver("r1", c.window(1))
		c.Deliver("r1", c.marked(2, spool.Marks{Unread: at(2)}))
		c.expect("0? 0? 0? p")
		if runs := c.Ledger.Cached().Region("r1").Incomplete(at(-2000), at(0)); len(runs) != 1 || !runs[0].Start.Equal(at(2).Add(-span.MaxLate)) {
			t.Errorf("want the day before marked, got %v", runs)
		}
		c.Deliver("r1", c.window(3))
		c.expect("0? 0 0 0 p")
	})
}

func TestDataThatARebuiltRegionLeftUnreadStaysMarked(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		c.send(c.chain(0, "a", c.marked(0, spool.Marks{Unread: at(-3000)}))...)
		c.send(c.chain(1, "b", c.window(1))...)
		if runs := c.Ledger.Cached().Region("r1").Incomplete(at(-4000), at(-3999)); len(runs) != 1 {
			t.Error(runs)
		}
	})
}

func TestOnlyWindowsThatTookUncheckedDataMayCountTwice(t *testing.T) {
	run(t, ledger.Config{}, func(_ *testing.T, c center) {
		for i := range 4 {
			c.Deliver("r1", c.window(i, i))
		}
		c.Deliver("r1", c.marked(4, spool.Marks{Forgotten: at(3)}, 0, 2, 3, 4))
		c.expect("2? 1 2? 2 1")
	})
}

func TestBadClocksMayCountTwiceForAHorizonAfterARestart(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		var windows []spool.Window
		for i := range 30 {
			call := querytest.Call(1, "op", at(i), time.Millisecond, span.StatusOK)
			if i%5 == 0 {
				call.Spans[0].Flags |= span.BadClock
			}
			windows = append(windows, spool.Window{Start: at(i), Model: querytest.Fit(t, time.Minute, call)})
		}
		c.send(c.chain(0, "a", windows[0])...)
		c.send(c.chain(1, "b", windows[1:]...)...)
		time.Sleep(time.Until(at(30)))
		for i, w := range c.windows(0, 30) {
			if twice := strings.Contains(fmt.Sprint(w.Incomplete), "twice"); twice != (i%5 == 0 && i > 0 && i <= 20) {
				t.Errorf("window %d: %q", i, w.Incomplete)
			}
		}
	})
}

// Such entries could lift more notes than one transaction holds.
func TestEntriesOfVersionOneAreAppliedWhateverTheirNotes(t *testing.T) {
	run(t, ledger.Config{}, func(_ *testing.T, c center) {
		prev := "a"
		send := func(i int, change func(*link.SentWindow)) {
			p := c.chain(0, prev, c.window(i))[0]
			change(&p)
			c.send(p)
			prev = p.Hash()
		}
		send(0, func(p *link.SentWindow) {
			p.Version, p.Notes = 0, []spool.Note{{ID: "down/0", Reason: "down", From: at(0), To: at(1)}}
		})
		send(1, func(p *link.SentWindow) {
			for n := range 2400 {
				p.Version, p.Notes = 0, append(p.Notes, spool.Note{ID: fmt.Sprint("away/", n), Reason: away, From: at(1), To: at(2)})
			}
		})
		c.expect("0? 0?")
		send(2, func(p *link.SentWindow) {
			for n := range 2400 {
				p.Version, p.Resolved = 0, append(p.Resolved, fmt.Sprint("away/", n))
			}
		})
		send(3, func(*link.SentWindow) {})
		c.expect("0? 0 0 0")
	})
}
