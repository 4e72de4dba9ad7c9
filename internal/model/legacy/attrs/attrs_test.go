package attrs_test

import (
	"maps"
	"os"
	"slices"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

func frozen(t *testing.T) []regen.Source {
	file, err := os.ReadFile("../../../../test/testdata/frozen/file.model")
	if err != nil {
		t.Fatal(err)
	}
	m, err := model.Open(file)
	if err != nil {
		t.Fatal(err)
	}
	return []regen.Source{{Model: m}}
}

func each(t *testing.T, sources []regen.Source, q regen.Query, fn func(*regen.Trace, *regen.Span)) {
	t.Helper()
	if err := regen.Traces(t.Context(), sources, q, func(trace *regen.Trace) error {
		for i := range trace.Spans {
			fn(trace, &trace.Spans[i])
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
}

// A value that the model has for an operation alone is shown as often as it was counted. One from a shared subset
// is shown only if the operation must have had it, which takes a value that fills much of that subset.
func TestAnOldModelShowsTheValuesThatItVouchesFor(t *testing.T) {
	type of struct {
		operation uint64
		key       string
	}
	sources, shown, services := frozen(t), map[of]map[uint64]uint64{}, map[string]bool{}
	each(t, sources, regen.Query{}, func(_ *regen.Trace, s *regen.Span) {
		services[s.Op.Service] = true
		for _, a := range s.Attrs {
			at := of{s.Op.Hash, a.Key}
			if shown[at] == nil {
				shown[at] = map[uint64]uint64{}
			}
			shown[at][a.Hash]++
		}
	})
	var whole, withheld int
	for service := range services {
		r, rows, err := sources[0].Model.Values(service)
		if err != nil {
			t.Fatal(err)
		}
		for i, row := range rows {
			for _, key := range r.Keys() {
				got := shown[of{row.Op.Hash, key}]
				counts, exact := r.Counts(i, key)
				want := map[uint64]uint64{}
				for _, c := range counts {
					want[c.Hash] += c.Spans
				}
				switch {
				case got == nil: // a key of the resource
				case exact:
					if whole++; !maps.Equal(got, want) {
						t.Errorf("%s of %s: shown %v, and counted %v", key, row.Op.Name, got, want)
					}
				case got[span.NewOpaquePair(key, span.TypeString).Hash] > 0:
					withheld++
				}
			}
		}
	}
	if t.Logf("%d keys of operations are whole, and %d have placeholders", whole, withheld); whole == 0 || withheld == 0 {
		t.Error("want some of each")
	}
}

func TestAnOldModelSaysThatItsCountsArePooled(t *testing.T) {
	const service, key = "trailer-reports", "client.platform"
	sources, web := frozen(t), values.Tag{Key: key, Value: "web"}
	r, rows, err := sources[0].Model.Values(service)
	if err != nil || !slices.Contains(r.Keys(), key) {
		t.Fatal(err)
	}
	var pooled string
	for i, row := range rows {
		if counts, exact := r.Counts(i, key); !exact && slices.ContainsFunc(counts, func(c values.Count) bool { return web.Matches(c.Pair) }) {
			pooled = row.Op.Name
		}
	}
	for _, operation := range []string{"", pooled} {
		var unknown string
		found := false
		q := regen.Query{Service: service, Operation: operation, Tags: []values.Tag{web}, Limit: 5, Unknown: func(reason string) { unknown = reason }}
		each(t, sources, q, func(_ *regen.Trace, s *regen.Span) {
			found = found || slices.ContainsFunc(s.Attrs, func(a span.Attr) bool { return web.Matches(a.Pair) })
		})
		if pooled == "" || found || unknown != regen.UnknownOld {
			t.Errorf("operation %q: found is %v, and it does not know %q", operation, found, unknown)
		}
	}
}
