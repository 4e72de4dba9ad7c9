package query

import "tracefold/internal/center/sums"

// The reasons why some open calls of an answer may be wrong, though none is missing.
const (
	Guessed      = "failed calls that name no service count for the one that answered their like, and may have been meant for another; set peer.service on their spans"
	MayBeProxied = "some calls that no span answered may have passed a proxy that sends no spans, and then also count from " + sums.CallerNotSeen
)

// doubtedCalls counts an answer's.
type doubtedCalls map[doubtedStep]int64

type doubtedStep struct {
	stepOf
	doubt sums.Doubt
}

// doubts returns a series that Lacks certainty for each region and reason.
func (a *adder) doubts() []*Series {
	steps := map[sums.Doubt]map[stepOf]bool{sums.Guessed: {}, sums.MayCountTwice: {}}
	for at, calls := range a.doubted {
		if of, known := steps[at.doubt]; known && calls > 0 {
			of[at.stepOf] = true
		}
	}
	return append(a.lacking(steps[sums.Guessed], Guessed), a.lacking(steps[sums.MayCountTwice], MayBeProxied)...)
}
