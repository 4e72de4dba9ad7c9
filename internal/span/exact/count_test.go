package exact_test

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/grafana/tempo/tempotest"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/supply"
	"tracefold/internal/link/spool"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
)

// sale is a span that a till has sent. The tests count these, and share no code with what they test.
type sale struct {
	trace, id             uint64
	region, service, name string
	pod, tenant           string // a span may lack a tenant
	items                 int
	root, failed          bool
	end                   time.Time
	took                  time.Duration
}

func (x sale) code() int { return 200 + 100*x.items }

// till sends sales, and asks for their metrics.
type till struct {
	*world
	tempotest.Client
	data     *querytest.Center
	sales    []sale
	from, to time.Time
	// One request in five is sent again. If rebatched is set, so are some spans in other requests.
	rebatched bool
	coded     bool // spans have an HTTP status code
}

func newTill(w *world, seed uint64) *till {
	w.rng = rand.New(rand.NewPCG(seed, 56))
	client, data := w.grafana()
	time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute)))
	return &till{world: w, Client: client, data: data, from: time.Now()}
}

func (s *till) store(sales []sale) {
	td := ptrace.NewTraces()
	rs := td.ResourceSpans().AppendEmpty()
	rs.Resource().Attributes().PutStr("service.name", sales[0].service)
	rs.Resource().Attributes().PutStr("pod", sales[0].pod)
	spans := rs.ScopeSpans().AppendEmpty().Spans()
	for _, x := range sales {
		sp := spans.AppendEmpty()
		sp.SetTraceID(pcommon.TraceID(binary.BigEndian.AppendUint64(make([]byte, 8), x.trace)))
		sp.SetSpanID(pcommon.SpanID(binary.BigEndian.AppendUint64(nil, x.id)))
		sp.SetName(x.name)
		sp.SetStartTimestamp(pcommon.NewTimestampFromTime(x.end.Add(-x.took)))
		sp.SetEndTimestamp(pcommon.NewTimestampFromTime(x.end))
		if sp.Attributes().PutInt("items", int64(x.items)); x.tenant != "" {
			sp.Attributes().PutStr("tenant", x.tenant)
		}
		switch { // a dimension under its old name, both, or its new one
		case !s.coded:
		case x.id%3 == 0:
			sp.Attributes().PutInt("http.status_code", int64(x.code()))
		case x.id%3 == 1:
			sp.Attributes().PutInt("http.status_code", 200)
			fallthrough
		default:
			sp.Attributes().PutInt("http.response.status_code", int64(x.code()))
		}
		if !x.root {
			sp.SetParentSpanID(pcommon.SpanID{1})
		}
		if x.failed {
			sp.Status().SetCode(ptrace.StatusCodeError)
		}
	}
	request, _ := new(ptrace.ProtoMarshaler).MarshalTraces(td) // it cannot fail
	b, err := record.NewParser(nil).Traces(request)
	if err != nil {
		s.t.Fatal(err)
	}
	for range 1 + s.rng.IntN(5)/4 {
		anyUp[*supply.Node](s.world, s.regions[sales[0].region].Group).OnStored(intake.Request{Body: request}, b)
	}
}

// sell sends so many requests each second, and waits until they count. Their sizes are uneven, and the spans of one are alike.
func (s *till) sell(seconds, each int) {
	skewed := func(n int) int { return s.rng.IntN(1 + s.rng.IntN(n)) }
	for range seconds {
		time.Sleep(time.Second)
		for range each {
			like := sale{region: fmt.Sprint("r", 1+skewed(2)), service: fmt.Sprint("service", skewed(3)), pod: fmt.Sprint("pod", skewed(4)), tenant: fmt.Sprint("t", skewed(8))}
			slow, sales := time.Duration(1+skewed(4))*time.Millisecond, make([]sale, 1+skewed(1+skewed(60)))
			for i := range sales {
				x := like
				x.trace, x.id, x.name, x.items = s.rng.Uint64()*uint64(min(s.rng.IntN(30), 1)), s.rng.Uint64(), fmt.Sprint("op", skewed(3)), skewed(5)
				x.root, x.failed = s.rng.IntN(3) == 0, s.rng.IntN(8) == 0
				x.end, x.took = time.Now().Add(-time.Duration(1+s.rng.IntN(1e9))), time.Duration(float64(slow)*50*s.rng.ExpFloat64())
				x.tenant = []string{x.tenant, x.tenant, "", fmt.Sprint("t", skewed(8))}[s.rng.IntN(4)]
				sales[i] = x
			}
			s.sales = append(s.sales, sales...)
			if s.store(sales); s.rebatched && s.rng.IntN(10) == 0 {
				s.store(sales[len(sales)/2:])
			}
		}
	}
	s.to = time.Now()
	time.Sleep(exact.Lag + time.Second)
}

