package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
)

// by returns a window whose data some writers acknowledged while it was open.
func by(writers string, w spool.Window) spool.Window {
	w.Origin = spool.Origin{Writers: strings.Fields(writers), Arrived: w.Start}
	return w
}

// sealedBy has one run seal some parcels, after others that it remembers.
func sealedBy(run string, remembered []link.SentWindow, parcels []link.SentWindow) []link.SentWindow {
	earlier := map[string]int64{}
	for _, p := range remembered {
		earlier[p.Sealer] = p.End().Unix()
	}
	for i := range parcels {
		parcels[i].Sealer, parcels[i].Earlier = run, earlier
	}
	return parcels
}

// says reports whether window i has a mark with some words.
func (c center) says(i int, words string) bool {
	return slices.ContainsFunc(c.windows(i, i+1)[0].Incomplete, func(reason string) bool { return strings.Contains(reason, words) })
}

// calls returns the count of windows 0 to 9 as one answer, which can come from a roll-up.
func (c center) calls() uint64 {
	c.t.Helper()
	answer, err := c.Sums(c.t.Context(), query.SumsQuery{Filter: query.Filter{From: at(0), To: at(10)}})
	if err != nil {
		c.t.Fatal(err)
	}
	return querytest.Cells(answer)[querytest.Cell{Window: time.Time{}.Unix()}] / 2
}

// idle returns empty windows.
func (c center) idle(from, to int) (windows []spool.Window) {
	for i := from; i < to; i++ {
		windows = append(windows, c.window(i))
	}
	return windows
}

// The first chain has a call in windows 0 and 1, and an early one in window 2. The second adds one to each of windows 1 to 3.
func TestOnlyReplayedDataIsKeptApartAfterARebuild(t *testing.T) {
	for name, tc := range map[string]struct {
		writers   string
		remembers bool
		want      string
		calls     int
		unchecked bool
	}{
		"new writers":                      {"new", false, "1? 2? l2 1?", 6, true},
		"a writer that the center counted": {"new old", false, "1? 1? l1 1?", 4, false},
		"the same, with its fingerprints":  {"new old", true, "1? 2? l2 1?", 6, false},
		"a writer that it never counted":   {"idle new", false, "1? 2? l2 1?", 6, true},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, ledger.Config{}, func(t *testing.T, c center) {
				old := sealedBy("first", nil, c.chain(0, "a", by("old", c.window(0, 0)), by("old", c.window(1, 1, 2))))
				c.send(old...)
				if !tc.remembers {
					old = nil
				}
				c.send(sealedBy("second", old, c.chain(3, "b", by(tc.writers, c.window(3, 1, 2, 3))))...)
				c.expect(tc.want)
				if got := c.exported(); got != tc.calls {
					t.Errorf("the export has %d calls of %d", got, tc.calls)
				}
				if got := c.says(2, "counted twice"); got != tc.unchecked {
					t.Errorf("window 2 is %+v", c.windows(2, 3))
				}
			})
		})
	}
}

func TestLateSpansShowOnceARestoredRegionHasReplayedItsSegments(t *testing.T) {
	run(t, ledger.Config{}, func(_ *testing.T, c center) {
		old := sealedBy("first", nil, c.chain(0, "a", by("old", c.window(0, 0)), by("old", c.window(1, 1, 1)), by("old", c.window(2, 2))))
		c.send(old...)
		c.send(sealedBy("second", old[:1], c.chain(0, old[0].Hash(),
			by("old", c.window(1, 1)), c.window(2), by("new old", c.window(3, 2, 3)), by("new", c.window(4, 0, 1, 2))))...)
		c.expect("2? 3? 2? 1? 0?")
	})
}

// Early spans show until a model comes that may have them again. By then they can be in a roll-up.
func TestReplayedDataTakesThePlaceOfEarlySpans(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		c.send(sealedBy("first", nil, c.chain(0, "a", by("old", c.window(0, 0)), by("old", c.window(1, 1, 2))))...)
		rebuilt := sealedBy("second", nil, c.chain(2, "b", append(c.idle(2, 12), by("old", c.window(12, 1, 2, 2)))...))
		c.send(rebuilt[:10]...)
		time.Sleep(time.Hour)
		if calls, files := c.calls(), c.pieces(0, 10); calls != 3 || files != 1 {
			t.Errorf("%d calls of 3, in %d files", calls, files)
		}
		c.send(rebuilt[10])
		for range 2 {
			if calls := c.calls(); calls != 4 {
				t.Errorf("%d calls of 4", calls)
			}
			time.Sleep(time.Minute)
		}
		if files := c.pieces(0, 10); files != 1 {
			t.Errorf("the roll-up was not made again: %d files", files)
		}
	})
}

