package regen_test

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

func textAttr(key, value string) span.Attr {
	return span.Attr{Pair: span.NewPair(key, span.TypeString, value)}
}

// Half of the traces were sampled in their second region, at 1 in 1,024.
func TestRegeneratedTracesCanBeSampledAgain(t *testing.T) {
	const sent, threshold = 800, 0xffc << 44
	c := cutter{Rand: rand.New(rand.NewPCG(1, 2))}
	for i := range sent {
		spans := c.chain(tenantOf(0), link{"web" + strconv.Itoa(i%2), span.KindClient}, link{"back", span.KindServer})
		if i%2 == 1 {
			spans[1].Attrs = append(spans[1].Attrs, textAttr(span.DimSampling, "ffc"))
			spans[1].Derive()
		}
		c.add(spans, func(i int) (region, model int) { return i, 0 })
	}
	sources, randomness, kept := c.sources(t), map[span.TraceID]uint64{}, [2]int{}
	for _, region := range []string{"0", "1"} {
		for _, tr := range traces(t, sources, regen.Query{Regions: []string{region}, Clip: true}) {
			td := ptrace.NewTraces()
			regen.OTLP(tr, td)
			s := td.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0)
			before, digits, _ := strings.Cut(s.TraceState().AsRaw(), "rv:")
			r, err := strconv.ParseUint(digits, 16, 56)
			if earlier, ok := randomness[tr.ID]; err != nil || len(digits) != 14 || ok && r != earlier {
				t.Fatalf("a span has the state %q, and the other of its trace the randomness %x", s.TraceState().AsRaw(), earlier)
			}
			switch randomness[tr.ID] = r; {
			case region == "0":
			case before == "ot=":
				kept[0] += int(r >> 55)
			case before != "ot=th:ffc;" || r < threshold || s.Flags()&1 == 0:
				t.Fatalf("a sampled span has the state %q and the flags %x", s.TraceState().AsRaw(), s.Flags())
			default:
				kept[1] += int((r - threshold) >> 45)
			}
		}
	}
	if min(kept[0], kept[1]) < 160 || max(kept[0], kept[1]) > 240 {
		t.Errorf("of 400 plain and 400 sampled traces, a sampler that halves them keeps %v", kept)
	}
}
