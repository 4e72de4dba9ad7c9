package leader

import "slices"

// regionTime returns the median of the voters' clocks, given those that
// answered. It fails without a majority.
//
// A voter that did not answer is taken to read expected: the last cut's time
// plus the time that has passed since. So one wrong clock cannot move the
// median, even while another voter is away. If expected is unknown it is 0,
// which picks the earlier clock: that can delay a seal, but never hasten one.
func regionTime(clocks []int64, voters int, expected int64) (int64, bool) {
	if len(clocks) <= voters/2 {
		return 0, false
	}
	all := append(slices.Repeat([]int64{expected}, max(voters-len(clocks), 0)), clocks...)
	slices.Sort(all)
	return all[(len(all)-1)/2], true
}
