package sums

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"
)

func TestTheSmallTablesOfCallsHaveTheCountsOfTheWholeOnes(t *testing.T) {
	type cell struct {
		service string
		window  time.Time
		Key
	}
	s := sourceOf(t, randomWindow(rand.New(rand.NewPCG(3, 0)), 0).finish(), everyWindow)
	countsIn := func(table Table) map[cell]Value {
		counts := map[cell]Value{}
		err := s.each(table, func(service string, r *Row) {
			at := cell{service, r.Window, r.Key().counted()}
			sum := counts[at]
			sum.Add(r.Value(false))
			counts[at] = sum
		})
		if err != nil {
			t.Fatal(err)
		}
		return counts
	}
	for whole, small := range countsOf {
		if want := countsIn(whole); s.Counts(whole) != small || len(want) == 0 || !reflect.DeepEqual(countsIn(small), want) {
			t.Errorf("table %d does not have the %d counts of table %d", small, len(want), whole)
		}
	}
}
