package analysis

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

func TestAFunctionThatMovedByALineIsTheSame(t *testing.T) {
	s := newSite(t)
	s.play("r1", 8, func(m float64) []flow {
		moved := when(m, 5, never, 1, 0)
		return append(quiet(m),
			flow{Service: "shop", Stack: "main;./cart.js:render:10", Cores: 0.4},
			flow{Service: "shop", Stack: fmt.Sprint("main;./cart.js:parse:", 20+moved), Cores: when(m, 5, never, 0.5, 0.1)},
			flow{Service: "shop", Stack: fmt.Sprint("main;(anonymous) cart.js:", 40+moved), Cores: 0.5})
	})
	if hot := get[flame](s, against("profile", 5, 8)).Hot; hot == nil || hot.Name != "./cart.js:parse:21" || !near(hot.TotalBefore, 0.1, 0.01) {
		t.Errorf("the function that got hot is %+v", hot)
	}
}

func TestASearchKnowsTheServiceAndTheRegionAsAttributes(t *testing.T) {
	s := newSite(t)
	s.play("r1", 1, quiet)
	for pair, want := range map[[2]string]bool{
		{"service.name", "shop"}: true, {"service.name", ""}: true, {"service.name", "other"}: false, {"cloud.region", "r1"}: true, {"cloud.region", "r2"}: false,
	} {
		if got := get[struct{ Traces []summary }](s, route("traces", 0, 1, "service", "shop", "key", pair[0], "value", pair[1])); len(got.Traces) > 0 != want {
			t.Errorf("%q finds %d traces", pair, len(got.Traces))
		}
	}
}

func TestAWideCallTreeKeepsItsLargestCall(t *testing.T) {
	call := func(name string, critical float64) *query.Path {
		return &query.Path{Op: span.NewOp("shop", name, span.KindInternal), Critical: critical}
	}
	top := call("GET /", 1)
	for i := range 3 * maxPaths {
		top.Children = append(top.Children, call(fmt.Sprint("load ", i), 0))
	}
	top.Children = append(top.Children, call("render", 85))
	lines, _ := outline(&query.Path{Children: []*query.Path{top}}, 1, maxPaths, nil)
	if !slices.ContainsFunc(lines, func(p path) bool { return p.Operation == "render" }) || len(lines)-1+lines[0].Omitted != len(top.Children) {
		t.Errorf("the tree has %d lines, and leaves out %d", len(lines), lines[0].Omitted)
	}
}

func TestNoRouteOfThePagesIgnoresAParameter(t *testing.T) {
	s := newSite(t)
	for _, name := range []string{"services", "changes", "trees", "traces"} {
		for _, wrong := range []string{"&colour=red", "&operation=a&operation=b", "&role=boss", "&base_to=1", "&shape=round"} {
			if path := route(name, 0, 1, "service", "shop") + wrong; s.request(path).Code != http.StatusBadRequest {
				t.Errorf("%s got status %d", path, s.request(path).Code)
			}
		}
	}
}

// withKeys makes models that hold the keys of all their spans, so they are joined without a region to ask.
var withKeys = model.Config{CrossRegion: true}

// seal delivers a window of r1, and returns the fitter of the next.
func (s *site) seal(f *model.Fitter, minute int, traces []querytest.Trace) *model.Fitter {
	for _, trace := range traces {
		f.AddTrace(trace.ID, trace.Spans)
	}
	file, err := model.Finish(withKeys, model.Budget{}, f.Seal())
	if err != nil {
		s.t.Fatal(err)
	}
	s.Deliver("r1", spool.Window{Start: at(minute), Model: file})
	return f.Next()
}

func TestALateCalleeIsNotGone(t *testing.T) {
	const requests = 300
	s, f := newSite(t), model.NewFitter(withKeys)
	var windows [3][]querytest.Trace
	for i := range uint64(requests) {
		cut := querytest.Call(requests+i+1, "pay", at(1).Add(time.Second), ms, span.StatusOK)
		windows[0] = append(windows[0], querytest.Call(i+1, "pay", at(0).Add(time.Second), ms, span.StatusOK))
		windows[1] = append(windows[1], querytest.Trace{ID: cut.ID, Spans: cut.Spans[:1]})
		windows[2] = append(windows[2], querytest.Trace{ID: cut.ID, Spans: cut.Spans[1:]})
	}
	for minute, traces := range windows {
		f = s.seal(f, minute, traces)
	}
	s.await(func() bool {
		return get[table](s, route("breakdown", 1, 2, "service", "front", "by", "callee")).Total.Count == requests
	})
	got := get[trees](s, route("trees", 1, 2, "service", "front", "base_from", at(0).Unix(), "base_to", at(1).Unix()))
	if got.New+got.Gone > 0 || slices.ContainsFunc(got.Paths, func(p path) bool { return p.Gone }) || !slices.Equal(got.Late, []string{"back"}) {
		t.Errorf("the trees are %+v", got)
	}
}
