package center_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/model/regen"
)

func TestValuesCountEachRequestOnceOrSayThatTheyCannot(t *testing.T) {
	const outer, inner = "shop proxy server 9ms", "shop GET server 2ms"
	for name, c := range map[string]struct {
		send func(*site)
		want string // the requests with k0, those without a value, and the errors of the latter
	}{
		"a window late": {func(s *site) {
			s.sendAt(-time.Minute, 40, outer, inner+" key=k0")
			s.sendAt(-time.Minute, 7, outer, inner)
		}, "40 7 0"},
		"the key on the outer span": {func(s *site) {
			s.send(40, outer+" key=k0", inner)
			s.send(7, outer+" failed", inner)
		}, "40 7 7"},
		"the key on both spans":                {func(s *site) { s.send(40, outer+" key=k0", inner+" key=k0") }, "40 0 0"},
		"the key on both spans, of one name":   {func(s *site) { s.send(40, inner+" key=k0", inner+" key=k0") }, "40 0 0"},
		"the key on both, or on a failed none": {func(s *site) { s.send(40, outer+" key=k0", inner+" key=k0"); s.send(20, outer+" failed") }, "about 40 20 20"},
		"the key on one of two of one name":    {func(s *site) { s.send(40, inner, inner+" key=k0") }, "about 40 0 0"},
		"the key on two inner spans, beside requests with none": {func(s *site) {
			s.send(20, outer, inner+" key=k0", inner+" key=k0")
			s.send(20, "shop health server 1ms")
		}, "about 20 20 0"},
		"the key on an inner span, beside requests with none": {func(s *site) {
			s.send(20, outer, inner+" key=k0")
			s.send(20, "shop health server 1ms")
		}, "20 20 0"},
		"the key on the inner span of a request that failed": {func(s *site) {
			s.send(20, outer+" failed", inner+" key=k0")
			s.send(20, "shop health server 1ms")
		}, "about 20 20 20"},
		"late and timely, with the key on the outer span": {func(s *site) {
			s.sendAt(-time.Minute, 30, outer+" key=k0", inner)
			s.send(10, outer+" key=k0", inner)
			s.send(7, outer, inner)
		}, "40 7 0"},
		"the outer span in the next window": {func(s *site) {
			s.sendAt(time.Minute-time.Second-5*time.Millisecond, 40, outer, inner+" key=k0")
			s.send(40, outer)
		}, "about 40 40 0"},
		"the outer span in the next model": {func(s *site) { s.send(40, outer+" @late", inner+" key=k0") }, "about 40 40 0"},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				f := query.Filter{From: s.window, To: s.window.Add(4 * time.Minute), Service: "shop", Kind: query.Served}
				s.deliver("r1")
				c.send(s)
				s.deliverFlat("kept", "r1")
				counts, err := s.ValueCounts(s.t.Context(), f, "", "key")
				if err != nil {
					s.t.Fatal(err)
				}
				exact, valued, absent, failed := true, uint64(0), uint64(0), uint64(0)
				for _, m := range counts.Models {
					exact, valued, absent, failed = exact && m.Exact, valued+m.Values["k0"].Spans, absent+m.Absent.Spans, failed+m.Absent.Errors
				}
				got := fmt.Sprint(valued, absent, failed)
				if !exact {
					got = "about " + got
				}
				if got != c.want {
					s.t.Errorf("got %s, want %s", got, c.want)
				}
			})
		})
	}
}

func TestAFilteredExportNamesTheWindowOfAConsumerToCome(t *testing.T) {
	withSite(t, func(s *site) {
		s.deliver("r1")
		q := query.TraceQuery{Filter: query.Filter{From: s.window, To: s.window.Add(time.Minute)}, Errors: true}
		s.send(5, "shop GET server 9ms", "shop send producer 5ms", "mail take consumer 2ms failed @late")
		s.deliver("r1")
		var gaps int
		if err := s.Export(s.t.Context(), q, func(c query.Coverage) { gaps = len(c.Gaps) }, func(*regen.Trace) error { return nil }); err != nil || gaps != 1 {
			t.Errorf("%d gaps while the next window is pending, %v", gaps, err)
		}
	})
}