type filter struct {
	text  string
	takes func(sale) bool
}

var filters = []filter{
	{`nestedSetParent < 0`, func(x sale) bool { return x.root }},
	{`span.tenant != nil`, func(x sale) bool { return x.tenant != "" }},
	{`.tenant = "t1"`, func(x sale) bool { return x.tenant == "t1" }},
	{`span.tenant !~ "t[02]"`, func(x sale) bool { return x.tenant != "" && x.tenant != "t0" && x.tenant != "t2" }},
	{`span.items >= 1`, func(x sale) bool { return x.items >= 1 }},
	{`duration < 123ms`, func(x sale) bool { return x.took < 123*time.Millisecond }},
	{`(resource.pod = "pod0" || .tracefold.region = "r2")`, func(x sale) bool { return x.pod == "pod0" || x.region == "r2" }},
	{`nestedSetParent < 0 && rootName != "op1"`, func(x sale) bool { return x.root && x.name != "op1" }},
	{`span.pod = nil && status = error`, func(x sale) bool { return x.failed }},
	{`span.items < 3 && resource.service.name = "service0"`, func(x sale) bool { return x.items < 3 && x.service == "service0" }},
	{`span.items != 2 && resource.cloud.region = "r1"`, func(x sale) bool { return x.items != 2 && x.region == "r1" }},
}

var groupings = map[string]func(sale) any{
	"span.tenant": func(x sale) any {
		if x.tenant == "" {
			return "nil"
		}
		return x.tenant
	},
	".pod": func(x sale) any { return x.pod }, "span.items": func(x sale) any { return x.items }, "name": func(x sale) any { return x.name },
	"resource.service.name": func(x sale) any { return x.service }, "resource.tracefold.region": func(x sale) any { return x.region },
	"status": func(x sale) any { return map[bool]string{true: "error", false: "unset"}[x.failed] },
}

// at names a point by its series and the end of its step.
type at struct {
	labels string
	end    int64
}

// draw returns a query that the sums cannot answer, and its true points. Those of durations may be off by the share that it also returns.
func (s *till) draw(step time.Duration, functions ...string) (q string, want map[at]float64, slack float64) {
	a, b, function := filters[s.rng.IntN(len(filters))], filters[s.rng.IntN(len(filters))], functions[s.rng.IntN(len(functions))]
	by := slices.Sorted(maps.Keys(groupings))
	s.rng.Shuffle(len(by), func(i, j int) { by[i], by[j] = by[j], by[i] })
	by, q = by[:s.rng.IntN(3)], fmt.Sprintf("{ %s && %s } | %s", a.text, b.text, function)
	if len(by) > 0 {
		q += " by (" + strings.Join(by, ", ") + ")"
	}
	name, _, _ := strings.Cut(function, "(")
	seconds := map[at][]float64{}
	for _, x := range s.sales {
		var labels []string
		for _, field := range by {
			labels = append(labels, fmt.Sprintf("%s=%#v", field, groupings[field](x)))
		}
		switch {
		case name == "histogram_over_time":
			labels = append(labels, fmt.Sprintf("__bucket=%#v", float64(uint64(1)<<bits.Len64(uint64(x.took-1)))/1e9))
		case name == "quantile_over_time":
			labels = append(labels, "p=0.9")
		case labels == nil:
			labels = append(labels, fmt.Sprintf("__name__=%q", name))
		}
		if p := (at{strings.Join(labels, " "), x.end.Truncate(step).Add(step).UnixMilli()}); a.takes(x) && b.takes(x) {
			seconds[p] = append(seconds[p], x.took.Seconds())
		}
	}
	want = map[at]float64{}
	for p, all := range seconds {
		slices.Sort(all)
		switch n := float64(len(all)); name {
		case "rate":
			want[p] = n / step.Seconds()
		case "quantile_over_time":
			want[p], slack = all[int(math.Ceil(0.9*n))-1], 0.011
		case "max_over_time":
			want[p], slack = all[len(all)-1], 0.011
		default:
			want[p] = n
		}
	}
	return q, want, slack
}

