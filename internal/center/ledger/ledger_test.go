package ledger_test

import (
	"bytes"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

// at returns the start of window i. The clock of a test starts at window 0.
func at(i int) time.Time { return time.Date(2000, 1, 1, 0, i, 0, 0, time.UTC) }

type center struct {
	*querytest.Center
	Disk *vfs.Mem
	t    *testing.T
}

func run(t *testing.T, cfg ledger.Config, test func(*testing.T, center)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		test(t, center{querytest.OnDisk(t, disk, cfg), disk, t})
	})
}

// window returns window i, with a call that ends in each of the windows given.
func (c center) window(i int, ends ...int) spool.Window {
	var traces []querytest.Trace
	for id, end := range ends {
		traces = append(traces, querytest.Call(uint64(id+1), "op", at(end).Add(time.Second), time.Millisecond, span.StatusOK))
	}
	return spool.Window{Start: at(i), Model: querytest.Fit(c.t, time.Minute, traces...)}
}

// chain returns the parcels of a region that began at window first, after the entry whose hash is prev.
func (c center) chain(first int, prev string, windows ...spool.Window) (parcels []link.SentWindow) {
	for _, w := range windows {
		e, err := spool.Describe(w, time.Minute, at(first), prev)
		if err != nil {
			c.t.Fatal(err)
		}
		parcels, prev = append(parcels, link.SentWindow{Entry: e, Model: w.Model}), e.Hash()
	}
	return parcels
}

func (c center) send(parcels ...link.SentWindow) {
	c.t.Helper()
	if err := c.Ledger.Deliver(c.t.Context(), "r1", parcels); err != nil {
		c.t.Fatal(err)
	}
}

func TestAPreparedModelIsStoredLikeAnyOther(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		p := c.chain(0, "", c.window(0, 0, 0, 0))[0]
		read := func(offset, n int64) ([]byte, error) { return p.Model[offset : offset+n], nil }
		early := p
		if early.Prepared = c.Ledger.Prepare(t.Context(), "r1", p.Entry, read); early.Prepared == nil || c.Ledger.Cached().Region("r1") != nil {
			t.Fatal("Prepare must make something, and apply nothing")
		}
		c.send(early)
		if err := c.Ledger.Deliver(t.Context(), "r2", []link.SentWindow{p}); err != nil {
			t.Fatal(err)
		}
		v, _ := c.Ledger.View(t.Context())
		a, b := v.Region("r1").Records[0], v.Region("r2").Records[0]
		for _, names := range [][2]string{{a.Sums.Name, b.Sums.Name}, {a.Model.Name, b.Model.Name}} {
			x, _ := c.Store.Get(t.Context(), names[0])
			if y, err := c.Store.Get(t.Context(), names[1]); err != nil || !bytes.Equal(x, y) {
				t.Errorf("%v differ: %v", names, err)
			}
		}
	})
}

func TestSlowLinksHoldUpNoOtherRegion(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		p := c.chain(0, "", c.window(0, 0, 0, 0))[0]
		crossed := make(chan struct{})
		defer close(crossed)
		prepare := func(waitAt int64) int64 {
			var reads atomic.Int64
			c.Ledger.Prepare(t.Context(), "slow", p.Entry, func(offset, n int64) ([]byte, error) {
				if reads.Add(1) == waitAt {
					<-crossed
				}
				return p.Model[offset : offset+n], nil
			})
			return reads.Load()
		}
		last := prepare(0)
		for range runtime.NumCPU() + 2 {
			go prepare(last)
		}
		time.Sleep(time.Second)
		go func() { _ = c.Ledger.Deliver(t.Context(), "r1", []link.SentWindow{p}) }() // a failure shows below
		time.Sleep(time.Second)
		c.expect("3")
	})
}

func (c center) windows(from, to int) []query.Window {
	c.t.Helper()
	windows, err := c.Windows(c.t.Context(), query.Filter{From: at(from), To: at(to), Regions: []string{"r1"}})
	if err != nil {
		c.t.Fatal(err)
	}
	return windows
}

