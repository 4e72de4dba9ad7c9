package ledger_test

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// halfOfACall returns window i with one span that ends in window 2: a's client span, or b's server span under it.
func halfOfACall(t *testing.T, i int, kind span.Kind) spool.Window {
	return spool.Window{Start: at(i), Model: querytest.Fit(t, time.Minute, half(kind))}
}

// withheld returns a window with a trace whose keys are in the reserve.
func withheld(t *testing.T, window int, trace querytest.Trace) spool.Window {
	cfg := model.Config{CrossRegion: true, Withhold: true}
	f := model.NewFitter(cfg)
	f.AddTrace(trace.ID, trace.Spans)
	file, reserve, err := new(model.Link).Finish(cfg, model.Budget{}, f.Seal())
	must(t, err)
	return spool.Window{Start: at(window), Model: file, SpanIndex: reserve}
}

func half(kind span.Kind) querytest.Trace {
	end := at(2).Add(30 * time.Second).UnixNano()
	s := span.Span{ID: 1, Start: end - 1e6, End: end, Op: span.NewOp("a", "op", kind), Resource: span.NewResource(nil), Flags: span.RemoteParent}
	if kind == span.KindServer {
		s.ID, s.Parent, s.Op = 2, 1, span.NewOp("b", "op", kind)
	}
	return querytest.Trace{ID: span.TraceID{15: 9}, Spans: []span.Span{s}}
}

func (c center) requireOneWholeCall() {
	if c.calls() != 1 {
		c.t.Fatal("the two spans do not both count")
	}
	var sizes []int
	err := c.Export(c.t.Context(), query.TraceQuery{}, func(query.Coverage) {}, func(trace *regen.Trace) error {
		sizes = append(sizes, len(trace.Spans))
		return nil
	})
	if err != nil || !slices.Equal(sizes, []int{2}) {
		c.t.Errorf("the export has traces of %v spans: %v", sizes, err)
	}
}

// The server's span waits at its sender while r1 is rebuilt.
func TestATraceIsWholeAcrossARebuild(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		c.Deliver("r2", halfOfACall(t, 2, span.KindClient))
		c.Deliver("r2", c.window(3))
		c.send(sealedBy("first", nil, c.chain(2, "a", by("old", c.window(2))))...)
		c.send(sealedBy("second", nil, c.chain(3, "b", by("new", halfOfACall(t, 3, span.KindServer))))...)
		c.requireOneWholeCall()
		c.requireTheCallInTheGraph()
	})
}

// sendACalleeInASecondModel has former voters deliver window 2 of r1 before the present one returns with its own model of it.
func (c center) sendACalleeInASecondModel() {
	c.sendWithASecondModel(halfOfACall(c.t, 2, span.KindClient), halfOfACall(c.t, 2, span.KindServer))
}

func (c center) sendWithASecondModel(ofR2, second spool.Window) {
	c.Deliver("r2", ofR2)
	shared := sealedBy("present", nil, c.chain(0, "a", c.idle(0, 2)...))
	c.send(shared...)
	former := sealedBy("former", nil, c.chain(0, "fork", c.idle(2, 5)...))
	c.send(former[:2]...)
	c.send(sealedBy("present", nil, c.chain(0, shared[1].Hash(), by("p", second)))...)
	c.send(former[2])
}

func TestATraceIsWholeWithASpanOfASecondModel(t *testing.T) {
	run(t, ledger.Config{}, func(_ *testing.T, c center) {
		c.sendACalleeInASecondModel()
		c.requireOneWholeCall()
	})
}

func (c center) requireTheCallInTheGraph() {
	time.Sleep(time.Minute)
	answer, err := c.Sums(c.t.Context(), query.SumsQuery{Table: sums.Calls, By: query.ByService | query.ByName})
	must(c.t, err)
	if cells := querytest.Cells(answer); cells[querytest.Cell{Window: time.Time{}.Unix(), Service: "a", Operation: "b"}] != 1 {
		c.t.Errorf("the graph lacks the call: %v", cells)
	}
}

func TestASecondModelsCallsAreJoined(t *testing.T) {
	run(t, ledger.Config{}, func(_ *testing.T, c center) {
		c.sendACalleeInASecondModel()
		c.requireTheCallInTheGraph()
	})
}

// answer does a round for a region that has one window's reserve.
func (c center) answer(region string, w spool.Window) {
	must(c.t, c.Ledger.Reply(c.t.Context(), region, c.replyOf(region, w)))
}

func (c center) replyOf(region string, w spool.Window) *link.Reply {
	round, err := c.Ledger.Round(c.t.Context(), region)
	must(c.t, err)
	reply := &link.Reply{From: round.From, To: round.To}
	for asker, window := range round.Asked(w.Start, time.Minute) {
		ask, err := c.Ledger.Ask(c.t.Context(), asker, window, true)
		must(c.t, err)
		found, _, err := model.Exchange(w.SpanIndex, ask)
		if must(c.t, err); found != nil {
			anchors, _, err := found.Numbered()
			must(c.t, err)
			reply.Answers = append(reply.Answers, link.Answer{Window: w.Start, ModelHash: spool.Hash(w.Model), Anchors: anchors})
		}
	}
	return reply
}

func TestOtherRegionsAreAskedForASecondModelsCallers(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		caller := withheld(t, 2, half(span.KindClient))
		c.sendWithASecondModel(caller, halfOfACall(t, 2, span.KindServer))
		c.answer("r2", caller)
		c.requireTheCallInTheGraph()
		c.requireOneWholeCall()
	})
}

func TestASecondModelsReserveIsAsked(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		caller := withheld(t, 2, half(span.KindClient))
		c.sendWithASecondModel(halfOfACall(t, 2, span.KindServer), caller)
		c.answer("r1", caller)
		c.requireTheCallInTheGraph()
		c.requireOneWholeCall()
	})
}

// L122.
func TestASecondModelsAnswersOutliveTheCentersEtcdData(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		caller := withheld(t, 2, half(span.KindClient))
		c.sendWithASecondModel(halfOfACall(t, 2, span.KindServer), caller)
		c.answer("r1", caller)
		c.Deliver("r2", c.window(3))
		later := sealedBy("former", nil, c.chain(0, "fork", c.idle(2, 7)...))[3:]
		c = c.withoutEtcd(ledger.Config{})
		for _, p := range later {
			time.Sleep(5 * time.Minute)
			c.send(p)
		}
		c.requireTheCallInTheGraph()
		c.requireOneWholeCall()
	})
}
