package query_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// timed is a span of a trace, with the region and the window whose model takes it.
type timed struct {
	region, minute int
	trace          byte
	span.Span
}

// ending returns a span of a second that ends in the middle of a window.
func ending(minute int, id, parent uint64, service string, kind span.Kind) span.Span {
	end := at(minute).Add(30 * time.Second).UnixNano()
	s := span.Span{ID: id, Parent: parent, Start: end - 1e9, End: end, Op: span.NewOp(service, "op", kind), Resource: span.NewResource(nil)}
	s.Derive()
	return s
}

// restarted stands among some spans for the loss of r0's shard, just before a window.
func restarted(minute int) timed { return timed{minute: minute} }

// fitTimed returns each region's windows.
func fitTimed(t *testing.T, minutes int, spans ...timed) (windows [3][]spool.Window) {
	cfg := model.Config{CrossRegion: true, Withhold: true}
	for region := range windows {
		for minute, f := 0, model.NewFitter(cfg); minute < minutes; minute, f = minute+1, f.Next() {
			var traces [256][]span.Span
			lost := region == 0 && slices.ContainsFunc(spans, func(s timed) bool { return s.Op == nil && s.minute == minute })
			if lost {
				f = model.NewFitter(cfg)
			}
			for _, s := range spans {
				if s.region == region && s.minute == minute && s.Op != nil {
					traces[s.trace] = append(traces[s.trace], s.Span)
				}
			}
			for id, own := range traces {
				if len(own) > 0 {
					f.AddTrace(span.TraceID{1, byte(id)}, own)
				}
			}
			file, reserve, err := new(model.Link).Finish(cfg, model.Budget{}, f.Seal())
			if err != nil {
				t.Fatal(err)
			}
			windows[region] = append(windows[region], spool.Window{Start: at(minute), Model: file, SpanIndex: reserve})
		}
	}
	return windows
}

// play seals some minutes of every region, and waits until they are joined.
func (a *asking) play(windows [3][]spool.Window, from, to int) *querytest.Center {
	for minute := from; minute < to; minute++ {
		for region := range windows {
			a.seal(region, windows[region][minute])
		}
	}
	return a.settled()
}

// graphOf returns the calls between services in r0, and the minutes in which some may be missing, for a reason with those words.
func graphOf(t *testing.T, c *querytest.Center, minutes int, reason string) (calls string, marked []int) {
	answer := edges(t, c, query.SumsQuery{Filter: query.Filter{Regions: []string{"r0"}, From: at(0), To: at(minutes)}, Table: sums.Calls})
	var all []string
	for _, s := range answer.Series {
		all = append(all, fmt.Sprint(strings.Replace(s.Service, sums.CallerNotSeen, "?", 1), ">", s.Name, ":", s.Points[0].Count))
	}
	for minute := range minutes {
		for _, run := range answer.Incomplete {
			if !run.Start.After(at(minute)) && run.End.After(at(minute)) && !slices.Contains(marked, minute) {
				if marked = append(marked, minute); !strings.Contains(run.Reason.String(), reason) {
					t.Errorf("minute %d: %s", minute, run.Reason)
				}
			}
		}
	}
	slices.Sort(all)
	return strings.Join(all, " "), marked
}

// lateCallees has a caller in the first window. Two of its callees come late. A third fragment has no parent.
func lateCallees(t *testing.T, minutes int) [3][]spool.Window {
	return fitTimed(t, minutes,
		timed{0, 0, 1, ending(0, 1, 0, "front", span.KindServer)}, timed{0, 0, 1, ending(0, 2, 1, "front", span.KindClient)},
		timed{0, 8, 1, ending(1, 3, 2, "back", span.KindServer)}, timed{0, 8, 1, ending(3, 4, 1, "worker", span.KindConsumer)},
		timed{0, 8, 2, ending(5, 5, 9, "web", span.KindServer)})
}

func TestACalleeIsJoinedAfterItsCallersModelHasExpired(t *testing.T) {
	windows := lateCallees(t, 9)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(at(60)))
		a := newAskingWithin(t, ledger.Limits{RetainModels: time.Minute}, nil)
		if r := a.play(windows, 0, 8).Ledger.Cached().Region("r0"); r.Records[0].Model.Name != "" {
			t.Fatal("the model has not expired")
		}
		if calls, marked := graphOf(t, a.play(windows, 8, 9), 9, ""); calls != "?>web:1 front>back:1 front>worker:1" || marked != nil {
			t.Errorf("%q, marked in %v", calls, marked)
		}
	})
}

// The first window keeps an open call that a join would have withdrawn.
func TestAModelThatIsGoneMarksOnlyTheWindowsOfItsCalls(t *testing.T) {
	windows := lateCallees(t, 9)
	synctest.Test(t, func(t *testing.T) {
		a := newAsking(t)
		c := a.play(windows, 0, 8)
		if err := c.Ledger.Repair(t.Context(), "r0", c.Ledger.Cached().Region("r0").Records[0].Model.Name); err != nil {
			t.Fatal(err)
		}
		if calls, marked := graphOf(t, a.play(windows, 8, 9), 9, "no longer had the model"); calls != "?>back:1 ?>web:1 ?>worker:1" || !slices.Equal(marked, []int{0, 1, 3}) {
			t.Errorf("%q, marked in %v", calls, marked)
		}
	})
}
