package query_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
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
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

var (
	firstCutSeed = flag.Uint64("cuts.seed", 1, "the first seed of TestNoAnswerDependsOnWhereATraceWasCut")
	cutSeeds     = flag.Uint64("cuts.seeds", 3, "how many it runs")
)

// drawing is how a story is sent.
type drawing struct {
	seed      uint64
	traces    int
	cut, flat bool // spans come up to two windows late; some models count their trees flat
	strangers bool // no region has seen a service share an id before
}

// draw returns each region's windows, and the truth. The first window has the story's history, and all other spans end in the second.
func (how drawing) draw(t *testing.T) (windows [3][]spool.Window, truth tallies) {
	const minutes = 4
	seed := how.seed
	s, lateness := &story{Rand: rand.New(rand.NewPCG(seed, 0))}, rand.New(rand.NewPCG(seed, 1))
	sharing := rand.New(rand.NewPCG(seed, 3)) // draws what has to do with shared ids
	var parts [3][minutes][]querytest.Trace
	n, truth := 0, tallies{}
	end := func(first int) {
		var spans [3][minutes][]span.Span
		for _, d := range s.spans {
			if first > 0 {
				truth.count(d)
			}
			switch {
			case !how.cut || first == 0:
			case d.parent != nil && d.parent.client != nil:
				d.late = sharing.IntN(3)
			default:
				d.late = lateness.IntN(3)
			}
			d.Start, d.End = d.Start-int64(1-first)*60e9, d.End-int64(1-first)*60e9
			spans[d.region][first+d.late] = append(spans[d.region][first+d.late], d.Span)
		}
		var id span.TraceID
		n++
		binary.BigEndian.PutUint64(id[8:], uint64(n))
		for region := range spans {
			for minute, own := range spans[region] {
				if len(own) > 0 {
					parts[region][minute] = append(parts[region][minute], querytest.Trace{ID: id, Spans: own})
				}
			}
		}
		s.spans = nil
	}
	s.history(func() { end(0) })
	if !how.strangers {
		s.Rand, sharing = sharing, s.Rand
		s.sharedHistory(func() { end(0) })
		s.Rand, sharing = sharing, s.Rand
	}
	for range how.traces {
		root := s.span(nil, "s0", span.KindServer)
		root.region = s.IntN(3)
		s.serve(root)
		end(1)
	}
	for range how.traces / 10 {
		s.rootCall()
		end(1)
	}
	s.gatewayHistory(func() { end(0) })
	cfg := model.Config{CrossRegion: true, Withhold: true}
	for region := range windows {
		for minute, f := 0, model.NewFitter(cfg); minute < minutes; minute, f = minute+1, f.Next() {
			for _, p := range parts[region][minute] {
				f.AddTrace(p.ID, p.Spans)
			}
			var budget model.Budget
			if how.flat && minute > 0 && lateness.IntN(4) == 0 {
				budget.Paths = 1
			}
			file, reserve, err := new(model.Link).Finish(cfg, budget, f.Seal())
			if err != nil {
				t.Fatal(err)
			}
			windows[region] = append(windows[region], spool.Window{Start: at(minute), Model: file, SpanIndex: reserve})
		}
	}
	return windows, truth
}

// told returns what a center says of the second window, in a story's terms. None of it may be marked.
func told(t *testing.T, c *querytest.Center) tallies {
	got, marked := toldOrMarked(t, c)
	if len(marked) > 0 {
		t.Fatalf("%+v", marked)
	}
	return got
}

