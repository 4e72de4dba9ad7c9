package entropy

import (
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"tracefold/internal/base/codec"
)

var (
	numbers = NewColumn("test/numbers", 4)
	flags   = NewColumn("test/flags", 1)
	noise   = NewColumn("test/noise", 1)
	words   = NewColumn("test/words", 1)
)

func TestRoundTrip(t *testing.T) {
	w, r := NewWriter(), NewReader(nil)
	for seed := range uint64(400) {
		rng := rand.New(rand.NewPCG(seed, 1))
		values := make([]uint64, rng.IntN(1<<(seed%13)))
		for i := range values {
			values[i] = rng.Uint64() >> (64 - rng.IntN(1+int(seed%65)))
		}
		w.Count(numbers, len(values))
		for i, v := range values {
			w.Uint(numbers.In(i%7), v)
			w.Int(numbers, -int64(v))
			w.Bool(flags, v&1 == 1)
			w.Bits(noise, v, i%65)
			w.Text(words, strings.Repeat("é", int(v%5)))
		}
		r.Reset(w.Finish(nil))
		if n := r.Count(numbers); n != len(values) {
			t.Fatalf("seed %d: count %d, want %d", seed, n, len(values))
		}
		for i, v := range values {
			if r.Uint(numbers.In(i%7)) != v || r.Int(numbers) != -int64(v) || r.Bool(flags) != (v&1 == 1) ||
				r.Bits(noise, i%65) != v&(1<<(i%65)-1) || r.Text(words) != strings.Repeat("é", int(v%5)) || r.Err() != nil {
				t.Fatalf("seed %d: value %d differs (%v)", seed, i, r.Err())
			}
		}
	}
}

// geometric returns numbers with a mean of 3, and their entropy in bytes.
func geometric(n int) (values []uint64, bytes float64) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range n {
		v := math.Floor(math.Log(1-rng.Float64()) / math.Log(0.75))
		values = append(values, uint64(v))
		bytes -= math.Log2(0.25*math.Pow(0.75, v)) / 8
	}
	return values, bytes
}

func TestSizeIsNearTheEntropyAndUsageAddsUp(t *testing.T) {
	values, ideal := geometric(50000)
	w := NewWriter()
	for _, v := range values {
		w.Uint(numbers, v)
		w.Bits(noise, v, 4)
	}
	block := w.Finish(nil)
	r, usage := NewReader(block), Usage{}
	r.Measure(usage)
	for range values {
		r.Uint(numbers)
		r.Bits(noise, 4)
	}
	if got := usage["test/numbers"]; got < ideal || got > 1.02*ideal {
		t.Errorf("numbers take %.0f bytes; their entropy is %.0f", got, ideal)
	}
	if sum := usage["test/numbers"] + usage["test/noise"]; math.Abs(sum-float64(len(block))) > 12 {
		t.Errorf("usage adds up to %.0f, the block has %d bytes", sum, len(block))
	}
}

func TestTheDensestBlockPassesTheCountLimit(t *testing.T) {
	const n = 3_000_000
	for _, v := range []bool{false, true} {
		w := NewWriter()
		w.Count(numbers, n)
		for range n {
			w.Bool(flags, v)
		}
		if r := NewReader(w.Finish(nil)); r.Count(numbers) != n {
			t.Error(r.Err())
		}
	}
	for _, v := range []uint64{0, 3, 7} {
		w := NewWriter()
		w.Count(flags, n)
		for range n {
			w.Uint(numbers, v)
		}
		if r := NewReader(w.Finish(nil)); r.Count(flags) != n {
			t.Error(r.Err())
		}
	}
}

func TestACountPastTheBlockFails(t *testing.T) {
	w := NewWriter()
	w.Count(numbers, 1<<30)
	if r := NewReader(w.Finish(nil)); r.Count(numbers) != 0 || !errors.Is(r.Err(), codec.ErrCorrupt) {
		t.Errorf("got %v", r.Err())
	}
}

// FuzzReader checks that any block ends.
func FuzzReader(f *testing.F) {
	w := NewWriter()
	w.Uint(numbers, 1<<40)
	w.Text(words, strings.Repeat("text", 40))
	f.Add(w.Finish(nil))
	f.Fuzz(func(t *testing.T, block []byte) {
		r := NewReader(block)
		for n := 0; r.Err() == nil; n++ {
			r.Uint(numbers)
			r.Text(words)
			if n > valuesPerByte*(len(block)+16) {
				t.Fatal("the block never ends")
			}
		}
	})
}

func BenchmarkWrite(b *testing.B) {
	values, _ := geometric(1 << 16)
	w := NewWriter()
	for i := 0; b.Loop(); i++ {
		if w.Uint(numbers, values[i&0xffff]); i&0xffff == 0xffff {
			w.Reset()
		}
	}
}

func BenchmarkRead(b *testing.B) {
	values, _ := geometric(1 << 16)
	w := NewWriter()
	for _, v := range values {
		w.Uint(numbers, v)
	}
	block := w.Finish(nil)
	r := NewReader(block)
	for i := 0; b.Loop(); i++ {
		if r.Uint(numbers); i&0xffff == 0xffff {
			r.Reset(block)
		}
	}
}
