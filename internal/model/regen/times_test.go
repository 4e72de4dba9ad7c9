package regen_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// request returns a trace that ends so long after the epoch: a call from "front" to an operation of "back", for a tenant.
func request(r *rand.Rand, end time.Duration, operation, tenant string, failed bool) []span.Span {
	at, length, status := epoch.Add(end).UnixNano(), 1e6+r.Int64N(2e7), span.StatusUnset
	if failed {
		status = span.StatusError
	}
	attrs, resource := []span.Attr{{Pair: span.NewPair("tenant.id", span.TypeString, tenant)}}, span.NewResource(nil)
	return []span.Span{
		{ID: 1, Start: at - 2*length, End: at, Op: span.NewOp("front", "GET /", span.KindServer), Resource: resource, Attrs: attrs},
		{ID: 2, Parent: 1, Start: at - 3*length/2, End: at - length/2, Op: span.NewOp("back", operation, span.KindServer), Resource: resource, Attrs: attrs, Status: status},
	}
}

func hasTenant(s *span.Span, tenant string) bool {
	return slices.ContainsFunc(s.Attrs, func(a span.Attr) bool { return a.Value == tenant })
}

func TestABurstRegeneratesWhereItWas(t *testing.T) {
	const begins, ends = 13 * time.Second, 33 * time.Second
	failed := func(s *span.Span) bool { return s.Status == span.StatusError }
	for name, c := range map[string]struct {
		window            time.Duration
		plain             bool
		operation, tenant string // of the burst's requests, which come beside the steady ones
		outage            bool   // the steady ones fail instead
		inBurst           func(*span.Span) bool
	}{
		"an outage":                       {outage: true, inBurst: failed},
		"an outage of a plain service":    {outage: true, inBurst: failed, plain: true},
		"an outage in a window of 1 h":    {outage: true, inBurst: failed, window: time.Hour},
		"an outage in windows of 7 s":     {outage: true, inBurst: failed, window: 7 * time.Second},
		"one operation of a busy service": {operation: "rare", tenant: "a", inBurst: func(s *span.Span) bool { return s.Op.Name == "rare" }},
		"one tenant of a busy operation":  {operation: "usual", tenant: "loud", inBurst: func(s *span.Span) bool { return hasTenant(s, "loud") }},
	} {
		t.Run(name, func(t *testing.T) {
			cfg, r, sent := model.Config{Window: c.window}, rand.New(rand.NewPCG(1, 2)), 0
			f := model.NewFitter(cfg)
			f.CountsOnly = func(uint64) bool { return c.plain }
			for i := range 6000 {
				at := time.Duration(i) * 10 * time.Millisecond
				during := at >= begins && at < ends
				spans := request(r, at, "usual", string(rune('a'+r.IntN(4))), c.outage && during)
				if during && !c.outage && i%20 == 0 {
					spans = request(r, at, c.operation, c.tenant, false)
				}
				if f.AddTrace(span.TraceID{byte(i), byte(i >> 8)}, spans); c.inBurst(&spans[1]) {
					sent++
				}
			}
			var times []time.Duration
			for _, tr := range traces(t, []regen.Source{sealWith(t, "r1", f, cfg, model.Budget{})}, regen.Query{}) {
				for _, s := range tr.Spans {
					if s.Op.Service == "back" && c.inBurst(&s.Span) {
						times = append(times, time.Unix(0, s.End).Sub(epoch))
					}
				}
			}
			if first, last := slices.Min(times), slices.Max(times); len(times) != sent || (first-begins).Abs() > 5*time.Second || (last-ends).Abs() > 5*time.Second {
				t.Errorf("%d spans from %v to %v, for %d from %v to %v", len(times), first, last, sent, begins, ends)
			}
		})
	}
}

