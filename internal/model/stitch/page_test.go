package stitch

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// pageOf writes some pieces, checks that they come back, and returns their size with that of their traces.
func pageOf(t *testing.T, pieces []Packed, step func(i int) uint32) int {
	var w, r Page
	var page []byte
	for i, k := range pieces {
		page = w.Append(page, step(i), k)
	}
	in := codec.NewReader(page)
	for i, k := range pieces {
		if got, piece := r.Next(in); got != step(i) || !bytes.Equal(piece, k[PrefixBytes:]) || in.Err() != nil {
			t.Fatalf("piece %d comes back as %x after %d, and was %x after %d: %v", i, piece, got, k[PrefixBytes:], step(i), in.Err())
		}
	}
	for cut := range min(len(page), 200) {
		in, r := codec.NewReader(page[:cut]), new(Page)
		for i := 0; i < len(pieces) && in.Err() == nil; i++ {
			r.Next(in)
		}
		if in.Err() == nil {
			t.Fatalf("%d of %d bytes passed for the page", cut, len(page))
		}
	}
	return len(page) + PrefixBytes*len(pieces)
}

func TestThePiecesOfAPageComeBack(t *testing.T) {
	rng := rand.New(rand.NewPCG(9, 10))
	var pieces []Packed
	var k Keys
	for end := int64(1e18); len(pieces) < 20_000; end += rng.Int64N(1<<(15+rng.IntN(28))) - 1<<30 {
		trace := TraceOf(span.TraceID{byte(len(pieces))})
		k.Reset(trace, 1+rng.IntN(2)*rng.IntN(2)*rng.IntN(30), end)
		for i := range k.Spans {
			at := end - rng.Int64N(2)*rng.Int64N(1<<33)
			stamp := AnchorStamp(span.Kind(2+rng.IntN(2)), at)
			if rng.IntN(2) == 0 {
				stamp = stamp.Detailed(at, rng.Uint64N(2))
			}
			if rng.IntN(9) == 0 {
				stamp = stamp.Lasting(7)
			}
			k.Spans[i] = trace.SpanKey(rng.Uint64(), stamp, i%2 == 1)
			k.Spans[i].Outlasts = Thinning(rng.IntN(2) * 3)
		}
		if k.Flat = rng.IntN(20) == 0; rng.IntN(20) == 0 {
			k.Thin(NoSpares, func(int) bool { return false })
		}
		pieces = append(pieces, k.AppendWhole(nil))
	}
	pageOf(t, pieces, func(i int) uint32 { return []uint32{0, 300, 1<<32 - 1, 1}[min(i%17, 3)] })
}

// W302. They took 14 to 17 bytes in 1672ed94, and a region's disks must hold 17 minutes of them.
func TestALoneSpansKeyTakesSixteenBytes(t *testing.T) {
	const spans = 2000
	for name, stampAt := range map[string]func(end int64) Stamp{
		"internal": func(end int64) Stamp { return AnchorStamp(span.KindInternal, end) },
		"server":   func(end int64) Stamp { return AnchorStamp(span.KindServer, end).Detailed(end, 5) },
		"producer": func(end int64) Stamp { return AnchorStamp(span.KindProducer, end) },
	} {
		for outlasts := range Thinnest + 1 {
			rng := rand.New(rand.NewPCG(11, 12))
			var pieces []Packed
			var k Keys
			for range spans {
				trace, end := TraceOf(span.TraceID{byte(len(pieces))}), 1e18+rng.Int64N(80e9)
				k.Reset(trace, 1, end)
				k.Spans[0] = trace.SpanKey(rng.Uint64(), stampAt(end), false)
				k.Spans[0].Outlasts = outlasts
				pieces = append(pieces, k.AppendWhole(nil))
			}
			if size := pageOf(t, pieces, func(int) uint32 { return 1 }); size > 16*spans+100 {
				t.Errorf("%d %s spans that outlast step %d take %d bytes", spans, name, outlasts, size)
			}
		}
	}
}
