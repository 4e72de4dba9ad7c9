package model

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tracefold/internal/span"
)

// Y1090: a backlog has a group for each operation and window, and such groups take so few bytes that they share a chunk.
func TestTheTreesOfAChunkWithManyGroupsCanBeRead(t *testing.T) {
	const operations, windows = 2, mostPacked + 100
	f, start := NewFitter(Config{}), time.Unix(1_800_000_000, 0)
	for i := range operations {
		op := span.NewOp("shop", fmt.Sprintf("get %c%c", 'a'+i/26, 'a'+i%26), span.KindServer)
		for w := range windows {
			end := start.Add(-time.Duration(w) * time.Minute).UnixNano()
			f.AddTrace(span.TraceID{1, byte(i), byte(w), byte(w >> 8)}, []span.Span{{ID: 1, Start: end - 1e6, End: end, Op: op, Resource: span.NewResource(nil)}})
		}
	}
	file, err := Finish(Config{}, Budget{}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	m, err := Open(file)
	if err != nil || !slices.ContainsFunc(m.chunks, func(c chunk) bool { return c.groups > mostPacked }) {
		t.Fatalf("the model has no such chunk: %v", err)
	}
	catalog, err := m.Catalog()
	if err != nil || len(catalog.Groups) != operations*windows {
		t.Fatalf("the query index lacks groups: %v", err)
	}
	for i := 0; i < len(catalog.Groups); i += 97 {
		if g, err := m.Group(i); err != nil || g.Window != catalog.Groups[i].Window {
			t.Fatalf("group %d: %v", i, err)
		}
	}
}
