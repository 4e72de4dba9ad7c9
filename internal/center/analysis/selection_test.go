package analysis

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

type novelTrees struct {
	Before    census
	New, Gone int
	Paths     []struct {
		Operation            string
		New, Gone, Unsampled bool
	}
	Shapes []struct {
		New, Gone, Unsampled bool
		Paths                []path
	}
	Spots []spot
}

// novel returns the calls that are marked, each with its marks.
func (t novelTrees) novel() (calls []string) {
	for _, p := range t.Paths {
		for mark, has := range map[string]bool{"new": p.New, "gone": p.Gone, "unsampled": p.Unsampled} {
			if has {
				calls = append(calls, p.Operation+" "+mark)
			}
		}
	}
	slices.Sort(calls)
	return calls
}

// withJob has a job in every twelfth minute. One large window of another service has call trees read from few models.
func withJob(large, from float64) querytest.Script {
	return func(m float64) []flow {
		call := func(name string) []flow { return []flow{{Service: "stock", Operation: name, Takes: 5 * ms}} }
		flows := []flow{
			{Service: "shop", Operation: "GET /", PerSecond: 0.5, Takes: ms, Calls: when(m, from, never, call("fresh"), call("old"))},
			{Service: "other", Operation: "GET /", PerSecond: when(m, from+1, from+2, large/60, 0), Takes: ms},
		}
		if int(m)%12 == 0 {
			flows = append(flows, flow{Service: "shop", Operation: "job", PerSecond: 2, Takes: ms, Calls: call("count")})
		}
		return flows
	}
}

func TestAShapeIsNewOnlyIfNoModelOfTheBaselineHasIt(t *testing.T) {
	testenv.Long(t)
	s := newSite(t)
	s.play("r1", 73, withJob(160_000, 60))
	for from := 1; from < 12; from++ {
		got := get[novelTrees](s, route("trees", 60, 73, "service", "shop", "base_from", at(from).Unix(), "base_to", at(from+48).Unix()))
		if calls := got.novel(); got.New != 1 || got.Gone != 1 || !slices.Equal(calls, []string{"fresh new", "old gone"}) {
			t.Errorf("from minute %d, %d shapes are new and %d gone, and the calls are %q", from, got.New, got.Gone, calls)
		}
		if last := got.Shapes[len(got.Shapes)-1]; !last.Gone || last.Paths[1].Operation != "old" {
			t.Errorf("from minute %d, the last shape is %+v", from, last)
		}
	}
}

func TestWhatOnlyASampleLacksIsNotCalledNew(t *testing.T) {
	testenv.Long(t)
	s, unsure := newSite(t), 0
	s.play("r1", 133, withJob(160_000, 120))
	for from := 1; from < 12; from++ { // these baselines are too long to read whole
		got := get[novelTrees](s, route("trees", 120, 122, "service", "shop", "base_from", at(from).Unix(), "base_to", at(from+108).Unix()))
		calls := slices.DeleteFunc(got.novel(), func(call string) bool { return call == "job unsampled" || call == "count unsampled" })
		if got.Before.Read == got.Before.Models || got.New != 1 || !slices.Equal(calls, []string{"fresh new", "old gone"}) {
			t.Errorf("from minute %d, %d shapes are new in %+v, and the calls are %q", from, got.New, got.Before, calls)
		}
		if len(calls) < len(got.novel()) {
			if unsure++; slices.ContainsFunc(got.Spots, func(s spot) bool { return s.Operation == "count" && s.Grew }) {
				t.Errorf("from minute %d, the job's time is said to have grown", from)
			}
		}
	}
	if unsure == 0 {
		t.Error("every sample has the job, so this test shows nothing")
	}
}

func TestAnEmptyValueIsAValue(t *testing.T) {
	s := newSite(t)
	coupon := func(value string, rate, failing float64) flow {
		return flow{Service: "shop", Operation: "GET /", PerSecond: rate, Takes: ms, Failing: failing, Attrs: map[string]string{"coupon": value}}
	}
	s.play("r1", 2, func(float64) []flow { return append(shop(4, ms, 0), coupon("", 2, 1), coupon("VIP", 3, 0)) })
	var rows []string
	for _, r := range get[byValue](s, route("values", 0, 2, "service", "shop", "key", "coupon")).Rows {
		rows = append(rows, fmt.Sprintf("%q %q %d %d", r.Name, r.Role, r.Count, r.Errors))
	}
	if want := []string{`"" "" 480 0`, `"VIP" "" 360 0`, `"" "empty" 240 240`}; !slices.Equal(rows, want) || s.failing("", 2).ErrorRate != 1 {
		t.Errorf("the rows are %q, want %q", rows, want)
	}
	found := get[struct{ Traces []summary }](s, route("traces", 0, 2, "service", "shop", "key", "coupon", "empty", 1, "limit", 200)).Traces
	if len(found) != 200 || slices.ContainsFunc(found, func(one summary) bool { return one.Errors == 0 }) {
		t.Errorf("%d traces are found, and some may have another coupon", len(found))
	}
}

