package regen_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// An order fails just if tenant 0, which only its caller names, meets provider 0, which only a span in its callee names.
func TestATraceThatMayPairValuesOfTwoSpansIsMarked(t *testing.T) {
	for calleesRegion := range 2 {
		c := cutter{Rand: rand.New(rand.NewPCG(1, 2))}
		for range 600 {
			tenant, provider := c.IntN(3), c.IntN(3)
			spans := c.chain(tenantOf(tenant), link{"web", span.KindClient}, link{"pay", span.KindServer}, link{"pay", span.KindInternal})
			spans[1].Attrs, spans[2].Attrs = nil, []span.Attr{textAttr("provider", strconv.Itoa(provider))}
			for i := range spans {
				if tenant == 0 && provider == 0 {
					spans[i].Status = span.StatusError
				}
			}
			c.add(spans, func(i int) (region, model int) { return min(i, calleesRegion), 0 })
			c.add(c.chain(tenantOf(tenant), link{"cron", span.KindClient}, link{"mail", span.KindServer}), func(i int) (region, model int) { return i * calleesRegion, 0 })
		}
		var invented, unmarked, needless int
		for _, tr := range traces(t, c.sources(t), regen.Query{}) {
			caller, callee := tr.Spans[0], tr.Spans[1]
			switch {
			case caller.Op.Service == "cron":
				if caller.Attrs[0].Value == callee.Attrs[0].Value && (tr.Unpaired || caller.Unpaired || callee.Unpaired) {
					needless++
				}
			case caller.Attrs[0].Value == "t0" && tr.Spans[2].Attrs[0].Value == "0" && caller.Status != span.StatusError:
				if invented++; !tr.Unpaired || calleesRegion == 1 && (!caller.Unpaired || !callee.Unpaired) {
					unmarked++
				}
			}
		}
		if unmarked > 0 || needless > 0 {
			t.Errorf("callees in region %d: %d of %d invented orders have no mark, and %d traces with one value have one", calleesRegion, unmarked, invented, needless)
		}
		t.Log(invented, "orders with the pair did not fail")
	}
}
