package unknowns

import (
	"fmt"
	"testing"

	"tracefold/internal/testenv"
)

// In both histories a callee has too many rows in one minute, and some spans are late.
func TestACallToAServiceWithTooManyRowsCountsOnce(t *testing.T) {
	testenv.Long(t)
	for _, seed := range []uint64{5510008, 5510042} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			testenv.KnownRace(t, "F26", `\(callee not seen\) .* is 1, not 0`)
			drawHistory(seed, 4).run(t)
		})
	}
}
