package model_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

// sharedBytes returns what a model's shared values take.
func sharedBytes(t *testing.T, m *model.Model) int64 {
	t.Helper()
	usage, err := m.Usage()
	if err != nil {
		t.Fatal(err)
	}
	var bytes float64
	for column, n := range usage {
		if strings.HasPrefix(column, "shared/") {
			bytes += n
		}
	}
	return int64(bytes)
}

func TestSharedValuesTakeOnlyTheRoomThatIsLeft(t *testing.T) {
	parts, sent := shards(model.Config{}, small(workload.Reference), 2)
	whole, full := finish(t, model.Config{}, model.Budget{}, parts...)
	sharing := sharedBytes(t, whole)
	hard := int64(len(full)) - sharing/4
	m, file := finish(t, model.Config{}, model.Budget{Hard: hard}, parts...)
	checkFlags(t, m, sent)
	if kept := sharedBytes(t, m); int64(len(file)) > hard || kept == 0 || kept >= sharing {
		t.Errorf("%d bytes for a budget of %d, with %d of %d bytes of shared values", len(file), hard, kept, sharing)
	}
	checkOnlySharedAreLost(t, m)
}

// checkOnlySharedAreLost fails unless some service is flagged for its shared values, and neither a service nor a count for anything else.
func checkOnlySharedAreLost(t *testing.T, m *model.Model) {
	t.Helper()
	flags := flagged(m)
	if len(flags) == 0 {
		t.Error("no service is flagged")
	}
	for service, gaveUp := range flags {
		if !slices.Equal(gaveUp, []string{model.GaveUpShared}) {
			t.Errorf("%s gave up %q", service, gaveUp)
		}
	}
	for k, s := range sums(t, m) {
		if s.Coarsened || s.CallsCoarsened {
			t.Fatalf("the counts of %v are flagged", k)
		}
	}
}

// fitTenants fits traces that each have one tenant on all spans. Of ten, one starts at "small" and one at "lone", which calls nothing.
// The others start at "large". Each of their spans has one of many pods and much baggage, which makes their shared values large.
func fitTenants(f *model.Fitter) [model.Ranges][]byte {
	r := rand.New(rand.NewPCG(1, 2))
	for i := range 5000 {
		services := map[int][]string{0: {"small", "back"}, 1: {"lone"}}[i%10]
		if services == nil {
			services = []string{"large", "large", "large", "back"}
		}
		tenant, spans := span.NewPair("tenant", span.TypeString, fmt.Sprint(r.IntN(40))), []span.Span(nil)
		for depth, service := range services {
			pod := span.NewPair("pod", span.TypeString, fmt.Sprint(r.IntN(2000)))
			s := span.Span{ID: uint64(depth + 1), Parent: uint64(depth), Start: epoch.UnixNano(), End: epoch.UnixNano() + 1e8>>depth + r.Int64N(1e6),
				Op: span.NewOp(service, fmt.Sprint("op", r.IntN(4)), span.KindServer), Attrs: []span.Attr{{Pair: tenant}}, Resource: noResource}
			if service == "large" {
				s.Resource = span.NewResource([]*span.Pair{pod})
			}
			for key := 0; service == "large" && key < 30; key++ {
				s.Attrs = append(s.Attrs, span.Attr{Pair: span.NewPair(fmt.Sprint("baggage", key), span.TypeString, fmt.Sprint((i*(key+3)+i/7)%41))})
			}
			s.Derive()
			spans = append(spans, s)
		}
		f.AddTrace(traceID(i), spans)
	}
	return f.Seal()
}

func TestATraceThatLostItsSharedValuesIsFlagged(t *testing.T) {
	cfg := model.Config{TimedSpans: -1}
	whole, full := finish(t, cfg, model.Budget{}, fitTenants(model.NewFitter(cfg)))
	if flags := flagged(whole); len(flags) > 0 {
		t.Fatalf("with room for all, flagged %v", flags)
	}
	for name, c := range map[string]struct {
		file    func() []byte
		flagged []string
	}{
		"the link is short": {func() []byte {
			_, file := finish(t, cfg, model.Budget{Hard: int64(len(full)) - sharedBytes(t, whole)/4}, fitTenants(model.NewFitter(cfg)))
			return file
		}, []string{"large"}},
		"one service fills the shard's room for them": {func() []byte {
			small := cfg
			small.MemoryBytes = 3 << 19
			_, file := finish(t, cfg, model.Budget{}, fitTenants(model.NewFitter(small)))
			return file
		}, []string{"large"}},
		"a key is dropped": {func() []byte {
			file, err := model.Without(full, []string{"pod"})
			if err != nil {
				t.Fatal(err)
			}
			return file
		}, []string{"large", "small"}},
	} {
		t.Run(name, func(t *testing.T) {
			m, err := model.Open(c.file())
			if err != nil {
				t.Fatal(err)
			}
			checkOnlySharedAreLost(t, m)
			if got := slices.Sorted(maps.Keys(flagged(m))); !slices.Equal(got, c.flagged) {
				t.Errorf("flagged %q, want %q", got, c.flagged)
			}
			var unmarked, mixed int
			for _, tr := range regenerated(t, m) {
				if !isMarked(tr) {
					unmarked++
					if slices.ContainsFunc(tr.Spans, func(s regen.Span) bool { return s.Attrs[0].Hash != tr.Spans[0].Attrs[0].Hash }) {
						mixed++
					}
				}
			}
			if unmarked < 500 || mixed > unmarked/100 {
				t.Errorf("%d of the %d traces without a flag mix tenants", mixed, unmarked)
			}
		})
	}
}

func TestANodeThatIsShortOfMemoryFlagsTheSharedValuesThatItLeavesOut(t *testing.T) {
	f := model.NewFitter(model.Config{})
	f.Allow(-1)
	m, _ := finish(t, model.Config{}, model.Budget{}, fitTenants(f))
	for service, want := range map[string]bool{"large": true, "small": true, "lone": false, "back": false} {
		if gaveUp := flagged(m)[service]; slices.Contains(gaveUp, model.GaveUpShared) != want {
			t.Errorf("%s gave up %q", service, gaveUp)
		}
	}
}
