package unknowns

import (
	"testing"

	"tracefold/internal/testenv"
)

// In this history the center loses a model, and keeps its sums.
func TestALostModelMarksNoAnswerFromSums(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	drawHistory(5510042, 4).run(t)
}
