package ledger_test

import (
	"bytes"
	"context"
	"encoding/json"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
	"tracefold/internal/testenv"
)

// short has ages that take five days through every kind of step.
var short = ledger.Limits{RetainModels: 3 * time.Hour, RetainSums: 30 * day, RetainDetails: 30 * day, RetainSteps: [...]time.Duration{2 * day, 3 * day, 10 * day}}

// withDays runs a test on a center that has some days of two regions.
func withDays(t *testing.T, days int, limits func() ledger.Limits, test func(*testing.T, *history)) {
	testenv.Long(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHistory(t, ledger.Config{Limits: func(context.Context) (ledger.Limits, error) { return limits(), nil }}, 2, 5*time.Minute, 10*day)
		for range 2 * days {
			h.deliver(144, false)
			h.settle()
		}
		test(t, h)
	})
}

func shortAges() ledger.Limits { return short }

func (h *history) checkOften() {
	h.t.Helper()
	for i := range 20 {
		h.check(i % len(h.truth))
	}
}

// callsAcross returns the second region's calls from the first, and how many it should have.
func (h *history) callsAcross() (got, want uint64) {
	calls, err := h.all[0].Sums(h.t.Context(), query.SumsQuery{Filter: query.Filter{Regions: []string{"r1"}, Service: "far"}, Table: sums.Callers, By: query.ByName, Step: time.Hour})
	if err != nil {
		h.t.Fatal(err)
	}
	if slices.ContainsFunc(calls.Incomplete, func(m mark.Mark) bool { return m.Reason.Code == mark.KeysMerged || m.Reason.Code == mark.JoinsLost }) {
		h.t.Errorf("the calls have the marks %v", calls.Incomplete)
	}
	for hour := ledger.Floor(h.first, time.Hour); hour.Before(h.at(h.next)); hour = hour.Add(time.Hour) {
		got, want = got+querytest.Cells(calls)[querytest.Cell{Window: hour.Unix(), Operation: "near"}], want+h.add(1, hour, hour.Add(time.Hour), calls.Gaps).across
		if got != want {
			h.t.Fatalf("the calls between the regions are wrong in the hour from %s, with %+v", hour, h.view().Region("r1").Horizon)
		}
	}
	return got, want
}

func TestHistorySurvivesTheLossOfEtcd(t *testing.T) {
	withDays(t, 5, shortAges, func(t *testing.T, h *history) {
		h.restartAll(coord.NewMem(3), (*vfs.Mem).Clone)
		time.Sleep(5 * time.Minute)
		for range 4 {
			h.deliver(144, false)
			h.settle()
			h.checkOften()
			if got, want := h.callsAcross(); got != want || want < 20 {
				t.Errorf("%d calls between the regions, not %d", got, want)
			}
		}
		for _, r := range h.view().Regions {
			if gaps := slices.Concat(r.Gaps(h.first, r.Next, false), r.DetailGaps(h.first, r.Next)); r.Epoch != 1 || len(gaps) > 0 {
				t.Errorf("%s is in epoch %d, with the gaps %v", r.Name, r.Epoch, gaps)
			}
		}
		h.checkNoGarbage()
	})
}

func TestALostBlockIsMadeAgainOrLeftToItsParentOrShownAsLost(t *testing.T) {
	withDays(t, 5, shortAges, func(t *testing.T, h *history) {
		lose := func(age, step time.Duration) time.Time {
			r := h.view().Region("r0")
			from := ledger.Floor(r.Next.Add(-age), step)
			if err := h.all[0].ledger.Repair(t.Context(), "r0", r.Pieces(from, from.Add(step), 0)[0].Sums.Name); err != nil {
				t.Fatal(err)
			}
			h.settle()
			return from
		}
		for _, tc := range []struct{ age, lost, kept time.Duration }{
			{5 * time.Hour, 10 * time.Minute, h.length}, {35 * time.Hour, time.Hour, h.length},
			{30 * time.Hour, 10 * time.Minute, 10 * time.Minute}, {60 * time.Hour, time.Hour, time.Hour},
		} {
			from := lose(tc.age, tc.lost)
			if kept := slices.Max(h.view().Region("r0").Lengths(from, from.Add(tc.lost))); kept != tc.kept {
				t.Errorf("%+v: steps of %s are kept", tc, kept)
			}
			h.checkOften()
		}
		from := lose(4*day, day)
		f := query.Filter{From: from.Add(-time.Hour), To: from.Add(day + time.Hour), Regions: []string{"r0"}, Service: "back"}
		answer, err := h.all[0].Sums(t.Context(), query.SumsQuery{Filter: f})
		want := h.add(0, f.From, from, nil).calls + h.add(0, from.Add(day), f.To, nil).calls
		if err != nil || len(answer.Gaps) != 1 || answer.Gaps[0].State != ledger.Lost || answer.Gaps[0].End.Sub(answer.Gaps[0].Start) != day || answer.Series[0].Points[0].Count != want {
			t.Errorf("without a day's only block: %+v, %v", answer, err)
		}
	})
}

