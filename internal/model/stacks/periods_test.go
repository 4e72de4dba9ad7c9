package stacks

import (
	"maps"
	"testing"
)

func TestProfilesOfTwoPeriodsKeepTheirOwnSamples(t *testing.T) {
	values := map[string][]int64{"a": {100, 100e8}, "b": {1000, 1000e7}}
	got := stacksOf(summed(t, leaves(values, "a"), leaves(values, "b"))...)
	if want := (map[string]uint64{"a": 100, "b": 1000}); !maps.Equal(got, want) {
		t.Errorf("the samples are %v, want %v", got, want)
	}
}

func TestSamplesStayWithTheirStacksWhateverIsAddedUp(t *testing.T) {
	values := map[string][]int64{"a": {3, 3e8 + 1}, "b": {30, 30e7 + 1}, "c": {7, 7e6}, "uncounted": {0, 5e8}}
	var profiles [][]byte
	var windows []*Series
	for _, name := range []string{"a", "b", "c", "uncounted", "a", "b"} {
		profiles = append(profiles, leaves(values, name))
		windows = append(windows, summed(t, leaves(values, name))...)
	}
	for name, all := range map[string][]*Series{"one window": summed(t, profiles...), "a window each": windows} {
		if got, want := stacksOf(all...), (map[string]uint64{"a": 6, "b": 60, "c": 7, "uncounted": 0}); !maps.Equal(got, want) {
			t.Errorf("%s: the samples are %v, want %v", name, got, want)
		}
		if got, want := tallyOf(all...).self, (map[string]int64{"a": 6e8 + 2, "b": 6e8 + 2, "c": 7e6, "uncounted": 5e8}); !maps.Equal(got, want) {
			t.Errorf("%s: the times are %v, want %v", name, got, want)
		}
	}
	if all := summed(t, profiles[0], profiles[0]); len(all) != 1 {
		t.Errorf("profiles of one period take %d trees", len(all))
	}
}
