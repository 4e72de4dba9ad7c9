package record

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// drawPair returns a KeyValue of any short size and type, which is sometimes damaged.
func drawPair(r *rand.Rand) []byte {
	letters := func(n int) []byte {
		b := make([]byte, n)
		for i := range b {
			b[i] = "abc5.-01"[r.IntN(8)]
		}
		return b
	}
	varint := append(bytes.Repeat([]byte{0x81}, r.IntN(12)), byte(r.IntN(3)))
	value := [][]byte{field(1, letters(r.IntN(8))), field(1, letters(r.IntN(100))), append([]byte{intTag}, varint...), append([]byte{boolTag}, varint...),
		append([]byte{doubleTag}, letters(7+r.IntN(3))...), field(5), nil}[r.IntN(7)]
	parts := [][]byte{field(1, letters(r.IntN(1+r.IntN(80)))), field(2, value)}
	if r.IntN(2) == 0 {
		slices.Reverse(parts)
	}
	pair := slices.Concat(parts...)
	if r.IntN(2) == 0 {
		pair[r.IntN(len(pair))] = byte(r.Uint32())
	}
	return pair[:len(pair)-r.IntN(len(pair)+1)*r.IntN(2)*r.IntN(2)*r.IntN(2)]
}

func TestVectorsDescribeAsGoDoes(t *testing.T) {
	r, withTerms := rand.New(rand.NewPCG(1, 2)), 0
	for range 100_000 {
		pair := drawPair(r)
		b := &Batch{buf: slices.Clip(slices.Concat([]byte{0}, pair, bytes.Repeat([]byte{'=', 0xff}, r.IntN(150))))[:1+len(pair)]} // what follows must not count
		if b.text(between(1, len(b.buf)), plain).ident != (&Batch{buf: slices.Clip(pair)}).text(between(0, len(pair)), plain).ident {
			t.Fatalf("%q has two idents", pair)
		}
		texts, got, want := []text{b.text(between(1, len(b.buf)), note(r.IntN(20)/19))}, []attrInfo{{listed: 1}}, []attrInfo{{}}
		describe(b.buf, texts, got)
		if describeGo(b.buf, texts, want); got[0] != want[0] {
			t.Fatalf("%q has the gist %+v, want %+v", b.buf[1:], got[0], want[0])
		}
		withTerms += int(one(got[0].hasTerm))
	}
	if withTerms < 10_000 {
		t.Errorf("only %d had terms", withTerms)
	}
}