// toldOrMarked also returns the marks, each by the first words of the tallies that it covers.
func toldOrMarked(t *testing.T, c *querytest.Center) (got tallies, marked map[string]ledger.Range) {
	got, marked = tallies{}, map[string]ledger.Range{}
	window := query.Filter{From: at(1), To: at(2)}
	mark := func(covers string, run ledger.Range) {
		if other, ok := marked[covers]; ok && other.Reason != run.Reason {
			t.Errorf("two causes: %+v and %+v", other, run)
		}
		marked[covers] = run
	}
	each := func(what string, q query.SumsQuery, fn func(region string, s *query.Series, n, failed int)) {
		q.From, q.To, q.By = window.From, window.To, q.By|query.ByRegion|query.ByService
		answer, err := c.Sums(t.Context(), q)
		if err != nil || len(answer.Gaps) > 0 {
			t.Fatalf("%v, %+v", err, answer)
		}
		for _, run := range answer.Incomplete {
			mark(what+" "+run.Region[1:], run)
		}
		for _, s := range answer.Series {
			p := s.Points[0]
			// Open calls share their durations with the calls of their row that were joined. That is flagged where those went
			// to several services: for calls that name nobody, and at an address where shared ids show a second service.
			dealt := s.Name == sums.CalleeNotSeen || strings.HasSuffix(s.Name, ".internal")
			if fn(s.Region[1:], s, int(p.Count), int(p.Errors)); p.Coarsened && !dealt || q.Table != sums.Calls && p.Durations.Count() != p.Count {
				t.Errorf("%+v: %d durations of %d spans, coarsened: %v", s.Labels, p.Durations.Count(), p.Count, p.Coarsened)
			}
		}
	}
	each("call", query.SumsQuery{Table: sums.Calls, By: query.ByName | query.ByKind, Peers: true, AsPeer: true}, func(region string, s *query.Series, n, failed int) {
		got.add(n, failed, "call", region, s.Service, s.Name, s.Kind)
	})
	var served [4]tallies // by each table that can tell
	for i, q := range []query.SumsQuery{{}, {By: query.ByKind}, {By: query.ByName}, {ByDimensions: []string{span.DimTopic}}} {
		q.Kind, served[i] = query.Served, tallies{}
		each("served", q, func(region string, s *query.Series, n, failed int) {
			served[i].add(n, failed, "served", region, s.Service)
		})
		if !maps.Equal(served[i], served[0]) {
			t.Errorf("requests served: %v and %v", served[0], served[i])
		}
	}
	maps.Copy(got, served[0])
	each("nested", query.SumsQuery{MatchNested: func(nested bool) bool { return nested }}, func(region string, s *query.Series, n, failed int) {
		got.add(n, failed, "nested", region, s.Service)
	})
	maps.Copy(got, regenerated(t, c, window, func(run ledger.Range) { mark("under", run) }))
	return got, marked
}

// regenerated returns what is under what in an export, and wants the same of a search and of look-ups.
func regenerated(t *testing.T, c *querytest.Center, window query.Filter, mark func(ledger.Range)) tallies {
	exported, searched, lookedUp := tallies{}, tallies{}, tallies{}
	add := func(to tallies, trace *regen.Trace) {
		ops := map[uint64]*span.Op{}
		for _, s := range trace.Spans {
			ops[s.ID] = s.Op
		}
		for _, s := range trace.Spans {
			if parent := ops[s.Parent]; parent != nil {
				to.one(false, "under", parent.Service, parent.Name, s.Op.Service, s.Op.Name)
			}
		}
	}
	var lacks query.Coverage
	err := c.Export(t.Context(), query.TraceQuery{Filter: window}, func(c query.Coverage) { lacks = c }, func(trace *regen.Trace) error { add(exported, trace); return nil })
	if err != nil {
		t.Fatal(err)
	}
	found, err := c.Search(t.Context(), query.TraceQuery{Filter: window, Limit: query.MaxTraces})
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(found.Incomplete, lacks.Incomplete) {
		t.Errorf("a search is marked in %v, and the export in %v", found.Incomplete, lacks.Incomplete)
	}
	for _, run := range lacks.Incomplete {
		mark(run)
	}
	for _, trace := range found.Traces {
		again, err := c.Lookup(t.Context(), trace.ID)
		if err != nil {
			t.Fatal(err)
		}
		add(searched, trace)
		add(lookedUp, again)
	}
	compareTallies(t, "a search against the export", searched, exported)
	compareTallies(t, "look-ups against the export", lookedUp, exported)
	return exported
}

// Traces with timeouts, dead callees, retries, set-up spans, queues, polls, nested spans and shared ids are sent to three regions, once on time and
// once with each span late at random. The regions deliver in any order. The graph, the requests served and the regenerated trees are always the true ones.
func TestNoAnswerDependsOnWhereATraceWasCut(t *testing.T) {
	testenv.Long(t)
	for seed := *firstCutSeed; seed < *firstCutSeed+*cutSeeds; seed++ {
		for _, cut := range []bool{false, true} {
			drawing{seed: seed, traces: 300, cut: cut}.run(t, func(t *testing.T, c *querytest.Center, truth tallies) {
				compareTallies(t, "the center against the spans", told(t, c), truth)
			})
		}
	}
}

