package model_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/span/cost"
	"tracefold/internal/tools/workload"
)

func costsOf(t testing.TB, m *model.Model, choice cost.Choice) cost.List {
	t.Helper()
	list, err := m.Costs(t.Context(), choice)
	if err != nil {
		t.Fatal(err)
	}
	return list
}

func TestTheServicesBytesAddUpToTheModels(t *testing.T) {
	parts, _ := shards(model.Config{}, small(workload.Keys), 2)
	_, whole := finish(t, model.Config{}, model.Budget{}, parts...)
	for _, budget := range []model.Budget{{}, {Soft: int64(len(whole) / 16), Hard: int64(len(whole) / 8)}} {
		m, file := finish(t, model.Config{}, budget, parts...)
		all, sections := costsOf(t, m, cost.Choice{Limit: 1 << 20}), m.Summary().Bytes
		var sum, trees int64
		for _, s := range all.Services {
			if sum, trees = sum+s.Bytes, trees+s.Parts.Trees; s.Parts.Sum() != s.Bytes || min(s.Parts.Names, s.Parts.Trees, s.Parts.Attributes) < 0 {
				t.Errorf("%s has %d bytes, in the parts %+v", s.Name, s.Bytes, s.Parts)
			}
		}
		if sum != int64(len(file)) || all.Bytes != sum || all.OtherBytes != 0 {
			t.Errorf("the services have %d bytes and the list says %d, of a file of %d", sum, all.Bytes, len(file))
		}
		if want := sections["paths"] + sections["trees"] + sections["links"] + sections["flat"]; trees != int64(want) {
			t.Errorf("the services' trees have %d bytes, and the model's %d", trees, want)
		}
		third := all.Services[2]
		if one := costsOf(t, m, cost.Choice{Service: third.Name, Limit: 1}); one.Services[0].Bytes != third.Bytes || one.OtherBytes != sum-third.Bytes {
			t.Errorf("%s has %d bytes among all, and by itself %+v", third.Name, third.Bytes, one)
		}
	}
}

func TestAServiceWithRunawayKeysCostsMost(t *testing.T) {
	parts, _ := fitShards(model.Config{}, workload.Config{Seed: 7, Variant: workload.Keys, Services: 200, SpansPerSecond: 8000}, 2)
	m, _ := finish(t, model.Config{}, model.Budget{}, parts...)
	first := costsOf(t, m, cost.Choice{Limit: 1}).Services[0]
	if first.Name != "runaway-keys" || first.Keys[0].Name != "kestrelway.custom.*" || first.Keys[0].Bytes < first.Bytes*3/4 || first.Keys[0].Bytes > first.Parts.Attributes {
		t.Errorf("the first is %+v, with %+v", first, first.Parts)
	}
}

func TestAServiceThatWasCutBackIsStillFirst(t *testing.T) {
	parts, _ := shards(model.Config{}, small(workload.Keys), 2)
	_, whole := finish(t, model.Config{}, model.Budget{}, parts...)
	m, _ := finish(t, model.Config{}, model.Budget{Soft: int64(len(whole) / 2), Hard: int64(len(whole) * 2 / 3)}, parts...)
	list := costsOf(t, m, cost.Choice{Limit: 2})
	if first := list.Services[0]; first.Name != "runaway-keys" || len(first.GaveUp) == 0 || first.Bytes >= list.Services[1].Bytes {
		t.Errorf("the list is %+v, and the flags are %v", list, flagged(m))
	}
}

// The services that start most trees take more bytes in all than these.
func TestAServiceThatRunsAwayIsFirstInItsPart(t *testing.T) {
	for variant, part := range map[workload.Variant]string{workload.Keys: "attributes", workload.Names: "names"} {
		parts, _ := shards(model.Config{}, small(variant), 2)
		m, _ := finish(t, model.Config{}, model.Budget{}, parts...)
		if first := costsOf(t, m, cost.Choice{Limit: 1, Part: part}).Services[0]; first.Name != "runaway-"+string(variant) {
			t.Errorf("with runaway %s the first by %s is %+v", variant, part, first)
		}
	}
}

func TestTheCostsNameNoDroppedKey(t *testing.T) {
	parts, _ := shards(model.Config{}, small(workload.Reference), 2)
	m, file := finish(t, model.Config{}, model.Budget{}, parts...)
	before := costsOf(t, m, cost.Choice{Limit: 1})
	key := before.Services[0].Keys[0].Name
	hiding, _ := model.Open(file)
	hiding.Hide(span.Dropped{key: time.Time{}}, epoch)
	after := costsOf(t, hiding, cost.Choice{Limit: 100})
	if after.Bytes != before.Bytes || after.Services[0].Bytes != before.Services[0].Bytes {
		t.Errorf("without %s the model and its first service have %d and %d bytes", key, after.Bytes, after.Services[0].Bytes)
	}
	for _, s := range after.Services {
		if slices.ContainsFunc(s.Keys, func(k cost.Key) bool { return k.Name == key }) {
			t.Errorf("%s still has the key %s", s.Name, key)
		}
	}
}

func TestTheCostsNameNoDroppedKeyThatTheModelSpellsDifferently(t *testing.T) {
	long := "secret" + strings.Repeat("z", 2*span.MaxKeyBytes)
	for sent, stored := range map[string]string{"secret": span.ScopePrefix + "secret", long: span.Shorten(long, span.KeyLimit(long))} {
		f := model.NewFitter(model.Config{})
		trace := call("orders", "GET /")
		trace[1].Attrs = []span.Attr{{Pair: span.NewPair(stored, span.TypeString, "ann")}}
		f.AddTrace(traceID(1), trace)
		m, file := finish(t, model.Config{}, model.Budget{}, f.Seal())
		hiding, _ := model.Open(file)
		hiding.Hide(span.Dropped{sent: time.Time{}}, epoch)
		choice := cost.Choice{Service: "orders", Limit: 1}
		before, after := fmt.Sprint(costsOf(t, m, choice).Services[0].Keys), fmt.Sprint(costsOf(t, hiding, choice).Services[0].Keys)
		if !strings.Contains(before, "secret") || strings.Contains(after, "secret") {
			t.Errorf("the keys are %s, and after the drop %s", before, after)
		}
	}
}
