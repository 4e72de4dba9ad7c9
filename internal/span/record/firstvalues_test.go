package record

import "testing"

func TestAWindowsFirstValuesAreKeptAmongLateSpans(t *testing.T) {
	p, k, kept := newPolicy(), &keyState{}, 0
	for p.now = 1; p.now <= 5; p.now++ {
		p.isAmongFirst(k, true, 9)
		p.isAmongFirst(k, true, 8)
		for range 18 {
			kept += int(one(p.isAmongFirst(k, true, 10)))
		}
	}
	if kept != 90 {
		t.Errorf("%d of the window's 90 values are kept", kept)
	}
}

func TestScatteredClocksKeepFewValues(t *testing.T) {
	p, k, kept := newPolicy(), &keyState{}, 0
	p.now = 1
	for window := range uint32(10_000) {
		kept += int(one(p.isAmongFirst(k, true, window+1)))
	}
	if kept > 3*firstValues {
		t.Errorf("%d values are kept in one second", kept)
	}
}
