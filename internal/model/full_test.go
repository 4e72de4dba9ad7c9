package model_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
)

// Each profile is within its limit, and together they pass 64 bits.
func TestProfilesPastTheLargestTotalAreFlaggedAndTheModelDecodes(t *testing.T) {
	const profiles, each = 80_000, 250_000_000_000_000
	for _, period := range []time.Duration{1, time.Second} { // the samples pass it too, or only the time does
		var parts [][model.Ranges][]byte
		var taken model.Totals
		for _, n := range []int{profiles, 10} { // the second shard's pass it again at the owner
			f := model.NewFitter(model.Config{})
			p, err := stacks.ParseFolded(fmt.Appendf(nil, "main;a %d\nmain;b 3\n", each/period), stacks.Meta{Period: period})
			if err != nil {
				t.Fatal(err)
			}
			for range n {
				samples, _ := stacks.SamplesOf(p.Body)
				if taken.Add(model.Totals{Samples: samples}); f.AddProfile(p.Body, epoch.UnixNano()) != nil {
					t.Fatal("a profile is refused")
				}
			}
			parts = append(parts, f.Seal())
		}
		file, err := model.Finish(model.Config{}, model.Budget{}, parts...)
		if err == nil {
			err = model.Check(file, taken, model.Whole)
		}
		if err != nil {
			t.Fatal(err)
		}
		m, _ := model.Open(file)
		if c := m.Summary().Windows[0].Coarsened; len(c) != 1 || !slices.Contains(c[0].GaveUp, model.GaveUpStacks) {
			t.Errorf("flagged: %v", c)
		}
		var counted uint64
		merged := stacks.NewMerger()
		err = m.Profiles("", func(service string, _ time.Time, s *stacks.Series) {
			counted += s.Profiles
			merged.Add(service, s) // as a block of two such windows does
			merged.Add(service, s)
		})
		var nanos float64
		merged.Sums(func(_ string, s *stacks.Series) { nanos += float64(s.Nanos) })
		if err != nil || counted != profiles+10 || nanos < 1.999*(1<<64) {
			t.Errorf("%d profiles, and twice their time is %g: %v", counted, nanos, err)
		}
	}
}
