package model_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
	"tracefold/internal/tools/workload"
)

// callWith is call, with the child's dimensions given as keys and values.
func callWith(service, name string, dimensions ...string) []span.Span {
	spans := call(service, name)
	var pairs []*span.Pair
	for pair := range slices.Chunk(dimensions, 2) {
		pairs = append(pairs, span.NewPair(pair[0], span.TypeString, pair[1]))
	}
	spans[1].Row = span.NewRow(spans[1].Op, pairs)
	return spans
}

func describe(row *span.Row) string {
	text := row.Op.Service + " " + row.Op.Name
	for _, p := range row.Dimensions {
		text += " " + p.Key + "=" + p.Value
	}
	if row.Unknown {
		text += " ?"
	}
	return text
}

// rowSums returns the sums of a model with one window and status for each row.
func rowSums(t *testing.T, m *model.Model) map[string]model.Sum {
	got := map[string]model.Sum{}
	if err := m.Sums(func(s model.Sum) { got[describe(s.Row)] = s }); err != nil {
		t.Fatal(err)
	}
	return got
}

func TestRowsAreExactWithAndWithoutTrees(t *testing.T) {
	want := map[string]hist.Histogram{}
	for tr := range workload.New(small(workload.Fleet)).Traces(0, trafficFrom, trafficTo) {
		for _, s := range tr.Spans {
			k := fmt.Sprint(describe(s.Row), s.Op.Kind, s.Status)
			want[k] = want[k].Add(hist.Index(s.Duration()), 1)
		}
	}
	for _, cfg := range []model.Config{{}, {MemoryBytes: 1 << 20}} {
		parts, _ := shards(cfg, small(workload.Fleet), 3)
		m, _ := finish(t, cfg, model.Budget{}, parts...)
		got := map[string]hist.Histogram{}
		if err := m.Sums(func(s model.Sum) {
			k := fmt.Sprint(describe(s.Row), s.Op.Kind, s.Status)
			got[k] = got[k].Merge(s.Durations)
		}); err != nil {
			t.Fatal(err)
		}
		if !maps.EqualFunc(got, want, slices.Equal) {
			t.Errorf("with %+v, the %d rows differ from the %d sent", cfg, len(got), len(want))
		}
	}
}

func TestAnyDimensionComesBackAsItWasSent(t *testing.T) {
	rows := [][]string{{}, {"a", "GET"}, {"a", "/x y"}, {"a", "b=c", "a=b", "c"}, {"a\x01", "é"}, {"ab", "GET /x y"}, {strings.Repeat("k", 200), "v"}}
	for n := range 40 {
		rows = append(rows, []string{"a", letters(n), fmt.Sprint("key", n%20), "v"})
	}
	m, _ := fitCalls(t, model.Config{}, []int{len(rows)}, func(n int) []span.Span { return callWith("s", "GET /x y", rows[n]...) })
	got := rowSums(t, m)
	for _, dimensions := range rows {
		if row := callWith("s", "GET /x y", dimensions...)[1].Row; got[describe(row)].Count != 1 || got[describe(row)].Row.Hash != row.Hash {
			t.Errorf("%q is missing", describe(row))
		}
	}
}

func TestFieldCase45ABoundThatIsTheTimeout(t *testing.T) {
	_, rows := fitCalls(t, model.Config{}, []int{100}, func(n int) []span.Span {
		spans := call("s", "op")
		spans[1].End = spans[1].Start + []int64{1002e6, 1e9, 999e6, 1e6}[min(n/10, 3)]
		return spans
	})
	var slow uint64
	for _, b := range rows["s op"].Durations {
		if hist.Value(b.Index) > 1e9 {
			slow += b.Count
		}
	}
	if slow != 10 {
		t.Errorf("%d of 100 are past the bound", slow)
	}
}

func TestFortyThousandEndpointsStayExactBesideAFlood(t *testing.T) {
	const endpoints, spans = 40_000, 160_000
	m, _ := fitCalls(t, model.Config{}, []int{spans / 2, spans / 2}, func(n int) []span.Span {
		if n%2 == 0 {
			return callWith("api", fmt.Sprint("GET /report/", n/2%endpoints), span.DimHTTPStatus, "200")
		}
		return callWith("api", fmt.Sprint("GET /orders/", n), span.DimHTTPStatus, []string{"200", "404"}[n/2%2])
	})
	got := rowSums(t, m)
	for n := range endpoints {
		if s := got[fmt.Sprint("api GET /report/", n, " ", span.DimHTTPStatus, "=200")]; s.Count != 2 || s.Coarsened || s.MayBeLow {
			t.Fatalf("endpoint %d has %+v", n, s)
		}
	}
	if s := got["api GET /orders/{id} "+span.DimHTTPStatus+"=404"]; s.Count != spans/4 || !s.Coarsened || s.MayBeLow {
		t.Errorf("the flood has %+v", s)
	}
}

