package spool

import "testing"

func TestTimesStayFewAndLoseNone(t *testing.T) {
	var all Times
	for i := range int64(100) {
		all = all.With(Times{{i * i, i*i + 1}, {-1e6, -1e6}})
	}
	for i := range int64(100) {
		if !all.Overlaps(Times{{i * i, i * i}}) {
			t.Errorf("%d is not in %v", i*i, all)
		}
	}
	if len(all) != mostTimes || all.Overlaps(Times{{-5, -1}, {99*99 - 9, 99*99 - 1}}) {
		t.Errorf("not only the nearest were joined: %v", all)
	}
}
