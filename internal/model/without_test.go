package model_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/span/pspan"
	"tracefold/internal/tools/workload"
)

// census counts a model's regenerated spans by operation, duration and each value, and its profiles' samples by version.
func census(t *testing.T, file []byte) map[[2]string]uint64 {
	t.Helper()
	return censusHiding(t, file, nil)
}

func censusHiding(t *testing.T, file []byte, dropped span.Dropped) map[[2]string]uint64 {
	t.Helper()
	counts := map[[2]string]uint64{}
	m, err := model.OpenAt(int64(len(file)), func(offset, n int64) ([]byte, error) { return file[offset:][:n:n], nil })
	if err == nil {
		m.Hide(dropped, time.Time{})
		err = regen.Traces(t.Context(), []regen.Source{{Model: m}}, regen.Query{}, func(tr *regen.Trace) error {
			for _, s := range tr.Spans {
				counts[[2]string{"spans", fmt.Sprint(s.Op.Hash, s.Status, s.Parent == 0)}]++
				for _, a := range s.Attrs {
					counts[[2]string{a.Key, s.Op.Name + " " + values.Text(a.Pair)}]++
				}
				for _, p := range s.Resource.Attrs {
					counts[[2]string{p.Key, s.Op.Name + " " + values.Text(p)}]++
				}
			}
			return nil
		})
	}
	if err == nil {
		err = m.Profiles("", func(_ string, _ time.Time, s *stacks.Series) {
			counts[[2]string{"service.version", s.Version}] += s.Samples
			counts[[2]string{"samples"}] += s.Samples
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return counts
}

func TestAModelWithoutSomeKeysKeepsAllElse(t *testing.T) {
	parts, _ := shards(model.Config{}, small(workload.Fleet), 2)
	f := model.NewFitter(model.Config{})
	profile, err := stacks.ParseFolded([]byte("main;work 3"), stacks.Meta{Labels: map[string]string{"service_name": "cart", "version": "1.2"}})
	if err != nil || f.AddProfile(profile.Body, trafficTo.UnixNano()) != nil {
		t.Fatal(err)
	}
	_, file := finish(t, model.Config{}, model.Budget{}, append(parts, f.Seal())...)
	keys := []string{"tenant.id", "k8s.pod.name", "service.version"}
	without, err := model.Without(file, keys)
	if err != nil {
		t.Fatal(err)
	}
	want, got := census(t, file), census(t, without)
	for _, key := range keys {
		had := false
		maps.DeleteFunc(want, func(k [2]string, _ uint64) bool { had = had || k[0] == key; return k[0] == key })
		if !had {
			t.Errorf("the workload lacks %s", key)
		}
	}
	maps.DeleteFunc(got, func(k [2]string, _ uint64) bool {
		return strings.HasPrefix(k[0], "tracefold.dropped.") || strings.Contains(k[1], "[tracefold: dropped")
	})
	if !maps.Equal(got, want) {
		t.Errorf("%d counts differ from the %d of the other keys", len(got), len(want))
	}
	if m, _ := model.Open(without); sharedBytes(t, m) > 200 {
		t.Error("the model still has hashes of values")
	}
	// http.route is also a dimension, which the path feeds.
	if same, err := model.Without(file, []string{"secret", "url.path"}); same != nil || err != nil {
		t.Errorf("a model that lacks the keys was changed; error: %v", err)
	}
	if without, err = model.Without(file, []string{"version"}); without == nil || census(t, without)[[2]string{"service.version", "1.2"}] > 0 {
		t.Errorf("a profile keeps its dropped label; error: %v", err)
	}
}

func TestAModelThatGaveUpItsAttributesLosesWhatAKeyMayHaveFed(t *testing.T) {
	parts, _ := shards(model.Config{}, small(workload.Fleet), 2)
	_, file := finish(t, model.Config{}, model.Budget{Soft: 1000, Hard: 1 << 30, Room: 1000}, parts...)
	if without, err := model.Without(file, []string{"url.path"}); without == nil || err != nil {
		t.Errorf("the routes stay, which paths may have given; error: %v", err)
	}
}

// X1209: nothing says which attribute gave a counted span its route.
func TestSpansThatWereOnlyCountedLoseWhatAKeyMayHaveFed(t *testing.T) {
	f := model.NewFitter(model.Config{})
	f.CountTrace(traceID(1), callWith("clinic", "GET", "http.route", "/patients/a-person"))
	m, file := finish(t, model.Config{}, model.Budget{}, f.Seal())
	if may, err := m.MayHave("url.path"); !may || err != nil {
		t.Errorf("the model says that it owes nothing to a path; error: %v", err)
	}
	without, err := model.Without(file, []string{"url.path"})
	if without == nil || err != nil {
		t.Fatalf("the model is unchanged; error: %v", err)
	}
	if m, err = model.Open(without); err == nil {
		err = m.Sums(func(s model.Sum) {
			if row := describe(s.Row); strings.Contains(row, "a-person") {
				t.Errorf("it still has %s", row)
			}
		})
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestModelsOfVersions3And4LoseAKeyToo(t *testing.T) {
	for _, release := range []string{"2416ff7", "732badbd"} {
		t.Run(release, func(t *testing.T) { dropTenant(t, "../../test/testdata/frozen-"+release+"/file.model") })
	}
}

func dropTenant(t *testing.T, path string) {
	file, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	without, err := model.Without(file, []string{"tenant.id"})
	if err != nil {
		t.Fatal(err)
	}
	want, got := census(t, file), census(t, without)
	maps.DeleteFunc(want, func(k [2]string, _ uint64) bool { return k[0] == "tenant.id" })
	maps.DeleteFunc(got, func(k [2]string, _ uint64) bool { return k[0] == "tracefold.dropped.1" })
	if !maps.Equal(got, want) {
		t.Errorf("%d counts differ from the %d of the other keys", len(got), len(want))
	}
}

// tally counts a model's values as they are stored, and its profiles' samples by version.
func tally(t *testing.T, file []byte) map[[2]string]float64 {
	t.Helper()
	counts, services := map[[2]string]float64{}, map[string]bool{}
	m, err := model.Open(file)
	if err == nil {
		err = errors.Join(m.DecodeDetails(), m.Sums(func(s model.Sum) { services[s.Op.Service] = true }))
	}
	if err != nil {
		t.Fatal(err)
	}
	for service := range services {
		r, _, err := m.Values(service)
		if err != nil {
			t.Fatal(err)
		}
		r.Tally(func(row int, status span.Status, p *span.Pair, _ bool, spans float64) {
			if p != nil {
				counts[[2]string{p.Key, fmt.Sprint(service, row, status, values.Text(p))}] += spans
			}
		})
	}
	if err := m.Profiles("", func(_ string, _ time.Time, s *stacks.Series) {
		if counts[[2]string{"samples"}] += float64(s.Samples); s.Version != "" {
			counts[[2]string{"service.version", s.Version}] += float64(s.Samples)
		}
	}); err != nil {
		t.Fatal(err)
	}
	return counts
}

// Such a model's values are assigned by chance, so the regenerated ones cannot be compared.
func TestAModelOfVersion2LosesAKeyToo(t *testing.T) {
	file, err := os.ReadFile("../../test/testdata/frozen/file.model")
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{"tenant.id", "enduser.id", "http.response.status_code", "k8s.pod.name", "service.version"} {
		without, err := model.Without(file, []string{key})
		if without == nil || err != nil {
			t.Fatalf("%s stays; error: %v", key, err)
		}
		want, got := tally(t, file), tally(t, without)
		maps.DeleteFunc(want, func(k [2]string, _ float64) bool { return k[0] == key })
		maps.DeleteFunc(got, func(k [2]string, _ float64) bool {
			return k[0] == "tracefold.dropped.1" || k[1] == "[tracefold: dropped]"
		})
		if !maps.Equal(got, want) {
			t.Errorf("without %s, %d counts differ from the %d of the other keys", key, len(got), len(want))
		}
		after := census(t, without)
		for k, n := range census(t, file) {
			if k[0] == "spans" && after[k] != n {
				t.Errorf("without %s, %d spans are regenerated in place of %d", key, after[k], n)
			}
		}
	}
}

// The threshold of a trace state is a dimension, and no attribute.
func TestAModelLosesADroppedSamplingThreshold(t *testing.T) {
	td := ptrace.NewTraces()
	s := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	s.TraceState().FromRaw("ot=th:abc")
	row, _ := pspan.Row(span.NewOp("shop", "GET", span.KindServer), td.ResourceSpans().At(0).Resource(), s, nil)
	f := model.NewFitter(model.Config{})
	f.AddTrace(span.TraceID{1}, []span.Span{{ID: 1, Start: trafficFrom.UnixNano(), End: trafficFrom.UnixNano() + 1e6, Op: row.Op, Row: row, Resource: span.NewResource(nil)}})
	_, file := finish(t, model.Config{}, model.Budget{}, f.Seal())
	without, err := model.Without(file, []string{span.DimSampling})
	if without == nil || err != nil {
		t.Fatalf("the threshold stays; error: %v", err)
	}
	m, err := model.Open(without)
	if err == nil {
		err = m.Sums(func(s model.Sum) {
			if strings.Contains(s.Row.Value(span.DimSampling), "abc") || s.Row.Weight() != 1 {
				t.Errorf("a row has %q", s.Row.Value(span.DimSampling))
			}
		})
	}
	if err != nil {
		t.Fatal(err)
	}
}
