package sums

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
	"tracefold/internal/tools/workload"
)

// cell is where a row's spans count in an answer.
type cell struct {
	table   Table
	service string
	Key
	step time.Duration
}

// added is the tables that a block keeps at any step.
var added = []Table{Totals, Operations, Calls, Callers, GaveUp, Brief, Rows, Deployments, ExactCalls, ExactCallers}

// addUpNaively adds up the rows of some files one by one, as they may be shown.
func addUpNaively(t *testing.T, files []File, step time.Duration, drops Drops) map[cell]*Value {
	t.Helper()
	cells := map[cell]*Value{}
	for _, f := range files {
		s := sourceOf(t, f, everyWindow)
		for _, table := range added {
			as := table // as which a query hides it
			if table >= ExactCalls {
				as = table - ExactCalls + Calls
			}
			for i := range s.Len() {
				rows, err := s.Unpack(table, f.Data[s.Offset(table, i):s.Offset(table, i+1)])
				blocks := []Block{{s.Service(i), rows}}
				if err == nil && s.MayShow(as, drops) {
					blocks, err = s.Without(as, blocks[0], drops)
				}
				for _, b := range blocks {
					err = cmp.Or(err, s.Scan(b.Rows, new(Row), everyWindow, func(r *Row) {
						at := cell{table, b.Service, r.Key().with(s.impliedIn(table)), r.Window.Sub(start).Truncate(step)}
						cells[at] = cmp.Or(cells[at], new(Value))
						cells[at].Add(r.Value(true))
					}))
				}
				if err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	return cells
}

func randomValue(rng *rand.Rand) *Value {
	v := &Value{Error: float64(rng.IntN(3)) / 100, Coarsened: rng.IntN(9) == 0, MayBeLow: rng.IntN(9) == 0, Sampled: rng.IntN(9) == 0}
	if rng.IntN(8) == 0 { // a flag without spans
		return v
	}
	for range rng.IntN(6) {
		v.Durations = v.Durations.Merge(hist.Histogram{{Index: hist.Index(1e6 + rng.Int64N(1e7)), Count: 1 + rng.Uint64N(1<<rng.IntN(40))}})
	}
	v.Count = v.Durations.Count() + rng.Uint64N(3)
	v.Errors = rng.Uint64N(v.Count + 2)
	return v
}

// randomWindow has rows of every table, kind, status and mark, for its own window and a late one. Their keys come from a small set.
func randomWindow(rng *rand.Rand, window int) *writer {
	own := start.Add(time.Duration(window) * time.Minute)
	w, keys := newWriter(own), rand.New(rand.NewPCG(1, 1))
	w.dimensions["tenant"], w.dimensions[span.DimAdded] = true, true
	dimensions := slices.Concat(knownKeys, []string{"tenant", AtCallee + byDoubt, AtCallee + bySystem, AtCaller + byReceipt, byTime})
	for range 150 {
		k := Key{Name: fmt.Sprint("name", keys.IntN(3)), Kind: span.Kind(keys.IntN(6)), Status: span.Status(keys.IntN(int(FromThicker) + 1)), Marks: Marks(keys.IntN(256))}
		for range keys.IntN(4) {
			k.Dimensions = k.Dimensions.With(dimensions[keys.IntN(len(dimensions))], fmt.Sprint(keys.IntN(2)))
		}
		table, service := added[keys.IntN(len(added))], fmt.Sprint("service", keys.IntN(3))
		for _, at := range []time.Time{own, start.Add(time.Duration(rng.IntN(window+1)) * time.Minute)} {
			if rng.IntN(3) > 0 {
				w.add(table, service, at, k, randomValue(rng))
			}
		}
	}
	return w
}

func compactAll(t *testing.T, step time.Duration, files []File) File {
	t.Helper()
	var sources []Source
	for _, f := range files {
		sources = append(sources, sourceOf(t, f, everyWindow))
	}
	return compacted(t, step, sources...)
}

func sameCells(t *testing.T, what string, got, want map[cell]*Value) {
	t.Helper()
	for at, v := range want {
		if !reflect.DeepEqual(got[at], v) {
			t.Fatalf("%s: %+v is %+v, and not %+v", what, at, got[at], v)
		}
	}
	if len(got) != len(want) || len(want) == 0 {
		t.Fatalf("%s: %d cells, and not %d", what, len(got), len(want))
	}
}

// A new field of a row must be added to randomValue or randomWindow, and to the coding of blocks.
func TestTheRandomRowsUseEveryFieldAndTable(t *testing.T) {
	used, kept := map[string]bool{}, map[Table]bool{Profiles: true, Values: true, Timeline: true, Suspects: true, CallCounts: true, ExactCounts: true}
	for at, v := range addUpNaively(t, []File{randomWindow(rand.New(rand.NewPCG(1, 0)), 0).finish()}, 1, Drops{}) {
		kept[at.table] = true
		for _, row := range []reflect.Value{reflect.ValueOf(at.Key), reflect.ValueOf(*v)} {
			for field, value := range row.Fields() {
				used[field.Name] = used[field.Name] || !value.IsZero()
			}
		}
	}
	if slices.Contains(slices.Collect(maps.Values(used)), false) || len(kept) != int(tables) {
		t.Errorf("they use the fields %v, and the tables %v", used, kept)
	}
}

func TestBlocksOfEveryLevelAddUpAsTheirWindowsDo(t *testing.T) {
	for seed := range uint64(6) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var windows []File
		for window := range 30 {
			windows = append(windows, randomWindow(rng, window).finish())
		}
		// Both keys were dropped at the start of a step, so a block hides exactly the windows before that.
		drops := Drops{Own: span.Dropped{"tenant": start.Add(10 * time.Minute), "server.address": start.Add(20 * time.Minute)}}
		level := windows
		for _, step := range []time.Duration{1, 10 * time.Minute, time.Hour} {
			var blocks []File
			for some := range slices.Chunk(level, 2+rng.IntN(9)) {
				blocks = append(blocks, compactAll(t, step, some))
			}
			what := fmt.Sprintf("seed %d, steps of %s", seed, step)
			sameCells(t, what, addUpNaively(t, blocks, step, Drops{}), addUpNaively(t, windows, step, Drops{}))
			if level = blocks; step < time.Hour {
				sameCells(t, what+", with dropped keys", addUpNaively(t, blocks, step, drops), addUpNaively(t, windows, step, drops))
			}
		}
	}
}

// minuteOf fits a minute of a workload in which spans are sampled, late and in other regions.
func minuteOf(t *testing.T, minute int) (*model.Model, File) {
	t.Helper()
	cfg, from := model.Config{CrossRegion: true}, start.Add(time.Duration(minute)*time.Minute)
	g, f := workload.New(workload.Config{Seed: 3, Variant: workload.Fleet, Services: workload.SmallServices, SpansPerSecond: 100, Regions: 2}), model.NewFitter(cfg)
	for trace := range g.Traces(0, from, from.Add(time.Minute)) {
		f.AddTrace(trace.ID, trace.Spans)
	}
	fitted, err := model.Finish(cfg, model.Budget{}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	m, err := model.Open(fitted)
	if err != nil {
		t.Fatal(err)
	}
	file, _, err := FromModel(m, from)
	if err != nil {
		t.Fatal(err)
	}
	return m, file
}

func TestABlockOfRealMinutesAddsUpAsTheyDo(t *testing.T) {
	var minutes []File
	for minute := range 3 {
		_, file := minuteOf(t, minute)
		minutes = append(minutes, file)
	}
	block := compactAll(t, 1, minutes)
	sameCells(t, "by window", addUpNaively(t, []File{block}, 1, Drops{}), addUpNaively(t, minutes, 1, Drops{}))
	sameCells(t, "by hour", addUpNaively(t, []File{compactAll(t, time.Hour, []File{block})}, time.Hour, Drops{}), addUpNaively(t, minutes, time.Hour, Drops{}))
}

func TestARunningSumIsThatOfTheRowsThatAreLeftInIt(t *testing.T) {
	const rows, width = 400, 7
	rng, x := rand.New(rand.NewPCG(2, 0)), &Index{base: start}
	var adder Adder
	var sum Sum
	var values []*Value
	scratch := new(Scratch)
	add := func(v *Value, sign int32) {
		if err := x.Scan(appendRow(nil, 0, Key{}, v), new(Row), everyWindow, func(r *Row) { adder.Add(&sum, r, sign, true) }); err != nil {
			t.Fatal(err)
		}
	}
	for i := range rows {
		values = append(values, randomValue(rng))
		if add(values[i], 1); i >= width {
			add(values[i-width], -1)
		}
		var want Value
		for _, v := range values[max(i+1-width, 0):] {
			want.Add(v)
		}
		settle := rng.IntN(3) == 0
		got, err := adder.Value(&sum, scratch, settle)
		if err != nil || fmt.Sprint(*got) != fmt.Sprint(want) {
			t.Fatalf("after %d rows the sum is %+v, and not %+v: %v", i+1, got, want, err)
		}
		if settle {
			adder.Reset()
		}
	}
}
