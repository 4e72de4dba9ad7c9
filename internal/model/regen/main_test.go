package regen_test

import (
	"fmt"
	"os"
	"testing"
)

// timedSpans is the model.Config.TimedSpans with which seal makes models.
var timedSpans int64

// TestMain runs every test twice. The tests' models are small, so all their trees keep their starts and are simply laid out.
// In a large region most trees do not, and are assigned from histograms. The second run makes models like those.
func TestMain(m *testing.M) {
	for _, timedSpans = range []int64{0, -1} {
		if code := m.Run(); code != 0 {
			fmt.Println("with TimedSpans =", timedSpans)
			os.Exit(code)
		}
	}
}
