package center_test

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// This test draws what really happened, and only then the spans that some instrumentation makes of it.
// The truth is never read from the spans, so it shares no rule with the product. renderings_test.go has the instrumentations.

// event is one thing that happened, and the trace that is made of it.
type event struct {
	*truth
	failed bool
	took   int // by the callee, in milliseconds
	start  time.Time
	spans  []*span.Span
	noID   bool // the trace has none

	withRoot *span.Span // is fitted where the first span's process is, whatever its service
	far      *span.Span // is fitted in the second region
}

// truth is what happened, by "caller>callee" or by the service that served it.
type truth struct {
	calls, requests map[string]outcomes
	server, client  map[string][]int // the durations of calls between services
	guess           string           // see rendering
	mayBeProxied    bool             // likewise
	traces          [][]*span.Span   // that were sent
}

type outcomes struct{ n, failed uint64 }

func (o outcomes) plus(n, failed uint64) outcomes { return outcomes{o.n + n, o.failed + failed} }

func (o outcomes) and(failed bool) outcomes { return o.plus(1, map[bool]uint64{true: 1}[failed]) }

func (tr *truth) called(edge string, failed bool) { tr.calls[edge] = tr.calls[edge].and(failed) }

func (tr *truth) served(service string, failed bool) {
	tr.requests[service] = tr.requests[service].and(failed)
}

// arrived is a call that its callee served, and how long it took each side.
func (tr *truth) arrived(caller, callee string, failed bool, client, server int) {
	edge := caller + ">" + callee
	tr.called(edge, failed)
	tr.served(callee, failed)
	tr.client[edge], tr.server[edge] = append(tr.client[edge], client), append(tr.server[edge], server)
}

// span adds one that runs between two milliseconds. It is written as "service name kind", and then any "key=value".
func (e *event) span(parent *span.Span, from, to int, failed bool, text string) *span.Span {
	words := strings.Fields(text)
	kind := slices.Index([]string{"", "internal", "server", "client", "producer", "consumer"}, words[2])
	s := &span.Span{ID: uint64(len(e.spans) + 1), Start: e.start.UnixNano() + int64(from)*1e6, End: e.start.UnixNano() + int64(to)*1e6,
		Op: span.NewOp(words[0], words[1], span.Kind(kind)), Resource: span.NewResource(nil)}
	if parent != nil {
		s.Parent = parent.ID
	}
	if failed {
		s.Status = span.StatusError
	}
	for _, word := range words[3:] {
		key, value, _ := strings.Cut(word, "=")
		pair := span.NewPair(key, span.TypeString, value)
		if n, err := strconv.ParseUint(value, 10, 64); err == nil {
			pair = span.NewPair(key, span.TypeInt, string(binary.LittleEndian.AppendUint64(nil, n)))
		}
		if key == "service.instance.id" {
			s.Resource = span.NewResource([]*span.Pair{pair})
		} else {
			s.Attrs = append(s.Attrs, span.Attr{Pair: pair})
		}
	}
	s.Derive()
	e.spans = append(e.spans, s)
	return s
}

// rendering is a kind of event under one instrumentation.
type rendering struct {
	before  func(*event) // makes the spans of an earlier window
	draw    func(*event)
	bugs    bugs
	settled bool   // the earlier window is joined before the events come
	guess   string // if the spans cannot tell the callee: the edge that may have the calls, in an answer that says so
	// The counts are right, but are those of calls through a silent proxy whose ends were fitted apart, so the answer must say that.
	mayBeProxied bool
	unmarked     bool // where its number is wrong, the exact counts agree with it, so no doubt can say so
}

// place is where a span is fitted: in which of two regions, and how many windows late.
type place struct{ region, late int }

// cuttings place a span, given places that were drawn for its process and for itself.
var cuttings = map[string]func(process, own place) place{
	"whole":      func(_, _ place) place { return place{} },
	"by region":  func(process, _ place) place { return place{process.region, 0} },
	"by process": func(process, _ place) place { return process },
	"by span":    func(process, own place) place { return place{process.region, own.late} },
}

func TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut(t *testing.T) {
	testenv.Long(t)
	for name, r := range renderings {
		for how, cut := range cuttings {
			markBug, wrong := r.bugs.under(how)
			if wrong {
				t.Run(name+", "+how+", is marked", func(t *testing.T) {
					withSite(t, func(s *site) {
						window := s.window.Add(time.Minute)
						happened := s.play(r, cut, hardship{})
						if s.requireExactCounts(window, happened.traces); !r.unmarked {
							s.requireWrongEdgesMarked(window, happened)
						}
					})
				})
			}
			if wrong && (markBug == nil || r.bugs[""] != nil && how != "whole") {
				continue
			}
			t.Run(name+", "+how, func(t *testing.T) {
				if wrong {
					markBug(t)
				}
				withSite(t, func(s *site) {
					window := s.window.Add(time.Minute)
					s.requireTruth(window, s.play(r, cut, hardship{}))
					s.requireDoubts(window, rightButDoubted[name])
				})
			})
		}
	}
}

// hardship is what else befalls the events.
type hardship struct {
	folds bool  // each span has a route of its own, and models have room for few rows
	paths int64 // if set, models keep only so many paths, and count their other trees flat
	thins bool  // the regions have no room for spare keys
	seals bool  // a seal falls between the ends of two of a trace's spans
	drops bool  // spans have one of two versions, which the regions take out of their models as they ship them
	// thresholds is how the service of each trace's first span samples, and how all others do.
	thresholds [2]string
	after      func(window int, happened *truth)
}

// eachRendering runs a test for those that have no open bug under a cutting.
func eachRendering(t *testing.T, how string, test func(s *site, r rendering, window time.Time)) {
	testenv.Long(t)
	for name, r := range renderings {
		if _, wrong := r.bugs.under(how); !wrong {
			t.Run(name, func(t *testing.T) { withSite(t, func(s *site) { test(s, r, s.window.Add(time.Minute)) }) })
		}
	}
}

func TestEachCallCountsOnceThroughRestartsAndNewSums(t *testing.T) {
	eachRendering(t, "by process", func(s *site, r rendering, window time.Time) {
		happened := s.play(r, cuttings["by process"], hardship{after: func(window int, _ *truth) {
			if window < 2 {
				time.Sleep(10 * time.Second)
				s.restart()
			}
		}})
		s.requireTruth(window, happened)
		s.remakeSums()
		s.requireTruth(window, happened)
	})
}

func (s *site) remakeSums() {
	s.restart()
	for _, region := range s.Ledger.Cached().Regions {
		for _, rec := range region.Records {
			if err := s.Ledger.Repair(s.t.Context(), region.Name, rec.Sums.Name); err != nil {
				s.t.Fatal(err)
			}
		}
	}
}

// The first model has only receive spans, which count. By the time that its sums are made again, the center knows that they are polls.
func TestFirstPollsAreWithdrawnOnceForTheirLateMessages(t *testing.T) {
	withSite(t, func(s *site) {
		const poll = "mail poll consumer 4ms" + onOrders + "=receive"
		s.send(10, poll, process+" @late")
		s.send(3, poll+" @late", process+" @late")
		cfg := model.Config{CrossRegion: true, Withhold: true}
		f := model.NewFitter(cfg)
		for _, part := range []string{"r1", "late"} {
			for _, trace := range s.pending[part] {
				f.AddTrace(trace.ID, trace.Spans)
			}
			next := f.Next()
			time.Sleep(time.Until(s.window.Add(85 * time.Second)))
			s.deliverWithReserve("r1", cfg, f)
			f, s.window = next, s.window.Add(time.Minute)
		}
		s.answerAsks("r1")
		time.Sleep(10 * time.Second)
		s.promQL(allCalls, "orders mail 13")
		s.remakeSums()
		s.promQL(allCalls, "orders mail 13")
	})
}

// The spans come in the order in which senders have them.
func TestLayersAreToldApartAcrossASeal(t *testing.T) {
	for _, name := range []string{"a context that leaks between quick requests", "a mapper over its driver", "a query in another's callback",
		"a retry in its request's callback", "a traced retry in its request's callback"} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				window := s.window.Add(time.Minute)
				s.requireTruth(window, s.play(renderings[name], cuttings["whole"], hardship{seals: true}))
			})
		})
	}
}

func playBySpan(t *testing.T, name string, h hardship) {
	withSite(t, func(s *site) {
		window := s.window.Add(time.Minute)
		s.requireTruth(window, s.play(renderings[name], cuttings["by span"], h))
	})
}