// The callers hide the failures, so their trees are all alike, and only its time tells which one a late span belongs to.
func TestABurstOfLateSpansRegeneratesWhereItWas(t *testing.T) {
	f, r := model.NewFitter(model.Config{CrossRegion: true}), rand.New(rand.NewPCG(1, 2))
	var all [][]span.Span
	for i := range 3000 {
		at := time.Duration(i) * 20 * time.Millisecond
		all = append(all, request(r, at, "usual", "a", at >= 40*time.Second && at < 50*time.Second))
		f.AddTrace(span.TraceID{byte(i), byte(i >> 8)}, all[i][:1])
	}
	next := f.Next()
	for i, spans := range all {
		next.AddTrace(span.TraceID{byte(i), byte(i >> 8)}, spans[1:])
	}
	found := traces(t, []regen.Source{seal(t, "r1", f, model.Budget{}), seal(t, "r1", next, model.Budget{})}, regen.Query{Errors: true})
	for _, tr := range found {
		if at := time.Unix(0, tr.Spans[len(tr.Spans)-1].End).Sub(epoch); len(tr.Spans) != 2 || at < 35*time.Second || at > 55*time.Second {
			t.Fatalf("a failure at %v, in a trace of %d spans", at, len(tr.Spans))
		}
	}
	if len(found) != 500 {
		t.Errorf("%d traces", len(found))
	}
}

// Two calls run side by side and end a hair apart, and the octave of the top span's duration says which ended last.
func TestOnlyTheSlowestTreesKeepWhichCallEndedLast(t *testing.T) {
	const trees = 2000
	f := model.NewFitter(model.Config{})
	winner := func(top int64) string { return []string{"left", "right"}[int(math.Log2(float64(top)))%2] }
	for i := range int64(trees) {
		length := int64(1.5 * math.Exp2(float64(20+i%10))) // each is in the middle of an octave
		spans := []span.Span{sp("root", 0, 1, 0, 0, 0), sp("left", 0, 2, 1, 0, 0), sp("right", 0, 3, 1, 0, 0)}
		spans[0].End += length
		for k := 1; k < 3; k++ {
			if spans[k].End += length * 9 / 10; spans[k].Op.Name == winner(length) {
				spans[k].End += length / 1000
			}
		}
		f.AddTrace(span.TraceID{byte(i), byte(i >> 8)}, spans)
	}
	wrong := map[bool]int{} // by whether the tree is in the slowest fifth
	for _, tr := range traces(t, []regen.Source{sealWith(t, "r1", f, model.Config{TimedSpans: 3 * trees / 5}, model.Budget{})}, regen.Query{}) {
		last := slices.MaxFunc(tr.Spans[1:], func(a, b regen.Span) int { return int(a.End - b.End) })
		if top := tr.Spans[0].Duration(); last.Op.Name != winner(top) {
			wrong[top >= 1<<28]++
		}
	}
	if wrong[true] > 0 || wrong[false] == 0 {
		t.Errorf("the wrong call ends last in %d of the slowest trees, and in %d of the others", wrong[true], wrong[false])
	}
}

// A server's clock is 3 ms ahead, so it seems to end after the root. It comes late, and its stamp is only good to 134 ms.
func TestALateSpanOfASlightlySkewedHostStillEndsAfterItsRoot(t *testing.T) {
	f := model.NewFitter(model.Config{CrossRegion: true})
	for i := range int64(100) {
		f.AddTrace(span.TraceID{1, byte(i)}, []span.Span{sp("root", span.KindServer, 1, 0, 370*i, 370*i+10), sp("client", span.KindClient, 2, 1, 370*i+5, 370*i+9)})
	}
	next := f.Next()
	for i := range int64(100) {
		next.AddTrace(span.TraceID{1, byte(i)}, []span.Span{sp([]string{"right", "skewed"}[i%2], span.KindServer, 3, 2, 370*i+6+i%2*3, 370*i+8+i%2*3)})
	}
	for _, tr := range traces(t, []regen.Source{seal(t, "r1", f, model.Budget{}), seal(t, "r1", next, model.Budget{})}, regen.Query{}) {
		if root, server := tr.Spans[0], tr.Spans[2]; server.End > root.End != (server.Op.Name == "skewed") {
			t.Fatalf("the %s server ends %d µs after the root", server.Op.Name, (server.End-root.End)/1e3)
		}
	}
}
