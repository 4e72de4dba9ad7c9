package ledger_test

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/node/coord"
)

// takeAll removes the stored files whose names have a prefix from a disk, and returns what puts them on another.
func takeAll(t *testing.T, disk *vfs.Mem, prefix string) (put func(*vfs.Mem)) {
	taken := vfs.NewMem()
	must(t, taken.MkdirAll("store"))
	for _, name := range disk.Files() {
		if b, _ := vfs.ReadFile(disk, name); bytes.Contains(b, []byte(prefix)) && disk.Remove(name) == nil {
			must(t, vfs.WriteAtomic(taken, name, b))
		}
	}
	if len(taken.Files()) == 0 {
		t.Fatalf("no file on the disk begins with %s", prefix)
	}
	return func(other *vfs.Mem) { copyFiles(t, taken, other) }
}

// takeBlocks is takeAll for the blocks that have minute 40.
func takeBlocks(t *testing.T, disk *vfs.Mem) (put func(*vfs.Mem)) {
	hour, tenMinutes := takeAll(t, disk, fmt.Sprintf("block/r1-%d-", at(0).Unix())), takeAll(t, disk, fmt.Sprintf("block/r1-%d-", at(40).Unix()))
	return func(other *vfs.Mem) { hour(other); tenMinutes(other) }
}

func listEtcd(t *testing.T, etcd *coord.Mem) []coord.Entry {
	entries, err := etcd.Join(t.Context(), coord.Member{Name: "center"}).List(t.Context(), "")
	must(t, err)
	return entries
}

func etcdWith(entries []coord.Entry) *coord.Mem {
	etcd := coord.NewMem(1)
	etcd.Restore(entries)
	return etcd
}

// expectSpans wants the windows from one on to be applied, with the spans that they had.
func (c center) expectSpans(from int, want []query.Window) {
	c.t.Helper()
	answer, err := c.Sums(c.t.Context(), query.SumsQuery{Step: query.PerWindow})
	must(c.t, err)
	counts := querytest.Cells(answer)
	for i, w := range c.windows(from, from+len(want)) {
		if n := counts[querytest.Cell{Window: w.Start.Unix()}]; w.State != ledger.Applied || w.Spans != want[i].Spans || n != w.Spans {
			c.t.Fatalf("%+v has %d spans in its sums, and was %+v", w, n, want[i])
		}
	}
}

// expectLost waits for the center to find that some windows are lost, and wants all sums to be answered.
func (c center) expectLost(from, to int) {
	c.t.Helper()
	time.Sleep(5 * time.Minute)
	for _, step := range []time.Duration{time.Hour, query.PerWindow} {
		_, err := c.Sums(c.t.Context(), query.SumsQuery{Step: step})
		must(c.t, err)
	}
	if i := slices.IndexFunc(c.windows(from, to), func(w query.Window) bool { return w.State != ledger.Lost }); i >= 0 {
		c.t.Fatalf("%+v is not lost", c.windows(from, to)[i])
	}
}

// L60: the calls on both sides of the last folded window come back too, and have no mark.
func TestFoldedWindowsAreRecoveredFromTheirFiles(t *testing.T) {
	run(t, fewRecords, func(t *testing.T, c center) {
		parcels := c.story()
		c.tell(parcels[:len(parcels)-1])
		undated := func() []string { // the windows that were not folded are applied again
			lines, applied := c.history(storyMinutes-3), regexp.MustCompile(`"applied_at":"[^"]*"`)
			for i := range lines {
				lines[i] = applied.ReplaceAllString(lines[i], "")
			}
			return lines
		}
		folded, all := c.history(120), undated()
		for range 2 {
			c.Stop()
			c = c.withoutEtcd(fewRecords)
			c.tell(parcels[len(parcels)-8 : len(parcels)-1])
			c.expectHistory(120, folded)
			c.expectLines(undated(), all)
			if r := c.region(); r.Epoch != 2 || len(r.Conflicts) > 0 {
				t.Errorf("the chain broke: %+v", r)
			}
		}
	})
}

func TestABlockThatIsLostShowsAsLostUntilItTurnsUp(t *testing.T) {
	run(t, fewRecords, func(t *testing.T, c center) {
		parcels := c.story()
		c.tell(parcels)
		want := c.windows(40, 50)
		putBack := takeBlocks(t, c.Disk)
		c.expectLost(40, 50)

		c.Stop()
		disk, etcd := c.Disk.Clone(), coord.NewMem(1)
		c = center{querytest.OnEtcd(t, disk, etcd, fewRecords), disk, t}
		c.tell(parcels[len(parcels)-8:])
		c.expectLost(40, 50)

		c.Stop()
		putBack(disk)
		c = center{querytest.OnEtcd(t, disk, etcd, fewRecords), disk, t}
		time.Sleep(5 * time.Minute)
		c.expectSpans(40, want)
	})
}

