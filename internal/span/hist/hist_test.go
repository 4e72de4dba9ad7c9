package hist

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tracefold/internal/base/codec"
)

func TestBucketsHoldTheirDurations(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	values := []int64{math.MaxInt64, 1 << 62}
	for v := range int64(5000) {
		values = append(values, v, rng.Int64()>>rng.IntN(63))
	}
	for _, v := range values {
		for scale := range FineScale + 1 {
			for _, g := range []Grid{Round(scale), Exponential(scale)} {
				if lo, hi := g.Bounds(g.Of(v)); v < lo || v > hi || float64(hi-lo) > Width(scale)*float64(lo)*(1+1e-9) {
					t.Fatalf("scale %d: %d is in [%d, %d]", scale, v, lo, hi)
				}
			}
		}
		if got := Value(Index(v)); Round(FineScale).Index(Fine(v)) != Index(v) || math.Abs(float64(got-v)) > 0.011*float64(v) {
			t.Fatalf("%d comes back as %d", v, got)
		}
	}
	if Fine(-5) != 0 || Value(0) != 0 {
		t.Error("zero is not exact")
	}
	if got := int(Whole(Index(1024))) - 2<<Scale; got != 10<<Scale-1 {
		t.Errorf("1024 ns is in OpenTelemetry's bucket %d", got)
	}
}

func TestRoundBoundsEndBuckets(t *testing.T) {
	bounds := []int64{1400e6, 15e9, 25e6, 75e6, 250e6, 750e6, 2500e6, 7500e6}
	for unit := int64(1); unit <= 1e15; unit *= 10 {
		for digit := range int64(9) {
			bounds = append(bounds, (digit+1)*unit)
		}
	}
	for _, bound := range bounds {
		if within, past := Value(Index(bound)), Value(Index(bound+1)); within > bound || past <= bound || Fine(bound) == Fine(bound+1) {
			t.Errorf("%d comes back as %d, and the next duration as %d", bound, within, past)
		}
	}
}

func TestHistogramsWithoutSplitsReadAsTheyDid(t *testing.T) {
	whole := Exponential(Scale)
	for b := range uint16(whole.Len()) {
		stored := binary.AppendUvarint([]byte{1}, uint64(b)<<3|1)
		h := Read(codec.NewReader(stored), nil)
		if got := h.Quantile(1); got != whole.Value(b) || Whole(h[0].Index) != b || Exponential(FineScale).Index(2*b+1) != h[0].Index {
			t.Fatalf("bucket %d reads as %v, or %d ns", b, h, got)
		}
	}
}

func TestMergedQuantilesAreNearestRank(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	var halves [2]Histogram
	var values []int64
	for i := range 1000 {
		v := int64(1e6 * math.Exp(rng.NormFloat64()))
		values = append(values, v)
		halves[i%2] = halves[i%2].Merge(Histogram{{Index(v), 1}})
	}
	slices.Sort(values)
	r := codec.NewReader(halves[0].Merge(halves[1]).Append(nil))
	h := Read(r, nil)
	if r.Err() != nil || h.Count() != 1000 {
		t.Fatalf("read %d durations: %v", h.Count(), r.Err())
	}
	for percent := 1; percent <= 100; percent++ {
		if got, want := h.Quantile(float64(percent)/100), values[percent*10-1]; Index(got) != Index(want) {
			t.Errorf("p%d is %d, want about %d", percent, got, want)
		}
	}
}

func TestDenseAddsEncodedHistogramsAsMergeDoes(t *testing.T) {
	random, d := rand.New(rand.NewPCG(1, 1)), new(Dense)
	for range 200 {
		var want Histogram
		var encoded []byte
		for range random.IntN(5) {
			var h Histogram
			for range random.IntN(3) * random.IntN(200) {
				h = h.Add(uint16(random.IntN(FineBuckets)>>random.IntN(6)), 1+random.Uint64N(1<<random.IntN(40)))
			}
			want, encoded = want.Merge(h), h.Append(encoded)
		}
		if !d.AddEncoded(encoded) || !slices.Equal(d.Take(nil), want) {
			t.Fatalf("%x does not add up to %v", encoded, want)
		}
		if cut := want.Append(nil); len(want) > 0 && new(Dense).AddEncoded(cut[:len(cut)-1]) {
			t.Fatalf("%x was taken without its last byte", cut)
		}
	}
}

func TestTinyDurationsKeepTheBound(t *testing.T) {
	for _, v := range []int64{71, 267} {
		if got := Value(Index(v)); math.Abs(float64(got-v)) > 0.011*float64(v) {
			t.Errorf("%d ns comes back as %d", v, got)
		}
	}
}

func TestSparseAddsUpAsDenseDoes(t *testing.T) {
	rng, sparse, dense := rand.New(rand.NewPCG(3, 4)), new(Sparse), new(Dense)
	for n := range 200 {
		for i := range n {
			index, count := uint16(rng.IntN(FineBuckets)), rng.Uint64N(3)
			if i%50 == 0 {
				index = FineBuckets - 1
			}
			sparse.Count(index, count)
			dense.Count(index, count)
		}
		if got, want := sparse.Take(nil), dense.Take(nil); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}
