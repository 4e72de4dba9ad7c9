package model_test

import (
	"bytes"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/tools/workload"
)

func TestAMergerThatStaysLoadedGivesTheSameFileWithoutItsParts(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	for _, variant := range []workload.Variant{workload.Messy, workload.Cardinality} {
		cfg := model.Config{CrossRegion: true}
		parts, _ := shards(cfg, small(variant), 7)
		build := func(budget model.Budget, stays, unloads bool) []byte {
			mergers, offers, bodies := make([]*model.Merger, model.Ranges), make([][]byte, model.Ranges), make([]model.Body, model.Ranges)
			for slot := range mergers {
				m := model.NewMerger(cfg)
				m.StaysLoaded, mergers[slot] = stays, m
				for _, p := range parts {
					must(m.Add(p[slot]))
				}
				if offers[slot] = m.Offer(); unloads {
					m.Unload()
				} else if stays {
					m.Parts = nil
				}
			}
			plan, err := model.Plan(offers, budget)
			must(err)
			for slot, m := range mergers {
				bodies[slot], err = m.Encode(plan)
				must(err)
			}
			file, _, err := model.Assemble(cfg, bodies)
			must(err)
			return file
		}
		whole := int64(len(build(model.Budget{}, false, false)))
		for _, budget := range []model.Budget{{Soft: whole / 2, Hard: whole * 9 / 10}, {Hard: whole / 5}} {
			if want := build(budget, false, false); !bytes.Equal(build(budget, true, false), want) || !bytes.Equal(build(budget, true, true), want) {
				t.Errorf("%s under %+v: the files differ", variant, budget)
			}
		}
	}
}
