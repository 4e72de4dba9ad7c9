package background

import "testing"

// How much of the machine a test gets is not known, so only the bounds are.
func TestSpeedIsKnownAndWithinTheCores(t *testing.T) {
	defer enabled.Store(enabled.Swap(true))
	if s := (Processor{}).Speed(); s.Rate() <= 0 || s.Cores > mostSpeedCores {
		t.Errorf("the speed is %+v", s)
	}
}