// The same, where no region has seen a service share an id. Each answer is true in each region, or is marked there for that cause.
func TestNoUnmarkedAnswerDependsOnWhereAStrangerWasCut(t *testing.T) {
	testenv.Long(t)
	seeds := []uint64{9, 16, 17, 24} // in these a server's child is fitted under its client
	for seed := *firstCutSeed; seed < *firstCutSeed+*cutSeeds; seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		for _, cut := range []bool{false, true} {
			drawing{seed: seed, traces: 30, cut: cut, strangers: true}.run(t, func(t *testing.T, c *querytest.Center, truth tallies) {
				got, marked := toldOrMarked(t, c)
				for answer, run := range marked {
					if !strings.Contains(run.Reason.String(), "share an id") {
						t.Errorf("%s: %+v", answer, run)
					}
					excused := func(what string, _ int) bool { return strings.HasPrefix(what, "["+answer+" ") }
					maps.DeleteFunc(got, excused)
					maps.DeleteFunc(truth, excused)
				}
				compareTallies(t, "the center against the spans", got, truth)
			})
		}
	}
}

// In this drawing a late span looks just like its parent, so that its claim fits itself.
func TestALateSpanIsNotItsOwnParent(t *testing.T) {
	drawing{seed: 5003, traces: 300, cut: true}.run(t, func(t *testing.T, c *querytest.Center, truth tallies) {
		compareTallies(t, "the center against the spans", told(t, c), truth)
	})
}

// A few such traces are cut, and some models are flat. What is said of each service is true, or says that it may not be.
func TestNoUnflaggedAnswerDependsOnWhichSpansWereFlat(t *testing.T) {
	testenv.Long(t)
	seeds := []uint64{28022, 28030, 28097, 28100} // in these a lost piece lies between two requests
	seeds = append(seeds, 364070, 4035)           // or between a call and its attempt
	for seed := 4 * *firstCutSeed; seed < 4*(*firstCutSeed+*cutSeeds); seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		drawing{seed: seed, traces: 8, cut: true, flat: true}.run(t, func(t *testing.T, c *querytest.Center, truth tallies) {
			for n := range storyServices {
				service := fmt.Sprint("s", n)
				compareUnflagged(t, c, truth, query.SumsQuery{Filter: query.Filter{Service: service, Kind: query.Served}}, `^\[served . `+service)
				compareUnflagged(t, c, truth, query.SumsQuery{Filter: query.Filter{Service: service}, Table: sums.Calls, Peers: true}, `^\[call . `+service)
				compareUnflagged(t, c, truth, query.SumsQuery{Filter: query.Filter{Service: service}, Table: sums.Callers, Peers: true}, `^\[call . \S+ `+service+" ")
			}
		})
	}
}

// compareUnflagged compares the total of an answer with that of the tallies that match a pattern.
func compareUnflagged(t *testing.T, c *querytest.Center, truth tallies, q query.SumsQuery, pattern string) {
	q.From, q.To = at(1), at(2)
	answer, err := c.Sums(t.Context(), q)
	if err != nil {
		t.Fatal(err)
	}
	var got sums.Value
	for _, s := range answer.Series {
		got.Add(&s.Points[0].Value)
	}
	want, matches := map[bool]uint64{}, regexp.MustCompile(pattern)
	for what, n := range truth {
		if matches.MatchString(what) {
			want[strings.HasSuffix(what, "failed")] += uint64(n)
		}
	}
	if len(answer.Incomplete) == 0 && !got.Coarsened && (got.Count != want[false] || got.Errors != want[true]) {
		t.Errorf("%s: %d of %d failed, not %d of %d", pattern, got.Errors, got.Count, want[true], want[false])
	}
}

// run has three regions deliver a drawing in any order, and then checks the center.
func (how drawing) run(t *testing.T, check func(*testing.T, *querytest.Center, tallies)) {
	t.Run(fmt.Sprint("seed=", how.seed, ",cut=", how.cut), func(t *testing.T) {
		windows, truth := how.draw(t)
		synctest.Test(t, func(t *testing.T) {
			a, order := newAsking(t), rand.New(rand.NewPCG(how.seed, 2))
			var left []int
			for region := range windows {
				a.seal(region, windows[region][0])
				left = append(left, slices.Repeat([]int{region}, len(windows[region])-1)...)
			}
			a.settled()
			order.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
			for _, region := range left {
				windows[region] = windows[region][1:]
				a.seal(region, windows[region][0])
				time.Sleep(time.Duration(order.IntN(20)) * time.Second)
			}
			check(t, a.settled(), truth)
		})
	})
}

func compareTallies(t *testing.T, which string, got, want tallies) {
	all := maps.Clone(want)
	maps.Copy(all, got)
	for _, what := range slices.Sorted(maps.Keys(all)) {
		if got[what] != want[what] {
			t.Errorf("%s, %s: %d, not %d", which, what, got[what], want[what])
		}
	}
}
