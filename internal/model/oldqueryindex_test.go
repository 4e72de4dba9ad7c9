package model_test

import (
	"compress/gzip"
	"io"
	"maps"
	"os"
	"slices"
	"testing"
)

// storedBy0ab53f81 returns a model with its query index, as that release stored it. Never rewrite these files.
// Each has one chunk, with a trace for each window. Every 20th trace has a child, and both of its spans have one tenant.
// The tenants t0 and t1 take turns in the first 16,384 windows, and t2 and t3 in any later ones.
func storedBy0ab53f81(t *testing.T, name string) []byte {
	t.Helper()
	f, err := os.Open("testdata/" + name + "-0ab53f81.model.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	r, err := gzip.NewReader(f)
	if err != nil {
		t.Fatal(err)
	}
	file, err := io.ReadAll(r)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// Y1090: the release that wrote this query index could not read it.
func TestAStoredQueryIndexWithSeveralDictionariesForAChunkIsRead(t *testing.T) {
	file := storedBy0ab53f81(t, "many-groups")
	m := stored(t, file)
	traces, tenants := regenerated(t, m), map[string]int{}
	for _, tr := range traces {
		for _, s := range tr.Spans {
			for _, a := range s.Attrs {
				tenants[a.Value]++
			}
		}
	}
	if want := map[string]int{"t0": 820, "t1": 820, "t2": 100, "t3": 100}; len(traces) != 18384 || !maps.Equal(tenants, want) {
		t.Errorf("there are %d traces, whose spans have the tenants %v", len(traces), tenants)
	}
	if !slices.Equal(spansAsText(t, m), spansAsText(t, stored(t, file[:m.BareSize()]))) {
		t.Error("the stored query index gives other spans than one that is made anew")
	}
}

// Without prefaces, groups that were cut off could never be read again.
func TestAStoredModelWithoutPrefacesIsNotCut(t *testing.T) {
	file := storedBy0ab53f81(t, "few-groups")
	m := stored(t, file)
	if size, err := m.LeanSize(); size != int64(len(file)) || err != nil {
		t.Errorf("a model of %d bytes can be cut to %d: %v", len(file), size, err)
	}
	if n := len(regenerated(t, m)); n != 200 {
		t.Errorf("it has %d traces", n)
	}
}