func TestALateChildFindsAParentThatLostADroppedKey(t *testing.T) {
	for _, name := range []string{"nested server spans", "nested consumer spans", "a mapper whose driver traces each step"} {
		t.Run(name, func(t *testing.T) { playBySpan(t, name, hardship{drops: true}) })
	}
}

func TestALateChildAnswersAQueryThatLostADroppedKey(t *testing.T) {
	playBySpan(t, "a database that sends spans", hardship{drops: true})
}

// Pieces that query two databases look alike without their version, and only one of those sends spans. A key tells them apart.
func TestALateChildAnswersItsOwnQueryAmongLikeOnes(t *testing.T) {
	r := rendering{draw: func(e *event) {
		if e.failed {
			e.called("shop>redis", false)
			e.span(e.request(), 10, 60, false, "shop GET client db.system=redis")
			return
		}
		e.took = 40
		e.call(e.request(), 10, false, "SELECT client"+postgres, "vtgate")
	}}
	withSite(t, func(s *site) {
		window := s.window.Add(time.Minute)
		s.requireTruth(window, s.play(r, func(_, own place) place { return place{late: own.late} }, hardship{drops: true}))
	})
}

// The fixture is that traffic as release 1672ed94 fitted it, in four windows of two regions. Its late children have claims, which fit either query.
func TestAQueryThatALateChildMayAnswerIsFlagged(t *testing.T) {
	var stored []struct{ Model, SpanIndex []byte }
	text, err := os.ReadFile("testdata/claims-1672ed94.json")
	if err = errors.Join(err, json.Unmarshal(text, &stored)); err != nil {
		t.Fatal(err)
	}
	want := map[string]uint64{"shop>redis": 20, "shop>vtgate": 40}
	withSite(t, func(s *site) {
		window := s.window.Add(time.Minute)
		for regions := range slices.Chunk(stored, 2) {
			time.Sleep(time.Until(s.window.Add(85 * time.Second)))
			for i, w := range regions {
				s.deliverFiles(fmt.Sprint("r", 1+i), w.Model, w.SpanIndex)
			}
			s.window = s.window.Add(time.Minute)
		}
		s.settle()
		check := func() {
			var answer api.Edges
			s.get(fmt.Sprintf("/tracefold/v1/edges?peers=true&from=%d&to=%d", window.Unix(), window.Unix()+60), http.StatusOK, &answer)
			wrong := 0
			for _, e := range answer.Edges {
				edge := e.Caller + ">" + e.Callee
				if e.Calls == want[edge] {
					continue
				}
				if wrong++; !e.Coarsened {
					t.Errorf("%s has %d calls with no flag, not %d", edge, e.Calls, want[edge])
				}
			}
			if wrong != 1 {
				t.Errorf("only the queries that stay open should count wrongly: %+v", answer.Edges)
			}
		}
		check()
		s.remakeSums()
		check()
	})
}

func TestANestedConsumerCountsOnceWithoutSpareKeys(t *testing.T) {
	playBySpan(t, "nested consumer spans", hardship{thins: true})
}

func TestAReceiveKeepsItsFailureWithoutSpareKeys(t *testing.T) {
	playBySpan(t, "messages that fail after they are processed", hardship{thins: true})
}

func (s *site) restart() {
	next := siteOf(s.t, s.Restart())
	s.Center, s.mux = next.Center, next.mux
	time.Sleep(20 * time.Second)
}

func TestARuleReadsEachCallOnce(t *testing.T) {
	eachRendering(t, "by region", func(s *site, r rendering, _ time.Time) {
		r.settled = true
		s.play(r, cuttings["by region"], hardship{after: func(window int, happened *truth) {
			if window == 0 {
				return
			}
			want := map[string]outcomes{}
			if window == 1 {
				want = happened.shown()
			}
			s.requireSame("a rule", s.promGraph(fmt.Sprintf("query?time=%d", time.Now().Unix())), want)
		}})
	})
}

