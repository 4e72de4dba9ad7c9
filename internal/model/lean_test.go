package model_test

import (
	"fmt"
	"slices"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/tools/workload"
)

// stored opens a file as the center does.
func stored(t *testing.T, file []byte) *model.Model {
	t.Helper()
	m, err := model.OpenAt(int64(len(file)), func(offset, n int64) ([]byte, error) { return file[offset : offset+n], nil })
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// spansAsText returns a line for each span that a model regenerates, which ends with the values of its attributes.
func spansAsText(t *testing.T, m *model.Model) (all []string) {
	t.Helper()
	for _, tr := range regenerated(t, m) {
		for _, s := range tr.Spans {
			line := fmt.Sprint(tr.ID, s.ID, s.Parent, s.Start, s.End, s.Row.Hash, s.Resource.Hash)
			for _, a := range s.Attrs {
				line += a.Value
			}
			all = append(all, line)
		}
	}
	return all
}

func TestALeanModelGivesTheSameTraces(t *testing.T) {
	cfg := model.Config{TimedSpans: 2000}
	parts, _ := shards(cfg, small(workload.Messy), 2)
	m, file := finish(t, cfg, model.Budget{}, parts...)
	queryIndex, err := m.QueryIndex()
	if err != nil {
		t.Fatal(err)
	}
	whole := slices.Concat(file, queryIndex)
	size, err := stored(t, whole).LeanSize()
	if err != nil || size <= int64(len(file)) || size > int64(len(whole)-len(queryIndex)/3) {
		t.Fatalf("a model of %d bytes with a query index of %d can be cut to %d: %v", len(file), len(queryIndex), size, err)
	}
	lean := stored(t, whole[:size:size])
	if again, err := lean.LeanSize(); again != size || err != nil {
		t.Errorf("a lean model of %d bytes can be cut to %d: %v", size, again, err)
	}
	if want, got := spansAsText(t, stored(t, whole)), spansAsText(t, lean); len(want) == 0 || !slices.Equal(got, want) {
		t.Errorf("the lean model's %d spans are not the whole one's %d", len(got), len(want))
	}
}
