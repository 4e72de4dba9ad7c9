package model_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/stacks"
	"tracefold/internal/tools/workload"
)

func TestTheGuideHoldsEveryGroupAsItsChunkDoes(t *testing.T) {
	for _, variant := range []workload.Variant{workload.Reference, workload.Messy} {
		parts, _ := shards(model.Config{}, small(variant), 2)
		m, _ := finish(t, model.Config{}, model.Budget{}, parts...)
		if err := m.CompareQueryIndex(); err != nil {
			t.Errorf("%v: %v", variant, err)
		}
	}
}

func TestAStoredGuideFindsAServicesGroupsByReadingLittle(t *testing.T) {
	parts, _ := shards(model.Config{}, small(workload.Reference), 2)
	m, file := finish(t, model.Config{}, model.Budget{}, parts...)
	queryIndex, err := m.QueryIndex()
	if err != nil {
		t.Fatal(err)
	}
	stored := slices.Concat(file, queryIndex)
	if bare, err := model.Bare(stored); !bytes.Equal(bare, file) {
		t.Errorf("the bare model differs: %v", err)
	}
	if _, err := model.Open(stored); err == nil {
		t.Error("a model that came with a guide was taken")
	}
	var read int64
	m, _ = model.OpenAt(int64(len(stored)), func(offset, n int64) ([]byte, error) { read += n; return stored[offset : offset+n], nil })
	catalog, err := m.Catalog()
	if err != nil || read > int64(len(stored))/10 {
		t.Fatalf("read %d of %d bytes: %v", read, len(stored), err)
	}
	want := map[*model.Service][]int{}
	for number := range catalog.Groups {
		g, err := m.Group(number)
		if err != nil {
			t.Fatal(err)
		}
		for _, p := range g.Paths {
			_, service, _ := m.Row(p.Row)
			want[service] = slices.Compact(append(want[service], number))
		}
	}
	for service, groups := range want {
		if got := catalog.With(service); !slices.Equal(got, groups) {
			t.Errorf("%s is in the groups %v, want %v", service.Name, got, groups)
		}
	}
}

func TestLargeProfilesAreReadFromTheGuide(t *testing.T) {
	f, r := model.NewFitter(model.Config{}), rand.New(rand.NewPCG(1, 1))
	for window := range int64(2) {
		var folded []byte
		for range 2000 {
			folded = fmt.Appendf(folded, "f%d;f%d;f%d %d\n", r.IntN(9), r.IntN(99), r.IntN(999), 1+r.IntN(50))
		}
		c, err := stacks.ParseFolded(folded, stacks.Meta{})
		if err = errors.Join(err, f.AddProfile(c.Body, window*int64(time.Minute))); err != nil {
			t.Fatal(err)
		}
	}
	bare, file := finish(t, model.Config{}, model.Budget{}, f.Seal())
	queryIndex, err := bare.QueryIndex()
	if err != nil {
		t.Fatal(err)
	}
	stored, fromQueryIndex := slices.Concat(file, queryIndex), false
	guided, _ := model.OpenAt(int64(len(stored)), func(offset, n int64) ([]byte, error) {
		fromQueryIndex = offset >= int64(len(file)) && n > 1000
		return stored[offset : offset+n], nil
	})
	var read [2][]byte
	for i, m := range []*model.Model{bare, guided} {
		if err := m.Profiles("", func(_ string, _ time.Time, s *stacks.Series) { read[i] = stacks.AppendSeries(read[i], s) }); err != nil {
			t.Fatal(err)
		}
	}
	if !fromQueryIndex || !bytes.Equal(read[0], read[1]) {
		t.Errorf("read from the guide: %v; %d bytes against the model's %d", fromQueryIndex, len(read[1]), len(read[0]))
	}
}

func TestAThinnedBlockIsAFairAndWholeSample(t *testing.T) {
	parts, _ := shards(model.Config{}, small(workload.Messy), 1)
	m, _ := finish(t, model.Config{}, model.Budget{}, parts...)
	catalog, err := m.Catalog()
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 1))
	var blocks regen.Blocks
	var whole, thinned float64 // the top spans' logarithms
	for number := range catalog.Groups {
		g, _ := m.Group(number)
		for i := range g.Blocks {
			b := &g.Blocks[i]
			thin, trees, spans := g.Thin(b, (b.Pieces+2)/3, random.Float64), uint32(0), uint32(0)
			blocks.Assign(g.Group, b, 1, func(tree []regen.Timed) { whole += math.Log1p(float64(tree[0].Duration())) })
			blocks.Assign(g.Group, thin, 1, func(tree []regen.Timed) {
				thinned += math.Log1p(float64(tree[0].Duration())) * float64(b.Pieces) / float64(thin.Pieces)
				trees, spans = trees+1, spans+uint32(len(tree))
			})
			for _, c := range thin.Cells {
				var binned, placed uint32
				for _, bin := range c.Bins {
					binned += bin.Count
				}
				for _, o := range c.Octaves {
					placed += o.Count()
				}
				if spans -= c.Count; binned != c.Count || c.Octaves != nil && placed != c.Count {
					t.Fatalf("a cell of %d spans has %d in its bins and %d in its places", c.Count, binned, placed)
				}
			}
			if trees != thin.Pieces || spans != 0 {
				t.Fatalf("%d trees of %d, and the cells are %d spans off", trees, thin.Pieces, int32(spans))
			}
		}
	}
	if math.Abs(thinned/whole-1) > 0.005 {
		t.Errorf("the sample's durations weigh %g, and the whole's %g", thinned, whole)
	}
}
