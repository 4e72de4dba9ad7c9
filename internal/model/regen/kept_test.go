package regen_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/group"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// Requests that also call "audit" wait far longer in the same queue. Both kinds of tree share their consumers' cell.
func TestAWaitStaysWithItsTree(t *testing.T) {
	f, waits := model.NewFitter(model.Config{}), map[int]int64{3: 10, 4: 800}
	for i := range 200 {
		wait := waits[3+i%2]
		spans := []span.Span{sp("root", span.KindServer, 1, 0, 1000, 1005), sp("send", span.KindProducer, 2, 1, 1001, 1002),
			sp("process", span.KindConsumer, 3, 2, 1002+wait, 1003+wait), sp("audit", span.KindInternal, 4, 1, 1003, 1004)}
		f.AddTrace(span.TraceID{1, byte(i)}, spans[:3+i%2])
	}
	for _, tr := range traces(t, []regen.Source{seal(t, "r1", f, model.Budget{})}, regen.Query{}) {
		got, want := float64(tr.Spans[2].Start-tr.Spans[1].End)/1e6, float64(waits[len(tr.Spans)])
		if math.Abs(got/want-1) > 0.045 {
			t.Fatalf("in a tree of %d spans the consumer waits %.1f ms, and waited %.0f", len(tr.Spans), got, want)
		}
	}
}

// By a clock of milliseconds many calls take exactly as long. Those of timed trees must not come out quicker than the others.
func TestEqualDurationsStayEqualInTimedAndDealtTrees(t *testing.T) {
	f := model.NewFitter(model.Config{})
	for i := range int64(200) {
		f.AddTrace(span.TraceID{1, byte(i)}, []span.Span{sp("root", span.KindServer, 1, 0, 1000, 1010+i), sp("call", span.KindInternal, 2, 1, 1001, 1002)})
	}
	durations := map[int64]int{}
	for _, tr := range traces(t, []regen.Source{sealWith(t, "r1", f, model.Config{TimedSpans: 200}, model.Budget{})}, regen.Query{}) {
		durations[tr.Spans[1].Duration()]++
	}
	if len(durations) != 1 {
		t.Errorf("200 calls of 1 ms have %d different durations", len(durations))
	}
}

func TestACallAcrossACutEndsWhereItDid(t *testing.T) {
	for _, skew := range []int64{-2600, -3, 0, 3, 45, 2600} {
		near, far := model.NewFitter(model.Config{CrossRegion: true}), model.NewFitter(model.Config{CrossRegion: true})
		for i := range int64(20) {
			at := 10_000 + 371*i
			near.AddTrace(span.TraceID{1, byte(i)}, []span.Span{sp("root", span.KindServer, 1, 0, at, at+52), sp("client", span.KindClient, 2, 1, at+1, at+51)})
			far.AddTrace(span.TraceID{1, byte(i)}, []span.Span{sp("server", span.KindServer, 3, 2, at+10+skew, at+50+skew)})
		}
		for _, tr := range traces(t, []regen.Source{seal(t, "r1", near, model.Budget{}), seal(t, "r2", far, model.Budget{})}, regen.Query{}) {
			if off := time.Duration(tr.Spans[2].End - tr.Spans[1].End - (skew-1)*1e6); off.Abs() > 300*time.Microsecond {
				t.Fatalf("with a skew of %d ms, the server's end is %v off", skew, off)
			}
		}
	}
}

// A server's clock is seconds off, by a different amount in each trace, and its callee's is right. These trees are not among the slowest.
func TestAQuickTreeKeepsAFarSkew(t *testing.T) {
	f := model.NewFitter(model.Config{})
	for i := range int64(100) {
		at := 11_200 + 9*i
		f.AddTrace(span.TraceID{1, byte(i)}, []span.Span{sp("root", span.KindClient, 1, 0, 10_000, 10_030),
			sp("skewed", span.KindServer, 2, 1, at+5, at+25), sp("callee", span.KindServer, 3, 2, 10_010, 10_020)})
	}
	for _, tr := range traces(t, []regen.Source{sealWith(t, "r1", f, model.Config{TimedSpans: 1}, model.Budget{})}, regen.Query{}) {
		if early := time.Duration(tr.Spans[0].End - tr.Spans[2].End); (early - 10*time.Millisecond).Abs() > 2*time.Millisecond {
			t.Fatalf("the callee ends %v before the root, and ended 10ms before it", early)
		}
	}
}

// Each trace has lost a span, so it is known to be cut. The server that comes later must meet its own client's duration.
func TestAQuickTreeOfACutTraceKeepsItsDurations(t *testing.T) {
	near, far := model.NewFitter(model.Config{CrossRegion: true}), model.NewFitter(model.Config{CrossRegion: true})
	for i := range int64(80) {
		near.AddTrace(span.TraceID{1, byte(i)}, []span.Span{sp("root", span.KindServer, 1, 0, 1000, 1100),
			sp("client", span.KindClient, 2, 1, 1001, 1011+i), sp("orphan", span.KindInternal, 5, 4, 1004, 1005)})
		far.AddTrace(span.TraceID{1, byte(i)}, []span.Span{sp("server", span.KindServer, 3, 2, 1003, 1009+i)})
	}
	few := model.Config{TimedSpans: 1}
	for _, tr := range traces(t, []regen.Source{sealWith(t, "r1", near, few, model.Budget{}), sealWith(t, "r2", far, few, model.Budget{})}, regen.Query{}) {
		took := map[string]time.Duration{}
		for _, s := range tr.Spans {
			took[s.Op.Name] = time.Duration(s.Duration())
		}
		if (took["client"] - took["server"] - 4*time.Millisecond).Abs() > time.Millisecond {
			t.Fatalf("a client took 4ms more than its server, and the trace has %v", took)
		}
	}
}

