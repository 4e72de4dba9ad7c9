package regen_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

func TestABriefValueRegeneratesWhenItOccurred(t *testing.T) {
	testenv.KnownBug(t, "N10", `are over 5 s from when it occurred`)
	f, r := model.NewFitter(model.Config{}), rand.New(rand.NewPCG(1, 2))
	for i := range 6000 {
		at, value := time.Second/20+time.Duration(i)*9990*time.Microsecond, "off"
		if at < 20*time.Second {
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