// points returns those of a graph that are not zero, and its answer.
func (s *till) points(q string, step time.Duration) (map[at]float64, tempotest.Range) {
	s.t.Helper()
	answer, got := tempotest.Get[tempotest.Range](s.Client, "metrics/query_range", "q", q, "start", s.from.Unix(), "end", s.to.Unix(), "step", step), map[at]float64{}
	for _, series := range answer.Series {
		for _, p := range series.Samples {
			if p.Value != 0 {
				got[at{string(series.Labels), p.TimestampMs}] = p.Value
			}
		}
	}
	return got, answer
}

var estimable = []string{"rate()", "count_over_time()", "histogram_over_time(duration)", "quantile_over_time(duration, .9)"}

func TestMetricsByAnyAttributeEqualACountOfWhatWasSent(t *testing.T) {
	simulate(t, searched, func(w *world) {
		s := newTill(w, *searchSeed)
		s.rebatched = true
		s.sell(60, 8)
		for range 80 {
			step := []time.Duration{5 * time.Second, 20 * time.Second, time.Minute}[s.rng.IntN(3)]
			q, want, slack := s.draw(step, append(estimable, "max_over_time(duration)")...)
			got, answer := s.points(q, step)
			if !maps.EqualFunc(got, want, func(a, b float64) bool { return math.Abs(a-b) <= slack*b }) || answer.Status+answer.Message != "" {
				w.t.Fatalf("%s gives\n%v, want\n%v; it says %s %q", q, got, want, answer.Status, answer.Message)
			}
		}
		one := tempotest.Get[tempotest.Instant](s.Client, "metrics/query", "q", `{ .pod != nil } | count_over_time()`, "start", s.from.Unix(), "end", s.to.Unix())
		if len(one.Series) != 1 || one.Series[0].Value != float64(len(s.sales)) || one.Status != "" {
			w.t.Errorf("of %d spans it counts %+v", len(s.sales), one)
		}
	})
}

// W372.
func TestARateFromTheRingsBeginsWithTheRegionAsOneFromTheSumsDoes(t *testing.T) {
	simulate(t, searched, func(w *world) {
		s := newTill(w, 1)
		s.sell(60, 2)
		for name := range w.regions {
			s.data.Deliver(name, spool.Window{Start: s.from, Model: querytest.Fit(w.t, time.Minute)})
		}
		want := float64(len(s.sales)) / 60
		one := tempotest.Get[tempotest.Instant](s.Client, "metrics/query", "q", `{ .pod != nil } | rate()`, "start", s.from.Add(-time.Hour).Unix(), "end", s.to.Unix())
		if len(one.Series) != 1 || one.Series[0].Value != want {
			w.t.Errorf("%v spans a second give %+v", want, one)
		}
	})
}

// W372: the spans of each request are sent again one by one. A small sample hardly ever has both copies, so it cannot tell that from twice the traffic.
func TestAnEstimateIsWithinItsBoundsThoughAllSpansCameAgainInOtherRequests(t *testing.T) {
	testenv.KnownBug(t, "W372", "is under its bounds")
	simulate(t, options{bits: 20e6, ring: 64 << 20, center: 1 << 30, oneIn: -1}, func(w *world) {
		s := newTill(w, 1)
		for i := range uint64(3000) {
			time.Sleep(20 * time.Millisecond)
			first := sale{trace: i + 1, id: 1, region: "r1", service: "shop", name: "op", end: time.Now().Add(-10 * time.Millisecond), took: time.Millisecond}
			second := first
			second.id, second.end = 2, first.end.Add(time.Millisecond)
			s.sales = append(s.sales, first, second)
			s.store([]sale{first, second})
			s.store([]sale{first})
			s.store([]sale{second})
		}
		s.sell(0, 0)
		got, _ := s.points(`{ .pod != nil } | count_over_time() with (sample=0.005, bounds=true)`, time.Minute)
		for p, n := range got {
			if strings.Contains(p.labels, `bound="low"`) && n > float64(len(s.sales)) {
				w.t.Errorf("the count of %d is under its bounds: %v", len(s.sales), got)
			}
		}
	})
}