// Folding takes away what tells calls apart, so an answer may then differ, but only with a flag.
func TestEachCallOfFoldedRowsCountsOnceOrIsFlagged(t *testing.T) {
	eachRendering(t, "by process", func(s *site, r rendering, window time.Time) {
		want := s.play(r, cuttings["by process"], hardship{folds: true})
		var answer api.Edges
		s.get(fmt.Sprintf("/tracefold/v1/edges?peers=true&from=%d&to=%d", window.Unix(), window.Unix()+60), http.StatusOK, &answer)
		got, flagged := map[string]outcomes{}, len(answer.Incomplete) > 0
		for _, e := range answer.Edges {
			got[e.Caller+">"+e.Callee] = got[e.Caller+">"+e.Callee].plus(e.Calls, e.Failed)
			flagged = flagged || e.Coarsened
		}
		if !flagged {
			s.requireSame("edges", got, want.shown())
		}
		s.requireExactOrFlagged(window, want.traces)
	})
}

// play delivers four windows from two regions. The events are in the second.
func (s *site) play(r rendering, cut func(process, own place) place, h hardship) *truth {
	newTruth := func() *truth {
		return &truth{map[string]outcomes{}, map[string]outcomes{}, map[string][]int{}, map[string][]int{}, r.guess, r.mayBeProxied, nil}
	}
	random, happened, cfg := rand.New(rand.NewPCG(1, 2)), newTruth(), model.Config{CrossRegion: true, Withhold: true}
	if h.folds {
		cfg.MaxOperations = 4
	}
	due := map[place][]func(*model.Fitter){}
	render := func(draw func(*event), tr *truth, window int) {
		e := &event{truth: tr, failed: random.IntN(4) == 0, took: 20 + random.IntN(60),
			start: s.window.Add(time.Duration(window)*time.Minute + time.Duration(random.Int64N(50e9)))}
		draw(e)
		var id span.TraceID
		if s.traces++; !e.noID {
			binary.BigEndian.PutUint64(id[:], s.traces)
		}
		processes, parts := map[string]place{}, map[place][]span.Span{}
		kept := sampled(e.spans, s.traces, h.thresholds)
		if e.noID { // so nothing ties its spans together
			tr.traces = slices.AppendSeq(tr.traces, slices.Chunk(kept, 1))
		} else {
			tr.traces = append(tr.traces, kept)
		}
		for _, sp := range kept {
			if h.folds {
				sp.Attrs = append(sp.Attrs, span.Attr{Pair: span.NewPair(span.DimRoute, span.TypeString, fmt.Sprintf("/%c%c", 'a'+s.traces%26, 'a'+s.traces/26))})
				sp.Derive()
			}
			if h.drops {
				sp.Attrs = append(sp.Attrs, span.Attr{Pair: span.NewPair(span.DimVersion, span.TypeString, fmt.Sprint("v", s.traces%2))})
				sp.Derive()
			}
			like := sp
			if sp == e.withRoot {
				like = e.spans[0]
			}
			process := like.Op.Service + "/" + like.Row.Value(span.DimNamespace)
			if _, ok := processes[process]; !ok {
				processes[process] = place{random.IntN(2), random.IntN(3)}
			}
			at := cut(processes[process], place{late: random.IntN(3)})
			if sp == e.far {
				at.region = 1
			}
			if h.seals && sp.End > e.spans[s.traces%uint64(len(e.spans))].End {
				at.late = 1
			}
			at.late = window * (1 + at.late)
			parts[at] = append(parts[at], *sp)
		}
		for at, spans := range parts {
			due[at] = append(due[at], func(f *model.Fitter) { f.AddTrace(id, spans) })
		}
	}
	for range 60 {
		if render(r.draw, happened, 1); r.before != nil {
			render(r.before, newTruth(), 0)
		}
	}
	s.deliverDue(due, cfg, h, func(window int) {
		if r.settled {
			s.settle()
		}
		if h.after != nil {
			h.after(window, happened)
		}
	})
	return happened
}

// deliverDue delivers four windows from two regions, each with the traces that are due there, and lets the center join them.
func (s *site) deliverDue(due map[place][]func(*model.Fitter), cfg model.Config, h hardship, after func(window int)) {
	fitters := []*model.Fitter{model.NewFitter(cfg), model.NewFitter(cfg)}
	for window := range 4 {
		time.Sleep(time.Until(s.window.Add(85 * time.Second)))
		for region, f := range fitters {
			for _, add := range due[place{region, window}] {
				add(f)
			}
			fitters[region] = f.Next()
			s.deliverThinned(fmt.Sprint("r", 1+region), cfg, f, h)
		}
		s.window = s.window.Add(time.Minute)
		after(window)
	}
	s.settle()
}

