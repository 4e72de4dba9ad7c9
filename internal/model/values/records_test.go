package values_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tracefold/internal/span"
)

// A variable goes as an alias, an integer, a code or the form's last code, by its key, its value and what came before.
func TestEveryWayOfLoggingAValueKeepsIt(t *testing.T) {
	numbers := []int{0, 1, 127, 128, 255, 65535, 65536, -1, 1 << 40}
	sent := repeat(4000, func(rng *rand.Rand, i int) trace {
		// The first service uses up the aliases of two keys, and then the keys that can have any.
		if i < 300 {
			return trace{made(rng, "first", "op", 1, integer("n", 1000+i), str("s", 1000+i), str(fmt.Sprint("key", i), 1))}
		}
		pairs := []*span.Pair{integer("n", numbers[rng.IntN(len(numbers))]), str("s", rng.IntN(2))}
		for key := range 40 {
			pairs = append(pairs, str(fmt.Sprint("late", key), rng.IntN(1+key%3)))
		}
		return trace{made(rng, "second", fmt.Sprint("op", i%3), 1, pairs...)}
	})
	f := fit(t, sent, fitOptions{shards: 1})
	wantExact(t, f, sent, f.export())
}

func TestRareValuesAreCountedAsPlaceholders(t *testing.T) {
	sent := repeat(20000, func(rng *rand.Rand, i int) trace {
		size := rng.IntN(3000)
		if i >= 10000 && i%20 == 0 {
			size = 5000
		}
		return trace{made(rng, "s", "op", 1, integer("body.size", size))}
	})
	r, _, err := fit(t, sent, fitOptions{shards: 3}).Values("s")
	check(t, err)
	counts, exact := r.Counts(0, "body.size")
	if len(counts) != 2 || !exact || counts[0].Spans != 500 || counts[1].Spans != 19500 || !counts[1].Opaque {
		t.Errorf("got %+v; exact is %v", counts, exact)
	}
}
