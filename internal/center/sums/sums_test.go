package sums

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/hist"
	"tracefold/internal/model/stitch"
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
	file, err := RollUp([]Source{{File: example(), Keep: start.Equal}, {File: example(), Keep: func(time.Time) bool { return true }}}, start)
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
	err = x.Scan(rows, new(Row), func(time.Time) bool { return true }, func(r *Row) {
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
		rolled, err := RollUp([]Source{{File: File{Data: append(index, blocks...), IndexBytes: len(index)}, Keep: start.Equal}}, start)
		if err != nil {
			return
		}
		if _, err := rolled.index(); err != nil {
			t.Error(err)
		}
	})
}

func FuzzEnds(f *testing.F) {
	callees, _ := endsFormat.Unwrap(encodeCallees([]model.Callee{{Key: 7, Service: "b", Window: start}, {Claim: &stitch.Claim{}, Service: "c", Window: start}}, start))
	callers, _ := endsFormat.Unwrap(encodeCallers([]model.Caller{{Key: 7, Service: "a"}}))
	f.Add(callees, callers)
	f.Fuzz(func(t *testing.T, callees, callers []byte) {
		l, err := ReadCallees(endsFormat.Wrap(nil, callees), start)
		joins := Joins{Keep: start.Equal}
		if err != nil || joins.ByKey(l, endsFormat.Wrap(nil, callers)) != nil {
			return
		}
		joins.ByClaim(l, slices.Repeat([]string{"a"}, len(l.Claims)))
		file, _ := joins.Finish(start)
		if err := new(Joins).Merge(file); err != nil {
			t.Error(err)
		}
	})
}
