package sums

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

func sourceOf(t testing.TB, f File, keep func(time.Time) bool) Source {
	t.Helper()
	s, err := f.Source(keep)
	if err != nil {
		t.Fatal(err)
	}
	s.ByStep = true
	return s
}

func compact(step time.Duration, sources ...Source) (File, error) {
	var body bytes.Buffer
	index, err := Compact(sources, start, step, &body)
	return File{Data: append(index, body.Bytes()...), IndexBytes: len(index)}, err
}

func compacted(t testing.TB, step time.Duration, sources ...Source) File {
	t.Helper()
	f, err := compact(step, sources...)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// randomFile has rows of every size and shape.
func randomFile(seed uint64, windows int) File {
	rng, w := rand.New(rand.NewPCG(seed, 0)), newWriter(start)
	for row := range 12 {
		k := Key{Name: fmt.Sprint(strings.Repeat("GET /", row*row), row), Dimensions: Dimensions("").With(span.DimRoute, "/a"), Marks: Marks(row)}
		scale, first, width, fill := uint64(1)<<(rng.IntN(8)*rng.IntN(8)), rng.IntN(hist.FineBuckets-200), 1+rng.IntN(200), rng.Float64()
		for window := range windows {
			v := Value{Error: 0.011, Coarsened: rng.IntN(20) == 0, Sampled: row == 3}
			for i := range width {
				if rng.Float64() < fill {
					v.Durations = append(v.Durations, hist.Bucket{Index: hist.Index(hist.Value(uint16(min(first+i, 2000)))), Count: 1 + rng.Uint64N(scale)})
				}
			}
			v.Durations = slices.CompactFunc(v.Durations, func(a, b hist.Bucket) bool { return a.Index == b.Index })
			v.Count = v.Durations.Count() + uint64(rng.IntN(2)*rng.IntN(2)*row)
			if v.Errors = [...]uint64{0, v.Count, rng.Uint64N(v.Count + 2)}[row%3]; rng.IntN(6) > 0 {
				w.add(Rows, "a", start.Add(time.Duration(window)*time.Minute), k, &v)
			}
		}
	}
	return w.finish()
}

// cellsOf adds up a file's rows by key and step.
func cellsOf(t *testing.T, f File, grain Grain, step time.Duration) map[string]*Value {
	x, cells := sourceOf(t, f, everyWindow), map[string]*Value{}
	rows, err := x.UnpackAs(Rows, f.Data[x.Offset(Rows, 0):x.Offset(Rows, 1)], grain)
	err = cmp.Or(err, x.Scan(rows, new(Row), everyWindow, func(r *Row) {
		at := fmt.Sprint(r.Key(), r.Window.Sub(start)/step)
		cells[at] = cmp.Or(cells[at], new(Value))
		cells[at].Add(r.Value(!grain.CountsOnly))
	}))
	if err != nil {
		t.Fatal(err)
	}
	return cells
}

func TestABlockGivesBackExactlyTheRowsThatWentIn(t *testing.T) {
	for seed := range uint64(120) {
		file := randomFile(seed, 1+int(seed%40))
		for _, step := range []time.Duration{1, 10 * time.Minute} {
			block := compacted(t, step, sourceOf(t, file, everyWindow))
			for _, grain := range []Grain{{}, {ByStep: true}, {CountsOnly: true}, {true, true}} {
				by := step
				if !grain.ByStep {
					by = time.Hour
				}
				if got, want := cellsOf(t, block, grain, by), cellsOf(t, file, grain, by); len(want) == 0 || !reflect.DeepEqual(got, want) {
					t.Fatalf("seed %d, steps of %s, %+v: the rows differ", seed, step, grain)
				}
			}
			if again := compacted(t, step, sourceOf(t, block, everyWindow)); !bytes.Equal(again.Data, block.Data) {
				t.Fatalf("seed %d: a block changes when it is made again from itself", seed)
			}
		}
	}
}

// The coder's forecasts depend on the bounds of the buckets, and a block is kept for over a year.
func TestTheCodeOfASectionDoesNotChange(t *testing.T) {
	const name = "testdata/section"
	file := randomFile(7, 6)
	x := sourceOf(t, file, everyWindow)
	section, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	w := newWriter(x.base)
	w.rowsOf("a")[Rows], w.packed[Rows] = section, true
	if !reflect.DeepEqual(cellsOf(t, w.finish(), Grain{ByStep: true}, 1), cellsOf(t, file, Grain{}, 1)) {
		t.Errorf("%s no longer reads as it was written", name)
	}
}

func TestAnIndexReachesPastFourGiB(t *testing.T) {
	var sizes []byte
	for range tables {
		sizes = binary.AppendUvarint(sizes, 3<<30)
	}
	index := new(newContents(start)).encodeIndex([]string{"a"}, sizes)
	x, err := ReadIndex(index)
	for table := range tables {
		if err != nil || x.Offset(table, 1) != int64(len(index))+int64(table+1)*3<<30 {
			t.Fatalf("table %d ends at %d: %v", table, x.Offset(table, 1), err)
		}
	}
}

func partsOf(t testing.TB, f File, table Table, service string) Parts {
	s := sourceOf(t, f, everyWindow)
	return s.parts(loaded{0, f.Data}, table, service)
}

// asVersion returns a writer's file as an earlier release stored it, without the tables that it lacked.
func asVersion(t testing.TB, w *writer, version byte) File {
	t.Helper()
	file, earlier := w.finish(), format
	x := sourceOf(t, file, everyWindow)
	var services []string
	var sizes []byte
	for i := range x.Len() {
		services = append(services, x.Service(i))
	}
	for table := range ExactCalls {
		for i := range x.Len() {
			sizes = binary.AppendUvarint(sizes, uint64(x.Offset(table, i+1)-x.Offset(table, i)))
		}
	}
	index, _ := format.Unwrap(w.encodeIndex(services, sizes)) // it was just made
	earlier.Version = version
	index = earlier.Wrap(nil, index)
	return File{Data: slices.Concat(index, file.Data[file.IndexBytes:x.Offset(ExactCalls, 0)]), IndexBytes: len(index)}
}
