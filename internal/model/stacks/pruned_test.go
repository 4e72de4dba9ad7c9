package stacks

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/google/pprof/profile"
)

// randomStacks returns a profile whose stacks are drawn from some functions. Each is sampled under so many of three operations and none.
func randomStacks(stacks, depth, functions, operations int, uneven bool) (_ []byte, nanos map[string]uint64) {
	p, random := oneSample(10, []int64{0, 0}, "samples/count", "cpu/nanoseconds", "cpu/nanoseconds"), rand.New(rand.NewPCG(1, 2))
	p.Sample, p.Function, p.Location, nanos = nil, nil, nil, map[string]uint64{}
	for i := range uint64(functions) {
		f := &profile.Function{ID: i + 1, Name: fmt.Sprint("shop.f", i)}
		p.Function, p.Location = append(p.Function, f), append(p.Location, &profile.Location{ID: i + 1, Line: []profile.Line{{Function: f}}})
	}
	for i := range stacks {
		var frames []*profile.Location
		for range depth {
			frames = append(frames, p.Location[random.IntN(functions)])
		}
		for j := range operations {
			count, operation := 1+random.Int64N(9), []string{"", "GET /a", "GET /b", "GET /c"}[(i+j)%4]
			s := &profile.Sample{Location: frames, Value: []int64{count, count * 10}, Label: map[string][]string{OperationLabel: {operation}}}
			if uneven {
				s.Value[1] += random.Int64N(9)
			}
			p.Sample, nanos[operation] = append(p.Sample, s), nanos[operation]+uint64(s.Value[1])
		}
	}
	return marshal(p), nanos
}

func TestOperationsDoNotChangeTheFingerprintOfAProfileThatIsPruned(t *testing.T) {
	for name, c := range map[string]struct {
		stacks, depth, functions, operations int
		uneven                               bool
	}{
		"too many nodes":            {15_000, 20, 300, 1, false},
		"only with its operations":  {7_000, 20, 300, 2, false},
		"too many names":            {8_000, 20, 90_000, 1, false},
		"samples of unequal length": {15_000, 20, 300, 1, true},
	} {
		pprof, nanos := randomStacks(c.stacks, c.depth, c.functions, c.operations, c.uneven)
		with, err := Compact(pprof, Meta{})
		if err != nil {
			t.Fatal(err)
		}
		without, err := Compact(pprof, Meta{}.Without([]string{OperationLabel}))
		if err != nil || Fingerprint(1, 1, with.Body) != Fingerprint(1, 1, without.Body) {
			t.Errorf("%s: the fingerprints differ, with the error %v", name, err)
		}
		table := NewTable(1 << 30)
		if err := table.Add("shop", 0, with.Body); err != nil {
			t.Fatal(err)
		}
		block := table.Encode("shop", 0, Weight{})
		series, err := Decode(block.Symbols, block.Data, nil)
		if err != nil {
			t.Fatal(err)
		}
		if got := series[0].OfOperation("GET /a"); got == nil || got.Nanos != nanos["GET /a"] {
			t.Errorf("%s: an operation lacks some of its %d ns", name, nanos["GET /a"])
		}
	}
}
