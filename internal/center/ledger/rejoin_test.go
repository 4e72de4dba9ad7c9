package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// loseJoins removes the files of joins of every so many records, and returns how many those were.
func (c center) loseJoins(every, first int) (n int) {
	for _, r := range c.Ledger.Cached().Regions {
		for i, rec := range r.Records {
			for _, joins := range []*ledger.Record{rec.Joins, rec.Ahead} {
				if joins != nil && i%every == first {
					must(c.t, c.Disk.Remove(c.Ledger.CopyOf(c.t.Context(), joins.Sums.Name, c.Disk)))
					n++
				}
			}
		}
	}
	return n
}

// W92.
func TestLostJoinsAreMadeAgain(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		c.tell(c.story()[:60])
		want := c.history(60)
		take(t, c.Disk, c.Ledger.Cached().Region("r1").Record(at(30)).Sums.Name)
		for _, every := range []int{2, 1} {
			if c.loseJoins(every, 0) == 0 {
				t.Fatal("nothing was joined")
			}
			c.Center = c.Restart()
			time.Sleep(10 * time.Minute)
			c.expectHistory(60, want)
		}
	})
}

// W92+: no record says which ends its joins had taken in. Some windows have changes in several files, of which some or all are lost.
func TestLostJoinsWithoutProgressAddUpAsBefore(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		c.tell(c.story()[:60])
		want := c.history(60)
		must(t, c.Ledger.DateJoins(t.Context(), "r1"))
		for _, every := range []int{2, 3, 1} {
			if c.loseJoins(every, 0) == 0 {
				t.Fatal("nothing was joined")
			}
			c.Center = c.Restart()
			time.Sleep(10 * time.Minute)
			c.expectHistory(60, want)
		}
	})
}

// One model of r1 has three callers, whose callees come in three of r2. So its answers come in three steps.
func TestLostJoinsTakeInOnlyTheirOwnAnswers(t *testing.T) { loseJoinsOfAnswers(t, false) }

// W92+: all three files change one window, so what is made again must leave out what the other two have.
func TestLostJoinsWithoutProgressLeaveOutWhatOtherFilesHave(t *testing.T) {
	loseJoinsOfAnswers(t, true)
}

func loseJoinsOfAnswers(t *testing.T, withoutProgress bool) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		callers := half(span.KindClient)
		callers.Spans = slices.Repeat(callers.Spans, 3)
		for i := range callers.Spans {
			callers.Spans[i].ID = uint64(10 + i)
		}
		caller := withheld(t, 2, callers)
		c.Deliver("r1", caller)
		for i, client := range callers.Spans {
			callee := half(span.KindServer)
			callee.Spans[0].ID, callee.Spans[0].Parent = client.ID+10, client.ID
			c.Deliver("r2", spool.Window{Start: at(2 + i), Model: querytest.Fit(t, time.Minute, callee)})
			time.Sleep(time.Minute)
			c.Deliver("r1", c.window(3+i))
			c.answer("r1", caller)
			time.Sleep(time.Minute)
		}
		time.Sleep(time.Hour)
		want := c.history(60)
		if withoutProgress {
			must(t, errors.Join(c.Ledger.DateJoins(t.Context(), "r1"), c.Ledger.DateJoins(t.Context(), "r2")))
		}
		for first := range 3 {
			if c.loseJoins(3, first) < 2 {
				t.Fatal("a region has joined nothing")
			}
			c.Center = c.Restart()
			time.Sleep(10 * time.Minute)
			c.expectHistory(60, want)
		}
	})
}

func TestLostJoinsAreMarkedIfTheirEndsAreLostToo(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		c.Deliver("r2", halfOfACall(t, 2, span.KindServer))
		c.Deliver("r1", halfOfACall(t, 2, span.KindClient))
		time.Sleep(5 * time.Minute)
		c.loseJoins(1, 0)
		rec := c.Ledger.Cached().Region("r1").Record(at(2))
		take(t, c.Disk, rec.Sums.Name)
		take(t, c.Disk, rec.Model.Name)
		c.Center = c.Restart()
		time.Sleep(10 * time.Minute)
		_, err := c.Sums(t.Context(), query.SumsQuery{Table: sums.Calls})
		if marks := c.Ledger.Cached().Region("r2").Incomplete(at(2), at(3)); err != nil || len(marks) == 0 {
			t.Errorf("the callee's window has no mark: %v", err)
		}
	})
}

// L120: r2's backlog is joined in several steps, all on r1's newest record.
func TestLostJoinsOfABacklogKeepTheirTurns(t *testing.T) {
	for name, partsToo := range map[string]bool{"the whole": false, "the parts too": true} {
		t.Run(name, func(t *testing.T) {
			run(t, ledger.Config{}, func(t *testing.T, c center) {
				const windows = 6
				time.Sleep(time.Until(at(windows)))
				for region, kind := range []span.Kind{span.KindClient, span.KindServer} {
					for i := range windows {
						trace := half(kind)
						s := &trace.Spans[0]
						trace.ID[0], s.Start, s.End = byte(i), at(i).UnixNano()+1e9, at(i).UnixNano()+2e9
						c.Deliver([]string{"r1", "r2"}[region], spool.Window{Start: at(i), Model: querytest.Fit(t, time.Minute, trace)})
						time.Sleep(10 * time.Second)
					}
				}
				turns := func() (all [windows][]time.Time) {
					for i := range all {
						for _, p := range c.Ledger.Cached().Region("r1").Turns(0, 0).Brought(at(i), at(i+1), at(0), at(windows)) {
							all[i] = append(all[i], p.Windows()...)
						}
					}
					return all
				}
				joins := func() *ledger.Record { return c.Ledger.Cached().Region("r1").Record(at(windows - 1)).Joins }
				want, old := turns(), joins()
				if c.loseJoins(1, 0); partsToo {
					for _, p := range old.Parts {
						must(t, c.Disk.Remove(c.Ledger.CopyOf(t.Context(), p.Joins.Sums.Name, c.Disk)))
					}
				}
				c.Center = c.Restart()
				time.Sleep(10 * time.Minute)
				if got := turns(); joins().Sums == old.Sums || fmt.Sprint(got) != fmt.Sprint(want) {
					t.Errorf("with %s, the windows bring\n%v, not\n%v", joins().Sums.Name, got, want)
				}
				if len(old.Parts) < 2 || !partsToo && len(joins().Parts) != len(old.Parts) {
					t.Errorf("%d parts are left of %d", len(joins().Parts), len(old.Parts))
				}
			})
		})
	}
}
