package values_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"tracefold/internal/model/values"
)

// order returns a gateway's request and its call to orders, which agree on the tenant. Only the second has a carrier.
// The orders for which slow is true take eight times as long, and so do their requests.
func order(rng *rand.Rand, second int, slow func(tenant, carrier int) bool) trace {
	tenant, carrier := min(rng.IntN(20), rng.IntN(20)), rng.IntN(4)
	inner := made(rng, "orders", "place", 10+70*float64(bit(slow(tenant, carrier))), str("tenant", tenant), str("carrier", carrier))
	inner.Start, inner.End = inner.Start+int64(second)*int64(time.Second), inner.End+int64(second)*int64(time.Second)
	outer := made(rng, "gateway", "POST", 1, str("tenant", tenant))
	outer.Start, outer.End, inner.Parent = inner.Start-outer.Duration(), inner.End+outer.Duration(), outer.ID
	return trace{outer, inner}
}

// In an incident the tenant is counted together with a value that is a cause, by band of duration and by period.
func TestNoTraceMixesTenantsInAnIncident(t *testing.T) {
	for name, slow := range map[string]func(second, tenant, carrier int) bool{
		"one carrier":               func(_, _, carrier int) bool { return carrier == 1 },
		"one tenant's carrier":      func(_, tenant, carrier int) bool { return tenant == 0 && carrier == 1 },
		"two tenants' two carriers": func(_, tenant, carrier int) bool { return tenant < 2 && carrier < 2 },
		"a carrier for 20 s":        func(second, _, carrier int) bool { return second > 35 && carrier == 1 },
	} {
		for _, timed := range []int64{0, 500, -1} {
			t.Run(fmt.Sprint(name, "/", timed), func(t *testing.T) {
				const n = 3000
				sent := repeat(n, func(rng *rand.Rand, i int) trace {
					second := 1 + 56*i/n
					return order(rng, second, func(tenant, carrier int) bool { return slow(second, tenant, carrier) })
				})
				f := fit(t, sent, fitOptions{shards: 3, timed: timed})
				assigned, mixed := f.export(), 0
				wantExact(t, f, sent, assigned)
				for _, tr := range assigned {
					mixed += bit(valueOf(&tr[0], "tenant") != valueOf(&tr[1], "tenant"))
				}
				if mixed > 0 {
					t.Errorf("%d of %d traces have two tenants", mixed, n)
				}
			})
		}
	}
}

func TestASlowCarrierKeepsItsDurationsBesideTenants(t *testing.T) {
	sent := repeat(3000, func(rng *rand.Rand, _ int) trace {
		return order(rng, 1, func(_, carrier int) bool { return carrier == 1 })
	})
	f := fit(t, sent, fitOptions{shards: 3})
	read, _, err := f.Values("orders")
	check(t, err)
	byBand := func(traces []trace) map[int]int {
		counts := map[int]int{}
		for _, tr := range traces {
			counts[read.(*values.Table).Band(0, tr[1].Duration())] += bit(valueOf(&tr[1], "carrier") == "1")
		}
		return counts
	}
	if want, got := byBand(sent), byBand(f.export()); len(want) < 4 || !maps.Equal(got, want) {
		t.Errorf("its spans by band of duration are %v, want %v", got, want)
	}
}