// A search for a few traces passes over large blocks, so it needs a small one to show a busy entry's ordinary trees.
func TestABusyEntryHasASmallBlockOfOrdinaryTrees(t *testing.T) {
	f := model.NewFitter(model.Config{})
	for i := range int64(9000) {
		f.AddTrace(span.TraceID{byte(i), byte(i >> 8)}, []span.Span{sp("root", span.KindServer, 1, 0, 1000, 1020+i%7), sp("call", span.KindInternal, 2, 1, 1001, 1002)})
	}
	g, err := sealWith(t, "r1", f, model.Config{TimedSpans: -1}, model.Budget{}).Model.Group(0)
	if err != nil {
		t.Fatal(err)
	}
	// The slowest of the roots' seven durations has a block of its own.
	if !slices.ContainsFunc(g.Blocks, func(b group.Block) bool { return b.Spans < 2500 && len(b.Cells[0].Bins) == 6 }) {
		t.Errorf("none of %d blocks is small and has all the ordinary durations", len(g.Blocks))
	}
}

// At the bottom of a deep chain of calls, a clock puts a span just after the root's end or just before it. Each call's place is rounded, and those errors must not add up.
func TestADeepTimedSpanKeepsItsSideOfTheRootsEnd(t *testing.T) {
	f, r := model.NewFitter(model.Config{}), rand.New(rand.NewPCG(1, 2))
	for i := range 200 {
		spans := []span.Span{sp("root", span.KindServer, 1, 0, 1000, 1400)}
		for depth := range uint64(14) {
			call := sp("call", span.KindClient, depth+2, depth+1, 0, 0)
			call.Start, call.End = spans[depth].Start+r.Int64N(20e6), spans[depth].End-r.Int64N(3e6)
			spans = append(spans, call)
		}
		last := sp([]string{"before", "after"}[i%2], span.KindServer, 16, 15, 0, 0)
		last.End = spans[0].End + int64(2*(i%2)-1)*(1+r.Int64N(2e6))
		last.Start = last.End - 1e6
		f.AddTrace(span.TraceID{1, byte(i)}, append(spans, last))
	}
	wrong := 0
	for _, tr := range traces(t, []regen.Source{sealWith(t, "r1", f, model.Config{TimedSpans: 1 << 20}, model.Budget{})}, regen.Query{}) {
		if last := tr.Spans[15]; last.End > tr.Spans[0].End != (last.Op.Name == "after") {
			wrong++
		}
	}
	if wrong > 0 {
		t.Errorf("%d of 200 spans end on the wrong side of their root's end", wrong)
	}
}

// By a clock of milliseconds many parents take exactly as long as their children. Those of assigned trees must not come out slower than the others.
func TestEqualParentsStayEqualInTimedAndDealtTrees(t *testing.T) {
	f := model.NewFitter(model.Config{})
	for i := range int64(200) {
		f.AddTrace(span.TraceID{1, byte(i)}, []span.Span{sp("root", span.KindServer, 1, 0, 1000, 1010+i),
			sp("handle", span.KindInternal, 2, 1, 1001, 1002), sp("call", span.KindInternal, 3, 2, 1001, 1002)})
	}
	durations := map[int64]int{}
	for _, tr := range traces(t, []regen.Source{sealWith(t, "r1", f, model.Config{TimedSpans: 300}, model.Budget{})}, regen.Query{}) {
		durations[tr.Spans[1].Duration()]++
	}
	if len(durations) != 1 {
		t.Errorf("200 parents of 1 ms have the durations %v", durations)
	}
}

// The ends include the first instant of a step. The lone servers are fragments, whose stamps say when they ended.
func TestATreeThatKeptItsEndRegeneratesThere(t *testing.T) {
	if timedSpans < 0 {
		t.Skip("no tree is timed")
	}
	f := model.NewFitter(model.Config{CrossRegion: true})
	for i := range int64(100) {
		end := 1000 + 250*i
		name := fmt.Sprint(end)
		f.AddTrace(span.TraceID{1, byte(i)}, []span.Span{sp(name, span.KindServer, 1, 0, end-30, end), sp("child", span.KindClient, 2, 1, end-20, end-10)})
		f.AddTrace(span.TraceID{2, byte(i)}, []span.Span{sp(name, span.KindServer, 1, 9, end-30, end)})
	}
	for _, tr := range traces(t, []regen.Source{seal(t, "r1", f, model.Budget{})}, regen.Query{}) {
		top := tr.Spans[0]
		if end := time.Unix(0, top.End).Sub(epoch).Round(time.Millisecond); fmt.Sprint(end.Milliseconds()) != top.Op.Name {
			t.Fatalf("a tree that ended at %s ms ends at %v", top.Op.Name, end)
		}
	}
}
