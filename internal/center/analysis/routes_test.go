package analysis

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

var serviceRoutes = []string{"series", "breakdown", "trees", "attributes", "profile"}

func TestEmptyAnswersHaveListsNotNulls(t *testing.T) {
	s := newSite(t)
	for range 2 { // with no region, and then with one that lacks the service
		for _, name := range append([]string{"status", "windows", "services", "changes", "traces"}, serviceRoutes...) {
			for key, v := range get[map[string]any](s, route(name, 0, 10, "service", "absent", "by", map[string]string{"breakdown": "operation"}[name])) {
				if v == nil && key != "hot" && key != "before" {
					t.Errorf("%s of %s is null", key, name)
				}
			}
		}
		s.Deliver(fmt.Sprint("r", time.Now().UnixNano()), calls(t, 0, 5, 0))
	}
}

func TestBadParametersAreNamed(t *testing.T) {
	s := newSite(t)
	cases := map[string]string{
		"/ui/api/services":      "give a range",
		route("changes", 5, 5):  "give a range",
		"/ui/api/trace?id=nope": "trace id",
		route("breakdown", 0, 1, "service", "a", "by", "colour"):          "by must be",
		route("series", 0, 1, "service", "a", "role", "odd"):              "role must be",
		route("trees", 0, 1, "service", "a", "base_from", "never"):        "not a time",
		route("traces", 0, 1, "min_duration", "fast"):                     "min_duration",
		route("traces", 0, 1, "min_duration", "2s", "max_duration", "1s"): "at most 1s",
		route("traces", 0, 1, "limit", 5000):                              "limit",
	}
	for _, name := range serviceRoutes {
		cases[route(name, 0, 1, "by", map[string]string{"breakdown": "region"}[name])] = "name a service"
	}
	for path, want := range cases {
		if w := s.request(path); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), want) {
			t.Errorf("%s: %d %s, want %q", path, w.Code, w.Body, want)
		}
	}
}

func TestAnyRangeGivesAChartOfBoundedSize(t *testing.T) {
	s := newSite(t)
	s.Deliver("r1", calls(t, 0, 60, 0))
	for _, to := range []int64{at(1).Unix(), at(241).Unix(), at(100_000).Unix(), 999_999_999_999} {
		for _, from := range []int64{1, at(0).Unix()} {
			path := fmt.Sprintf("/ui/api/series?service=back&from=%d&to=%d", from, to)
			if w := s.request(path); w.Code == http.StatusBadRequest && to > 1e11 {
				continue
			}
			got := get[charts](s, path)
			var spans uint64
			for _, n := range slices.Concat(got.Heat.Counts...) {
				spans += n
			}
			if len(got.Total.Rate) > maxSteps+2 || spans != 60 {
				t.Errorf("%s: %d steps, %d spans", path, len(got.Total.Rate), spans)
			}
		}
	}
}

// calls is a window in which "back" serves n requests of 1 to n ms, and some fail.
func calls(t *testing.T, minute, n, failing int) spool.Window {
	var traces []querytest.Trace
	for i := range n {
		status := span.StatusOK
		if i < failing {
			status = span.StatusError
		}
		traces = append(traces, querytest.Call(uint64(minute<<20+i+1), "pay", at(minute).Add(30*time.Second), time.Duration(i+1)*time.Millisecond, status))
	}
	return spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, traces...)}
}

