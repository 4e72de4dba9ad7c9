package model_test

import (
	"bytes"
	"slices"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/workload"
)

func TestTheGuideHoldsEveryGroupAsItsChunkDoes(t *testing.T) {
	for _, variant := range []workload.Variant{workload.Reference, workload.Messy} {
		parts, _ := shards(model.Config{}, small(variant), 2)
		m, _ := finish(t, model.Config{}, model.Budget{}, parts...)
		if err := m.CompareGuide(); err != nil {
			t.Errorf("%v: %v", variant, err)
		}
	}
}

func TestAStoredGuideFindsAServicesGroupsByReadingLittle(t *testing.T) {
	parts, _ := shards(model.Config{}, small(workload.Reference), 2)
	m, file := finish(t, model.Config{}, model.Budget{}, parts...)
	guide, err := m.Tally(nil, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	stored := slices.Concat(file, guide)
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
			_, service, _ := m.Op(p.Op)
			want[service] = slices.Compact(append(want[service], number))
		}
	}
	for service, groups := range want {
		if got := catalog.With(service); !slices.Equal(got, groups) {
			t.Errorf("%s is in the groups %v, want %v", service.Name, got, groups)
		}
	}
}
