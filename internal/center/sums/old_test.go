package sums

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// oldFiles returns two sums files of version 3. In the first, front calls back 10 times, for 10 ms, and every
// other call fails. Four of the callees are there too, and the other six are in the second.
func oldFiles(t *testing.T) (files [2]File) {
	text, err := os.ReadFile("testdata/version3.json")
	if err == nil {
		err = json.Unmarshal(text, &files)
	}
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func rowsOf(t *testing.T, f File, table Table, service string) (lines []string) {
	x, err := f.index()
	if err != nil {
		t.Fatal(err)
	}
	i, _ := x.Find(service)
	rows, err := x.Unpack(table, f.Data[x.Offset(table, i):x.Offset(table, i+1)])
	if err == nil {
		err = x.Scan(rows, new(Row), start.Equal, func(r *Row) {
			v := r.Value(true)
			lines = append(lines, fmt.Sprintf("%s %q unknown=%t %d/%d %.0fms",
				r.Name, r.Key().Dimensions.Value(span.DimRoute), r.Marks&Unknown != 0, v.Errors, v.Count, float64(v.Durations.Quantile(0.5))/1e6))
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return lines
}

func TestVersion3CompactsAsRowsWithUnknownDimensionsBesideNewOnes(t *testing.T) {
	old, w := oldFiles(t), newWriter(start)
	w.add(Rows, "back", start, Key{Name: "get", Dimensions: Dimensions("").With(span.DimRoute, "/a"), Kind: span.KindServer},
		&Value{Count: 7, Durations: hist.Histogram{{Index: hist.Index(2e6), Count: 7}}})
	file := compacted(t, 1, sourceOf(t, old[0], start.Equal), sourceOf(t, old[1], start.Equal), sourceOf(t, w.finish(), start.Equal))
	want := []string{`get "/a" unknown=false 0/7 2ms`, `get "" unknown=true 0/5 10ms`, `get "" unknown=true 5/5 10ms`}
	if got := rowsOf(t, file, Rows, "back"); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestCutCallsOfVersion1AreJoined(t *testing.T) {
	var parties []*Party
	for _, f := range oldFiles(t) {
		parties = append(parties, &Party{Keep: func(time.Time) bool { return true }, Open: func() (Boundaries, error) {
			lists := f.Data[int64(len(f.Data))-f.Callees-f.Callers:]
			return cutsOf(lists[:f.Callees], lists[f.Callees:])
		}})
	}
	joins, err := Join(parties, nil, 1<<30)
	if err != nil {
		t.Fatal(err)
	}
	file, _, err := joins.Finish(start, File{})
	if got := rowsOf(t, file, Calls, "front"); err != nil || !slices.Equal(got, []string{`back "" unknown=true 3/6 10ms`}) {
		t.Errorf("got %q, %v", got, err)
	}
}

// A file that is made of old ones has the exact tables, and must not seem to have no spans in them.
func TestWhatIsMadeOfOldFilesSaysThatItLacksExactCounts(t *testing.T) {
	old, lacking := oldFiles(t), func(f File) bool { return len(rowsOf(t, f, ExactCalls, WithoutExactCounts)) > 0 }
	for name, of := range map[string]func(File) (File, error){
		"an hour's block": func(f File) (File, error) {
			return compact(time.Hour, sourceOf(t, newWriter(start).finish(), start.Equal), sourceOf(t, f, start.Equal))
		},
		"a block of windows": func(f File) (File, error) { return compact(1, sourceOf(t, f, everyWindow)) },
		"a trimmed file":     func(f File) (File, error) { return From(f, start) },
	} {
		once, err := of(old[0])
		if err != nil {
			t.Fatal(err)
		}
		twice, err := of(once)
		if err != nil {
			t.Fatal(err)
		}
		w := newWriter(start)
		w.add(Brief, "back", start, Key{}, &Value{Count: 1})
		w.rowsOf(WithoutExactCounts)
		if ofNew, err := of(w.finish()); err != nil || !lacking(once) || !lacking(twice) || lacking(ofNew) {
			t.Errorf("%s lacks them: %v, made again %v, and of a new file %v; error: %v", name, lacking(once), lacking(twice), lacking(ofNew), err)
		}
	}
}

// W1270. Release 0ab53f81 wrote the file. In Operations, get has 5 root spans, which may be low, and 3 others, and put has 2 root spans.
// Totals has all 10 in one row without the mark. A file that is made of it has today's version, so its Totals must have the mark.
func TestWhatIsMadeOfVersion8MarksRootsInItsTotals(t *testing.T) {
	var old File
	text, err := os.ReadFile("testdata/version8.json")
	if err := errors.Join(err, json.Unmarshal(text, &old)); err != nil {
		t.Fatal(err)
	}
	trimmed, err := From(old, start)
	if err != nil {
		t.Fatal(err)
	}
	for name, f := range map[string]File{"the file": old, "a trimmed file": trimmed, "a block": compacted(t, time.Hour, sourceOf(t, old, everyWindow))} {
		s, spans := sourceOf(t, f, everyWindow), map[Key]uint64{}
		err := s.each(Totals, func(_ string, r *Row) {
			if v := r.Value(true); !v.MayBeLow {
				spans[r.Key()] += v.Durations.Count()
			}
		})
		if want := (map[Key]uint64{{Kind: span.KindServer, Marks: Root}: 7, {Kind: span.KindServer}: 3}); err != nil || !maps.Equal(spans, want) {
			t.Errorf("%s has the exact totals %v; error: %v", name, spans, err)
		}
	}
}