func TestADimensionStandsForAllItsNamesInTheRingsToo(t *testing.T) {
	simulate(t, searched, func(w *world) {
		s := newTill(w, 1)
		s.coded = true
		s.sell(60, 2)
		for _, key := range []string{"span.http.status_code", ".http.response.status_code"} {
			for test, takes := range map[string]func(int) bool{
				"= 200": func(code int) bool { return code == 200 }, "!= 300": func(code int) bool { return code != 300 }, "!= nil": func(int) bool { return true },
			} {
				want := map[at]float64{}
				for _, x := range s.sales {
					if x.root && takes(x.code()) {
						want[at{fmt.Sprint(key, "=", x.code()), s.to.UnixMilli()}]++
					}
				}
				// The sums know roots and dimensions, so only the root's name sends this to the rings.
				q := fmt.Sprintf(`{ nestedSetParent < 0 && rootName != "none" && %s %s } | count_over_time() by (%[1]s)`, key, test)
				if got, _ := s.points(q, time.Minute); !maps.Equal(got, want) {
					w.t.Errorf("%s gives %v, want %v", q, got, want)
				}
			}
		}
	})
}

func TestEstimatesAreWithinTheirBounds95TimesIn100(t *testing.T) {
	for _, rebatched := range []bool{false, true} {
		t.Run(fmt.Sprint("rebatched=", rebatched), func(t *testing.T) {
			simulate(t, options{bits: 20e6, ring: 64 << 20, center: 1 << 30, oneIn: -1}, func(w *world) {
				s := newTill(w, *searchSeed)
				s.rebatched = rebatched
				s.sell(60, 80)
				for _, function := range estimable {
					var points, within, narrow float64
					for range 10 {
						q, want, _ := s.draw(10*time.Second, function)
						got, answer := s.points(fmt.Sprintf("%s with (sample=%v, bounds=true)", q, []float64{0.02, 0.1, 0.5}[s.rng.IntN(3)]), 10*time.Second)
						if answer.Status != "PARTIAL" || !strings.Contains(string(answer.Series[len(answer.Series)-1].Labels), "95 times in 100") {
							w.t.Fatalf("%s passes for exact: %s %q", q, answer.Status, answer.Message)
						}
						for p := range got {
							if strings.Contains(p.labels, "tracefold.bound") {
								continue
							}
							low := got[at{p.labels + ` tracefold.bound="low"`, p.end}]
							high, bounded := got[at{p.labels + ` tracefold.bound="high"`, p.end}]
							if points++; want[p] == 0 {
								w.t.Fatalf("%s has the point %v, which no span has", q, p)
							} else if low <= want[p] && (!bounded || want[p] <= high) {
								within++
							}
							if bounded && high <= 4*low {
								narrow++
							}
						}
					}
					w.t.Logf("%s: %.1f%% of %v points are within their bounds, and %v have narrow ones", function, 100*within/points, points, narrow)
					if within < 0.95*points || narrow == 0 {
						w.t.Fail()
					}
				}
				if status, body := s.Ask("metrics/query", "", "q", `{ .pod != nil } | max_over_time(duration) with (sample=0.5)`); !strings.Contains(string(body), "cannot bound max_over_time") {
					w.t.Errorf("the longest span of a sample gives %d %s", status, body)
				}
			})
		})
	}
}

