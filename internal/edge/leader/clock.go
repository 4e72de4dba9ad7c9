package leader

import (
	"slices"
	"time"
)

// clockTime returns the median of the voters' clocks, given the testimony of those that
// answered, and for how long most of them have been steady. It fails without a majority.
//
// A voter that did not answer is taken to read expected: what the clocks said at the last cut
// plus the time that has passed since. So one wrong clock cannot move the
// median, even while another voter is away. If expected is unknown it is 0,
// which picks the earlier clock: that can delay a seal, but never hasten one.
func clockTime(told []Testimony, voters int, expected int64) (now int64, steady time.Duration, ok bool) {
	if len(told) <= voters/2 {
		return 0, 0, false
	}
	absent := max(voters-len(told), 0)
	clocks, steadies := slices.Repeat([]int64{expected}, absent), slices.Repeat([]time.Duration{neverJumped}, absent)
	for _, t := range told {
		clocks, steadies = append(clocks, t.Clock), append(steadies, t.Steady)
	}
	slices.Sort(clocks)
	slices.Sort(steadies)
	return clocks[(len(clocks)-1)/2], steadies[len(steadies)/2], true
}

// regionTime returns the time of the log position after one at last. It never runs backwards: if the
// clocks go back, it runs at three quarters of their speed until they catch up, so windows keep coming.
func regionTime(clocks, last int64, elapsed time.Duration) int64 {
	return max(clocks, last+1, last+int64(elapsed/4*3))
}
