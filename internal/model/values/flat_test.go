package values_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tracefold/internal/model"
)

// A flat table knows neither which durations came under which caller, nor the calls that close a cycle.
func TestFlatSpansKeepTheirRowsCounts(t *testing.T) {
	sent := repeat(9000, func(rng *rand.Rand, i int) trace {
		route, miss := i%3, rng.IntN(4) == 0
		t := trace{made(rng, "front", "GET", 500, str("http.route", route))}
		for range 1 + i%2 {
			millis := float64((1 + 20*bit(miss)) * (1 + 5*route))
			t = append(t, made(rng, "back", "get", millis, str("query", 2*route+len(t)), str("miss", miss)))
			t[len(t)-1].Parent = t[len(t)-2].ID
		}
		for range 4 * bit(i%5 > 0) { // which make its shape rare
			t = append(t, made(rng, "front", fmt.Sprint("step ", string(rune('a'+rng.IntN(26)))), 1))
			t[len(t)-1].Parent = t[0].ID
		}
		return t
	})
	f := fit(t, sent, fitOptions{shards: 2, budget: model.Budget{Soft: 30_000, Hard: 30_000}})
	gaveUp := f.gaveUp()
	// The spans of back are in those trees, and call it again only sometimes. That flag excuses none of its values.
	if !slices.Contains(gaveUp["front"], model.GaveUpShapes) || !slices.Equal(gaveUp["back"], []string{model.GaveUpShapes}) {
		t.Fatalf("gave up %q", gaveUp)
	}
	delete(gaveUp, "back")
	wantExactBut(t, gaveUp, sent, f.export(), "front")
}