// expect checks the windows from 0 on. Each is its number of calls if it is
// applied, with ? if it is incomplete, or else the first letter of its state and any calls that it has.
// The sums and their gaps must say the same.
func (c center) expect(want string) {
	c.t.Helper()
	n := len(strings.Fields(want))
	time.Sleep(time.Until(at(n)))
	answer, err := c.Sums(c.t.Context(), query.SumsQuery{Filter: query.Filter{From: at(0), To: at(n), Regions: []string{"r1"}}, Step: query.PerWindow})
	if err != nil {
		c.t.Fatal(err)
	}
	counts := querytest.Cells(answer)
	var got []string
	for _, w := range c.windows(0, n) {
		state := ledger.Applied
		for _, gap := range answer.Gaps {
			if !w.Start.Before(gap.Start) && w.Start.Before(gap.End) {
				state = gap.State
			}
		}
		if count := counts[querytest.Cell{Window: w.Start.Unix()}]; count != w.Spans || state != w.State {
			c.t.Errorf("%s is %s with %d spans, but the sums say %s with %d", w.Start, w.State, w.Spans, state, count)
		}
		text := string(w.State[:1])
		if w.State == ledger.Applied {
			text = string(rune('0'+w.Spans/2)) + strings.Repeat("?", min(len(w.Incomplete), 1))
		} else if w.Spans > 0 {
			text += string(rune('0' + w.Spans/2))
		}
		got = append(got, text)
	}
	if strings.Join(got, " ") != want {
		c.t.Errorf("the windows are %s, not %s", got, want)
	}
}

func (c center) region() query.Region {
	regions, err := c.Regions(c.t.Context())
	if err != nil {
		c.t.Fatal(err)
	}
	return regions[0]
}

func TestEarlyAndLateSpansCountInTheirOwnWindow(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		c.Deliver("r1", c.window(0, 0, 1, -90))
		c.expect("1 p p")
		c.Deliver("r1", c.window(1))
		c.expect("1 1 p")
		c.Deliver("r1", c.window(2, 0, 0, 2))
		c.expect("3 1 1")
		before, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{To: at(0)}})
		if err != nil || len(before.Series) != 1 || before.Series[0].Points[0].Count != 2 || len(before.Gaps) > 0 {
			t.Errorf("spans from before the region's first window: %+v, %v", before, err)
		}
	})
}

func TestARepeatIsIgnored(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		parcels := c.chain(0, "a", c.window(0, 0), c.window(1, 0, 1), c.window(2, 2))
		c.send(parcels[:2]...)
		c.send(parcels...)
		c.send(parcels[0])
		c.expect("2 1 1")
		if r := c.region(); r.Epoch != 1 || len(r.Conflicts) > 0 {
			t.Errorf("%+v", r)
		}
	})
}

func TestALostModelMarksTheWindowsItHeld(t *testing.T) {
	run(t, ledger.Config{}, func(_ *testing.T, c center) {
		c.Deliver("r1", c.window(0, 0))
		c.Deliver("r1", c.window(1, 1, 2))
		c.Lose("r1", c.window(2, 1, 2, 3))
		c.Deliver("r1", c.window(3, 2, 3))
		c.Deliver("r1", c.window(4, 4))
		c.expect("1 1? l2 1? 1")
	})
}

func TestAModelThatCannotBeReadIsNotConfirmed(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		parcels := c.chain(0, "a", c.window(0, 0), c.window(1, 1))
		good := parcels[0].Model
		parcels[0].Model = []byte("not a model")
		if err := c.Ledger.Deliver(t.Context(), "r1", parcels); err == nil {
			t.Fatal("it was confirmed")
		}
		parcels[0].Model = good
		c.send(parcels...)
		c.expect("1 1")
	})
}

func TestTheOperatorCanPassAModelThatCannotBeRead(t *testing.T) {
	run(t, ledger.Config{PassUnreadable: true}, func(_ *testing.T, c center) {
		parcels := c.chain(0, "a", c.window(0, 0), c.window(1, 1))
		parcels[0].Model = []byte("not a model")
		c.send(parcels...)
		c.expect("l 1")
	})
}

func TestARebuiltRegionBeginsAnEpoch(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		c.send(c.chain(0, "a", c.window(0, 0))...)
		c.send(c.chain(3, "b", c.window(3, 3))...)
		c.expect("1? l l 1? p")
		c.send(c.chain(3, c.chain(3, "b", c.window(3, 3))[0].Hash(), c.window(4))...)
		if r := c.region(); r.Epoch != 2 || !r.First.Equal(at(0)) {
			t.Errorf("%+v", r)
		}
	})
}