// A region of 732badbd names no writers. What arrived after the center applied its last model cannot be in that one.
func TestAModelIsJudgedByItsArrivalAgainstThoseOfAnEarlierRelease(t *testing.T) {
	for want, arrived := range map[string]time.Time{"1? 1?": at(0), "2? 1?": at(1).Add(time.Second)} {
		t.Run(want, func(t *testing.T) {
			run(t, ledger.Config{}, func(_ *testing.T, c center) {
				old := sealedBy("first", nil, c.chain(0, "a", c.window(0, 0)))
				old[0].Version = 2
				c.send(old...)
				w := by("some", c.window(1, 0, 1))
				w.Arrived = arrived
				c.send(sealedBy("second", nil, c.chain(1, "b", w))...)
				c.expect(want)
			})
		})
	}
}

func TestAWriterThatLeftTheListIsStillKnownToBeReplayed(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		var many []string
		for i := range 300 {
			many = append(many, fmt.Sprint("w", i))
		}
		c.send(sealedBy("first", nil, c.chain(0, "a", by("old", c.window(0, 0)), by(strings.Join(many, " "), c.window(1, 1))))...)
		c.expect("1 1")
		if n := len(c.Ledger.Cached().Region("r1").Writers); n > 256 {
			t.Errorf("the head lists %d writers", n)
		}
		replay := by("old", c.window(2, 0, 2))
		replay.Arrived = at(0)
		c.send(sealedBy("second", nil, c.chain(2, "b", replay))...)
		c.expect("1? 1? 1?")
	})
}

// twoHistories delivers windows up to 11. Former voters have sealed those from 1 on, while the present one
// was away with its own model of window 1. It returns that model, which has a late call too.
func (c center) twoHistories(writers string) (present link.SentWindow, former []link.SentWindow) {
	shared := sealedBy("present", nil, c.chain(0, "a", by("p", c.window(0, 0))))
	former = sealedBy("former", nil, c.chain(0, "fork", append([]spool.Window{by("f", c.window(1, 1))}, c.idle(2, 13)...)...))
	c.send(shared...)
	c.send(former[:11]...)
	other := func(id uint64, window int) querytest.Trace {
		return querytest.Call(id, "other", at(window).Add(time.Second), time.Millisecond, span.StatusOK)
	}
	w := spool.Window{Start: at(1), Model: querytest.Fit(c.t, time.Minute, other(7, 0), other(8, 1), other(9, 1))}
	return sealedBy("present", nil, c.chain(0, shared[0].Hash(), by(writers, w)))[0], former
}

func TestASecondModelCountsOnceAsLateData(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		second, former := c.twoHistories("p")
		time.Sleep(time.Hour) // so that there is a roll-up without it
		check := func(c center) {
			t.Helper()
			c.expect("2? 3? 0?")
			if calls, exported := c.calls(), c.exported(); calls != 5 || exported != 5 || !c.says(1, "a second model") {
				t.Errorf("%d calls, and %d in the export, of 5: %+v", calls, exported, c.windows(1, 2))
			}
		}
		for range 2 {
			c.send(second)
			check(c)
		}
		if pieces := c.Ledger.Cached().Region("r1").Brought(at(12), at(13), at(0), at(12)); len(pieces) != 1 {
			t.Errorf("a rule that reads window 12 by delivery gets %d files", len(pieces))
		}

		c = c.withoutEtcd(ledger.Config{})
		c.send(former[11])
		time.Sleep(time.Hour)
		check(c)
		if files, named := len(c.Disk.Files()), c.Store.Stats().Files; files != named {
			t.Errorf("%d files are on the disk, and %d named", files, named)
		}
	})
}

func TestASecondModelThatSharesAWriterWithTheFirstDoesNotCount(t *testing.T) {
	run(t, ledger.Config{}, func(_ *testing.T, c center) {
		second, _ := c.twoHistories("f p")
		c.send(second)
		c.expect("1? 1? 0?")
	})
}

