package analysis

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"unique"
)

func TestPackedEntriesLoseNothing(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	count := func() float32 { return [...]float32{0, float32(r.IntN(300)), r.Float32() * 1e4, 3e18}[r.IntN(4)] }
	someCause := func() unique.Handle[cause] { return unique.Make(cause{"key", fmt.Sprint(r.IntN(200))}) }
	want := make([]entry, 500)
	for i := range want {
		e := &want[i]
		e.subject, e.reading = unique.Make(subject{service: fmt.Sprint(i)}), reading{count: count(), errors: count(), refused: count(), received: count()}
		for j := range e.latency {
			if l := &e.latency[j]; r.IntN(3) > 0 {
				l.bucket, l.below, l.above, l.known = uint16(r.Uint32()), uint16(r.IntN(400)), uint16(r.Uint32()), true
			}
		}
		if r.IntN(2) == 0 {
			e.alone = someCause()
		}
		for range r.IntN(3) {
			e.values = append(e.values, valueReading{someCause(), count(), count(), count()})
		}
	}
	var got []entry
	for e := range pack(want).all {
		got = append(got, entry{e.subject, e.reading, slices.Concat(e.values), e.alone})
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the first of %d entries is %+v, want %+v", len(got), got[0], want[0])
	}
}
