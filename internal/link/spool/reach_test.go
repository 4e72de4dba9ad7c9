package spool

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAReachCoversEveryEntrySinceAndStaysShort(t *testing.T) {
	for _, length := range []time.Duration{1500 * time.Millisecond, time.Minute} {
		random, start := rand.New(rand.NewPCG(1, 2)), time.Unix(1_700_000_040, 0)
		reach := Reach{Until: start.Unix()}
		var all []Entry
		for range 300 {
			e := Entry{Start: start, Length: length, Oldest: start.Add(-length * time.Duration(random.IntN(1<<random.IntN(11)))), Newest: start.Add(length * time.Duration(random.IntN(3)))}
			all, reach, start = append(all, e), reach.With(&e), e.End()
			oldest, end := start, start
			for i := len(all) - 1; i >= 0; i-- {
				if all[i].Oldest.Before(oldest) {
					oldest = all[i].Oldest
				}
				if all[i].Newest.Add(length).After(end) {
					end = all[i].Newest.Add(length)
				}
				if from, to, known := reach.Since(all[i].Start); !known || from.After(oldest) || to.Before(end) || len(reach.Back) > 11 {
					t.Fatalf("since entry %d of %d, %+v gives %s to %s, for %s to %s", i, len(all), reach, from, to, oldest, end)
				}
			}
		}
	}
}