func TestASecondModelIsInALaterRollUpOnce(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		second, former := c.twoHistories("p")
		c.send(second)
		for _, files := range []int{2, 1} { // it joins a roll-up once the window that it came with is applied
			time.Sleep(time.Hour)
			if calls, got := c.calls(), c.pieces(0, 10); calls != 5 || got > 2 || got < files {
				t.Errorf("%d calls of 5, in %d files", calls, got)
			}
			c.send(former[11])
		}
	})
}

func TestASecondModelIsRepairedAndExpires(t *testing.T) {
	run(t, querytest.Within(ledger.Limits{RetainSums: 20 * time.Minute}), func(t *testing.T, c center) {
		second, former := c.twoHistories("p")
		before := c.Disk.Files()
		c.send(second)
		c.damage(added(before, c.Disk), "TFSM")
		c.expect("2? 3? 0?")
		c.send(sealedBy("former", nil, c.chain(0, former[10].Hash(), c.idle(12, 30)...))...)
		time.Sleep(time.Hour)
		if c.expect("e e e"); len(c.region().Conflicts) > 0 || c.calls() > 0 {
			t.Errorf("%+v", c.region())
		}
	})
}

func TestAModelThatItsRegionHadGivenUpCountsIfItTurnsUp(t *testing.T) {
	run(t, ledger.Config{}, func(_ *testing.T, c center) {
		parcels := sealedBy("first", nil, c.chain(0, "a", by("w", c.window(0, 0)), by("w", c.window(1, 1, 1)), by("w", c.window(2, 2))))
		lost := parcels[1]
		lost.Model = nil
		c.send(parcels[0], lost, parcels[2])
		c.expect("1 l 1")
		c.send(parcels[1])
		c.send(parcels[1])
		c.expect("1 2? 1")
	})
}

// The node that has some files is away while the ledger is recovered from the others.
func TestFilesThatTurnUpAfterTheLedgersRecoveryAreUsed(t *testing.T) {
	for name, tc := range map[string]struct {
		sumsToo       bool
		without, with string
	}{
		"both files": {true, "1? l 1? 1?", "1? 2? 1? 1?"},
		"the model":  {false, "1 2 1 1", "1 2 1 1"},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, ledger.Config{}, func(t *testing.T, c center) {
				parcels := sealedBy("first", nil, c.chain(0, "a",
					by("w", c.window(0, 0)), by("w", c.window(1, 1, 1)), by("w", c.window(2, 2)), by("w", c.window(3, 3))))
				c.send(parcels[0])
				before := c.Disk.Files()
				c.send(parcels[1])
				files := added(before, c.Disk)
				c.send(parcels[2])

				disk, away := c.Disk.Clone(), map[string][]byte{}
				for _, file := range files {
					if data, _ := vfs.ReadFile(disk, file); tc.sumsToo || !strings.Contains(string(data), "TFSM") {
						away[file] = data
						must(t, disk.Remove(file))
					}
				}
				etcd := coord.NewMem(1)
				c = center{querytest.OnEtcd(t, disk, etcd, ledger.Config{}), disk, t}
				c.send(parcels[3])
				if c.expect(tc.without); c.exported() != 3 {
					t.Errorf("the export has %d calls without the files", c.exported())
				}

				c.Stop()
				for file, data := range away {
					must(t, vfs.WriteAtomic(disk, file, data))
				}
				c = center{querytest.OnEtcd(t, disk, etcd, ledger.Config{}), disk, t}
				time.Sleep(time.Hour)
				if c.expect(tc.with); c.exported() != 5 {
					t.Errorf("the export has %d calls of 5", c.exported())
				}
			})
		})
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The region took over the spools of two histories, which had each read the same segment.
func TestSecondModelsOfOneDeliveryAreCheckedAgainstEachOther(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		c.send(sealedBy("present", nil, c.chain(0, "a", c.idle(0, 3)...))...)
		c.send(slices.Concat(sealedBy("one", nil, c.chain(0, "b", by("old", c.window(0, 0)))),
			sealedBy("other", nil, c.chain(1, "c", by("old", c.window(1, 0)))))...)
		if calls := c.calls(); calls != 1 {
			t.Errorf("one call counts as %d", calls)
		}
	})
}
