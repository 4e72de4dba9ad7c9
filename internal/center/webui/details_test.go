package webui

import (
	"fmt"
	"slices"
	"testing"

	"tracefold/internal/center/query"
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
	lines := outline(&query.Path{Children: []*query.Path{top}}, 1, maxPaths, nil)
	if !slices.ContainsFunc(lines, func(p path) bool { return p.Operation == "render" }) || len(lines)-1+lines[0].Omitted != len(top.Children) {
		t.Errorf("the tree has %d lines, and leaves out %d", len(lines), lines[0].Omitted)
	}
}
