package query_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

var (
	firstCutSeed = flag.Uint64("cuts.seed", 1, "the first seed of TestNoAnswerDependsOnWhereATraceWasCut")
	cutSeeds     = flag.Uint64("cuts.seeds", 3, "how many it runs")
)

// tallies is how many of each thing there are, and under its name and " failed", how many of those failed.
type tallies map[string]int

func (ts tallies) add(n, failed int, what ...any) {
	for name, n := range map[string]int{fmt.Sprintf("%v", what): n, fmt.Sprintf("%v failed", what): failed} {
		if ts[name] += n; ts[name] == 0 {
			delete(ts, name)
		}
	}
}

func (ts tallies) one(failed bool, what ...any) { ts.add(1, map[bool]int{true: 1}[failed], what...) }

// drawn is a span in the making. No span is fitted with one that has its parent's id and without its true parent, as nothing could tell that apart from a whole tree.
type drawn struct {
	span.Span
	region, level int
	with          *drawn // it is in that span's piece wherever the trace is cut
	notAfter      *drawn // it comes no later than that span
	client        *drawn // the one whose id it shares
	late          int    // in windows
}

// story draws traces, and counts what each amounts to as it does. Service n calls only later ones.
type story struct {
	*rand.Rand
	spans []*drawn
	truth tallies
}

const storyServices = 5

func (s *story) span(parent *drawn, service string, kind span.Kind, attrs ...string) *drawn {
	d := &drawn{Span: span.Span{ID: s.Uint64() | 1, Resource: span.NewResource(nil), Op: span.NewOp(service, fmt.Sprint(kind, attrs), kind)}}
	d.Start, d.End = at(1).UnixNano(), at(1).UnixNano()+int64(1+s.IntN(1000))*1e6
	if d.Status = span.StatusOK; s.IntN(4) == 0 {
		d.Status = span.StatusError
	}
	for pair := range slices.Chunk(attrs, 2) {
		d.Attrs = append(d.Attrs, span.Attr{Pair: span.NewPair(pair[0], span.TypeString, pair[1])})
	}
	if d.Derive(); parent != nil {
		d.Parent, d.region, d.level = parent.ID, parent.region, parent.level
		if parent.client != nil {
			d.with = parent
		}
		s.truth.one(false, "under", parent.Op.Service, parent.Op.Name, service, d.Op.Name)
	}
	s.spans = append(s.spans, d)
	return d
}

func (d *drawn) failed() bool { return d.Status == span.StatusError }

func (s *story) sometimes(n int) bool { return s.IntN(n) == 0 }

// serve goes on from a span that serves a request: perhaps through a sidecar's and middleware, and then to some calls.
func (s *story) serve(d *drawn, attrs ...string) {
	service := d.Op.Service
	s.truth.one(d.failed(), "served", d.region, service)
	if s.sometimes(3) {
		kind := d.Op.Kind
		for range s.IntN(3) {
			d = s.span(d, service, span.KindInternal)
		}
		d = s.span(d, service, kind, attrs...)
		s.truth.one(d.failed(), "nested", d.region, service)
	}
	for range s.IntN(3) {
		switch {
		case d.level == storyServices-1 || s.sometimes(4):
			s.query(d)
		case s.sometimes(4):
			s.publish(d)
		default:
			s.call(d)
		}
	}
}

func (s *story) query(parent *drawn) {
	d := s.span(parent, parent.Op.Service, span.KindClient, span.DimDatabase, "orders")
	s.truth.one(d.failed(), "call", d.region, d.Op.Service, "orders", sums.ToDatabase)
	if s.sometimes(2) { // the driver's span, under the mapper's
		s.span(d, d.Op.Service, span.KindClient, span.DimDatabase, "orders")
	}
}

func (s *story) publish(parent *drawn) {
	service, topic := parent.Op.Service, []string{span.DimTopic, "jobs"}
	d := s.span(parent, service, span.KindProducer, topic...)
	s.truth.one(d.failed(), "call", d.region, service, "jobs", sums.ToTopic)
	if s.sometimes(3) {
		s.span(d, service, span.KindClient, topic...)
	}
	for range s.IntN(3) {
		level := parent.level + 1
		c := s.span(d, []string{service, fmt.Sprint("s", level)}[s.IntN(2)], span.KindConsumer, topic...)
		if c.level, c.region = level, s.IntN(3); c.Op.Service == service {
			s.truth.one(c.failed(), "call", c.region, "jobs", service, sums.FromTopic)
		} else {
			s.truth.one(c.failed() || d.failed(), "call", c.region, service, c.Op.Service, sums.ToService)
		}
		s.serve(c, topic...)
	}
}