func TestEveryViewAgreesWithANaiveCount(t *testing.T) {
	s := newSite(t)
	api.Mount(s.mux, s.Engine)
	const n = 25
	traffic := querytest.NewTraffic(t, 1, at(0), time.Minute, n, 4)
	for delivered, w := range traffic.Windows {
		s.Deliver("r1", w)
		// Late spans change the first windows, which the overview has cached.
		var want uint64
		for _, count := range traffic.Count(delivered+1, func(w time.Time) bool { return !w.Before(at(0)) && w.Before(at(min(3, delivered+1))) }) {
			want += count
		}
		var got uint64
		for _, r := range get[table](s, route("services", 0, 3)).Rows {
			got += r.Count
		}
		if got != want {
			t.Fatalf("after %d windows the overview has %d spans, want %d", delivered+1, got, want)
		}
	}
	byWindow, byOperation := make([]uint64, n), map[string]uint64{}
	for cell, count := range traffic.Count(n, func(w time.Time) bool { return !w.Before(at(0)) && w.Before(at(n)) }) {
		if cell.Service == "back" {
			byWindow[(cell.Window-at(0).Unix())/60] += count
			byOperation[cell.Operation] += count
		}
	}
	series := get[charts](s, route("series", 0, n, "service", "back"))
	for i, want := range byWindow {
		var inHeat uint64
		for _, count := range series.Heat.Counts[i] {
			inHeat += count
		}
		if inRate := uint64(math.Round(60 * float64(*series.Total.Rate[i]))); inRate != want || inHeat != want {
			t.Errorf("window %d: the rate gives %d spans and the heat map %d, want %d", i, inRate, inHeat, want)
		}
	}
	rows := get[table](s, route("breakdown", 0, n, "service", "back", "by", "operation")).Rows
	public := get[api.Operations](s, strings.Replace(route("operations", 0, n, "service", "back"), "/ui/api", "/tracefold/v1", 1)).Operations
	if len(rows) != len(byOperation) || len(rows) != len(public) {
		t.Fatalf("%d operations, want %d; the API has %d", len(rows), len(byOperation), len(public))
	}
	for i, r := range rows {
		if r.Spans.P50, r.Spans.P99 = *r.P50, *r.P99; r.Count != byOperation[r.Name] || r.Spans != public[i].Spans {
			t.Errorf("%.20s is %+v, want %d spans and %+v", r.Name, r.Spans, byOperation[r.Name], public[i].Spans)
		}
	}
}

func TestAGapIsNotZeroTraffic(t *testing.T) {
	s := newSite(t)
	for minute := 1; minute < 6; minute++ {
		s.Deliver("whole", calls(t, minute, 60, 0))
	}
	s.Deliver("gappy", calls(t, 1, 120, 0))
	s.Lose("gappy", calls(t, 2, 120, 0))
	s.Deliver("gappy", calls(t, 3, 0, 0))
	s.Deliver("gappy", calls(t, 4, 120, 0))

	show := func(c curve) (text string) {
		for i, rate := range c.Rate {
			switch {
			case rate == nil:
				text += "_"
			case c.Partial[i]:
				text += "?"
			default:
				text += fmt.Sprint(*rate)
			}
		}
		return text
	}
	series := get[charts](s, route("series", 0, 7, "service", "back"))
	if got := []string{show(series.Regions[0]), show(series.Regions[1]), show(series.Total)}; !slices.Equal(got, []string{"_2_02__", "_11111_", "_3?13?_"}) {
		t.Errorf("the regions' rates and their total are %q", got)
	}
	if series.Regions[0].P99[3] != nil {
		t.Error("an idle window has a p99")
	}
	want := 240.0/180 + 1
	if got := *get[table](s, route("breakdown", 0, 7, "service", "back", "by", "region")).Total.Rate; math.Abs(got-want) > 1e-9 {
		t.Errorf("the service's rate is %v, want %v", got, want)
	}
	if got := *get[table](s, route("services", 0, 7)).Rows[0].Rate; math.Abs(got-want) > 1e-9 {
		t.Errorf("the overview's rate is %v, want %v", got, want)
	}
	var notes []string
	for _, n := range get[struct{ Strips []strip }](s, route("windows", 0, 7)).Strips[0].Notes {
		notes = append(notes, fmt.Sprint(n.Mark, " ", n.Start.Minute(), n.End.Minute()))
	}
	if !slices.Contains(notes, "lost 2 3") || !slices.Contains(notes, "pending 5 7") {
		t.Errorf("the notes are %q", notes)
	}
}

func TestPushbackIsNotAFallInTraffic(t *testing.T) {
	for _, marked := range []bool{false, true} {
		s := newSite(t)
		for minute := range 12 {
			w := calls(t, minute, 300, 0)
			if minute >= 8 {
				if w = calls(t, minute, 0, 0); marked {
					w.Notes = []spool.Note{{Reason: "refused", From: at(minute), To: at(minute + 1)}}
				}
			}
			s.Deliver("r1", w)
		}
		found := s.changes(0, 12, "service", "back")
		if marked != (len(found) == 0) || !marked && (!found[0].Start.Equal(at(8)) || found[0].Shifts[0].Measure != "rate") {
			t.Errorf("marked incomplete: %v; the changes are %+v", marked, found)
		}
	}
}