func TestAGuardLeavesAQuantileWithinItsBound(t *testing.T) {
	const name = "traces_span_metrics_duration_milliseconds"
	withSite(t, func(s *site) {
		began := s.window
		s.send(100, "shop GET server 104ms")
		s.deliver("r1")
		for _, buckets := range []string{
			`sum by (le) (rate(` + name + `_bucket{le!=""}[1m]))`,
			`sum by (le) (rate(` + name + `_bucket[1m])) and on () (sum(rate(` + name + `_bucket{le="+Inf"}[1m])) > 0)`,
			`sum by (le) (rate(` + name + `_bucket[1m])) unless on () (sum(rate(` + name + `_bucket{le="1"}[1m])) > 0)`,
			`sum by (le) (rate(` + name + `_bucket[1m])) and on () histogram_count(sum(rate(` + name + `[1m])))`,
			`sum by (le) (rate(` + name + `_bucket[1m])) / on () group_left sum(rate(` + name + `_bucket{le="+Inf"}[1m]))`,
			`sum by (le) (rate(` + name + `_bucket[1m])) * on () group_left () (sum(rate(` + name + `_bucket{le="250"}[1m])) > bool 0)`,
			`(sum(rate(` + name + `_bucket{le="250"}[1m])) > bool 0) * on () group_right () sum by (le) (rate(` + name + `_bucket[1m]))`,
			`sum by (le) (rate(` + name + `_bucket[1m])) / on () group_left () sum by (le) (rate(` + name + `_bucket{le="250"}[1m]))`,
			`sum by (le) (rate(` + name + `_bucket[1m])) / scalar(sum(rate(` + name + `_bucket{le="250"}[1m])))`,
			`sum by (le) (rate(` + name + `_bucket[1m])) / on () group_left () histogram_count(sum(rate(` + name + `[1m])))`,
			`sum by (le) (rate(` + name + `_bucket[1m])) unless sum by (le) (rate(` + name + `_bucket{le="250"}[1m]))`,
			`sum by (le) (rate(` + name + `_bucket{le=~"^.*$"}[1m]))`,
			`sum by (le) (rate(` + name + `_bucket{le!~"none"}[1m]))`,
			`sum by (le) (rate(` + name + `_bucket[1m])) > 0`,
			`sum by (le) (rate(` + name + `_bucket[1m]) != 0)`,
			`rate(` + name + `_bucket[1m]) unless rate(` + name + `_bucket[1m]) == 0`,
		} {
			for _, q := range []string{"0.5", "0.99"} {
				if values, _ := s.graph("histogram_quantile("+q+", "+buckets+")", began); math.Abs(values[0]/104-1) > 0.011 {
					t.Errorf("every span took 104 ms, and quantile %s of %s is %.1f", q, buckets, values[0])
				}
			}
		}
		const chosen = `sum by (le) (rate(` + name + `_bucket{le=~"1.*|.Inf"}[1m]))`
		want, _ := s.graph("histogram_quantile(0.99, "+chosen+")", began)
		got, _ := s.graph("histogram_quantile(0.99, sum by (le) (rate("+name+"_bucket[1m])) and "+chosen+")", began)
		if got[0] != want[0] {
			t.Errorf("p99 is %.1f of bounds that a selector chooses, and %.1f if a guard does", want[0], got[0])
		}
	})
}

func TestValuesOfOneVersionCountOnlyItsNestedSpans(t *testing.T) {
	withSite(t, func(s *site) {
		const request = "shop GET server 2ms key=k0 service.version="
		f := query.Filter{From: s.window, To: s.window.Add(time.Minute), Service: "shop", Kind: query.Served}
		s.send(30, request+"1")
		s.send(30, request+"2", request+"2")
		s.deliver("r1")
		for _, version := range []string{"1", "2"} {
			f.Dimensions = map[string]string{"service.version": version}
			counts, err := s.ValueCounts(s.t.Context(), f, "", "key")
			if err != nil || len(counts.Models) != 1 || counts.Models[0].Values["k0"].Spans != 30 || !counts.Models[0].Exact {
				t.Errorf("version %s served 30 requests: %+v, %v", version, counts, err)
			}
		}
	})
}

// The cut requests are few among all, but they are all that failed, and all that a filter takes.
func TestAFewCutRequestsMakeValuesInexact(t *testing.T) {
	const outer, inner = "shop proxy server 9ms http.response.status_code=", "shop GET server 2ms key=k0"
	for name, c := range map[string]struct {
		status, end string
	}{"all requests": {"", ""}, "a filter": {"504", ""}, "failures": {"", " failed"}} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				f := query.Filter{From: s.window, To: s.window.Add(4 * time.Minute), Service: "shop", Kind: query.Served}
				if c.status != "" {
					f.Dimensions = map[string]string{"http.response.status_code": c.status}
				}
				s.deliver("r1")
				s.send(1000, outer+"200", inner)
				s.send(10, outer+"504"+c.end, inner+c.end+" @late")
				s.deliverFlat("kept", "r1")
				counts, err := s.ValueCounts(s.t.Context(), f, "", "key")
				if err != nil || !slices.ContainsFunc(counts.Models, func(m query.ModelValues) bool { return !m.Exact }) {
					s.t.Errorf("got %+v, %v", counts, err)
				}
			})
		})
	}
}

// A model holds a few spans of the windows before and after its own.
func TestValuesCountInTheirSpansOwnWindows(t *testing.T) {
	withSite(t, func(s *site) {
		began := s.window
		s.send(1000, "shop GET server 2ms key=k0")
		s.sendAt(time.Minute, 7, "shop GET server 2ms key=k1")
		s.deliver("r1")
		s.send(1000, "shop GET server 2ms key=k1")
		s.deliver("r1")
		s.send(1000, "shop GET server 2ms key=k2")
		s.sendAt(-2*time.Minute, 30, "shop GET server 2ms key=k0")
		s.deliver("r1")
		for minutes, want := range map[[2]time.Duration]string{{0, 1}: "1030 0 0", {1, 2}: "0 1007 0", {2, 3}: "0 0 1000", {0, 2}: "1030 1007 0", {0, 3}: "1030 1007 1000"} {
			for _, kind := range []string{"", query.Served} {
				f := query.Filter{From: began.Add(minutes[0] * time.Minute), To: began.Add(minutes[1] * time.Minute), Service: "shop", Kind: kind}
				counts, err := s.ValueCounts(s.t.Context(), f, "", "key")
				if err != nil {
					t.Fatal(err)
				}
				exact, n := true, map[string]uint64{}
				for _, m := range counts.Models {
					exact = exact && m.Exact
					for value, count := range m.Values {
						if n[value] += count.Spans; value != fmt.Sprint("k", int(m.Start.Sub(began).Minutes())) {
							t.Errorf("%s counts at %v", value, m.Start)
						}
					}
				}
				if got := fmt.Sprint(n["k0"], n["k1"], n["k2"]); !exact || got != want {
					t.Errorf("minutes %d have %s, and want %s; exact is %t", minutes, got, want, exact)
				}
			}
		}
	})
}
