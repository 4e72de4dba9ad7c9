package values_test

import (
	"math/rand/v2"
	"testing"

	"tracefold/internal/span"
)

func TestOnlyAValuesOwnDigestIsCountedWithIt(t *testing.T) {
	kept := str("tenant", "acme")
	for name, c := range map[string]struct {
		digest uint64
		want   uint64
	}{
		"its own":                         {span.Digest(kept.Hash), 200},
		"another with its top 48 bits":    {span.Digest(kept.Hash ^ 1), 100},
		"its own in a frame of version 2": {span.ShortDigest(kept.Hash), 200},
	} {
		r, _, err := fit(t, repeat(200, func(rng *rand.Rand, i int) trace {
			s := made(rng, "s", "op", 1, kept)
			if i >= 100 {
				s.Attrs = []span.Attr{{Pair: span.NewOpaquePair("tenant", span.TypeString), Digest: c.digest}}
			}
			return trace{s}
		}), fitOptions{}).Values("s")
		check(t, err)
		if counts, _ := r.Counts(0, "tenant"); counts[0].Hash != kept.Hash || counts[0].Spans != c.want {
			t.Errorf("%s: the value has %d spans, want %d", name, counts[0].Spans, c.want)
		}
	}
}
