package analysis

import (
	"testing"
	"time"
)

// Q45
func TestTroubleInEverySecondWindowIsAChangeWhileItLasts(t *testing.T) {
	for windows := 18; windows <= 72; windows++ {
		flapping := &track{window: time.Minute, readings: make([]reading, windows)}
		for i := range flapping.readings {
			if flapping.readings[i] = (reading{count: 40, received: 40}); i >= 12 && i%2 == 0 {
				flapping.readings[i].errors = 24
			}
		}
		if found := errorMeasure.findings(flapping, errorMeasure.samples(flapping)); len(found) != 1 || found[0].first != 12 || found[0].over != 0 {
			t.Errorf("after %d windows, the changes are %+v", windows, found)
		}
	}
}
