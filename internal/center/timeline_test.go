package center_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// timeline returns each interval as its first second, its spans and its errors.
func (s *site) timeline(began time.Time, params string) (string, query.Coverage) {
	s.t.Helper()
	var answer query.Timeline
	s.get("/tracefold/v1/timeline?"+params, http.StatusOK, &answer)
	var got []string
	for _, in := range answer.Intervals {
		got = append(got, fmt.Sprintf("%v:%d/%d", in.Start.Sub(began).Seconds(), in.Errors, in.Count))
	}
	return strings.Join(got, " "), answer.Coverage
}

func TestAnOutageShowsInTheSecondsThatItTook(t *testing.T) {
	withSite(t, func(s *site) {
		began := s.window
		for second := 10; second < 50; second += 5 {
			status := ""
			if second >= 20 && second < 40 {
				status = " failed"
			}
			s.sendAt(time.Duration(second)*time.Second, 3, "shop GET server 9ms"+status, "shop inner server 2ms", "cart GET server 1ms")
		}
		s.deliver("r1")
		s.sendAt(-35*time.Second, 2, "shop GET server 9ms failed")
		s.sendAt(-5*time.Second, 1, "shop GET server 9ms")
		s.sendAt(65*time.Second, 7, "shop GET server 9ms") // its window is pending
		s.deliver("r1")
		for params, want := range map[string]string{
			"service=shop":                                    "10:0/6 15:0/6 20:3/6 25:5/8 30:3/6 35:3/6 40:0/6 45:0/6 55:0/1",
			"service=shop&kind=served":                        "10:0/3 15:0/3 20:3/3 25:5/5 30:3/3 35:3/3 40:0/3 45:0/3 55:0/1",
			"service=shop&region=r2":                          "",
			fmt.Sprint("service=shop&from=", began.Unix()+60): "",
		} {
			if got, coverage := s.timeline(began, params); got != want || len(coverage.Incomplete) > 0 || len(coverage.Gaps) == 0 {
				t.Errorf("%s:\n got %s\nwant %s\nwith %+v", params, got, want, coverage)
			}
		}
		for _, params := range []string{"kind=client", "operation=GET", "where=http.route=/"} {
			s.get("/tracefold/v1/timeline?"+params, http.StatusBadRequest, new(any))
		}
	})
}

func TestATimelineOfRequestsSaysThatAJoinFoundSomeNested(t *testing.T) {
	withSite(t, func(s *site) {
		s.deliver("r1")
		began := s.window
		s.send(4, "shop proxy server 9ms @late", "shop GET server 2ms", "cart GET server 1ms")
		s.deliverFlat("kept", "r1")
		for params, want := range map[string]bool{"service=shop&kind=served": true, "service=shop": false, "service=cart&kind=served": false} {
			got, coverage := s.timeline(began, params)
			if says := strings.Contains(fmt.Sprint(coverage.Incomplete), mark.NestedLater.Sentence()); !strings.HasPrefix(got, "0:0/") || says != want {
				t.Errorf("%s is %s, with %+v", params, got, coverage.Incomplete)
			}
		}
	})
}

func TestTimelinesAreExactForAnyLengthOfWindow(t *testing.T) {
	for _, length := range []time.Duration{2 * time.Second, 7 * time.Second, time.Minute} {
		c, random := querytest.New(t, ledger.Config{}), rand.New(rand.NewPCG(1, uint64(length)))
		first := ledger.Floor(time.Date(2020, 3, 2, 10, 0, 0, 0, time.UTC), length)
		const windows = 6
		var sent []span.Span
		for w := range time.Duration(windows) {
			var traces []querytest.Trace
			for range 100 { // for this window, or any before it
				end := first.Add(time.Duration(random.Int64N(int64((w + 1) * length)))).Truncate(500 * time.Millisecond)
				trace := querytest.Call(random.Uint64(), "get", end, time.Millisecond, span.Status(random.IntN(3)))
				traces, sent = append(traces, trace), append(sent, trace.Spans[1])
			}
			c.Deliver("r1", spool.Window{Start: first.Add(w * length), Model: querytest.Fit(t, length, traces...)})
		}
		answer, err := c.Timeline(t.Context(), query.Filter{Service: "back"})
		if err != nil {
			t.Fatal(err)
		}
		for _, in := range answer.Intervals {
			want := sums.Interval{Start: in.Start, End: in.End}
			sent = slices.DeleteFunc(sent, func(s span.Span) bool {
				within := s.End >= in.Start.UnixNano() && s.End < in.End.UnixNano()
				if within {
					want.Count++
				}
				if within && s.Status == span.StatusError {
					want.Errors++
				}
				return within
			})
			if in.Interval != want || in.End.Sub(in.Start) > 5*time.Second {
				t.Errorf("windows of %v: got %+v, want %+v", length, in, want)
			}
		}
		if len(sent) > 0 {
			t.Errorf("windows of %v: %d spans are in no interval", length, len(sent))
		}
	}
}