// call makes a call that gets no answer, one, or several, as when a proxy retries or mirrors it.
func (s *story) call(parent *drawn) {
	service, level := parent.Op.Service, parent.level+1+s.IntN(storyServices-1-parent.level)
	callee, answers, kind := fmt.Sprint("s", level), []int{0, 1, 1, 1, 2}[s.IntN(5)], sums.ToService
	style := s.IntN(4)
	peer := []string{callee, callee + ".internal"}[s.IntN(2)]
	if style == 1 { // until all of such a trace has come, the center may take a later callee for the one at this address
		peer = callee
	}
	if answers == 0 && s.sometimes(2) {
		if peer, callee = "down", "down"; s.sometimes(2) {
			peer, callee, kind = "bank.example", "bank.example", sums.ToHost
		}
	}
	d := s.span(parent, service, span.KindClient, span.DimPeer, peer)
	if answers == 0 {
		s.truth.one(d.failed(), "call", d.region, service, callee, kind)
	}
	if s.sometimes(3) { // the connection's set-up
		s.span(d, service, []span.Kind{span.KindInternal, span.KindClient}[s.IntN(2)])
	}
	for ; answers > 0; answers-- {
		caller := d
		if style == 0 { // an attempt
			caller = s.span(d, service, span.KindInternal)
		}
		server := s.span(caller, callee, span.KindServer)
		server.level, server.region = level, s.IntN(3)
		if style == 1 && answers == 1 && s.spans[len(s.spans)-2] == d { // as in Zipkin
			server.ID, server.Parent, server.client, d.notAfter = d.ID, d.Parent, d, parent
			if parent.client != nil && parent.client.region == server.region {
				server.region = (server.region + 1) % 3
			}
		}
		s.truth.one(server.failed() || d.failed(), "call", server.region, service, callee, sums.ToService)
		s.serve(server)
	}
}

// drawTraces returns each region's windows, and the truth. In the first window every service answers at each of
// its addresses. All other spans end in the second. If cut is set, they come in that or in one of the next two.
func drawTraces(t *testing.T, seed uint64, cut bool) (windows [3][]spool.Window, truth tallies) {
	const traces, minutes = 300, 4
	s, lateness := &story{Rand: rand.New(rand.NewPCG(seed, 0)), truth: tallies{}}, rand.New(rand.NewPCG(seed, 1))
	var parts [3][minutes][]querytest.Trace
	end := func(n, first int) {
		var spans [3][minutes][]span.Span
		for _, d := range s.spans {
			switch {
			case d.with != nil:
				d.late = d.with.late
			case d.notAfter != nil:
				d.late = lateness.IntN(d.notAfter.late + 1)
			case cut && first > 0:
				d.late = lateness.IntN(3)
			}
			d.Start, d.End = d.Start-int64(1-first)*60e9, d.End-int64(1-first)*60e9
			spans[d.region][first+d.late] = append(spans[d.region][first+d.late], d.Span)
		}
		var id span.TraceID
		binary.BigEndian.PutUint64(id[8:], uint64(n+1))
		for region := range spans {
			for minute, own := range spans[region] {
				if len(own) > 0 {
					parts[region][minute] = append(parts[region][minute], querytest.Trace{ID: id, Spans: own})
				}
			}
		}
		s.spans = nil
	}
	s.span(nil, "down", span.KindInternal)
	for n := range storyServices * storyServices {
		if caller, callee := fmt.Sprint("s", n/storyServices), fmt.Sprint("s", n%storyServices); caller < callee {
			s.span(s.span(nil, caller, span.KindClient, span.DimPeer, callee+".internal"), callee, span.KindServer).region = s.IntN(3)
		}
	}
	end(traces, 0)
	clear(s.truth)
	for n := range traces {
		root := s.span(nil, "s0", span.KindServer)
		root.region = s.IntN(3)
		s.serve(root)
		end(n, 1)
	}
	cfg := model.Config{CrossRegion: true, Withhold: true}
	for region := range windows {
		for minute, f := 0, model.NewFitter(cfg); minute < minutes; minute, f = minute+1, f.Next() {
			for _, p := range parts[region][minute] {
				f.AddTrace(p.ID, p.Spans)
			}
			file, reserve, err := new(model.Link).Finish(cfg, model.Budget{}, f.Seal())
			if err != nil {
				t.Fatal(err)
			}
			windows[region] = append(windows[region], spool.Window{Start: at(minute), Model: file, Reserve: reserve})
		}
	}
	return windows, s.truth
}

