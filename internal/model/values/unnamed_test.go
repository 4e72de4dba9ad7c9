package values_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/values"
	"tracefold/internal/span/record"
)

func longText(i, size int) string { return fmt.Sprint(i, strings.Repeat("x", size)) }

func TestLongValuesOfAKeyWithFewKeepTheirCountsAndAreFound(t *testing.T) {
	for name, c := range map[string]struct {
		values, size, shards int
		traces, spans        func(value int) int // of each value, and in each of those traces
	}{
		"60 that come once":             {60, 20_000, 1, func(int) int { return 1 }, func(int) int { return 1 }},
		"100 on several shards":         {100, 20_000, 3, func(int) int { return 1 }, func(int) int { return 1 }},
		"on many spans of one trace":    {60, 20_000, 2, func(int) int { return 1 }, func(v int) int { return 1 + v%7 }},
		"too long to keep, in 400 uses": {4, record.MaxValueBytes, 1, func(v int) int { return 40 * (v + 1) }, func(int) int { return 1 }},
	} {
		t.Run(name, func(t *testing.T) {
			x, sent := record.NewExpander(nil), []trace(nil)
			for v := range c.values {
				for _, tr := range throughIntake(t, x, len(sent), len(sent)+c.traces(v), func(int) string { return longText(v, c.size) }) {
					sent = append(sent, slices.Repeat(tr, c.spans(v)))
				}
			}
			f := fit(t, sent, fitOptions{shards: c.shards})
			r, _, err := f.Values(record.UnknownService)
			check(t, err)
			counts, exact := r.Counts(0, "k")
			if !exact || len(counts) != c.values || !slices.ContainsFunc(counts, func(c values.Count) bool { return c.Opaque }) {
				t.Fatalf("it counts %d values of %d, exactly: %v", len(counts), c.values, exact)
			}
			for v := range c.values {
				tag, want := values.Tag{Key: "k", Value: longText(v, c.size)}, c.traces(v)*c.spans(v)
				own := counts[max(slices.IndexFunc(counts, func(c values.Count) bool { return tag.Matches(c.Pair) }), 0)]
				if !tag.Matches(own.Pair) || own.Spans != uint64(want) {
					t.Fatalf("value %d has %d spans, want %d", v, own.Spans, want)
				}
				for _, text := range []string{tag.Value, values.Text(own.Pair)} {
					found, unknown := f.find(regen.Query{Tags: []values.Tag{{Key: "k", Value: text}}})
					if len(found) != want || len(unknown) > 0 || valueOf(&found[0][0], "k") != values.Text(own.Pair) {
						t.Fatalf("a search for value %d finds %d spans of %d, and says %q", v, len(found), want, unknown)
					}
				}
			}
			if found, unknown := f.find(regen.Query{Tags: []values.Tag{{Key: "k", Value: longText(-1, c.size)}}}); len(found)+len(unknown) > 0 {
				t.Errorf("a search for another value finds %d spans, and says %q", len(found), unknown)
			}
		})
	}
}

func TestLongValuesOfAKeyWithManyShareOnePlaceholder(t *testing.T) {
	sent := throughIntake(t, record.NewExpander(nil), 0, 300, func(i int) string { return longText(i, 20_000) })
	for _, shards := range []int{1, 4} { // each of four sees only a few
		f, shown := fit(t, sent, fitOptions{shards: shards}), map[string]int{}
		for _, tr := range f.export() {
			shown[valueOf(&tr[0], "k")]++
		}
		found, unknown := f.find(regen.Query{Tags: []values.Tag{{Key: "k", Value: longText(299, 20_000)}}})
		if want := map[string]int{"[tracefold: other string]": 300}; !maps.Equal(shown, want) || len(found) > 0 || len(unknown) == 0 {
			t.Errorf("on %d shards, %d values show; a search finds %d spans, and says %q", shards, len(shown), len(found), unknown)
		}
	}
}

func TestADroppedKeyLeavesNoDigests(t *testing.T) {
	f := model.NewFitter(model.Config{})
	for i, tr := range throughIntake(t, record.NewExpander(nil), 0, 60, func(i int) string { return longText(i, 20_000) }) {
		f.AddTrace([16]byte{byte(i)}, tr)
	}
	file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
	check(t, err)
	file, err = model.Without(file, []string{"k"})
	check(t, err)
	m, err := model.Open(file)
	check(t, err)
	assigned := fitted{m, t}.export()
	if len(assigned) != 60 || slices.ContainsFunc(assigned, func(tr trace) bool {
		return len(tr[0].Attrs) != 1 || valueOf(&tr[0], "tracefold.dropped.1") != "[tracefold: other string]"
	}) {
		t.Errorf("%d spans, some with more than the dropped key's placeholder", len(assigned))
	}
}
