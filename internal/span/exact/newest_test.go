package exact_test

import (
	"testing"
	"time"

	"tracefold/internal/center/archive"
	"tracefold/internal/span/exact/exacttest"
)

func TestALimitedSearchGivesTheNewestHoweverTheyArrived(t *testing.T) {
	o := usual
	o.oneIn = 1
	simulate(t, o, func(w *world) {
		newest := time.Now()
		for _, end := range []time.Time{newest, newest.Add(-10 * time.Minute)} {
			for range 30 {
				w.send("r1", "front", exacttest.Span{Trace: w.randomID(), ID: 1, Name: "root", End: end})
			}
			time.Sleep(time.Minute)
		}
		found, err := w.archive().Search(w.t.Context(), archive.Query{Limit: 20})
		if err != nil || len(found.Traces) != 20 || !found.Traces[19].Start.Equal(newest) {
			w.t.Errorf("%+v, %v", found.Traces[19].Start, err)
		}
	})
}
