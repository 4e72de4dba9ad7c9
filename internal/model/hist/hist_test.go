package hist

import (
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
			if lo, hi := Bounds(Fine(v)>>(FineScale-scale), scale); v < lo || v > hi || float64(hi-lo) > Width(scale)*float64(lo)*(1+1e-9) {
				t.Fatalf("scale %d: %d is in [%d, %d]", scale, v, lo, hi)
			}
		}
		if got := Value(Index(v), Scale); v > 4000 && math.Abs(float64(got-v)) > 0.011*float64(v) {
			t.Fatalf("%d comes back as %d", v, got)
		}
	}
	if Fine(-5) != 0 || Value(0, Scale) != 0 {
		t.Error("zero is not exact")
	}
	if got := int(Index(1024)) - 2<<Scale; got != 10<<Scale-1 {
		t.Errorf("1024 ns is in OpenTelemetry's bucket %d", got)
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
