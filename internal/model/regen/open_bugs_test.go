package regen_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

func TestASlightSkewDoesNotUndoAFarOneAcrossACut(t *testing.T) {
	testenv.KnownBug(t, "H35", `the callee ends .* before its call starts`)
	near, far := model.NewFitter(model.Config{CrossRegion: true}), model.NewFitter(model.Config{CrossRegion: true})
	near.AddTrace(span.TraceID{1}, []span.Span{sp("root", span.KindServer, 1, 0, 10_000, 10_052), sp("client", span.KindClient, 2, 1, 10_001, 10_051)})
	callee := sp("callee", span.KindServer, 5, 4, 30_017, 30_019)
	callee.Op = span.NewOp("other", "callee", span.KindServer)
	far.AddTrace(span.TraceID{1}, []span.Span{sp("server", span.KindServer, 3, 2, 30_010, 30_050), sp("call", span.KindClient, 4, 3, 30_020, 30_023), callee})
	few := model.Config{TimedSpans: 1}
	spans := traces(t, []regen.Source{seal(t, "r1", near, model.Budget{}), sealWith(t, "r2", far, few, model.Budget{})}, regen.Query{})[0].Spans
	if before := time.Duration(spans[3].Start - spans[4].End); before.Abs() > 5*time.Millisecond {
		t.Errorf("the callee ends %v before its call starts, and ended 1ms before", before)
	}
}

func TestADealtTreeTakesNoSkewFromTimedOnes(t *testing.T) {
	testenv.KnownBug(t, "H36", `and no clock was off by that`)
	f := model.NewFitter(model.Config{})
	for i := range 40 {
		skew := []int64{3, 40_000, 40_000, 40_000}[i%4]
		f.AddTrace(span.TraceID{byte(i)}, []span.Span{sp("client", span.KindClient, 1, 0, 1000, 1002), sp("server", span.KindServer, 2, 1, 1000+skew, 1001+skew)})
	}
	for _, tr := range traces(t, []regen.Source{sealWith(t, "r1", f, model.Config{TimedSpans: 60}, model.Budget{})}, regen.Query{}) {
		if skew := time.Duration(tr.Spans[1].Start - tr.Spans[0].Start); skew > 6*time.Millisecond && skew < 39*time.Second {
			t.Fatalf("a server starts %v after its client, and no clock was off by that", skew)
		}
	}
}

func TestASpanThatIsAloneInItsModelKeepsItsTenant(t *testing.T) {
	for _, whole := range []int{0, 100} {
		near, far := model.NewFitter(model.Config{CrossRegion: true}), model.NewFitter(model.Config{CrossRegion: true})
		for i := range 100 + whole {
			id, spans := span.TraceID{1, byte(i)}, []span.Span{sp("client", span.KindClient, 1, 0, 10_000, 10_010), sp("server", span.KindServer, 2, 1, 10_001, 10_002+int64(i%5))}
			for j := range spans {
				spans[j].Attrs = []span.Attr{{Pair: span.NewPair("tenant", span.TypeString, fmt.Sprint("t", i%7))}}
			}
			if i < 100 {
				near.AddTrace(id, spans[:1])
				spans = spans[1:]
			}
			far.AddTrace(id, spans)
		}
		mixed := 0
		for _, tr := range traces(t, []regen.Source{seal(t, "r1", near, model.Budget{}), seal(t, "r2", far, model.Budget{})}, regen.Query{}) {
			if tr.Spans[0].Attrs[0].Value != tr.Spans[1].Attrs[0].Value {
				mixed++
			}
		}
		if mixed > 0 {
			t.Errorf("with %d whole traces, %d servers have another tenant than their clients", whole, mixed)
		}
	}
}

func TestABriefValueRegeneratesWhenItOccurred(t *testing.T) {
	testenv.KnownBug(t, "N10", `are over 5 s from when it occurred`)
	f, r := model.NewFitter(model.Config{}), rand.New(rand.NewPCG(1, 2))
	for i := range 6000 {
		at, value := time.Second/20+time.Duration(i)*9990*time.Microsecond, "off"
		if at < 20*time.Second {
			value = "on"
		}
		spans := request(r, at, "op", "a", false)
		spans[1].Attrs = append(slices.Clip(spans[1].Attrs), span.Attr{Pair: span.NewPair("fallback", span.TypeString, value)})
		f.AddTrace(span.TraceID{1, byte(i), byte(i >> 8)}, spans)
	}
	all, far := 0, 0
	for _, tr := range traces(t, []regen.Source{seal(t, "r1", f, model.Budget{})}, regen.Query{}) {
		for _, s := range tr.Spans {
			if hasTenant(&s.Span, "on") {
				if all++; time.Unix(0, s.End).Sub(epoch) > 25*time.Second {
					far++
				}
			}
		}
	}
	if all == 0 {
		t.Error("no span has the value")
	} else if far > 0 {
		t.Errorf("%d of the %d spans with the value are over 5 s from when it occurred", far, all)
	}
}