func TestARestoredRegionDoesNotCountTwice(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		old := c.chain(0, "a", c.window(0, 0), c.window(1, 1, 1), c.window(2, 2))
		c.send(old...)
		restored := c.chain(0, old[0].Hash(), c.window(1, 1), c.window(2), c.window(3, 3))
		c.send(restored[0])
		c.expect("1 2? 1 p")
		c.send(restored...)
		c.expect("1? 2? 1? 1?")
		if r := c.region(); r.Epoch != 2 || len(r.Conflicts) != 1 {
			t.Errorf("%+v", r)
		}
		if _, err := c.Ledger.Model(t.Context(), "r1", restored[0].ModelHash); err != nil {
			t.Errorf("the conflicting model is not kept: %v", err)
		}
	})
}

// Such a region has no fingerprints of what it counted, and senders resend what was not acknowledged.
func TestAResendToARebuiltOrRestoredRegionCountsOnce(t *testing.T) {
	for name, chain := range map[string]int{"restored": 0, "rebuilt": 2} {
		t.Run(name, func(t *testing.T) {
			run(t, ledger.Config{}, func(t *testing.T, c center) {
				c.send(c.chain(0, "a", c.window(0, 0), c.window(1, 1, 2))...)
				c.send(c.chain(chain, "b", c.window(2, 1, 2), c.window(3, 0, 2, 3))...)
				c.expect("1? 1? 2? 1?")
				spans := 0
				err := c.Export(t.Context(), query.TraceQuery{}, func(query.Coverage) {}, func(trace *regen.Trace) error {
					spans += len(trace.Spans)
					return nil
				})
				if spans != 10 || err != nil {
					t.Errorf("the export has %d spans: %v", spans, err)
				}
			})
		})
	}
}

func TestARestoredOrRebuiltCenterShowsWhatItMissed(t *testing.T) {
	for want, given := range map[string]struct {
		had   int   // how many models the center still has
		spans []int // the windows of the last model's spans
	}{
		"l1 l 1?": {0, []int{0, 2}}, "2? l 1?": {1, []int{0, 2}},
		"l1 l1 1?": {0, []int{0, 1, 2}}, "2? l1 1?": {1, []int{0, 1, 2}},
	} {
		t.Run(want, func(t *testing.T) {
			run(t, ledger.Config{}, func(_ *testing.T, c center) {
				parcels := c.chain(0, "a", c.window(0, 0), c.window(1, 1), c.window(2, given.spans...))
				c.send(parcels[:given.had]...)
				c.send(parcels[2])
				c.expect(want)
			})
		})
	}
}

func TestARegionThatNeverReportedIsVisible(t *testing.T) {
	run(t, ledger.Config{Regions: []string{"r1"}}, func(t *testing.T, c center) {
		coverage, err := c.Coverage(t.Context(), query.Filter{From: at(-5), To: at(0)})
		if err != nil || len(coverage.Gaps) != 1 || coverage.Gaps[0].State != ledger.Pending || !coverage.Gaps[0].Start.Equal(at(-5)) {
			t.Errorf("%+v, %v", coverage, err)
		}
		if w := c.windows(-5, 5); len(w) != 6 || w[0].State != ledger.Pending || w[5].State != ledger.Pending || c.region().Epoch != 0 {
			t.Errorf("%+v", w)
		}
	})
}

func TestRetentionByAge(t *testing.T) {
	run(t, querytest.Within(ledger.Limits{RetainModels: 2 * time.Minute, RetainSums: 4 * time.Minute}), func(t *testing.T, c center) {
		parcels := c.chain(0, "a", c.window(0, 0), c.window(1, 1, 2), c.window(2, 2), c.window(3, 3), c.window(4, 4), c.window(5, 0, 5))
		c.send(parcels...)
		// However far the clock runs, ages count from the newest window.
		time.Sleep(time.Hour)
		c.send(parcels...)
		c.expect("e 1 2 1 1 1")
		for i, w := range c.windows(1, 6) {
			if w.SumsOnly != (i+1 < 4) {
				t.Errorf("window %d: %+v", i+1, w)
			}
		}
		found, err := c.Search(t.Context(), query.TraceQuery{Filter: query.Filter{From: at(0), To: at(6)}})
		if err != nil || len(found.Traces) != 2 || len(found.Gaps) != 1 || !found.Gaps[0].End.Equal(at(4)) {
			t.Errorf("%+v, %v", found, err)
		}
	})
}

