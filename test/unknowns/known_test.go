package unknowns

import (
	"fmt"
	"testing"

	"tracefold/internal/testenv"
)

// In both histories a callee's span is counted flat, and its caller's ends in the next minute.
func TestACallToAServiceWithTooManyRowsCountsOnce(t *testing.T) {
	testenv.Long(t)
	for _, seed := range []uint64{5510008, 5510042} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			drawHistory(seed, 4).run(t)
		})
	}
}
