package ledger_test

import (
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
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
					deliver := func(region string, parcels []link.SentWindow) {
						must(t, c.Ledger.Deliver(t.Context(), region, parcels))
					}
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

// B8+.
func TestARestoreOfTheCenterMarksOnlyWhatTheLostModelsHeld(t *testing.T) {
	const all = "1? 1? 1? 1? l 1? 1?"
	for name, tc := range map[string]struct {
		lost   []int // the windows for which its model has spans
		change func(parcels []link.SentWindow)
		want   string
	}{
		"on time":                        {[]int{4}, nil, "1 1 1 1 l 1 1"},
		"late":                           {[]int{2, 4}, nil, "1 1 1? 1? l 1 1"},
		"early":                          {[]int{4, 5}, nil, "1 1 1 1 l 1? 1"},
		"with a mark":                    {[]int{4}, func(p []link.SentWindow) { p[4].Notes = []spool.Note{{Reason: "a loss", From: at(0), To: at(7)}} }, all},
		"with a mark on earlier windows": {[]int{4}, func(p []link.SentWindow) { p[4].Notes = []spool.Note{{Reason: "a loss", From: at(0), To: at(5)}} }, "1? 1? 1? 1? l 1 1"},
		"unread before":                  {[]int{4}, func(p []link.SentWindow) { p[3].Unread = at(3) }, all},
		"a new, other past":              {[]int{4}, func(p []link.SentWindow) { p[5].Sealer, p[6].Sealer = "second", "second" }, all},
		"a snapshot of the region with a window in its spool": {[]int{4}, func(p []link.SentWindow) { p[6].Sealer, p[6].SealerStarted = "second", at(7) }, all},
	} {
		t.Run(name, func(t *testing.T) { loseWindowFour(t, tc.lost, tc.change, tc.want) })
	}
}

func TestARestoreOfTheCenterMarksNoMoreThanALostMarkDid(t *testing.T) {
	loseWindowFour(t, []int{4}, func(p []link.SentWindow) { p[4].Notes = []spool.Note{{Reason: "a loss", From: at(4), To: at(5)}} }, "1 1 1 1 l 1 1")
}

// The lost window had an outage, whose mark on the window of its late spans the center would have derived.
func TestARestoreOfTheCenterKeepsTheMarkOfALostOutagesLateSpans(t *testing.T) {
	run(t, ledger.Config{}, func(_ *testing.T, c center) {
		down := c.marked(4, spool.Marks{Notes: []spool.Note{{Reason: "the region was down for 60 s", From: at(4), To: at(5)}}})
		parcels := withReach(c.chain(0, "a", c.window(0, 0), c.window(1, 1), c.window(2, 0, 2), c.window(3, 1, 3), down, c.window(5, 5)))
		time.Sleep(time.Until(at(7)))
		c.send(parcels[:4]...)
		c.send(parcels[5:]...)
		c.expect("2 2 1? 1? l 1")
	})
}

// withReach gives each parcel of a chain that began at window 0 the Reach of those before.
func withReach(parcels []link.SentWindow) []link.SentWindow {
	reach, prev := spool.Reach{Until: at(0).Unix()}, "a"
	for i := range parcels {
		p := &parcels[i]
		p.Reach, p.Prev = reach, prev
		reach, prev = reach.With(&p.Entry), p.Hash()
	}
	return parcels
}

// loseWindowFour delivers seven windows but for that one, whose model has a span for each of some windows. Each other has one of its own.
func loseWindowFour(t *testing.T, lost []int, change func([]link.SentWindow), want string) {
	run(t, ledger.Config{}, func(_ *testing.T, c center) {
		parcels := c.chain(0, "a", c.window(0, 0), c.window(1, 1), c.window(2, 2), c.window(3, 3), c.window(4, lost...), c.window(5, 5), c.window(6, 6))
		if change != nil {
			change(parcels)
		}
		parcels = withReach(parcels)
		time.Sleep(time.Until(at(8)))
		c.send(parcels[:4]...)
		c.send(parcels[5:]...)
		c.expect(want)
	})
}
