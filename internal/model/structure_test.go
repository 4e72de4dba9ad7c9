package model_test

import (
	"reflect"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/tools/workload"
)

func TestAStructureGivesTheSameCallersAsItsModel(t *testing.T) {
	cfg, start := model.Config{CrossRegion: true}, time.Unix(1_800_000_057, 0)
	g, f := workload.New(workload.Config{Seed: 5, Variant: workload.Fleet, Services: workload.SmallServices, SpansPerSecond: 2000, Regions: 2}), model.NewFitter(cfg)
	for trace := range g.Traces(0, start, start.Add(5*time.Second)) {
		for i := 0; i < len(trace.Spans) && trace.ID[15]%2 == 0; i++ {
			trace.Spans[i].Flags = 0 // it may be Zipkin's
		}
		f.AddTrace(trace.ID, trace.Spans)
	}
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	file, err := model.Finish(cfg, model.Budget{}, f.Seal())
	must(err)
	m, err := model.Open(file)
	must(err)
	tally, err := m.Tally()
	must(err)
	catalog, err := m.Catalog()
	must(err)
	var all []stitch.End
	for number := range catalog.Groups {
		group, err := m.Group(number)
		must(err)
		all = append(all, group.Links.Anchors...)
	}
	for _, anchors := range [][]stitch.End{all, all[len(all)/2:][:1]} {
		want, err := m.Callers(anchors)
		must(err)
		got, err := m.CallersIn(int64(len(tally.Structure)), func(offset, n int64) ([]byte, error) { return tally.Structure[offset : offset+n], nil }, anchors)
		if must(err); len(got) < len(anchors) || !reflect.DeepEqual(got, want) {
			t.Errorf("%d anchors give %d callers, which differ from the model's %d", len(anchors), len(got), len(want))
		}
	}
}
