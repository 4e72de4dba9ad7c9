package sums

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/span"
)

// countParts returns the spans in a table of the service "shop", and the size of the largest part.
func countParts(t *testing.T, f File, table Table) (spans uint64, largest int) {
	t.Helper()
	x, err := f.index()
	if err == nil {
		err = partsOf(t, f, table, "shop")(func(rows []byte) error {
			largest = max(largest, len(rows))
			return x.Scan(rows, new(Row), func(time.Time) bool { return true }, func(r *Row) { spans += r.Value(false).Count })
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return spans, largest
}

// Y1 and Y2: long names that do not compress, in many late windows.
func TestABacklogsNamesTakeRoomOnce(t *testing.T) {
	const names, length, windows = 400, 1000, 100
	f, random := model.NewFitter(model.Config{}), rand.New(rand.NewPCG(1, 2))
	for i := range names {
		name := make([]byte, length)
		for j := range name {
			name[j] = 'g' + byte(random.IntN(20))
		}
		op := span.NewOp("shop", string(name), span.KindClient)
		for w := range windows {
			end := start.Add(-time.Duration(w) * time.Minute).UnixNano()
			f.AddTrace(span.TraceID{1, byte(i), byte(i >> 8), byte(w)}, []span.Span{{ID: 1, Start: end - 1e6, End: end, Op: op, Resource: span.NewResource(nil)}})
		}
	}
	fitted, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	m, err := model.Open(fitted)
	if err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	file, guide, err := FromModel(m, start)
	if runtime.ReadMemStats(&after); err != nil {
		t.Fatal(err)
	}
	if len(file.Data) > 4*names*length {
		t.Errorf("the sums have %d bytes, for %d of names", len(file.Data), names*length)
	}
	if took := (after.TotalAlloc - before.TotalAlloc) >> 20; took > 400 {
		t.Errorf("summing allocated %d MiB", took)
	}
	for _, table := range spanTables {
		if spans, largest := countParts(t, file, table); spans != names*windows || largest > partBytes {
			t.Errorf("table %d has %d spans, and a part of %d bytes", table, spans, largest)
		}
	}

	stored := slices.Concat(fitted, guide)
	if m, err = model.OpenAt(int64(len(stored)), func(at, n int64) ([]byte, error) { return stored[at : at+n], nil }); err != nil {
		t.Fatal(err)
	}
	catalog, err := m.Catalog()
	if err != nil || len(catalog.Groups) != names*windows {
		t.Fatalf("the guide lacks groups: %v", err)
	}
	for i := 0; i < len(catalog.Groups); i += 97 {
		if g, err := m.Group(i); err != nil || g.Window != catalog.Groups[i].Window {
			t.Fatalf("group %d of the guide: %v", i, err)
		}
	}
}

// Y2: c298602d stored each block as one frame, of any size.
func TestALargeFrameIsReadInParts(t *testing.T) {
	const count = 5 * partBytes / 1000
	var rows []byte
	for i := range count {
		rows = appendRow(rows, time.Duration(i%2)*time.Minute, Key{Name: fmt.Sprint(strings.Repeat("x", 1000), i%100)}, &Value{Count: 1})
	}
	w := newWriter(start)
	w.rowsOf("shop")[Operations] = rows
	file := w.finish()
	rolled := compacted(t, time.Hour, sourceOf(t, file, everyWindow))
	half, err := From(file, start.Add(time.Minute))
	if err != nil {
		t.Fatal(err)
	}
	for i, f := range []File{file, rolled, half} {
		if spans, largest := countParts(t, f, Operations); spans != []uint64{count, count, count / 2}[i] || largest > partBytes {
			t.Errorf("file %d has %d spans, and a part of %d bytes", i, spans, largest)
		}
	}
	x, _ := file.index()
	whole := blockOf(Operations, rows)
	for name, block := range map[string][]byte{"frame": whole[:len(whole)/2], "row": blockOf(Operations, rows[:len(rows)-1])} {
		err := x.Parts(Operations, block)(func(rows []byte) error {
			return x.Scan(rows, new(Row), func(time.Time) bool { return false }, nil)
		})
		if err == nil {
			t.Errorf("a %s that is cut short was read", name)
		}
	}
}