func TestACountSaysWhatItLacks(t *testing.T) {
	dropped := []string{}
	o := searched
	o.dropKeys = &dropped
	simulate(t, o, func(w *world) {
		s, r := newTill(w, 1), w.regions["r2"]
		s.sell(60, 4)
		const q = `{ .pod != nil } | count_over_time() by (resource.tracefold.region, span.tenant)`
		whole, _ := s.points(q, time.Minute)
		lacks := func(words string) map[at]float64 {
			w.t.Helper()
			got, answer := s.points(q, time.Minute)
			if last := answer.Series[len(answer.Series)-1]; answer.Status != "PARTIAL" || !strings.Contains(answer.Message, words) || !strings.Contains(string(last.Labels), "r2: ") {
				w.t.Errorf("want %q: %s %q, %s", words, answer.Status, answer.Message, last.Labels)
			}
			one := tempotest.Get[tempotest.Instant](s.Client, "metrics/query", "q", q, "start", s.from.Unix(), "end", s.to.Unix())
			if one.Status != "PARTIAL" || !strings.Contains(string(one.Series[0].Labels), "some spans are missing") {
				w.t.Errorf("with %q, one value is %+v", words, one)
			}
			for p, n := range whole {
				if strings.Contains(p.labels, "r1") && got[p] != n {
					w.t.Errorf("with %q, %v is %v and not %v", words, p, got[p], n)
				}
			}
			return got
		}
		r.wan.Cut()
		lacks("r2: none of its spans are counted, as it did not answer in time")
		time.Sleep(time.Minute)
		lacks("r2: none of its spans are counted, as its link to the center is down")
		if status, body := s.Ask("metrics/query_range", "", "q", `{ .pod = "none" } | rate()`); status != http.StatusNotFound {
			w.t.Errorf("an empty graph passes for no traffic: %d %s", status, body)
		}
		r.wan.Heal()
		time.Sleep(time.Minute)

		dead := r.Names[(slices.Index(r.Names, r.shipper())+1)%len(r.Names)]
		r.Crash(dead, 0)
		lacks("r2: node " + dead + " did not answer")

		dropped = []string{"tenant"}
		r.Start(dead)
		time.Sleep(time.Minute)
		for p := range lacks(`r2: it drops the key "tenant"`) {
			if strings.Contains(p.labels, "r2") && !strings.Contains(p.labels, `"nil"`) {
				w.t.Errorf("a dropped key shows in %v", p)
			}
		}
		for q, want := range map[string]string{`{ .tracefold.region = "r2" } | compare({})`: "span.items", `{ .tracefold.region = "r2" && .tenant = "t0" } | rate()`: "drops the key"} {
			if _, body := s.Ask("metrics/query_range", "", "q", q); !strings.Contains(string(body), want) || strings.Contains(string(body), "t0") {
				w.t.Errorf("%s gives %s", q, body)
			}
		}
	})
}

func TestStepsThatTheRingsNoLongerHoldHaveNoPoint(t *testing.T) {
	o := searched
	o.ring = 1 << 20
	simulate(t, o, func(w *world) {
		s := newTill(w, 1)
		s.sell(300, 60)
		q, want, _ := s.draw(10*time.Second, "count_over_time()")
		got, answer := s.points(q, 10*time.Second)
		if len(got) == 0 || len(got) >= len(want) || answer.Status != "PARTIAL" || !strings.Contains(answer.Message, "hold every span only since") {
			w.t.Errorf("it has %d of %d points, and says %s %q", len(got), len(want), answer.Status, answer.Message)
		}
		for p, n := range got {
			if n != want[p] {
				w.t.Errorf("%s: %v is %v, want %v", q, p, n, want[p])
			}
		}
	})
}

func TestAComparisonCountsEachSideOfEachValue(t *testing.T) {
	simulate(t, searched, func(w *world) {
		s := newTill(w, 1)
		s.rebatched = true
		s.sell(60, 8)
		middle, want := s.from.Add(30*time.Second), map[at]float64{}
		for _, x := range s.sales {
			side := map[bool]string{true: "selection", false: "baseline"}[x.failed && !x.end.Before(middle)]
			for key, value := range map[string]any{
				"name": x.name, "kind": "unspecified", "status": groupings["status"](x), "resource.service.name": x.service, "resource.pod": x.pod, "span.items": x.items, "span.tenant": x.tenant,
			} {
				if x.root && value != "" {
					want[at{fmt.Sprintf("__meta_type=%q %s=%#v", side, key, value), s.to.UnixMilli()}]++
					want[at{fmt.Sprintf(`__meta_type="%s_total" %s="nil"`, side, key), s.to.UnixMilli()}]++
				}
			}
		}
		for _, top := range []int{10, 1} {
			got, answer := s.points(fmt.Sprintf(`{nestedSetParent<0 && true} | compare({status = error}, %d, %d, %d)`, top, middle.UnixNano(), s.to.UnixNano()), time.Minute)
			for p, n := range got {
				if n != want[p] {
					w.t.Errorf("%v is %v, want %v", p, n, want[p])
				}
			}
			if (len(got) == len(want)) != (top == 10) || len(got) < 7*3 || answer.Status != "" {
				w.t.Errorf("with the top %d it has %d of %d series, and says %q", top, len(got), len(want), answer.Message)
			}
		}
	})
}