// A node that was away while windows were folded still has the windows' own files.
func TestTheFilesOfFoldedWindowsDoNotCountAgain(t *testing.T) {
	run(t, fewRecords, func(t *testing.T, c center) {
		parcels := c.story()
		c.tell(parcels[:119])
		old := c.Disk.Clone()
		c.tell(parcels[119:])
		want := c.history(100)
		c.Stop()
		copyFiles(t, old, c.Disk)
		c = c.withoutEtcd(fewRecords)
		c.tell(parcels[len(parcels)-8:])
		time.Sleep(time.Hour)
		c.expectHistory(100, want)
		if files, named := len(c.Disk.Files()), c.Store.Stats().Files; files != named {
			t.Errorf("%d files are on the disk, and %d named", files, named)
		}
	})
}

// L1264: a node that was away still has a block of ten minutes. That was left to its hour meanwhile, which then got a late span.
func TestABlockThatWasLeftToItsParentDoesNotCountAgain(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		time.Sleep(time.Until(at(400)))
		deliver := func(i int, ends ...int) {
			c.Deliver("r1", c.window(i, ends...))
			time.Sleep(time.Minute)
		}
		deliver(0, 0)
		deliver(20)
		old := c.Disk.Clone()
		deliver(21)
		c = c.anew(c.Disk, querytest.Within(ledger.Limits{RetainModels: time.Hour, RetainSteps: [...]time.Duration{time.Hour, 0, 0}}))
		deliver(185)
		deliver(186, 2)
		deliver(399)
		if r := c.Ledger.Cached().Region("r1"); r.Record(at(186)) != nil || len(r.CoarseRuns(at(0), at(10))) == 0 {
			t.Fatalf("the late span is not in the hour's block alone: %+v", r.Horizon)
		}
		c.Stop()
		copyFiles(t, old, c.Disk)
		c = c.anew(c.Disk, ledger.Config{})
		deliver(400)
		answer, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{From: at(0), To: at(10)}})
		if err != nil || len(answer.Series) != 1 || answer.Series[0].Points[0].Count != 4 {
			t.Errorf("two calls of two spans read as %+v, %v", answer, err)
		}
	})
}

// D1265: ages count from the newest window of any region, so a region whose recovery comes last may expire models meanwhile.
func TestDetailsThatARecoveryBringsBackDoNotShowAsExpired(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cfg := querytest.Within(ledger.Limits{RetainModels: time.Hour, RetainDetails: day, RetainSteps: [...]time.Duration{time.Hour, 0, 0}})
		disk, etcd := vfs.NewMem(), coord.NewMem(1)
		c := center{querytest.OnEtcd(t, disk, etcd, cfg), disk, t}
		gaps := func() []ledger.Range { return c.Ledger.Cached().Region("r1").DetailGaps(at(0), at(1)) }
		time.Sleep(time.Until(at(300)))
		c.Deliver("r1", c.window(0, 0))
		backup, old := etcdWith(listEtcd(t, etcd)), disk.Clone()
		c.Deliver("r1", c.window(299))
		time.Sleep(time.Hour)
		c.Stop()

		copyFiles(t, old, disk)
		putBack := takeAll(t, disk, "checkpoint/r1-")
		c = center{querytest.OnEtcd(t, disk, backup, cfg), disk, t}
		c.Deliver("r2", c.window(299))
		if time.Sleep(time.Minute); len(gaps()) == 0 {
			t.Fatal("the model did not expire before the recovery")
		}
		c.Stop()
		putBack(disk)
		c = center{querytest.OnEtcd(t, disk, backup, cfg), disk, t}
		if time.Sleep(5 * time.Minute); len(gaps()) > 0 {
			t.Errorf("the details have the gaps %v", gaps())
		}
	})
}

// L62: a backup of a running center has etcd's data from before windows were folded, and the files from after it.
func TestFoldingThatEtcdForgotIsFoundInItsFiles(t *testing.T) { forgetFolding(t, 0) }

// L63.
func TestFoldingThatEtcdForgotIsFoundInFilesThatCannotBeReadYet(t *testing.T) {
	forgetFolding(t, 10*time.Minute)
}

