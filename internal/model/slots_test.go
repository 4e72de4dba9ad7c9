package model_test

import (
	"bytes"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

// fitInChunks fits a second of a workload on one shard for each of slots, which says how many it has.
// It returns the model, how many chunks there were, and how many slots had any.
func fitInChunks(t *testing.T, drainAt int, slots ...int) (file []byte, chunks, used int) {
	var fitters []*model.Fitter
	made, taken := map[[2]int][][]byte{}, model.Totals{} // by shard and slot
	keep := func(shard int) func(int, []byte) {
		return func(slot int, data []byte) {
			if data != nil {
				made[[2]int{shard, slot}], chunks = append(made[[2]int{shard, slot}], data), chunks+1
			}
		}
	}
	for _, n := range slots {
		fitters = append(fitters, model.NewFitter(model.Config{}))
		fitters[len(fitters)-1].Spread(n)
	}
	for trace := range workload.New(workload.Config{Seed: 1, Services: 50, SpansPerSecond: 20_000}).Traces(0, epoch, epoch.Add(time.Second)) {
		shard := int(trace.ID[0]) % len(fitters)
		fitters[shard].AddTrace(trace.ID, trace.Spans)
		fitters[shard].Drain(drainAt, keep(shard))
		for _, s := range trace.Spans {
			if taken.Spans++; s.Status == span.StatusError {
				taken.Errors++
			}
		}
	}
	var mergers []*model.Merger
	for shard, f := range fitters {
		f.SealEach(model.LargestFirst(make([]int, f.Slots())), keep(shard))
		for slot := range f.Slots() {
			if slot == len(mergers) {
				mergers = append(mergers, model.NewMerger(model.Config{}))
			}
			if err := mergers[slot].Add(made[[2]int{shard, slot}]...); err != nil {
				t.Fatal(err)
			}
			if shard == 0 && made[[2]int{shard, slot}] != nil {
				used++
			}
		}
	}
	offers, bodies := make([][]byte, len(mergers)), make([]model.Body, len(mergers))
	for slot, m := range mergers {
		offers[slot] = m.Offer()
	}
	plan, err := model.Plan(offers, model.Budget{})
	for slot := 0; slot < len(mergers) && err == nil; slot++ {
		bodies[slot], err = mergers[slot].Encode(plan)
	}
	if err == nil {
		file, _, err = model.Assemble(model.Config{}, bodies)
	}
	if err == nil {
		err = model.Check(file, taken, model.Whole)
	}
	if err != nil {
		t.Fatal(err)
	}
	return file, chunks, used
}

func TestChunksThatAreDrainedEarlyMakeTheSameModel(t *testing.T) {
	whole, few, _ := fitInChunks(t, 1<<30, 1, 1)
	drained, many, _ := fitInChunks(t, 1<<10, 1, 1)
	if many < 2*few || !bytes.Equal(whole, drained) {
		t.Errorf("%d chunks make %d bytes, and %d make %d", few, len(whole), many, len(drained))
	}
}

func TestARegionMayHaveMoreSlotsThanAFileHasRanges(t *testing.T) {
	usual, _, _ := fitInChunks(t, 1<<30, 1, 1)
	spread, _, used := fitInChunks(t, 1<<30, 200, 200)
	if used <= model.Ranges || len(spread) > len(usual)*21/20 {
		t.Errorf("in %d slots the model takes %d bytes, and not %d", used, len(spread), len(usual))
	}
	fitInChunks(t, 1<<10, 200, 1) // shards that disagree
}
