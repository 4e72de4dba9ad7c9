package sums

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"tracefold/internal/model/hist"
	"tracefold/internal/span"
)

var start = time.Unix(1_700_000_400, 0).UTC()

// The long name makes its block worth compressing.
var failing = Key{strings.Repeat("GET /", 100), span.KindServer, span.StatusError}

func example() File {
	w := newWriter(start)
	w.add(Operations, "a", start.Add(-time.Minute), failing, &Value{Count: 2, Errors: 2, Durations: hist.Histogram{{Index: 7, Count: 2}}, Error: 0.011})
	w.add(Operations, "a", start, failing, &Value{Count: 1, Errors: 1, Durations: hist.Histogram{{Index: 9, Count: 1}}, Error: 0.04, Coarsened: true})
	w.add(Calls, "b", start, Key{Name: "a"}, &Value{Count: 3})
	return w.finish()
}

func TestRollUpAddsTheWindowsThatAreKept(t *testing.T) {
	file, err := RollUp([]Source{{example(), start.Equal}, {example(), func(time.Time) bool { return true }}}, start)
	if err != nil {
		t.Fatal(err)
	}
	x, err := file.index()
	if err != nil {
		t.Fatal(err)
	}
	i, _ := x.Find("a")
	rows, err := Rows(file.Data[x.Offset(Operations, i):x.Offset(Operations, i+1)])
	if err != nil {
		t.Fatal(err)
	}
	want := &Value{Count: 4, Errors: 4, Durations: hist.Histogram{{Index: 7, Count: 2}, {Index: 9, Count: 2}}, Error: 0.04, Coarsened: true}
	n := 0
	err = x.Scan(rows, new(Row), func(r *Row) {
		if n++; (Key{string(r.Name), r.Kind, r.Status}) != failing || !r.Window.Equal(start) || !reflect.DeepEqual(r.Value(true), want) {
			t.Errorf("%+v", r)
		}
	})
	if n != 1 || err != nil {
		t.Errorf("%d rows, %v", n, err)
	}
}

func FuzzFile(f *testing.F) {
	file := example()
	index, _ := format.Unwrap(file.Data[:file.IndexBytes])
	f.Add(index, file.Data[file.IndexBytes:])
	f.Fuzz(func(t *testing.T, index, blocks []byte) {
		index = format.Wrap(nil, index)
		rolled, err := RollUp([]Source{{File{append(index, blocks...), len(index)}, start.Equal}}, start)
		if err != nil {
			return
		}
		if _, err := rolled.index(); err != nil {
			t.Error(err)
		}
	})
}
