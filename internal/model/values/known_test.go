package values_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
)

func TestSixtyValuesAreKeptOrFlagged(t *testing.T) {
	testenv.KnownBug(t, "G10")
	x := record.NewExpander(nil)
	throughIntake(t, x, 1000, 3000, func(i int) string { return fmt.Sprint("earlier", i) }) // of another window
	f := fit(t, throughIntake(t, x, 0, 60, func(i int) string { return fmt.Sprint("user", i) }), fitOptions{})
	placeholders := 0
	for _, tr := range f.export() {
		for _, a := range tr[0].Attrs {
			placeholders += bit(a.Opaque)
		}
	}
	if placeholders > 0 && len(f.gaveUp()) == 0 {
		t.Errorf("%d of 60 values are placeholders, with no flag", placeholders)
	}
}

func TestSpansThatFoundNoRoomGetNoValuesOfOthers(t *testing.T) {
	const n = 60_000
	sent := repeat(n, func(rng *rand.Rand, i int) trace {
		s := made(rng, "shop", "GET /", 5, str("tenant", []string{"early", "late"}[2*i/n]))
		for key := range 10 {
			s.Attrs = append(s.Attrs, made(rng, "", "", 0, str(fmt.Sprint("id", key), rng.Uint64())).Attrs...)
		}
		return trace{s}
	})
	early := 0
	for _, tr := range fit(t, sent, fitOptions{memory: 8 << 20}).export() {
		early += bit(valueOf(&tr[0], "tenant") == "early")
	}
	if early > n/2 {
		t.Errorf("%d spans had the tenant, and %d are dealt it", n/2, early)
	}
}