// settle lets the center join all that it has.
func (s *site) settle() {
	s.answerAsks("r1")
	s.answerAsks("r2")
	time.Sleep(10 * time.Second)
}

// deliverWithReserve hands the center a model, and its keys too.
func (s *site) deliverWithReserve(region string, cfg model.Config, f *model.Fitter) {
	s.deliverThinned(region, cfg, f, hardship{})
}

func withoutSpares(reserve []byte) ([]byte, error) {
	r, err := model.OpenSpanIndex(int64(len(reserve)), func(at, n int64) ([]byte, error) { return reserve[at : at+n], nil })
	if err != nil {
		return nil, err
	}
	if thinned, err := r.Thin(stitch.NoSpares); thinned != nil || err != nil {
		return thinned, err
	}
	return reserve, nil
}

func (s *site) deliverThinned(region string, cfg model.Config, f *model.Fitter, h hardship) {
	file, reserve, err := new(model.Link).Finish(cfg, model.Budget{Paths: h.paths}, f.Seal())
	if err == nil && h.drops {
		var without []byte
		if without, err = model.Without(file, []string{span.DimVersion}); without != nil {
			file = without
		}
	}
	if err == nil && h.thins && len(reserve) > 0 {
		reserve, err = withoutSpares(reserve)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	s.deliverFiles(region, file, reserve)
}

func (s *site) deliverFiles(region string, file, reserve []byte) {
	if s.Deliver(region, spool.Window{Start: s.window, Model: file, SpanIndex: reserve}); len(reserve) == 0 {
		return
	}
	v, err := s.Ledger.View(s.t.Context())
	if err == nil {
		err = s.Ledger.TakeSpanIndex(s.t.Context(), region, s.window, v.Region(region).Record(s.window).ModelHash, reserve)
	}
	if err != nil {
		s.t.Fatal(err)
	}
}

// answerAsks has the center look up the keys that it needs in a region's reserves.
func (s *site) answerAsks(region string) {
	round, err := s.Ledger.Round(s.t.Context(), region)
	for err == nil && round.To != nil {
		reply := &link.Reply{From: round.From, To: round.To}
		for _, window := range round.SpanIndexes {
			reply.Answers = append(reply.Answers, link.Answer{Window: window})
		}
		if err = s.Ledger.Reply(s.t.Context(), region, reply); err == nil {
			round, err = s.Ledger.Round(s.t.Context(), region)
		}
	}
	if err != nil {
		s.t.Fatal(err)
	}
}

// requireTruth compares a window's edges, requests, PromQL graph and Jaeger dependencies with what happened, and its exact counts with the spans. No window may be marked.
func (s *site) requireTruth(window time.Time, want *truth) {
	s.requireExactCounts(window, want.traces)
	same, shown := s.requireSame, want.shown()
	end := window.Unix() + 60
	var edges api.Edges
	var operations api.Operations
	s.get(fmt.Sprintf("/tracefold/v1/edges?peers=true&from=%d&to=%d", window.Unix(), end), http.StatusOK, &edges)
	s.get(fmt.Sprintf("/tracefold/v1/operations?kind=served&from=%d&to=%d", window.Unix(), end), http.StatusOK, &operations)
	if want.guess != "" {
		if len(edges.Incomplete) == 0 {
			s.t.Error("a guess is not marked")
		}
		edges.Incomplete = slices.DeleteFunc(edges.Incomplete, func(r ledger.Range) bool { return r.Reason == mark.Guessed.Reason() })
	}
	if want.mayBeProxied {
		edges.Incomplete = s.withoutProxyMark(edges.Incomplete)
	}
	if marks := slices.Concat(edges.Incomplete, operations.Incomplete); len(marks) > 0 {
		s.t.Errorf("marked: %+v", marks)
	}
	calls, requests, between, topics := map[string]outcomes{}, map[string]outcomes{}, map[string]outcomes{}, false
	for _, e := range edges.Edges {
		edge := e.Caller + ">" + e.Callee
		calls[edge], topics = calls[edge].plus(e.Calls, e.Failed), topics || e.CallerType == "topic"
		if e.CalleeType == "" {
			between[edge] = outcomes{n: shown[edge].n}
		}
	}
	for _, o := range operations.Operations {
		requests[o.Service] = requests[o.Service].plus(o.Count, o.Errors)
	}
	same("edges", calls, shown)
	same("requests served", requests, want.requests)
	s.requireLatencies(edges.Edges, want)

	if same("PromQL", s.promGraph(fmt.Sprintf("query_range?step=60&start=%d&end=%d", end, end)), shown); topics {
		return // which Jaeger does not show
	}
	var jaeger struct {
		Data []struct {
			Parent, Child string
			CallCount     uint64
		}
	}
	s.get(fmt.Sprintf("/api/dependencies?lookback=60000&endTs=%d", end*1000), http.StatusOK, &jaeger)
	links := map[string]outcomes{}
	for _, l := range jaeger.Data {
		links[l.Parent+">"+l.Child] = outcomes{n: l.CallCount}
	}
	same("Jaeger", links, between)
}

// withoutProxyMark requires the mark for shop's calls to bank, and returns the others.
func (s *site) withoutProxyMark(marks []ledger.Range) []ledger.Range {
	others := slices.DeleteFunc(slices.Clone(marks), func(r ledger.Range) bool { return r.Reason == mark.MayBeProxied.With("most are from shop to bank") })
	if len(others) == len(marks) {
		s.t.Errorf("calls that may count twice are not marked: %+v", marks)
	}
	return others
}

// shown returns the calls as an answer should have them.
func (tr *truth) shown() map[string]outcomes {
	for _, only := range tr.calls {
		if tr.guess != "" {
			return map[string]outcomes{tr.guess: only}
		}
	}
	return tr.calls
}

func (s *site) requireSame(what string, got, want map[string]outcomes) {
	s.t.Helper()
	if maps.DeleteFunc(got, func(_ string, o outcomes) bool { return o == outcomes{} }); !maps.Equal(got, want) {
		s.t.Errorf("%s\n got %v\nwant %v", what, got, want)
	}
}

// promGraph returns a minute's calls, given a route of Prometheus's API and its times.
func (s *site) promGraph(route string) map[string]outcomes {
	graph := map[string]outcomes{}
	for i, metric := range []string{"total", "failed_total"} {
		var answer struct {
			Data struct {
				Result []struct {
					Metric struct{ Client, Server string }
					Value  [2]any
					Values [][2]any
				}
			}
		}
		expr := url.QueryEscape("sum by (client, server) (increase(traces_service_graph_request_" + metric + "[1m]))")
		s.get("/api/v1/"+route+"&query="+expr, http.StatusOK, &answer)
		for _, series := range answer.Data.Result {
			n, _ := strconv.ParseUint(append(series.Values, series.Value)[0][1].(string), 10, 64)
			edge := series.Metric.Client + ">" + series.Metric.Server
			graph[edge] = graph[edge].plus(n*uint64(1-i), n*uint64(i))
		}
	}
	return graph
}

// requireLatencies wants one span of each side for each call. Where one row has all of a side's spans, it compares their median too.
func (s *site) requireLatencies(edges []api.Edge, want *truth) {
	for edge := range want.server {
		servers, clients := map[string]api.Spans{}, map[string]api.Spans{}
		for _, e := range edges {
			if e.Caller+">"+e.Callee != edge {
				continue
			}
			servers[e.Region] = e.Spans
			for region, origin := range e.CallerRegions {
				if origin.Client != nil {
					clients[region] = *origin.Client
				}
			}
		}
		for i, side := range []map[string]api.Spans{servers, clients} {
			durations, n := slices.Sorted(slices.Values([][]int{want.server[edge], want.client[edge]}[i])), 0
			for _, got := range side {
				n += int(got.Count)
				if slowest := float64(slices.Max(durations)) * 1e6; float64(got.P99) > 1.03*slowest && !got.Coarsened {
					s.t.Errorf("%s: side %d has a p99 of %v ns, and none took over %v", edge, i, got.P99, slowest)
				}
				median := float64(durations[(len(durations)-1)/2]) * 1e6
				if int(got.Count) == len(durations) && math.Abs(float64(got.P50)/median-1) > 0.03 {
					s.t.Errorf("%s: side %d has a median of %v ns, not %v", edge, i, got.P50, median)
				}
			}
			if n != len(durations) {
				s.t.Errorf("%s: side %d has %d spans, not %d", edge, i, n, len(durations))
			}
		}
	}
}