func TestShortBytesCostFineStepsBeforeTheyCostHistory(t *testing.T) {
	var bytes atomic.Int64
	withDays(t, 5, func() ledger.Limits { l := ledger.DefaultLimits; l.Bytes = bytes.Load(); return l }, func(t *testing.T, h *history) {
		models, sums := h.view().Bytes()
		for _, share := range []int64{2, 40} {
			bytes.Store((models + sums) / share)
			for range 12 {
				h.deliver(1, false)
				h.settle()
			}
			r := h.view().Region("r0")
			if models, sums := h.view().Bytes(); models+sums > bytes.Load() || r.Horizon.Sums.IsZero() != (share == 2) || share == 2 && len(r.CoarseRuns(h.first, r.Next)) == 0 {
				t.Errorf("%d and %d bytes are stored of %d, with %+v", models, sums, bytes.Load(), r.Horizon)
			}
			if runs := r.CoarseRuns(r.Next.Add(-day), r.Next); len(runs) > 0 {
				t.Errorf("the last day has %v", runs)
			}
			for _, step := range []time.Duration{0, query.PerWindow, time.Hour} {
				h.checkSums(h.all[0], 0, query.SumsQuery{Filter: query.Filter{From: h.first, To: r.Next, Regions: []string{"r0"}, Service: "back"}, Step: step})
			}
		}
	})
}

// Windows of 7 minutes lie across the borders of blocks.
func TestFoldingChangesNoWindowAndNoMark(t *testing.T) {
	testenv.Long(t)
	for _, length := range []time.Duration{5 * time.Minute, 7 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			var limits atomic.Pointer[ledger.Limits]
			limits.Store(new(ledger.Limits))
			h := newHistory(t, ledger.Config{Limits: func(context.Context) (ledger.Limits, error) { return *limits.Load(), nil }}, 2, length, 10*day)
			for i := range 4 {
				h.deliver(int(day/length), i == 1)
			}
			answers := func() (all []string) {
				h.settle()
				n, f := h.all[0], query.Filter{From: h.first, To: h.at(h.next), Service: "back"}
				add := func(answer any, err error) {
					text, _ := json.Marshal(answer)
					if all = append(all, regexp.MustCompile(`,"sums_only":true|\.\d+Z`).ReplaceAllString(string(text), "")); err != nil {
						t.Fatal(err)
					}
				}
				add(n.Windows(t.Context(), f))
				add(n.States(t.Context(), f))
				add(n.Timeline(t.Context(), f))
				add(n.Sums(t.Context(), query.SumsQuery{Filter: f, Step: query.PerWindow}))
				f.Service = "far"
				add(n.Sums(t.Context(), query.SumsQuery{Filter: f, Step: query.PerWindow, Table: sums.Callers, By: query.ByName}))
				return all
			}
			before := answers()
			limits.Store(&ledger.Limits{RetainModels: time.Hour})
			for i, after := range answers() {
				same := 0
				for same < min(len(after), len(before[i])) && after[same] == before[i][same] {
					same++
				}
				if from := max(same-200, 0); after != before[i] {
					t.Errorf("windows of %s, answer %d:\nbefore %.500s\n after %.500s", length, i, before[i][from:], after[from:])
				}
			}
			if r := h.view().Region("r1"); len(r.Records) > int(28*time.Hour/length) {
				t.Errorf("%d records are left", len(r.Records))
			}
			limits.Store(&short)
			h.settle()
			h.checkSums(h.all[0], 0, query.SumsQuery{Filter: query.Filter{From: h.first, To: h.at(h.next), Regions: []string{"r0"}, Service: "back"}})
		})
	}
}

func TestARepeatOfAFoldedWindowIsIgnored(t *testing.T) {
	testenv.Long(t)
	run(t, querytest.Within(ledger.Limits{RetainModels: time.Hour}), func(t *testing.T, c center) {
		const first = -30 * 60
		sentWindows := c.chain(first, "a", append([]spool.Window{c.window(first, first)}, c.idle(first+1, 0)...)...)
		c.send(sentWindows...)
		time.Sleep(time.Minute)
		c.send(sentWindows[0])
		r := c.Ledger.Cached().Region("r1")
		if w := c.windows(first, first+1)[0]; r.Record(at(first)) != nil || len(r.Conflicts) > 0 || w.Spans != 2 || len(w.Incomplete) > 0 {
			t.Errorf("%+v, with %d conflicts and %+v", w, len(r.Conflicts), r.Horizon)
		}
	})
}

func TestBlocksThatWereAwayDuringARecoveryAreTakenBack(t *testing.T) {
	withDays(t, 5, shortAges, func(t *testing.T, h *history) {
		away := map[*vfs.Mem]map[string][]byte{}
		h.restartAll(coord.NewMem(3), func(disk *vfs.Mem) *vfs.Mem {
			away[disk] = map[string][]byte{}
			for _, name := range disk.Files() {
				if data, _ := vfs.ReadFile(disk, name); bytes.Contains(data, []byte("block/r0-")) && disk.Remove(name) == nil {
					away[disk][name] = data
				}
			}
			return disk
		})
		time.Sleep(5 * time.Minute)
		h.late = 4 * day // a block is made for that span alone, which the one that turns up must replace
		h.deliver(1, false)
		h.late = 0
		h.deliver(2, false)
		h.settle()
		lost := func() (d time.Duration) {
			for _, gap := range h.view().Region("r0").Gaps(h.first, h.at(h.next), false) {
				d += gap.End.Sub(gap.Start)
			}
			return d
		}
		if lost() < 3*day {
			t.Fatalf("only %s shows as lost", lost())
		}
		h.restartAll(h.etcd, func(disk *vfs.Mem) *vfs.Mem {
			for name, data := range away[disk] {
				if err := vfs.WriteAtomic(disk, name, data); err != nil {
					t.Fatal(err)
				}
			}
			return disk
		})
		time.Sleep(5 * time.Minute)
		if h.settle(); lost() > 0 {
			t.Fatalf("%s is still lost: %v", lost(), h.view().Region("r0").Gaps(h.first, h.at(h.next), false))
		}
		h.checkOften()
	})
}