// sameAsOracle compares every way of adding up a range with a naive count.
func (c center) sameAsOracle(traffic *querytest.Traffic, delivered int, from, to time.Time) {
	c.t.Helper()
	for _, step := range []time.Duration{0, query.PerWindow, 10 * time.Minute, time.Hour} {
		answer, err := c.Sums(c.t.Context(), query.SumsQuery{Filter: query.Filter{From: from, To: to}, By: query.ByService | query.ByName, Step: step})
		if err != nil {
			c.t.Fatal(err)
		}
		lo, hi := ledger.Floor(from, max(step, 1)), ledger.Ceil(to, max(step, 1))
		shown := func(w time.Time) bool {
			for _, gap := range answer.Gaps {
				if !w.Before(gap.Start) && w.Before(gap.End) {
					return false
				}
			}
			return !w.Before(lo) && w.Before(hi)
		}
		want := map[querytest.Cell]uint64{}
		for cell, n := range traffic.Count(delivered, shown) {
			if cell.Window = ledger.Floor(time.Unix(cell.Window, 0), max(step, 1)).Unix(); step == 0 {
				cell.Window = time.Time{}.Unix()
			}
			want[cell] += n
		}
		if got := querytest.Cells(answer); !maps.Equal(got, want) {
			c.t.Fatalf("%d windows, %s to %s by %s:\n got %v\nwant %v", delivered, from, to, step, got, want)
		}
	}
}

func (c center) pieces(from, to int) int {
	v, err := c.Ledger.View(c.t.Context())
	if err != nil {
		c.t.Fatal(err)
	}
	return len(v.Region("r1").Pieces(at(from), at(to), 0))
}

// Field case 4: the same range gives the same answer before, during and after its roll-up.
func TestRollUpsNeverChangeAnAnswer(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		traffic := querytest.NewTraffic(t, 3, at(0), time.Minute, 150, 40)
		for i, w := range traffic.Windows {
			c.Deliver("r1", w)
			time.Sleep(time.Duration(i%4) * 2500 * time.Millisecond) // so that the keeper often runs beside the queries
			c.sameAsOracle(traffic, i+1, at(-60), at(200))
			c.sameAsOracle(traffic, i+1, at(i/3), at(i))
		}
		time.Sleep(time.Minute)
		if n := c.pieces(0, 120); n > 20 {
			t.Errorf("two hours take %d files", n)
		}
	})
}

func TestRetentionBySize(t *testing.T) {
	const limit = 40_000
	run(t, querytest.Within(ledger.Limits{Bytes: limit}), func(t *testing.T, c center) {
		traffic := querytest.NewTraffic(t, 4, at(0), time.Minute, 150, 5)
		for i, w := range traffic.Windows {
			c.Deliver("r1", w)
			time.Sleep(10 * time.Second)
			c.sameAsOracle(traffic, i+1, at(-10), at(200))
			if models, sums := c.Ledger.Cached().Bytes(); models+sums > limit {
				t.Fatalf("%d bytes of models and %d of sums", models, sums)
			}
		}
		if r := c.region(); r.SumsFrom.IsZero() || r.SumsFrom.After(at(140)) || r.ModelsFrom.After(at(145)) {
			t.Errorf("%+v", r)
		}
		time.Sleep(time.Minute)
		if free, total, _ := c.Disk.Space(); total-free > limit*5/4 {
			t.Errorf("the disk holds %d bytes", total-free)
		}
	})
}

func TestAFullDiskConfirmsNothing(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		parcels := c.chain(0, "a", c.window(0, 0), c.window(1, 1))
		c.send(parcels[0])
		c.Disk.SetCapacity(1)
		if c.Ledger.Deliver(t.Context(), "r1", parcels) == nil {
			t.Error("a window was confirmed")
		}
		c.expect("1 p")
		c.Disk.SetCapacity(1 << 30)
		c.send(parcels...)
		c.expect("1 1")
	})
}

// damage flips a byte in every copy of the files whose content starts with one of the magics.
func (c center) damage(files []string, magics ...string) {
	for _, name := range files {
		data, _ := vfs.ReadFile(c.Disk, name)
		for _, magic := range magics {
			if i := bytes.Index(data, []byte(magic)); i >= 0 {
				c.Disk.Flip(name, int64(i))
			}
		}
	}
}

