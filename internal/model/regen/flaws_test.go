package regen_test

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// sp makes a span with times in milliseconds after epoch.
func sp(name string, kind span.Kind, id, parent uint64, start, end int64) span.Span {
	at := epoch.UnixNano()
	return span.Span{ID: id, Parent: parent, Start: at + start*1e6, End: at + end*1e6, Op: span.NewOp("s", name, kind), Resource: span.NewResource(nil)}
}

// outline writes traces as sorted lines of "parent>child", with "?" for a parent that is missing.
func outline(all []*regen.Trace) string {
	var lines []string
	for _, t := range all {
		names := map[uint64]string{0: ""}
		var edges []string
		for _, s := range t.Spans {
			parent, ok := names[s.Parent]
			if !ok && s.Fragment {
				parent = "?"
			}
			names[s.ID], edges = s.Op.Name, append(edges, parent+">"+s.Op.Name)
		}
		slices.Sort(edges)
		lines = append(lines, strings.Join(edges, " "))
	}
	slices.Sort(lines)
	return strings.Join(lines, " | ")
}

// arrive fits each batch of one trace in a window's model of its own, and regenerates them all.
func arrive(t *testing.T, batches ...[]span.Span) []*regen.Trace {
	var sources []regen.Source
	f := model.NewFitter(model.Config{CrossRegion: true})
	for _, spans := range batches {
		f.AddTrace(span.TraceID{1}, spans)
		next := f.Next()
		sources, f = append(sources, seal(t, "r1", f, model.Budget{})), next
	}
	return traces(t, sources, regen.Query{})
}

