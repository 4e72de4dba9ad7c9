package sums

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

var start = time.Unix(1_700_000_400, 0).UTC()

// The long name makes its block worth compressing.
var failing = Key{strings.Repeat("GET /", 100), Dimensions("").With(span.DimRoute, "/a").With("tenant", "b"), span.KindServer, span.StatusError, Nested}

func example() File {
	w := newWriter(start)
	w.add(Operations, "a", start.Add(-time.Minute), failing, &Value{Count: 2, Errors: 2, Durations: hist.Histogram{{Index: 7, Count: 2}}, Error: 0.011})
	w.add(Operations, "a", start, failing, &Value{Count: 1, Errors: 1, Durations: hist.Histogram{{Index: 9, Count: 1}}, Error: 0.04, Coarsened: true})
	w.add(Calls, "b", start, Key{Name: "a"}, &Value{Count: 3})
	return w.finish()
}

func TestABlockAddsTheWindowsThatAreKept(t *testing.T) {
	file := compacted(t, time.Hour, sourceOf(t, example(), start.Equal), sourceOf(t, example(), everyWindow))
	x, err := file.index()
	if err != nil {
		t.Fatal(err)
	}
	i, _ := x.Find("a")
	rows, err := x.Unpack(Operations, file.Data[x.Offset(Operations, i):x.Offset(Operations, i+1)])
	if err != nil {
		t.Fatal(err)
	}
	want := &Value{Count: 4, Errors: 4, Durations: hist.Histogram{{Index: 7, Count: 2}, {Index: 9, Count: 2}}, Error: 0.04, Coarsened: true}
	n := 0
	err = x.Scan(rows, new(Row), func(time.Time) bool { return true }, func(r *Row) {
		if n++; r.Key() != failing || !r.Window.Equal(start) || !reflect.DeepEqual(r.Value(true), want) {
			t.Errorf("%+v", r)
		}
	})
	if n != 1 || err != nil {
		t.Errorf("%d rows, %v", n, err)
	}
}

func FuzzFile(f *testing.F) {
	for _, file := range []File{example(), compacted(f, 1, sourceOf(f, randomFile(1, 6), everyWindow))} {
		index, _ := format.Unwrap(file.Data[:file.IndexBytes])
		f.Add(index, file.Data[file.IndexBytes:])
	}
	f.Fuzz(func(t *testing.T, index, blocks []byte) {
		index = format.Wrap(nil, index)
		source, err := File{Data: append(index, blocks...), IndexBytes: len(index)}.Source(start.Equal)
		var rolled File
		if source.ByStep = true; err == nil {
			rolled, err = compact(1, source)
		}
		if err != nil {
			return
		}
		if _, err := rolled.index(); err != nil {
			t.Error(err)
		}
	})
}

func FuzzEnds(f *testing.F) {
	a, b := span.NewRow(span.NewOp("a", "call", span.KindClient), nil), span.NewRow(span.NewOp("b", "get", span.KindServer), nil)
	caller, top := model.Boundary{Key: 7, End: model.End{Row: a, Window: start}}, model.Facts{Role: model.Top}
	callee := model.End{Row: b, Window: start}
	callees := newGraph().encodeEnds(model.PackBoundaries([]model.Boundary{{Key: 7, End: callee, Facts: top, Group: 1 << 32}, {Claim: &stitch.Claim{}, End: callee, Facts: top}}), nil)
	for age := range endsFormat.Version {
		f.Add(callees, newGraph().encodeEnds(model.PackBoundaries([]model.Boundary{caller}), nil), age)
	}
	f.Fuzz(func(t *testing.T, callees, callers []byte, age byte) {
		if old := endsFormat; age%old.Version > 0 {
			old.Version -= age % old.Version
			callees, callers = old.Wrap(nil, callees), old.Wrap(nil, callers)
		}
		joins, err := Join([]*Party{{
			Keep:    start.Equal,
			Open:    func() (Boundaries, error) { return cutsOf(callees, callers) },
			Claimed: func(cs *Claims) error { return cs.Found(slices.Repeat([]model.Boundary{caller}, len(cs.List)), nil) },
		}}, nil, 0)
		if err != nil {
			return
		}
		file, _, _ := joins.Finish(start, File{})
		if _, _, err := joins.Finish(start, file); err != nil {
			t.Error(err)
		}
	})
}