func TestSlowValuesAreThoseOfThePagesSpans(t *testing.T) {
	s := newSite(t)
	s.play("r1", 3, func(float64) (flows []flow) {
		for _, name := range []string{"acme", "birch", "cobalt", "delta"} {
			for operation, method := range map[string]string{"report": "POST", "list": "GET"} {
				f := flow{Service: "shop", Operation: operation, PerSecond: 5, Takes: 10 * ms, Attrs: map[string]string{"tenant": name, span.DimMethod: method}}
				if name == "acme" && operation == "report" {
					f.Takes *= 9
				}
				flows = append(flows, f)
			}
		}
		return flows
	})
	for _, c := range []struct {
		filter []any
		want   float64
	}{
		{nil, 3}, {[]any{"operation", "report"}, 9}, {[]any{"where", span.DimMethod + "=POST"}, 9},
		{[]any{"operation", "list"}, 0}, {[]any{"where", span.DimMethod + "=GET"}, 0}, {[]any{"operation", "list", "role", "all"}, 0},
	} {
		slow := get[struct{ Slow []values.Finding }](s, route("attributes", 0, 3, append(c.filter, "service", "shop")...)).Slow
		if c.want == 0 && len(slow) > 0 || c.want > 0 && (len(slow) != 1 || slow[0].Value != "acme" || !near(slow[0].Slowdown, c.want, 0.1)) {
			t.Errorf("%v: the slow values are %+v, want acme %v times as slow", c.filter, slow, c.want)
		}
	}
}

func TestATablesCaptionAndColumnsAreOfTheSameData(t *testing.T) {
	s := newSite(t)
	s.play("r1", 6, quiet)
	s.play("r2", 2, quiet)
	s.play("r3", 2, quiet)
	s.Outage("r3", at(0), 2, 6)
	for minute := 2; minute < 6; minute++ { // r2 was down too, and its senders sent everything again
		w := querytest.Script(quiet).Minute(t, "r2", at(0), minute)
		w.Notes = []spool.Note{{Reason: "the region was down for 60 s", From: at(minute), To: at(minute + 1)}}
		s.Deliver("r2", w)
	}
	for _, path := range []string{route("services", 2, 5), route("breakdown", 2, 5, "service", "shop", "by", "operation"), route("values", 2, 5, "service", "shop", "key", "x")} {
		got := get[struct {
			Rows           []row
			Without, Short []string
		}](s, path)
		if r := got.Rows[0]; r.Count != 3600 || *r.Rate != 20 || !slices.Equal(got.Without, []string{"r3"}) || !slices.Equal(got.Short, []string{"r2"}) {
			t.Errorf("%s: %d spans at %v a second, without %q, and short in %q", path, r.Count, *r.Rate, got.Without, got.Short)
		}
	}
}

func TestAFunctionThatWasLargeCanGetHot(t *testing.T) {
	for _, c := range []struct {
		before, after, rest float64
		hot                 bool
	}{{0.72, 1.72, 0.28, true}, {0.95, 1.95, 0.05, true}, {0.3, 0.42, 0.7, true}, {0.72, 0.74, 0.28, false}} {
		s := newSite(t)
		s.play("r1", 8, func(m float64) []flow {
			return append(quiet(m), flow{Service: "shop", Stack: "main;render", Cores: when(m, 5, never, c.after, c.before)}, flow{Service: "shop", Stack: "main;other", Cores: c.rest})
		})
		if got := get[flame](s, against("profile", 5, 8)).Hot; (got != nil) != c.hot || c.hot && got.Name != "render" {
			t.Errorf("%+v: the hot function is %+v", c, got)
		}
	}
}

func TestAnOutageOf20SecondsIsDrawnAs20Seconds(t *testing.T) {
	for name, attrs := range map[string]map[string]string{"exact": nil, "sampled": {span.DimSampling: "8"}} {
		s, weight := newSite(t), float32(1+len(attrs))
		s.play("r1", 3, func(m float64) []flow {
			return []flow{{Service: "shop", Operation: "GET /", PerSecond: 4, Takes: ms, Failing: when(60*m, 79.9, 99.9, 1.0, 0), Attrs: attrs}}
		})
		s.play("r2", 2, func(float64) []flow { return shop(4*float64(weight), ms, 0) })
		got := get[struct {
			Timeline struct {
				Step    float64
				Total   curve
				Regions []curve
			}
		}](s, route("series", 0, 4, "service", "shop")).Timeline
		if got.Step != 5 || len(got.Total.Rate) != 48 {
			t.Fatalf("%s: the chart has %d steps of %v s", name, len(got.Total.Rate), got.Step)
		}
		for i := range 48 {
			second, r1 := float64(5*i), got.Regions[0]
			switch failing := when[float32](second, 80, 100, 1, 0); {
			case second >= 180 && (r1.Rate[i] != nil || got.Total.Rate[i] != nil), second >= 120 && got.Regions[1].Rate[i] != nil:
				t.Errorf("%s: second %v is not delivered, and has a rate", name, second)
			case second < 180 && (*r1.Rate[i] != 4*weight || *r1.Errors[i] != failing || got.Total.Partial[i] != (second >= 120)),
				second < 120 && (*got.Total.Rate[i] != 8*weight || *got.Total.Errors[i] != failing/2):
				t.Errorf("%s: from second %v, r1 has %v a second of which %v fail", name, second, *r1.Rate[i], *r1.Errors[i])
			}
		}
	}
}

func TestAPageNamesItsServicesBadClock(t *testing.T) {
	s := newSite(t)
	trace := querytest.Call(1, "pay", at(0).Add(time.Second), ms, span.StatusError)
	trace.Spans[1].Flags |= span.BadClock
	s.Deliver("r1", spool.Window{Start: at(0), Model: querytest.Fit(t, time.Minute, trace)})
	for service, bad := range map[string]bool{"": true, "back": true, "front": false} {
		got := get[struct {
			Strips    []strip
			BadClocks []struct{ Service string } `json:"bad_clocks"`
		}](s, route("windows", 0, 1, "service", service))
		notes := got.Strips[0].Notes
		if bad != (len(notes) == 1) || bad != (len(got.BadClocks) == 1) || bad && (notes[0].Mark != badClock || got.BadClocks[0].Service != "back") {
			t.Errorf("service %q has %+v", service, got)
		}
	}
}
