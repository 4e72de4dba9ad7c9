package query

import (
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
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
	return append(a.lacking(steps[sums.Guessed], mark.Guessed.Reason()), a.lacking(steps[sums.MayCountTwice], mark.MayBeProxied.Reason())...)
}
