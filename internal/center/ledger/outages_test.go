package ledger_test

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/link/spool"
)

// In each case the region is down in windows 40 and 41, and the models before have calls that are late by some windows.
func TestAnOutageMarksTheWindowsThatAModelUsuallyAddsTo(t *testing.T) {
	const first, end = 40, 42
	only := func(is bool, lags ...int) []int {
		if is {
			return lags
		}
		return nil
	}
	for name, c := range map[string]struct {
		lags    func(model int) []int
		earlier []int // outages
		want    []int
	}{
		"one call is always late":           {func(int) []int { return []int{3} }, nil, []int{37, 38}},
		"by over ten minutes":               {func(int) []int { return []int{25} }, nil, []int{15, 16}},
		"by another time in each model":     {func(m int) []int { return []int{4 + m%4} }, nil, []int{33, 34, 35, 36, 37}},
		"a sender flushes every tenth":      {func(m int) []int { return only(m%10 == 1, 8, 9) }, nil, []int{31, 32, 33}},
		"a sender has just begun to lag":    {func(m int) []int { return only(m >= 38, 5) }, nil, []int{35, 36}},
		"a backlog came once":               {func(m int) []int { return only(m == 39, 1, 2, 3, 4) }, nil, nil},
		"a sender has long since caught up": {func(m int) []int { return only(m > 10 && m < 20, 3) }, nil, nil},
		"a long backfill has ended":         {func(m int) []int { return only(m >= 20 && m < 35, 10, 11, 12, 13, 14) }, nil, nil},
		"two stragglers were equally late":  {func(m int) []int { return only(m == 10 || m == 25, 7) }, nil, nil},
		"an old straggler, and a new lag":   {func(m int) []int { return only(m == 6 || m >= 38, 5) }, nil, []int{35, 36}},
		"a rare sender is due":              {func(m int) []int { return only(m%12 == 4, 3) }, nil, []int{37, 38}},
		"it is not due":                     {func(m int) []int { return only(m%12 == 10, 3) }, nil, nil},
		"a large job is due a third time":   {func(m int) []int { return only(m == 10 || m == 25, slices.Repeat([]int{7}, 10)...) }, nil, []int{33, 34}},
		"that job is not due":               {func(m int) []int { return only(m == 10 || m == 30, slices.Repeat([]int{7}, 10)...) }, nil, nil},
		"senders retried after outages":     {func(m int) []int { return only(m == 21 || m == 36, 1) }, []int{20, 35}, []int{20, 35}},
	} {
		for how, atOnce := range map[string]int{"as they are sealed": 1, "after a cut link": end + 1} {
			t.Run(name+"/"+how, func(t *testing.T) {
				run(t, ledger.Config{}, func(t *testing.T, center center) {
					var windows []spool.Window
					for m := range end + 1 {
						ends := []int{m}
						for _, lag := range c.lags(m) {
							ends = append(ends, m-lag)
						}
						w := center.window(m, ends...)
						if m >= first && m < end || slices.Contains(c.earlier, m) {
							w = center.marked(m, spool.Marks{Notes: []spool.Note{{Reason: "the region was down for 60 s", From: at(m), To: at(m + 1)}}})
						}
						windows = append(windows, w)
					}
					time.Sleep(time.Until(at(end + 1)))
					for parcels := range slices.Chunk(center.chain(0, "", windows...), atOnce) {
						center.send(parcels...)
					}
					if got, want := center.incomplete(end+1), append(slices.Clone(c.want), 40, 41); !slices.Equal(got, want) {
						t.Errorf("%v are marked, not %v", got, want)
					}
				})
			})
		}
	}
}

// A record has room for 16 notes. Here the outage has its own, and one for each of 19 lags, of which one is far from the others.
func TestAnOutageWithManyLagsKeepsItsOwnMarkAndSparesTheWindowsBetween(t *testing.T) {
	const outage, far, down = 100, 90, "the region was down for 60 s"
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		var windows []spool.Window
		for m := range outage {
			ends := []int{m}
			if m >= outage-3 {
				ends = append(ends, m-far)
				for lag := 2; lag <= 36; lag += 2 {
					ends = append(ends, m-lag)
				}
			}
			windows = append(windows, c.window(m, ends...))
		}
		windows = append(windows, c.marked(outage, spool.Marks{Notes: []spool.Note{{Reason: down, From: at(outage), To: at(outage + 1)}}}))
		time.Sleep(time.Until(at(outage + 1)))
		for parcels := range slices.Chunk(c.chain(0, "", windows...), 10) {
			c.send(parcels...)
		}
		marked := c.incomplete(outage)
		if len(marked) < 19 || len(marked) > 23 || !slices.Equal(marked[:2], []int{outage - far, outage - 36}) {
			t.Errorf("%v are marked", marked)
		}
		if got := c.windows(outage, outage+1)[0].Incomplete; !slices.Equal(got, []string{down}) {
			t.Errorf("the outage's window has %v", got)
		}
	})
}

// Model 9 was still taking its late spans in the first seconds of window 10.
func TestAnOutageBeforeASealMarksTheWindowsOfThatModelsLateSpans(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		var windows []spool.Window
		for m := range 11 {
			windows = append(windows, c.window(m, m, m-3))
		}
		windows[9].Notes = []spool.Note{{Reason: spool.LateTurnedAway, From: at(9), To: at(9)}}
		windows[10].Notes = []spool.Note{{Reason: "the region was down for 5 s", From: at(10), To: at(11)}}
		time.Sleep(time.Until(at(11)))
		c.send(c.chain(0, "", windows...)...)
		if got := c.incomplete(11); !slices.Equal(got, []int{6, 7, 10}) {
			t.Errorf("%v are marked", got)
		}
	})
}

// incomplete returns which of the first windows are.
func (c center) incomplete(n int) (marked []int) {
	for i, w := range c.windows(0, n) {
		if len(w.Incomplete) > 0 {
			marked = append(marked, i)
		}
	}
	return marked
}
