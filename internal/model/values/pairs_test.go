package values_test

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

// together is two values that one span of an operation has, itself or through its resource.
type together struct {
	service, operation string
	a, b               values.Tag
}

func countTogether(traces []trace) map[together]int {
	counts := map[together]int{}
	for _, tr := range traces {
		for _, s := range tr {
			pairs := slices.Concat(s.Resource.Attrs, s.Row.Dimensions)
			for _, a := range s.Attrs {
				pairs = append(pairs, a.Pair)
			}
			var tags []values.Tag
			for _, p := range pairs {
				if !p.Opaque && p.Type != span.TypeOther && p.Value != "" {
					key, value := span.AsDimension(p.Key, values.Text(p)) // a search takes its old and new names for one
					tags = append(tags, values.Tag{Key: key, Value: value})
				}
			}
			slices.SortFunc(tags, compareTags)
			tags = slices.Compact(tags)
			for i, b := range tags {
				for _, a := range tags[:i] {
					counts[together{s.Op.Service, s.Op.Name, a, b}]++
				}
			}
		}
	}
	return counts
}

func compareTags(a, b values.Tag) int {
	return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Value, b.Value))
}

// A model counts some keys apart, so a regenerated span may show two values that no real span had together.
// A search for those two must not return it. For two that did come together, it finds some spans or says that it cannot know.
func TestNoSearchVouchesForValuesThatNeverCameTogether(t *testing.T) {
	testenv.Long(t)
	_, sent := generate(workload.Config{Seed: 7, SpansPerSecond: 300, Services: 30})
	truth, whole := countTogether(sent), fit(t, sent, fitOptions{shards: 2})
	size := int64(0)
	for _, n := range whole.Summary().Bytes {
		size += int64(n)
	}
	for name, f := range map[string]fitted{
		"whole":                 whole,
		"coarsened":             fit(t, sent, fitOptions{shards: 2, budget: model.Budget{Hard: size / 2}}),
		"counted flat":          fit(t, sent, fitOptions{shards: 2, budget: model.Budget{Hard: size / 3}}),
		"without shared values": fit(t, sent, fitOptions{shards: 2, budget: model.Budget{NoShared: true}}),
	} {
		if flat, _ := f.Flat(); name == "counted flat" && len(flat.Cells) == 0 {
			t.Fatal("no span is counted flat")
		}
		shown := countTogether(f.export())
		var invented, happened []together
		for _, p := range slices.SortedFunc(maps.Keys(shown), func(x, y together) int {
			return cmp.Or(cmp.Compare(x.service, y.service), cmp.Compare(x.operation, y.operation), compareTags(x.a, y.a), compareTags(x.b, y.b))
		}) {
			if truth[p] == 0 {
				invented = append(invented, p)
			} else {
				happened = append(happened, p)
			}
		}
		const searches = 300
		if len(invented) < searches {
			t.Fatalf("%s: only %d pairs are new, so this tests little", name, len(invented))
		}
		search := func(p together) ([]trace, []string) {
			return f.find(regen.Query{Service: p.service, Operation: p.operation, Tags: []values.Tag{p.a, p.b}, Limit: 1})
		}
		found := 0
		for i := range searches {
			p := invented[i*len(invented)/searches]
			if traces, _ := search(p); len(traces) > 0 {
				t.Fatalf("%s: a search vouches for %+v", name, p)
			}
			p = happened[i*len(happened)/searches]
			traces, unknown := search(p)
			if found += len(traces); len(traces)+len(unknown) == 0 {
				t.Fatalf("%s: a search denies %+v", name, p)
			}
		}
		if found == 0 {
			t.Errorf("%s: no search found anything", name)
		}
	}
}