func TestFlawedAndCutTrees(t *testing.T) {
	a, b, c := sp("a", 0, 1, 0, 0, 90), sp("b", 0, 2, 1, 10, 80), sp("c", 0, 3, 2, 20, 70)
	loop := sp("a", 0, 1, 2, 0, 90)
	shared := []span.Span{sp("server", span.KindServer, 2, 1, 2, 85), sp("client", span.KindClient, 2, 1, 1, 86), a}
	for name, test := range map[string]struct {
		batches [][]span.Span
		want    string
	}{
		"a shared id":             {[][]span.Span{append([]span.Span{c}, shared...)}, ">a a>client client>server server>c"},
		"a late shared id":        {[][]span.Span{{c}, shared}, ">a a>client client>server server>c"},
		"its late child":          {[][]span.Span{shared, {c}}, ">a a>client client>server server>c"},
		"no ids":                  {[][]span.Span{{sp("a", 0, 0, 0, 0, 1), sp("b", 0, 0, 0, 0, 1)}}, ">a | >b"},
		"its own parent":          {[][]span.Span{{sp("a", 0, 1, 1, 0, 1)}}, "?>a"},
		"a cycle":                 {[][]span.Span{{b, loop, c}}, "?>a a>b b>c"},
		"a cycle across a seal":   {[][]span.Span{{loop}, {b}}, "?>a a>b"},
		"a lost parent":           {[][]span.Span{{a, c}}, ">a ?>c"},
		"a lost root":             {[][]span.Span{{b, c, sp("d", 0, 4, 1, 81, 82), sp("e", 0, 5, 9, 83, 84)}}, "?>b ?>d ?>e b>c"},
		"a late child of a host":  {[][]span.Span{{a, c}, {sp("d", 0, 4, 1, 81, 82)}}, ">a ?>c a>d"},
		"a late root":             {[][]span.Span{{c}, {b}, {}, {a}}, ">a a>b b>c"},
		"late children":           {[][]span.Span{{a}, {b}, {}, {c}}, ">a a>b b>c"},
		"a late span in between":  {[][]span.Span{{a, c}, {b}}, ">a a>b b>c"},
		"late children of a twin": {[][]span.Span{{a, b, sp("b", 0, 4, 1, 81, 82)}, {c, sp("d", 0, 5, 4, 81, 82)}}, ">a a>b a>b b>c b>d"},
	} {
		if got := outline(arrive(t, test.batches...)); got != test.want && (name != "a cycle across a seal" || got != "?>b b>a") {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}

func TestTreesCutByALostShardAreJoinedOrFlagged(t *testing.T) {
	a, client := sp("a", 0, 1, 0, 0, 90), sp("client", span.KindClient, 2, 1, 10, 80)
	server, local := sp("server", span.KindServer, 3, 2, 20, 70), sp("local", 0, 4, 1, 81, 82)
	direct, query := sp("server", span.KindServer, 3, 1, 20, 70), client
	query.Attrs = []span.Attr{{Pair: span.NewPair("db.system.name", span.TypeString, "etcd")}}
	query.Derive()
	for name, test := range map[string]struct {
		before, after []span.Span
		usual         [][]span.Span // the pieces of another trace, after the loss
		want          string
		flagged       bool
	}{
		"a late parent": {[]span.Span{local}, []span.Span{a}, nil, ">a a>local", false},
		"a late server": {[]span.Span{a, client}, []span.Span{server}, [][]span.Span{{a, client, server}},
			">a a>client client>server | >a a>client client>server", false},
		"a late server that is a database": {[]span.Span{a, query}, []span.Span{server}, [][]span.Span{{a, query, server}},
			">a a>client client>server | >a a>client client>server", false},
		"a late server with no client":   {[]span.Span{a}, []span.Span{direct}, [][]span.Span{{a, direct}}, ">a a>server | >a a>server", false},
		"and such servers are all late":  {[]span.Span{a}, []span.Span{direct}, [][]span.Span{{a}, {direct}}, ">a a>server | >a a>server", false},
		"no client, but nothing was cut": {[]span.Span{a}, nil, [][]span.Span{{a, direct}}, ">a | >a a>server", false},
		"a late local child":             {[]span.Span{a}, []span.Span{local}, nil, ">a a>local", false},
	} {
		cfg := model.Config{CrossRegion: true}
		lost, next := model.NewFitter(cfg), model.NewFitter(cfg)
		lost.AddTrace(span.TraceID{1}, test.before)
		next.AddTrace(span.TraceID{1}, test.after)
		for _, piece := range test.usual {
			next.AddTrace(span.TraceID{2}, piece)
		}
		sources := []regen.Source{seal(t, "r1", lost, model.Budget{}), seal(t, "r1", next, model.Budget{})}
		flagged := len(sources[1].Model.Summary().Windows[0].Coarsened) > 0
		if got := outline(traces(t, sources, regen.Query{})); got != test.want || flagged != test.flagged {
			t.Errorf("%s: got %q, flagged %v", name, got, flagged)
		}
	}
}

func TestOddTimesKeepTheirWindowAndDuration(t *testing.T) {
	spans := []span.Span{
		sp("root", 0, 1, 0, 0, 212_000), sp("zero", 0, 2, 1, 5, 5), sp("negative", 0, 3, 1, 9, 8), sp("skewed", 0, 4, 1, -200_000, -199_000),
		sp("consumer", 0, 5, 2, 500_000, 500_001), sp("no start", 0, 6, 1, 0, 1), sp("no end", 0, 7, 1, 0, 0), sp("far ahead", 0, 8, 1, 0, 0),
	}
	spans[5].Start, spans[6].End, spans[7].End = 0, 0, 8e18
	got := arrive(t, spans)
	if len(got) != 1 || len(got[0].Spans) != len(spans) {
		t.Fatalf("got %s", outline(got))
	}
	for _, s := range got[0].Spans {
		want := spans[slices.IndexFunc(spans, func(w span.Span) bool { return w.Op.Name == s.Op.Name })]
		if s.End/60e9 != want.End/60e9 || s.Start < 0 || math.Abs(float64(s.End-s.Start-want.Duration())) > 0.011*float64(want.Duration()) {
			t.Errorf("%s is from %d to %d, and was from %d to %d", s.Op.Name, s.Start, s.End, want.Start, want.End)
		}
	}
}

func TestHugeTraces(t *testing.T) {
	var chain, fan []span.Span
	for i := range uint64(15_000) {
		chain = append(chain, sp("link", 0, i+1, i, int64(i), 30_000-int64(i)))
	}
	for i := range uint64(30_000) {
		fan = append(fan, sp(fmt.Sprint("leaf", i%7), 0, i+2, 1, int64(i/10), int64(i/10+i%13)))
	}
	fan = append(fan, sp("root", 0, 1, 0, 0, 20_000))
	for name, batches := range map[string][][]span.Span{"deep": {chain}, "wide": {fan}, "wide, in pieces": {fan[:12_000], fan[12_000:]}} {
		if got, want := arrive(t, batches...), len(slices.Concat(batches...)); len(got) != 1 || len(got[0].Spans) != want {
			t.Errorf("%s: %d traces, the first with %d spans of %d", name, len(got), len(got[0].Spans), want)
		}
	}
}

// In each slow trace exactly one of two calls is slow. Assigning each call by itself would give some traces both and some neither.
func TestSlowTracesKeepOneCulprit(t *testing.T) {
	f := model.NewFitter(model.Config{})
	for i := range int64(2000) {
		first, second := 10+i%3, 10+i%4
		switch i % 20 {
		case 0:
			first = 1100 + i/4
		case 1:
			second = 1100 + i/4
		}
		f.AddTrace(span.TraceID{byte(i), byte(i >> 8)}, []span.Span{
			sp("root", 0, 1, 0, 0, first+second+3), sp("first", 0, 2, 1, 1, 1+first), sp("second", 0, 3, 1, 2+first, 2+first+second)})
	}
	slow := traces(t, []regen.Source{seal(t, "r1", f, model.Budget{})}, regen.Query{MinDuration: 1e9})
	for _, tr := range slow {
		root, first, second := tr.Spans[0], tr.Spans[1], tr.Spans[2]
		if first.Op.Name != "first" || first.End > second.Start || second.End > root.End || max(first.Duration(), second.Duration()) < root.Duration()*9/10 {
			t.Fatalf("calls of %d and %d ns in a trace of %d", first.Duration(), second.Duration(), root.Duration())
		}
	}
	if len(slow) != 200 {
		t.Errorf("%d slow traces", len(slow))
	}
}

func TestALongRootKeepsItsEarlyChildrenApart(t *testing.T) {
	var children []span.Span
	for i := range int64(40) {
		children = append(children, sp("step", 0, uint64(i+2), 1, 1000+5000*i, 5000+5000*i))
	}
	got := arrive(t, children[:12], children[12:24], children[24:36], children[36:], []span.Span{sp("root", 0, 1, 0, 0, 205_000)})
	if len(got) != 1 || len(got[0].Spans) != 41 {
		t.Fatalf("got %s", outline(got))
	}
	root, steps := got[0].Spans[0], got[0].Spans[1:]
	slices.SortFunc(steps, func(a, b regen.Span) int { return cmp.Compare(a.Start, b.Start) })
	for i, s := range steps {
		if i > 0 && s.Start < steps[i-1].End || s.Start < root.Start || s.End > root.End {
			t.Errorf("step %d overlaps the one before, or is outside the root", i)
		}
	}
}

// The late call's place in the server is a guess, which its window rules out.
func TestACallThatDoesNotFitItsWindowMovesNoAncestor(t *testing.T) {
	got := arrive(t, []span.Span{sp("root", 0, 1, 0, 59_000, 61_100), sp("client", 0, 2, 1, 59_001, 61_001), sp("server", 0, 3, 2, 59_002, 68_000)},
		[]span.Span{sp("call", 0, 4, 3, 59_100, 59_110)})
	if spans := got[0].Spans; len(spans) != 4 || spans[2].Start < spans[1].Start {
		t.Errorf("got %+v", spans)
	}
}

// Four calls run side by side, and one of them makes a trace slow. Two long calls in one trace would leave another with none.
func TestSlowParallelCallsAreSpreadOverTraces(t *testing.T) {
	f := model.NewFitter(model.Config{})
	for i := range int64(2000) {
		durations := []int64{10, 11, 12, 10 + i%3}
		if i%10 == 0 {
			durations[i/10%4] = 1100 + i/100
		}
		spans := []span.Span{sp("root", 0, 1, 0, 0, slices.Max(durations)+2)}
		for k, d := range durations {
			spans = append(spans, sp("call", 0, uint64(k+2), 1, 1, 1+d))
		}
		f.AddTrace(span.TraceID{byte(i), byte(i >> 8)}, spans)
	}
	slow := traces(t, []regen.Source{seal(t, "r1", f, model.Budget{})}, regen.Query{MinDuration: 1e9})
	for _, tr := range slow {
		if !slices.ContainsFunc(tr.Spans[1:], func(s regen.Span) bool { return s.Duration() > 1e9 }) {
			t.Fatal("a slow trace has no slow call")
		}
	}
	if len(slow) != 200 {
		t.Errorf("%d slow traces", len(slow))
	}
}

func TestACallToAnotherRegionKeepsItsClocksSkew(t *testing.T) {
	for _, skew := range []int64{0, -20, 20, -9000, -2500, -1500, -500, 500, 1500, 2500, 40_000} {
		for start := int64(10_000); start < 15_000; start += 370 {
			var sources []regen.Source
			for region, s := range []span.Span{
				sp("client", span.KindClient, 1, 0, start, start+100), sp("server", span.KindServer, 2, 1, start+40+skew, start+60+skew)} {
				f := model.NewFitter(model.Config{CrossRegion: true})
				f.AddTrace(span.TraceID{1}, []span.Span{s})
				sources = append(sources, seal(t, fmt.Sprint(region), f, model.Budget{}))
			}
			got := traces(t, sources, regen.Query{})
			if outline(got) != ">client client>server" {
				t.Fatalf("got %s", outline(got))
			}
			client, server := got[0].Spans[0], got[0].Spans[1]
			off, inside := (server.Start-client.Start)/1e6-40-skew, server.Start >= client.Start && server.End <= client.End
			if inside != (max(skew, -skew) < 40) || max(off, -off) > 135 {
				t.Errorf("a skew of %d ms at %d ms: inside is %v, and the server starts %d ms off", skew, start, inside, off)
			}
		}
	}
}

// The server's clock is seconds off, and those of its caller and its callee agree.
func TestASkewAcrossACutIsUndoneByTheNextCall(t *testing.T) {
	for _, skew := range []int64{-2900, -2200, -1100, 1100, 2900} {
		near, far := model.NewFitter(model.Config{CrossRegion: true}), model.NewFitter(model.Config{CrossRegion: true})
		for i := range int64(50) {
			at := 10_000 + 370*i
			near.AddTrace(span.TraceID{1, byte(i)}, []span.Span{sp("client", span.KindClient, 1, 0, at, at+100)})
			callee := sp("callee", span.KindServer, 3, 2, at+45, at+55)
			callee.Op = span.NewOp("other", "callee", span.KindServer)
			far.AddTrace(span.TraceID{1, byte(i)}, []span.Span{sp("server", span.KindServer, 2, 1, at+40+skew, at+60+skew), callee})
		}
		for _, tr := range traces(t, []regen.Source{seal(t, "r1", near, model.Budget{}), seal(t, "r2", far, model.Budget{})}, regen.Query{}) {
			if client, callee := tr.Spans[0], tr.Spans[2]; callee.Start < client.Start || callee.End > client.End {
				t.Fatalf("with a skew of %d ms, the callee starts %d ms after the client", skew, (callee.Start-client.Start)/1e6)
			}
		}
	}
}

// Neither model knows which of a cell's durations went with the other's.
func TestACallToAnotherRegionEndsByItsRoot(t *testing.T) {
	near, far := model.NewFitter(model.Config{CrossRegion: true}), model.NewFitter(model.Config{CrossRegion: true})
	for i := range int64(200) {
		takes := 10 + i%40
		near.AddTrace(span.TraceID{1, byte(i)}, []span.Span{sp("root", span.KindServer, 1, 0, 1000, 1070),
			sp("client", span.KindClient, 2, 1, 1065-takes, 1069)})
		far.AddTrace(span.TraceID{1, byte(i)}, []span.Span{sp("server", span.KindServer, 3, 2, 1067-takes, 1067)})
	}
	for _, tr := range traces(t, []regen.Source{seal(t, "r1", near, model.Budget{}), seal(t, "r2", far, model.Budget{})}, regen.Query{}) {
		if client, server := tr.Spans[1], tr.Spans[2]; server.End > client.End {
			t.Fatalf("a server ends %d ms after its client", (server.End-client.End)/1e6)
		}
	}
}

// A loop runs beside one call, and each of its turns makes either of two calls.
func TestALoopOfTwoCallsStillOverlapsItsNeighbour(t *testing.T) {
	f := model.NewFitter(model.Config{})
	for i := range int64(800) {
		spans := []span.Span{sp("root", 0, 1, 0, 0, 100), sp("beside", 0, 2, 1, 1, 11)}
		for turn := range int64(3) {
			spans = append(spans, sp([]string{"hit", "miss"}[i>>turn&1], 0, uint64(turn+3), 1, 2+25*turn, 22+25*turn))
		}
		f.AddTrace(span.TraceID{byte(i), byte(i >> 8)}, spans)
	}
	var overlapping int
	for _, tr := range traces(t, []regen.Source{seal(t, "r1", f, model.Budget{})}, regen.Query{}) {
		first := slices.MinFunc(tr.Spans[2:], func(a, b regen.Span) int { return int(a.Start - b.Start) })
		if beside := tr.Spans[1]; beside.Op.Name == "beside" && first.Start < beside.End {
			overlapping++
		}
	}
	if overlapping < 790 {
		t.Errorf("the loop overlaps its neighbour in %d traces of 800", overlapping)
	}
}

// Each trace has a call that times out, whose server carries on, and then a quick one.
func TestATimeoutKeepsItsSlowServer(t *testing.T) {
	f := model.NewFitter(model.Config{})
	for i := range byte(20) {
		f.AddTrace(span.TraceID{i}, []span.Span{sp("root", 0, 1, 0, 0, 2030),
			sp("client", 0, 2, 1, 1, 2001), sp("server", 0, 3, 2, 2, 3000), sp("client", 0, 4, 1, 2005, 2025), sp("server", 0, 5, 4, 2006, 2024)})
	}
	var calls int
	for _, tr := range traces(t, []regen.Source{seal(t, "r1", f, model.Budget{})}, regen.Query{}) {
		for i := 1; i < len(tr.Spans); i, calls = i+2, calls+1 {
			if client, server := tr.Spans[i].Duration(), tr.Spans[i+1].Duration(); client > 1e9 != (server > 1e9) {
				t.Fatalf("a client of %d ns has a server of %d", client, server)
			}
		}
	}
	if calls != 40 {
		t.Errorf("%d calls", calls)
	}
}

func TestAConsumerInAnotherModelKeepsItsWait(t *testing.T) {
	for _, wait := range []int64{-700, 0, 3, 304, 1776, 150_000} {
		var sources []regen.Source
		for region, s := range []span.Span{
			sp("send", span.KindProducer, 1, 0, 20_000, 20_040), sp("process", span.KindConsumer, 2, 1, 20_040+wait, 20_060+wait)} {
			f := model.NewFitter(model.Config{CrossRegion: true})
			f.AddTrace(span.TraceID{1}, []span.Span{s})
			sources = append(sources, seal(t, fmt.Sprint(region), f, model.Budget{}))
		}
		got := traces(t, sources, regen.Query{})
		if outline(got) != ">send send>process" {
			t.Fatalf("got %s", outline(got))
		}
		if off := got[0].Spans[1].Start - got[0].Spans[0].End - wait*1e6; max(off, -off) > 100_000 {
			t.Errorf("a wait of %d ms is %d ns off", wait, off)
		}
	}
}

// One consumer takes the message at once, and another lags: in the same region, or in another.
func TestASecondConsumerKeepsItsWait(t *testing.T) {
	for _, region := range []string{"r1", "r2"} {
		first := model.NewFitter(model.Config{CrossRegion: true})
		first.AddTrace(span.TraceID{1}, []span.Span{sp("send", span.KindProducer, 1, 0, 20_000, 20_040), sp("quick", span.KindConsumer, 2, 1, 20_050, 20_060)})
		second := map[string]*model.Fitter{"r1": first.Next(), "r2": model.NewFitter(model.Config{CrossRegion: true})}[region]
		second.AddTrace(span.TraceID{1}, []span.Span{sp("lagging", span.KindConsumer, 3, 1, 50_040, 50_050)})
		got := traces(t, []regen.Source{seal(t, "r1", first, model.Budget{}), seal(t, region, second, model.Budget{})}, regen.Query{})
		if len(got) != 1 {
			t.Fatalf("%s: got %s", region, outline(got))
		}
		if wait := time.Duration(got[0].Spans[2].Start - got[0].Spans[0].End); (wait - 30*time.Second).Abs() > time.Millisecond {
			t.Errorf("%s: it waits %v", region, wait)
		}
	}
}
