package regen_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// One model has the same rows in four windows: two that are late, its own, and an early one. Each window has values of its own.
func TestValuesStayInTheirWindows(t *testing.T) {
	type valueAt struct {
		window         int64
		service, value string
	}
	for name, budget := range map[string]model.Budget{
		"trees":                 {},
		"without shared values": {NoShared: true},
		"flat":                  {Paths: 1},
	} {
		t.Run(name, func(t *testing.T) {
			f, r, want := model.NewFitter(model.Config{}), rand.New(rand.NewPCG(1, 2)), map[valueAt]uint64{}
			for i := range 4000 {
				window := []int64{-90, -1, 0, 3}[r.IntN(4)]
				// Some requests begin in the window before, so a tree too can have spans in two.
				spans := request(r, time.Duration(window)*time.Minute+time.Duration(r.Int64N(4e7)), "usual", "", r.IntN(9) == 0)
				for k := range spans {
					at := valueAt{spans[k].End / int64(time.Minute), spans[k].Op.Service, ""}
					at.value = fmt.Sprint("tenant ", at.window%100, "/", r.IntN(3))
					spans[k].Attrs = []span.Attr{{Pair: span.NewPair("tenant.id", span.TypeString, at.value)}}
					want[at]++
				}
				f.AddTrace(span.TraceID{byte(i), byte(i >> 8)}, spans)
			}
			source, regenerated, counted := seal(t, "r1", f, budget), map[valueAt]uint64{}, map[valueAt]uint64{}
			if flat := source.Model.Summary().Bytes["flat"] > 0; flat != (name == "flat") {
				t.Fatalf("flat is %v", flat)
			}
			for _, tr := range traces(t, []regen.Source{source}, regen.Query{}) {
				for _, s := range tr.Spans {
					regenerated[valueAt{s.End / int64(time.Minute), s.Op.Service, s.Attrs[0].Value}]++
				}
			}
			for at := range want {
				all, _, _ := source.Model.Values(at.service)
				counts, _ := all.(*values.Table).Within(func(window int64) bool { return window == at.window }).Counts(0, "tenant.id")
				for _, n := range counts {
					if _, sent := want[valueAt{at.window, at.service, n.Value}]; n.Value == at.value || !sent {
						counted[valueAt{at.window, at.service, n.Value}] += n.Spans
					}
				}
			}
			if !maps.Equal(regenerated, want) || !maps.Equal(counted, want) {
				t.Errorf("regenerated %v\ncounted %v\nsent %v", regenerated, counted, want)
			}
		})
	}
}
