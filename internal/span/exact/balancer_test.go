package exact_test

import (
	"testing"

	"tracefold/internal/link/linktest"
)

// Y1071: a region got a task from one center node, and its answer came to another.
func TestRealTracesCrossBehindABalancer(t *testing.T) {
	t.Parallel()
	linktest.BehindABalancer(t, linktest.AtRandom,
		TestASmallDiskKeepsTheSampleOfAWholeCut, TestExemplarsAreFairCompletedAndBounded,
		TestManyRecallsAtOnce, TestAnOrderIsFoundWithinASecondAndFewBytes)
}
