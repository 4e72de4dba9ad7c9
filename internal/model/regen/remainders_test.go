package regen_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

func TestABriefValueOfFiveRequestsRegeneratesWhenItOccurred(t *testing.T) {
	testenv.KnownBug(t, "N10+", `over 5 s from when it occurred`)
	checkBriefValue(t, 450, "back")
}

// An order fails if, and only if, it has both the first tenant and the first provider.
func TestACauseThatTakesValuesOfTwoSpansAlwaysFails(t *testing.T) {
	testenv.KnownBug(t, "W215", `orders with the pair did not fail`)
	c := cutter{Rand: rand.New(rand.NewPCG(1, 2))}
	for i := range 600 {
		spans := c.chain(tenantOf(i%3), link{"web", span.KindServer}, link{"web", span.KindInternal})
		spans[1].Attrs = []span.Attr{textAttr("provider", strconv.Itoa(c.IntN(3)))}
		if i%3 == 0 && spans[1].Attrs[0].Value == "0" {
			spans[0].Status, spans[1].Status = span.StatusError, span.StatusError
		}
		c.add(spans, func(int) (region, model int) { return 0, 0 })
	}
	invented := 0
	for _, tr := range traces(t, c.sources(t), regen.Query{}) {
		if top := tr.Spans[0]; top.Attrs[0].Value == "t0" && tr.Spans[1].Attrs[0].Value == "0" && top.Status != span.StatusError {
			invented++
		}
	}
	if invented > 0 {
		t.Errorf("%d orders with the pair did not fail", invented)
	}
}
