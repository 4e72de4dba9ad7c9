package values_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tracefold/internal/span/record"
)

func TestAWindowsFewValuesAreKeptAfterABusyOne(t *testing.T) {
	for name, c := range map[string]struct{ values, spans int }{"60 once": {60, 60}, "100 twice": {100, 200}, "20 often": {20, 400}} {
		x, earlier := record.NewExpander(nil), func(i int) string { return fmt.Sprint("earlier", i) }
		throughIntakeAt(t, x, 59*time.Second, 1000, 3000, earlier)
		user := func(i int) string { return fmt.Sprint("user", i%c.values) }
		sent := throughIntakeAt(t, x, 61*time.Second, 0, c.spans/2, user)
		throughIntakeAt(t, x, 59*time.Second, 3000, 4000, earlier) // stragglers
		sent = append(sent, throughIntakeAt(t, x, 62*time.Second, c.spans/2, c.spans, user)...)
		f, placeholders := fit(t, sent, fitOptions{}), 0
		for _, tr := range f.export() {
			placeholders += bit(lookup(&tr[0], "k").Opaque)
		}
		if placeholders > 0 || len(f.gaveUp()) > 0 {
			t.Errorf("%s: %d values are placeholders, and the flags are %v", name, placeholders, f.gaveUp())
		}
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

func TestTheLateFewOfManyLongValuesAreNotFlagged(t *testing.T) {
	x, payload := record.NewExpander(nil), func(i int) string { return fmt.Sprint(i, strings.Repeat("x", 2000)) }
	throughIntake(t, x, 0, 1000, payload)
	if gaveUp := fit(t, throughIntake(t, x, 1000, 1060, payload), fitOptions{}).gaveUp(); len(gaveUp) > 0 {
		t.Errorf("it gave up %v", gaveUp)
	}
}
