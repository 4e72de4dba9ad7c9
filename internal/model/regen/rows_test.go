package regen_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

// in returns a span of a service, with dimensions given as keys and values.
func in(service string, s span.Span, dimensions ...string) span.Span {
	var pairs []*span.Pair
	for pair := range slices.Chunk(dimensions, 2) {
		pairs = append(pairs, span.NewPair(pair[0], span.TypeString, pair[1]))
	}
	s.Op = span.NewOp(service, s.Op.Name, s.Op.Kind)
	s.Row = span.NewRow(s.Op, pairs)
	return s
}

func numbered(n int) span.TraceID { return span.TraceID{1, byte(n), byte(n >> 8)} }

// rowCalls counts spans by their row and status, and those of their parent.
type rowCalls map[[2]uint64]int

func (c rowCalls) add(spans []span.Span) {
	labels := map[uint64]uint64{}
	for _, s := range spans {
		labels[s.ID] = s.Row.Hash + uint64(s.Status)
	}
	for _, s := range spans {
		c[[2]uint64{labels[s.Parent], labels[s.ID]}]++
	}
}

func regeneratedCalls(t *testing.T, sources ...regen.Source) rowCalls {
	got := rowCalls{}
	for _, tr := range traces(t, sources, regen.Query{Bare: true}) {
		var spans []span.Span
		for _, s := range tr.Spans {
			spans = append(spans, s.Span)
		}
		got.add(spans)
	}
	return got
}

func TestRowsMakeOnlyTheCallsThatTheyMade(t *testing.T) {
	const regions = 2
	g := workload.New(workload.Config{Seed: 3, Variant: workload.Fleet, Services: workload.SmallServices, SpansPerSecond: 1500, Regions: regions})
	want, late := rowCalls{}, map[span.TraceID][regions][]span.Span{}
	fitters := [regions]*model.Fitter{model.NewFitter(model.Config{CrossRegion: true}), model.NewFitter(model.Config{CrossRegion: true})}
	for tr := range g.Traces(workload.AllRegions, epoch, epoch.Add(10e9)) {
		tr = tr.Clone()
		want.add(tr.Spans)
		var now, later [regions][]span.Span
		for i, s := range tr.Spans {
			if r := tr.Regions[i]; s.ID%20 == 0 {
				later[r] = append(later[r], s)
			} else {
				now[r] = append(now[r], s)
			}
		}
		for r, f := range fitters {
			f.AddTrace(tr.ID, now[r])
		}
		late[tr.ID] = later
	}
	var sources []regen.Source
	for r, f := range fitters {
		next := f.Next()
		for id, spans := range late {
			next.AddTrace(id, spans[r])
		}
		sources = append(sources, seal(t, fmt.Sprint(r), f, model.Budget{}), seal(t, fmt.Sprint(r), next, model.Budget{}))
	}
	if got := regeneratedCalls(t, sources...); !maps.Equal(got, want) {
		t.Errorf("the %d pairs of rows differ from the %d sent", len(got), len(want))
	}
}

func TestTracesThatLostASpanStayOneTrace(t *testing.T) {
	f := model.NewFitter(model.Config{})
	for n := range 100 {
		f.AddTrace(numbered(n), []span.Span{sp("root", 0, 1, 0, 0, 90), sp("x", 0, 3, 2, 20, 30), sp("y", 0, 4, 2, 40, 50)})
	}
	sources := []regen.Source{seal(t, "r1", f, model.Budget{})}
	all := traces(t, sources, regen.Query{})
	for _, tr := range all {
		if s := tr.Spans; outline([]*regen.Trace{tr}) != ">root ?>x ?>y" || s[1].Parent != s[2].Parent || s[1].Start < s[0].Start || s[2].End > s[0].End {
			t.Fatalf("got %+v", s)
		}
	}
	found := traces(t, sources, regen.Query{Operation: "y", Limit: 1})
	if len(all) != 100 || len(found[0].Spans) != 3 {
		t.Errorf("%d traces, and a search finds %s", len(all), outline(found))
	}
}

