package ledger

import (
	"testing"
	"time"

	"tracefold/internal/link"
)

// The third window has found a parent in the span index of the second, and the keeper has yet to take that in.
func TestAnAnswerForAnEarlierWindowTakesNoWindowFromAGraph(t *testing.T) {
	at := func(minute int) time.Time { return time.Unix(60*int64(minute), 0) }
	r := newRegion("r1", Config{})
	r.First, r.Next, r.Epoch = at(0), at(3), 1
	for m := range 3 {
		r.Records = append(r.Records, &Record{Start: at(m), End: at(m + 1), Withheld: true})
	}
	r.withheld, r.joined, r.asked = r.Records, joinedUpTo{"r1": at(3)}, asked{Cursor: link.Cursor{"r1": at(3)}, Answers: 1}
	r.Records[1].LastAnswer = 1
	require := func(joined, once int) {
		t.Helper()
		v := &View{Regions: []*Region{r}}
		if !v.Joined(r).Equal(at(joined)) || !v.OnceJoined(r).Equal(at(once)) {
			t.Errorf("joined until %v, and once until %v", v.Joined(r), v.OnceJoined(r))
		}
	}
	require(1, 2)
	r.joined["r1"] = at(0) // models that were never joined still hold it back
	require(0, 0)
	r.joined["r1"], r.taken = at(3), map[string]uint32{"r1": 1}
	require(3, 3)
}