func TestOnlyNamesThatAShardMayHaveTurnedAwaySaySo(t *testing.T) {
	cfg := model.Config{MaxOperations: 50}
	flooded, other := model.NewFitter(cfg), model.NewFitter(cfg)
	for round := range 2 {
		flooded = flooded.Next()
		for _, name := range [][]string{{"usual", "usual"}, nil}[round] {
			flooded.AddTrace(traceID(0), call("s", name))
		}
		for n := range 200 {
			flooded.AddTrace(traceID(n), call("s", letters(n)))
		}
	}
	for _, f := range []*model.Fitter{flooded, flooded, other, other} {
		f.AddTrace(traceID(0), call("s", "usual"))
		f.AddTrace(traceID(0), call("s", "new"))
	}
	m, _ := finish(t, cfg, model.Budget{}, flooded.Seal(), other.Seal())
	if got := rowSums(t, m); got["s usual"].Count != 4 || got["s usual"].MayBeLow || got["s new"].Count != 2 || !got["s new"].MayBeLow {
		t.Errorf("got %+v and %+v", got["s usual"], got["s new"])
	}
}

// tenants is a trace of an operation with thousands of tenants, or of one with three.
func tenants(n int) []span.Span {
	status := []string{"200", "429"}[n/2%2]
	if n%2 == 0 {
		return callWith("s", "calm", "tenant", fmt.Sprint(n%3), span.DimHTTPStatus, status)
	}
	return callWith("s", "wild", "tenant", fmt.Sprint(n), span.DimHTTPStatus, status)
}

func TestAWideDimensionFoldsFirstAndAlone(t *testing.T) {
	const spans = 6000
	fit := func(cfg model.Config) (parts [][model.Ranges][]byte) {
		for _, shard := range [][2]int{{0, spans - 60}, {spans - 60, spans}} {
			f := model.NewFitter(cfg)
			for n := shard[0]; n < shard[1]; n++ {
				f.AddTrace(traceID(n), tenants(n))
			}
			parts = append(parts, f.Seal())
		}
		return parts
	}
	roomy, full := finish(t, model.Config{}, model.Budget{}, fit(model.Config{})...)
	if rows := rowSums(t, roomy); len(rows) != 1+6+spans/2 || len(flagged(roomy)) > 0 {
		t.Errorf("with room, there are %d rows and the flags %v", len(rows), flagged(roomy))
	}
	for name, test := range map[string]struct {
		cfg  model.Config
		hard int
	}{"the link": {hard: len(full) / 3}, "the cap": {cfg: model.Config{MaxOperations: 100}}, "memory": {cfg: model.Config{MemoryBytes: 1 << 20}}} {
		m, _ := finish(t, test.cfg, model.Budget{Hard: int64(test.hard)}, fit(test.cfg)...)
		rows := rowSums(t, m)
		calm, wild := rows["s calm "+span.DimHTTPStatus+"=200 tenant=1"], rows["s wild "+span.DimHTTPStatus+"=429 ?"]
		if len(rows) != 1+6+2 || calm.Count != spans/12 || wild.Count != spans/4 || calm.Coarsened || wild.Coarsened {
			t.Errorf("by %s, there are %d rows, with %+v and %+v", name, len(rows), calm, wild)
		}
		flags := flagged(m)
		if test.hard > 0 && timedTrees(t, m) < timedTrees(t, roomy) { // even with the dimension folded, the link has no room for its caller's times
			if !slices.Equal(flags["front"], []string{model.GaveUpShared}) {
				t.Errorf("by %s, the caller lost its times, and the flags are %v", name, flags)
			}
			delete(flags, "front")
		}
		if len(flags) != 1 || !slices.Contains(flags["s"], model.GaveUpDimensions) || slices.Contains(flags["s"], model.GaveUpBands) {
			t.Errorf("by %s, the flags are %v", name, flags)
		}
	}
}

func TestLosingShapesDoesNotFlagExactSums(t *testing.T) {
	cfg := model.Config{MemoryBytes: 1 << 20}
	parts, _ := shards(cfg, busy, 1)
	m, _ := finish(t, cfg, model.Budget{}, parts...)
	for k, s := range sums(t, m) {
		if s.Coarsened || len(flagged(m)) == 0 {
			t.Fatalf("%v is flagged %v, among %v", k, s.Coarsened, flagged(m))
		}
	}
}