// told returns what a center says of the second window, in a story's terms.
func told(t *testing.T, c *querytest.Center) tallies {
	got, window := tallies{}, query.Filter{From: at(1), To: at(2)}
	each := func(q query.SumsQuery, fn func(region string, s *query.Series, n, failed int)) {
		q.From, q.To, q.By = window.From, window.To, q.By|query.ByRegion|query.ByService
		answer, err := c.Sums(t.Context(), q)
		if err != nil || len(answer.Incomplete)+len(answer.Gaps) > 0 {
			t.Fatalf("%v, %+v", err, answer)
		}
		for _, s := range answer.Series {
			p := s.Points[0]
			if fn(s.Region[1:], s, int(p.Count), int(p.Errors)); p.Coarsened || q.Table != sums.Calls && p.Durations.Count() != p.Count {
				t.Errorf("%+v: %d durations of %d spans, coarsened: %v", s.Labels, p.Durations.Count(), p.Count, p.Coarsened)
			}
		}
	}
	each(query.SumsQuery{Table: sums.Calls, By: query.ByName | query.ByKind, Peers: true, AsPeer: true}, func(region string, s *query.Series, n, failed int) {
		got.add(n, failed, "call", region, s.Service, s.Name, s.Kind)
	})
	var served [4]tallies // by each table that can tell
	for i, q := range []query.SumsQuery{{}, {By: query.ByKind}, {By: query.ByName}, {ByDimensions: []string{span.DimTopic}}} {
		q.Kind, served[i] = query.Served, tallies{}
		each(q, func(region string, s *query.Series, n, failed int) {
			served[i].add(n, failed, "served", region, s.Service)
		})
		if !maps.Equal(served[i], served[0]) {
			t.Errorf("requests served: %v and %v", served[0], served[i])
		}
	}
	maps.Copy(got, served[0])
	each(query.SumsQuery{MatchNested: func(nested bool) bool { return nested }}, func(region string, s *query.Series, n, failed int) {
		got.add(n, failed, "nested", region, s.Service)
	})
	err := c.Export(t.Context(), query.TraceQuery{Filter: window}, func(query.Coverage) {}, func(trace *regen.Trace) error {
		ops := map[uint64]*span.Op{}
		for _, s := range trace.Spans {
			ops[s.ID] = s.Op
		}
		for _, s := range trace.Spans {
			if parent := ops[s.Parent]; parent != nil {
				got.one(false, "under", parent.Service, parent.Name, s.Op.Service, s.Op.Name)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return got
}

// Traces with timeouts, dead callees, retries, queues, nested spans and shared ids are sent to three regions, once on time and once with
// each span late at random. The regions deliver in any order. The graph, the requests served and the exported trees are always the true ones.
func TestNoAnswerDependsOnWhereATraceWasCut(t *testing.T) {
	for seed := *firstCutSeed; seed < *firstCutSeed+*cutSeeds; seed++ {
		for _, cut := range []bool{false, true} {
			t.Run(fmt.Sprint("seed=", seed, ",cut=", cut), func(t *testing.T) {
				windows, truth := drawTraces(t, seed, cut)
				synctest.Test(t, func(t *testing.T) {
					a, order := newAsking(t), rand.New(rand.NewPCG(seed, 2))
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
					compareTallies(t, told(t, a.settled()), truth)
				})
			})
		}
	}
}

// compareTallies wants every count exact. An export may leave a few spans without their parents, since a claim
// cannot tell two like pieces of one trace apart, but it must put none under a wrong one.
func compareTallies(t *testing.T, got, truth tallies) {
	all, children, unjoined := maps.Clone(truth), 0, 0
	maps.Copy(all, got)
	for _, what := range slices.Sorted(maps.Keys(all)) {
		if strings.HasPrefix(what, "[under") && got[what] <= truth[what] {
			children, unjoined = children+truth[what], unjoined+truth[what]-got[what]
		} else if got[what] != truth[what] {
			t.Errorf("%s: %d, not %d", what, got[what], truth[what])
		}
	}
	if unjoined > children/300 {
		t.Errorf("the export has %d of %d spans without their parents", unjoined, children)
	}
}