func TestTroubleInOneRegionOfTwelve(t *testing.T) {
	s := newSite(t)
	for minute := range 15 {
		healthy := calls(t, minute, 300, 6)
		for region := range 11 {
			s.Deliver(fmt.Sprint("r", region), healthy)
		}
		if 6 <= minute && minute < 11 {
			healthy = calls(t, minute, 300, 36)
		}
		s.Deliver("sick", healthy)
	}
	found := s.changes(0, 15, "service", "back")
	if len(found) != 1 || !found[0].Start.Equal(at(6)) || !found[0].End.Equal(at(11)) || !slices.Equal(found[0].Regions, []string{"sick"}) {
		t.Errorf("the changes are %+v", found)
	}
	if found := s.changes(0, 11, "service", "back"); len(found) != 1 || !found[0].End.IsZero() {
		t.Errorf("while it lasts, the changes are %+v", found)
	}
	changes := get[changesAnswer](s, route("changes", 0, 11)).Changes
	if len(changes) != 1 || changes[0].Service != "back" || changes[0].Region != "sick" || changes[0].Shifts[0].After != 0.12 {
		t.Errorf("the changes are %+v", changes)
	}
}

func TestOnlyTheOffendersPageSaysCoarsened(t *testing.T) {
	s := newSite(t)
	var traces []querytest.Trace
	for i := range 70_000 {
		traces = append(traces, querytest.Call(uint64(i+1), fmt.Sprint("GET /orders/", i), at(1).Add(time.Second), time.Millisecond, span.StatusOK))
	}
	s.Deliver("r1", calls(t, 0, 5, 0))
	s.Deliver("r1", spool.Window{Start: at(1), Model: querytest.Fit(t, time.Minute, traces...)})
	for service, flagged := range map[string]bool{"": true, "back": true, "absent": false} {
		notes := get[struct{ Strips []strip }](s, route("windows", 0, 2, "service", service)).Strips[0].Notes
		if flagged != (len(notes) == 1) || flagged && (notes[0].Mark != coarsened || !notes[0].Start.Equal(at(1)) || !strings.Contains(notes[0].Reason, "back")) {
			t.Errorf("the notes for %q are %+v", service, notes)
		}
	}
	if rows := get[table](s, route("breakdown", 1, 2, "service", "back", "by", "operation")); !rows.Total.Coarsened || rows.Total.Count != 70_000 {
		t.Errorf("its total is %+v", rows.Total)
	}
}

func TestCallTreesFollowDeliveries(t *testing.T) {
	s := newSite(t)
	for minute := range 3 {
		s.Deliver("r1", calls(t, minute, 10, 0))
		for operation, want := range map[string]int{"": 10 * (minute + 1), "pay": 10 * (minute + 1), "other": 0} {
			if got := get[trees](s, route("trees", 0, 9, "service", "back", "operation", operation)).Now.Trees; got != uint64(want) {
				t.Errorf("after window %d, %q has %d trees, want %d", minute, operation, got, want)
			}
		}
	}
}

func TestARareOperationIsNotLostToSampling(t *testing.T) {
	s := newSite(t)
	const n = 40
	s.Deliver("r1", calls(t, 0, 10_000, 0))
	for minute := 1; minute < n; minute++ {
		trace := querytest.Call(uint64(minute), fmt.Sprint("only in ", minute), at(minute).Add(time.Second), time.Millisecond, span.StatusOK)
		s.Deliver("r1", spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, trace)})
	}
	if got := get[trees](s, route("trees", 0, n, "service", "back", "operation", "only in 7")).Now; got.Trees != 1 || got.Read >= n || got.Models != n {
		t.Errorf("the census is %+v", got)
	}
}

func TestRegionsComeInTheOrderOfTheirNumbers(t *testing.T) {
	s := siteOf(t, querytest.New(t, ledger.Config{Regions: []string{"r10", "r2", "eu", "r1"}}))
	var names []string
	for _, r := range get[struct{ Regions []query.Region }](s, "/ui/api/status").Regions {
		names = append(names, r.Name)
	}
	if !slices.Equal(names, []string{"eu", "r1", "r2", "r10"}) {
		t.Error(names)
	}
}
