package regen_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

func TestABriefValueRegeneratesWhenItOccurred(t *testing.T) { checkBriefValue(t, 1) }

func TestABriefValueOfSomeRequestsRegeneratesWhenItOccurred(t *testing.T) {
	testenv.KnownBug(t, "N10", `are over 5 s from when it occurred`)
	checkBriefValue(t, 3)
}

// checkBriefValue gives a value to one request in so many, for 20 s.
func checkBriefValue(t *testing.T, oneIn int) {
	f, r := model.NewFitter(model.Config{}), rand.New(rand.NewPCG(1, 2))
	for i := range 6000 {
		at, value := time.Second/20+time.Duration(i)*9990*time.Microsecond, "off"
		if at < 20*time.Second && i%oneIn == 0 {
			value = "on"
		}
		spans := request(r, at, "op", "a", false)
		spans[1].Attrs = append(slices.Clip(spans[1].Attrs), span.Attr{Pair: span.NewPair("fallback", span.TypeString, value)})
		f.AddTrace(span.TraceID{1, byte(i), byte(i >> 8)}, spans)
	}
	all, far := 0, 0
	for _, tr := range traces(t, []regen.Source{seal(t, "r1", f, model.Budget{})}, regen.Query{}) {
		for _, s := range tr.Spans {
			if hasTenant(&s.Span, "on") {
				if all++; time.Unix(0, s.End).Sub(epoch) > 25*time.Second {
					far++
				}
			}
		}
	}
	if all == 0 {
		t.Error("no span has the value")
	} else if far > 0 {
		t.Errorf("%d of the %d spans with the value are over 5 s from when it occurred", far, all)
	}
}

func TestASpanWithValuesThatNeverMetIsFlagged(t *testing.T) {
	f, r, sent := model.NewFitter(model.Config{}), rand.New(rand.NewPCG(1, 2)), map[uint64]bool{}
	for i := range 2000 {
		step := sp("step", span.KindInternal, 2, 1, 1001, 1002)
		for _, key := range []string{"a", "b"} {
			step.Attrs = append(step.Attrs, span.Attr{Pair: span.NewPair(key, span.TypeString, strconv.Itoa(r.IntN(90)))})
		}
		sent[step.Attrs[0].Hash+step.Attrs[1].Hash] = true
		f.AddTrace(span.TraceID{1, byte(i), byte(i >> 8)}, []span.Span{sp("root", span.KindServer, 1, 0, 1000, 1003), step})
	}
	invented := 0
	for _, tr := range traces(t, []regen.Source{seal(t, "r1", f, model.Budget{})}, regen.Query{}) {
		if tr.Spans[0].Unpaired {
			t.Fatal("a span without attributes is flagged")
		}
		if s := tr.Spans[1]; !s.Unpaired && !sent[s.Attrs[0].Hash+s.Attrs[1].Hash] {
			invented++
		}
	}
	if invented > 0 {
		t.Errorf("%d spans pair values that never met, with no flag", invented)
	}
}

func TestManySpansThatAreAloneInTheirRegionKeepTheirTenants(t *testing.T) {
	testenv.Long(t)
	testenv.KnownBug(t, "F34+", `have another tenant than their parent`)
	const n = 4000
	c := cutter{Rand: rand.New(rand.NewPCG(1, 2))}
	for range n {
		spans := c.chain(tenantOf(c.IntN(20)), link{"web", span.KindClient}, link{"back", span.KindServer})
		for key := range 30 {
			spans[1].Attrs = append(spans[1].Attrs, span.Attr{Pair: span.NewPair("x"+strconv.Itoa(key), span.TypeString, strconv.Itoa(c.IntN(2)))})
		}
		c.add(spans, func(i int) (region, model int) { return i, 0 })
	}
	requireWhole(t, traces(t, c.sources(t), regen.Query{}), n, 2)
}