func TestDamagedFilesOfASingleCenter(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		const sumsMagic = "TFSM"
		deliver := func(w spool.Window) (files []string, modelMagic string) {
			before := c.Disk.Files()
			c.Deliver("r1", w)
			return slices.DeleteFunc(c.Disk.Files(), func(f string) bool { return slices.Contains(before, f) }), string(w.Model[:4])
		}
		files, modelMagic := deliver(c.window(0, 0))
		c.damage(files, sumsMagic)
		files, _ = deliver(c.window(1, 1))
		c.damage(files, modelMagic)
		files, _ = deliver(c.window(2, 2, 3))
		c.damage(files, sumsMagic, modelMagic)
		deliver(c.window(3, 3))
		c.expect("1 1 l 1?")
		found, err := c.Search(t.Context(), query.TraceQuery{Filter: query.Filter{From: at(0), To: at(4)}})
		if err != nil || len(found.Traces) != 2 || len(found.Gaps) != 2 || !c.windows(1, 2)[0].SumsOnly {
			t.Errorf("%+v, %v", found, err)
		}
	})
}

func TestLostJoinsOfAnEarlierReleaseMarkTheirWindows(t *testing.T) { loseEarlierJoins(t, 1) }

// W92+.
func TestLostJoinsOfAnEarlierReleaseAreMadeAgain(t *testing.T) { loseEarlierJoins(t, 0) }

// loseEarlierJoins requires either the call, or a mark. For the latter it loses the caller's model too.
func loseEarlierJoins(t *testing.T, marks int) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		call := querytest.Call(1, "op", at(0).Add(time.Second), time.Millisecond, span.StatusOK)
		call.Spans[0].Op = span.NewOp("front", "call", span.KindClient)
		time.Sleep(time.Millisecond) // the keeper now rests, so it joins after both deliveries
		for i, region := range []string{"r1", "r2"} {
			c.Deliver(region, spool.Window{Start: at(0), Model: querytest.Fit(t, time.Minute, querytest.Trace{ID: call.ID, Spans: call.Spans[1-i : 2-i]})})
		}
		expect := func(series, incomplete int) {
			t.Helper()
			got, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{Regions: []string{"r1"}}, Table: sums.Calls, MatchService: func(s string) bool { return s == "front" }})
			if err != nil || len(got.Series) != series || len(got.Incomplete) != incomplete {
				t.Errorf("%+v, %v", got, err)
			}
		}
		expect(0, 1)
		before := c.Disk.Files()
		time.Sleep(time.Minute)
		if c.Ledger.Cached().Region("r1").Records[0].Joins == nil {
			t.Fatal("the call was not joined")
		}
		must(t, c.Ledger.DateJoins(t.Context(), "r1"))
		if marks > 0 {
			must(t, c.Ledger.Repair(t.Context(), "r2", c.Ledger.Cached().Region("r2").Records[0].Model.Name))
		}
		c.damage(slices.DeleteFunc(c.Disk.Files(), func(f string) bool { return slices.Contains(before, f) }), "TFSM")
		expect(1-marks, marks)
		if w := c.windows(0, 1)[0]; w.Spans != 1 || len(w.Incomplete) != marks {
			t.Errorf("%+v", w)
		}
	})
}

// The region went back to window 1 and sealed on, and the center to window 2. It never sees the second window 1.
func TestARegionAndACenterRestoredTogetherDoNotCountTwice(t *testing.T) {
	run(t, ledger.Config{}, func(_ *testing.T, c center) {
		old := c.chain(0, "a", c.window(0, 0), c.window(1, 1))
		c.send(old...)
		restored := c.chain(0, old[0].Hash(), c.window(1), c.window(2), c.window(3, 1, 3))
		restored[2].Sealer = "a later run"
		c.send(restored[2])
		c.expect("1? 1? l 1?")
	})
}

func TestRepeatsOfOneReasonDoNotHideAnother(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		w := c.window(0, 0)
		for i := range 50 {
			w.Notes = append(w.Notes, spool.Note{Reason: "lost", From: at(-i), To: at(1)})
		}
		w.Notes = append(w.Notes, spool.Note{Reason: "twice", From: at(0), To: at(1)})
		c.Deliver("r1", w)
		answer, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{From: at(0), To: at(1)}})
		if err != nil || len(answer.Incomplete) != 2 {
			t.Errorf("%+v, %v", answer.Incomplete, err)
		}
	})
}
