package ledger_test

import (
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/link"
)

// The center and r1 are put back to the end of window 1, and start again in window 5. r2 had delivered up to window 4.
func TestASnapshotOfARegionAndTheCenterIsMarkedIfAnotherRegionCanTell(t *testing.T) {
	for name, tc := range map[string]struct {
		started   time.Time // the run that seals r1's windows from 2 on
		r2Resumes int
		want      string
	}{
		"both were restored":                {at(5), 4, "1? 1? 0? 0? 0? 1?"},
		"a power cut of both":               {at(5), 2, "1 1 0 0 0 1"},
		"only the center, and a new leader": {at(0), 4, "1 1 0 0 0 1"},
	} {
		for order, r2First := range map[string]bool{"r2 first": true, "r1 first": false} {
			t.Run(name+", "+order, func(t *testing.T) {
				run(t, ledger.Config{}, func(t *testing.T, c center) {
					deliver := func(region string, parcels []link.Parcel) { must(t, c.Ledger.Deliver(t.Context(), region, parcels)) }
					r1 := c.chain(0, "a", c.window(0, 0), c.window(1, 1), c.window(2), c.window(3), c.window(4), c.window(5, 5))
					r2 := sealedBy("steady", nil, c.chain(0, "b", c.idle(0, 6)...))
					deliver("r1", sealedBy("first", nil, r1[:2]))
					deliver("r2", r2[:2])
					for i := range sealedBy("second", r1[:2], r1[2:]) {
						r1[2+i].SealerStarted = tc.started
					}
					if r2First {
						deliver("r2", r2[tc.r2Resumes:])
					}
					deliver("r1", r1[2:])
					deliver("r2", r2[tc.r2Resumes:])
					c.expect(tc.want)
				})
			})
		}
	}
}
