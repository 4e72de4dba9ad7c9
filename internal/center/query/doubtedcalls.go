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

func (d doubtedCalls) add(at doubtedStep, calls int64) {
	if d[at] += calls; d[at] == 0 {
		delete(d, at)
	}
}

// doubts returns a series that Lacks certainty for each region and reason.
func (t *total) doubts() []*Series {
	a, all := t.adders[0], doubtedCalls{}
	for _, each := range t.adders {
		for at, calls := range each.doubted {
			all.add(at, calls)
		}
	}
	steps := map[sums.Doubt]map[stepOf]bool{sums.Guessed: {}, sums.MayCountTwice: {}}
	for at, calls := range all {
		if of, known := steps[at.doubt]; known && calls > 0 {
			of[at.stepOf] = true
		}
	}
	return append(a.lacking(steps[sums.Guessed], mark.Guessed.Reason()), a.lacking(steps[sums.MayCountTwice], mark.MayBeProxied.Reason())...)
}
