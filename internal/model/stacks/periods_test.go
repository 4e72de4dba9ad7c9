package stacks

import (
	"maps"
	"testing"

	"tracefold/internal/testenv"
)

func TestProfilesOfTwoPeriodsKeepTheirOwnSamples(t *testing.T) {
	testenv.KnownBug(t, "H20")
	values := map[string][]int64{"a": {100, 100e8}, "b": {1000, 1000e7}}
	got := stacksOf(summed(t, leaves(values, "a"), leaves(values, "b"))...)
	if want := (map[string]uint64{"a": 100, "b": 1000}); !maps.Equal(got, want) {
		t.Errorf("the samples are %v, want %v", got, want)
	}
}