func forgetFolding(t *testing.T, unreadable time.Duration) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		r := c.recoverWith(ledger.Config{}, nil)
		r.tell(c.story())
		want, backup, old := r.history(storyMinutes), etcdWith(listEtcd(t, r.etcd)), r.Disk.Clone()
		for _, i := range []int{30, 80} { // the backup has all other files from before, too
			rec := r.Ledger.Cached().Region("r1").Record(at(i))
			take(t, old, rec.Sums.Name)
			take(t, old, rec.Model.Name)
		}
		r.cfg = fewRecords
		r.turnUp(nil)
		r.tell(nil)
		r.Stop()
		copyFiles(t, old, r.Disk)
		failReads(r.Disk, added(old.Files(), r.Disk), unreadable)
		r.etcd = backup
		r.turnUp(nil)
		time.Sleep(time.Hour)
		r.tell(nil)
		r.expectHistory(storyMinutes, want)
	})
}

func failReads(disk *vfs.Mem, files []string, d time.Duration) {
	until := time.Now().Add(d)
	disk.SetFault(func(op vfs.Op, name string) error {
		if op == vfs.OpRead && time.Now().Before(until) && slices.Contains(files, name) {
			return syscall.EIO
		}
		return nil
	})
}

// L110: a node that was away during the folding has one of those windows, and their blocks come later.
func TestABlockCountsAfterOneOfItsWindowsDid(t *testing.T) {
	for name, atOnce := range map[string]bool{"in the recovery": true, "as a second model": false} {
		t.Run(name, func(t *testing.T) {
			run(t, fewRecords, func(t *testing.T, c center) {
				parcels := c.story()
				c.tell(parcels[:60])
				window := take(t, c.Disk.Clone(), c.Ledger.Cached().Region("r1").Record(at(40)).Sums.Name)
				c.tell(parcels[60:])
				want := c.windows(22, 100)
				c.Stop()
				c.bringInTurn(fewRecords, parcels, atOnce, window, takeBlocks(t, c.Disk))
				c.expectSpans(22, want)
			})
		})
	}
}

// bringInTurn starts a center without its etcd data, and again whenever more files have turned up. With atOnce, the first are there from the start.
func (c *center) bringInTurn(cfg ledger.Config, parcels []link.SentWindow, atOnce bool, batches ...func(*vfs.Mem)) {
	if !atOnce {
		batches = slices.Insert(batches, 0, func(*vfs.Mem) {})
	}
	etcd := coord.NewMem(1)
	for _, put := range batches {
		put(c.Disk)
		c.Stop()
		c.Center = querytest.OnEtcd(c.t, c.Disk, etcd, cfg)
		c.tell(parcels[len(parcels)-8:])
	}
}

// The ledger is rebuilt before the checkpoint comes. After a day, it folds the windows that it lacks as lost.
func TestACheckpointCountsThoughItComesAfterTheRecovery(t *testing.T) {
	for _, away := range []time.Duration{0, 25 * time.Hour} {
		t.Run(away.String(), func(t *testing.T) {
			run(t, fewRecords, func(t *testing.T, c center) {
				parcels := c.story()
				c.tell(parcels)
				want := c.windows(22, 72)
				c.Stop()
				checkpoint := takeAll(t, c.Disk, "checkpoint/r1-")
				var passed atomic.Int64
				cfg := fewRecords
				cfg.Now = func() time.Time { return time.Now().Add(time.Duration(passed.Load())) }
				c.bringInTurn(cfg, parcels, false, func(disk *vfs.Mem) {
					passed.Store(int64(away))
					if time.Sleep(time.Minute); c.horizon().Saved.IsZero() != (away == 0) {
						t.Errorf("meanwhile it has folded %+v", c.horizon())
					}
					checkpoint(disk)
				})
				c.expectSpans(22, want)
				answer, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{From: at(30), To: at(40)}})
				if text := fmt.Sprint(answer.Incomplete); err != nil || !strings.Contains(text, "reason 36") || c.Ledger.Cached().Region("r1").Dropped()["url.path"].Before(at(100)) {
					t.Errorf("a mark or a dropped key is forgotten: %s, %v", text, err)
				}
			})
		})
	}
}

// L121: the copy of etcd's data ends within the folded windows, and the region stays silent.
func TestBlocksCountThoughTheyReachPastTheLedger(t *testing.T) {
	run(t, fewRecords, func(t *testing.T, c center) {
		r, parcels := c.recoverWith(fewRecords, nil), c.story()
		r.tell(parcels[:38])
		entries := listEtcd(t, r.etcd)
		r.tell(parcels[38:])
		want := r.windows(22, 110)
		if h := r.horizon(); h.Deleted.Before(at(70)) {
			t.Fatalf("too little is folded: %+v", h)
		}
		r.etcd = etcdWith(entries)
		r.turnUp(nil)
		r.expectSpans(22, want)
	})
}
