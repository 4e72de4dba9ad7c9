package values_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tracefold/internal/model/text"
	"tracefold/internal/model/values"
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

// Records are read a word at a time, near the ends of chunks and of segments too. The small allowance has some passed over.
func TestDamagedRecordsAreRefusedOrCounted(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	l, b := values.NewLog(1, 1<<20), span.NewBatch(1<<20)
	for i := range 200 {
		pairs := []*span.Pair{integer("size", 1000+i), integer("large", 1<<40+i), str("name", i)}
		for key := range i % 3 * 5 {
			pairs = append(pairs, str(fmt.Sprint("key", key), rng.IntN(3)))
		}
		s := made(rng, "s", "op", 1, pairs...)
		s.Attrs = append(s.Attrs, span.Attr{Pair: span.NewOpaquePair("id", span.TypeString), Digest: uint64(i)})
		logTrace(l, b, trace{s}, []values.Node{{Row: s.Op.Hash, Caller: values.Caller(i % 2)}})
	}
	l.Flush()
	whole, op, refused := slices.Concat(l.Take(0)...), span.NewOp("s", "op", span.KindServer), 0
	for i := range 400 {
		chunk := slices.Clone(whole)
		if chunk[len(chunk)-1-rng.IntN(len(chunk)>>(i%8))] = byte(0x7e + rng.IntN(1<<rng.IntN(9))); i%10 == 0 {
			chunk = slices.Clip(chunk[:len(chunk)-rng.IntN(40)])
		}
		o := values.NewOwner(int64(i % 2 * 80_000))
		if o.Add([][]byte{chunk}) != nil {
			refused++
			continue
		}
		e := values.Encode([]*values.Counted{o.Count(0, 0, values.Services{}, func(uint64) values.Place { return values.Place{Op: op} })})
		words, err := text.Decode(e.Words)
		check(t, err)
		_, err = values.Decode(e.Blocks[0], values.Dialect{}, values.NewWords(words), nil)
		check(t, err)
		o.Release()
	}
	if refused < 40 || refused > 360 {
		t.Errorf("%d of 400 were refused", refused)
	}
}
