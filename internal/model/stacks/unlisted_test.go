package stacks

import (
	"testing"

	"tracefold/internal/testenv"
)

// Clojure numbers its anonymous functions in the order in which a process compiles them.
func TestAGeneratedNameOfAnUnlistedRuntimeIsOneFunction(t *testing.T) {
	testenv.KnownBug(t, "W214+", `counts as two`)
	if a, b := CountedAs("shop.cart$total$fn__1234.invoke"), CountedAs("shop.cart$total$fn__1301.invoke"); a != b {
		t.Errorf("one function counts as two, %s and %s", a, b)
	}
}