func TestFoldingBreaksNoJoin(t *testing.T) {
	const requests = 12
	letters := func(n int) string { return string(rune('k'+n%10)) + string(rune('k'+n/10)) }
	for name, offender := range map[string]func(n int, s span.Span) span.Span{
		"ids": func(n int, s span.Span) span.Span {
			return in("wild", sp(fmt.Sprint("GET /", n), s.Op.Kind, s.ID, s.Parent, 1, 9))
		},
		"words": func(n int, s span.Span) span.Span { return in("wild", sp(letters(n), s.Op.Kind, s.ID, s.Parent, 1, 9)) },
	} {
		for _, folded := range []int{0, 1} { // the entry, or a callee
			cfg := model.Config{MaxOperations: 8, CrossRegion: true}
			f := model.NewFitter(cfg)
			for n := range requests {
				spans := []span.Span{in("calm", sp("top", span.KindServer, 1, 0, 0, 90)), in("calm", sp("other", span.KindServer, 2, 1, 1, 9)),
					in("calm", sp("a", 0, 3, 1, 10, 40)), in("calm", sp("b", 0, 4, 1, 50, 80))}
				spans[folded] = offender(n, spans[folded])
				f.AddTrace(numbered(n), spans)
			}
			next := f.Next()
			for n := range requests {
				next.AddTrace(numbered(n), []span.Span{in("calm", sp("late", 0, 5, 3, 20, 30))})
			}
			sources := []regen.Source{sealWith(t, "r1", f, cfg, model.Budget{}), sealWith(t, "r1", next, cfg, model.Budget{})}
			got := regeneratedCalls(t, sources...)
			a, late := span.NewOp("calm", "a", 0).Hash, span.NewOp("calm", "late", 0).Hash
			if wild, _ := sources[0].Model.Service("wild"); got[[2]uint64{a, late}] != requests || len(wild.GaveUp) == 0 {
				t.Errorf("%s in span %d: %d joined, with %v given up", name, folded, got[[2]uint64{a, late}], wild.GaveUp)
			}
		}
	}
}

func TestAJoinAfterFoldingGuessesNoCaller(t *testing.T) {
	cfg := model.Config{MaxOperations: 8, CrossRegion: true}
	f := model.NewFitter(cfg)
	for n := range 12 {
		f.AddTrace(numbered(n), []span.Span{in("calm", sp("top", 0, 1, 0, 0, 90)), in("wild", sp(fmt.Sprint("GET /", n), 0, 2, 1, 1, 9)),
			in("calm", sp("work", 0, 3, 1, 10, 40), span.DimVersion, fmt.Sprint(n%2))})
	}
	next := f.Next()
	for n := range 6 {
		next.AddTrace(numbered(2*n+1), []span.Span{in("calm", sp("new call", 0, 5, 3, 20, 30))})
	}
	for _, tr := range traces(t, []regen.Source{sealWith(t, "r1", f, cfg, model.Budget{}), sealWith(t, "r1", next, cfg, model.Budget{})}, regen.Query{Operation: "new call"}) {
		if slices.ContainsFunc(tr.Spans, func(s regen.Span) bool { return s.Row.Value(span.DimVersion) == "0" }) {
			t.Fatal("the old version makes the new one's call")
		}
		if tr.Fragment || len(tr.Spans) != 4 {
			t.Fatalf("folding has cut the call off: %+v", tr.Spans)
		}
	}
}

func TestFieldCase46ProgramsThatMakeTheSameIDs(t *testing.T) {
	for _, apart := range []int64{0, 1000} {
		var spans []span.Span
		for job, name := range []string{"first", "second"} {
			at := int64(job) * apart
			spans = append(spans, in(name, sp(name, 0, 1, 0, at, at+500)))
			for i := range uint64(20) {
				from := at + 20*int64(i) + 8*int64(job)
				// The callee has the same seed, so its ids are the job's too.
				spans = append(spans, in(name, sp("call "+name, span.KindClient, 2+i, 1, from, from+6)),
					in(name+" callee", sp("serve "+name, span.KindServer, 1+i, 2+i, from+1, from+5)))
			}
		}
		f := model.NewFitter(model.Config{})
		f.AddTrace(numbered(1), spans)
		got, want := regeneratedCalls(t, seal(t, "r1", f, model.Budget{})), rowCalls{}
		for _, job := range [][]span.Span{spans[:41], spans[41:]} {
			root, client, server := job[0].Row.Hash, job[1].Row.Hash, job[2].Row.Hash
			want[[2]uint64{0, root}], want[[2]uint64{root, client}], want[[2]uint64{client, server}] = 1, 20, 20
		}
		if !maps.Equal(got, want) {
			t.Errorf("%d ms apart: got %v, want %v", apart, got, want)
		}
	}
}
