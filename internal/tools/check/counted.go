package check

import (
	"slices"

	"tracefold/internal/center/mark"
)

// An overloaded region only counts some of its traces, and says how many spans of each service those had. Their counts and
// percentiles are checked like any others. Their calls are missing, so each such span excuses one call that it could be an end of.

// noteCountedOnly keeps what a window of any region has only counted.
func (c *checker) noteCountedOnly(w window) {
	for _, f := range w.Flagged {
		if slices.Contains(f.GaveUp, lostTraces) {
			at := senderAt{caller{f.Service, w.Region}, w.Start.Unix()}
			if w.Region == c.region {
				at.region = ""
			}
			c.countedOnly[at] = f.CountedOnly
		}
	}
}

// excuse returns how many of an edge's missing calls in a window may have had an end that was only counted, and uses those spans up.
// A call counts in its callee's window, and its caller may have ended in the one before or after. Only an answer that says so is excused.
func (c *checker) excuse(start int64, k key, missing int64, marks []mark.Mark) (excused int64) {
	take := func(of caller, start int64, code mark.Code) {
		if at := (senderAt{of, start}); slices.ContainsFunc(marks, func(m mark.Mark) bool { return m.Reason.Code == code }) {
			n := min(missing-excused, c.countedOnly[at])
			c.countedOnly[at], excused = c.countedOnly[at]-n, excused+n
		}
	}
	callee := c.want.windows[start].services[k.operation]
	if missing == 0 || callee == nil {
		return 0
	}
	take(caller{service: k.operation}, start, mark.CountedOnly)
	for from := range callee.calls {
		for i := int64(-1); i <= 1 && from.service == k.service; i++ {
			take(from, start+i*c.want.length, mark.KeysGivenUp)
		}
	}
	return excused
}
