package ledger_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link"
	"tracefold/internal/node/coord"
)

// mergedLedger is what a center of release 1672ed94 stored for the first 215 parcels of story, with room for 56 KiB of records.
// At its last stage, it has merged the records of minutes 0 to 20, and 22 to 70. Never make the file again.
type mergedLedger struct {
	Parcels []link.SentWindow // one more than it has applied
	Files   map[string][]byte
	Stages  [3]struct { // after 38 parcels, 110 and all
		Etcd  []coord.Entry
		Files []string
	}
}

var readMerged = sync.OnceValues(func() (mergedLedger, error) { return readFrozen[mergedLedger]("merged-1672ed94") })

func readFrozen[T any](name string) (v T, _ error) {
	b, err := os.ReadFile("testdata/" + name + ".json.zst")
	if err != nil {
		return v, err
	}
	d, _ := zstd.NewReader(nil)
	defer d.Close()
	if b, err = d.DecodeAll(b, nil); err == nil {
		err = json.Unmarshal(b, &v)
	}
	return v, err
}

func diskWith(t *testing.T, files map[string][]byte) *vfs.Mem {
	disk := vfs.NewMem()
	must(t, disk.MkdirAll("store"))
	for _, name := range slices.Sorted(maps.Keys(files)) {
		must(t, vfs.WriteAtomic(disk, name, files[name]))
	}
	return disk
}

func (m mergedLedger) disk(t *testing.T, stage int) *vfs.Mem {
	files := map[string][]byte{}
	for _, name := range m.Stages[stage].Files {
		files[name] = m.Files[name]
	}
	return diskWith(t, files)
}

// mergedFile begins the name of the sums of minutes 22 to 70.
var mergedFile = fmt.Sprintf("merged/r1-%d-", at(22).Unix())

// withMerged runs a test with that ledger, and a center of this build that has applied the same parcels and folds nothing.
func withMerged(t *testing.T, test func(t *testing.T, m mergedLedger, whole center)) {
	m, err := readMerged()
	must(t, err)
	run(t, ledger.Config{}, func(t *testing.T, whole center) {
		time.Sleep(time.Until(at(216)))
		whole.tell(m.Parcels[:215])
		test(t, m, whole)
	})
}

func startOn(t *testing.T, disk *vfs.Mem, etcd *coord.Mem, cfg ledger.Config) center {
	return center{querytest.OnEtcd(t, disk, etcd, cfg), disk, t}
}

func (c center) merged() []*ledger.Record {
	return slices.DeleteFunc(slices.Clone(c.Ledger.Cached().Region("r1").Records), func(rec *ledger.Record) bool { return rec.Merged == nil })
}

func TestMergedRecordsKeepTheirAnswersAsTheyAreFolded(t *testing.T) {
	withMerged(t, func(t *testing.T, m mergedLedger, whole center) {
		disk, etcd := m.disk(t, 2), etcdWith(m.Stages[2].Etcd)
		disk.SetCapacity(1) // so that it can make no block yet
		c := startOn(t, disk, etcd, ledger.Config{})
		c.send(m.Parcels[30:33]...)
		want := c.history(120)
		if c.expectSpans(22, whole.windows(22, 110)); len(c.merged()) != 2 {
			t.Fatalf("it has %d merged records", len(c.merged()))
		}
		c.Stop()
		disk.SetCapacity(1 << 30)
		c = startOn(t, disk, etcd, fewRecords)
		c.tell(slices.Concat(m.Parcels[215:], c.chain(22, m.Parcels[215].Hash(), c.idle(218, 300)...)))
		c.send(m.Parcels[30:33]...)
		if c.expectHistory(120, want); len(c.merged()) > 0 || c.Ledger.Cached().Region("r1").Unused() > 0 {
			t.Errorf("%d merged records are left, or some roll-ups, with %+v", len(c.merged()), c.horizon())
		}
	})
}

// The disk also has the windows' own files, as a node would that was away during the merges.
func TestMergedRecordsAreRecoveredFromTheirFiles(t *testing.T) {
	withMerged(t, func(t *testing.T, m mergedLedger, whole center) {
		disk := m.disk(t, 2)
		copyFiles(t, m.disk(t, 1), disk)
		c := startOn(t, disk, coord.NewMem(1), ledger.Config{})
		c.tell(m.Parcels[207:215])
		c.expectSpans(22, whole.windows(22, 110))
		calls, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{From: at(70), To: at(71)}, Table: sums.Callers})
		if err != nil || !strings.Contains(fmt.Sprint(calls.Incomplete), "keys of windows that old") {
			t.Errorf("the call across the last merged record's end has no mark: %+v, %v", calls, err)
		}
	})
}

// forgottenMerge is a backup of a running center of release 1672ed94, which had applied all of story. Never make the file again.
type forgottenMerge struct {
	Etcd          []coord.Entry     // from before it merged some records
	Before, After map[string][]byte // its files then, and those that the merges added
	Gone          []string          // a few of the first, which were deleted before the backup came to them
}

// L62 and L63: every answer is what it was before the merges.
func TestAMergeThatEtcdForgotIsFoundInItsFile(t *testing.T) {
	backups, err := readFrozen[map[string]forgottenMerge]("forgotten-merges-1672ed94")
	must(t, err)
	for name, backup := range backups {
		for _, unreadable := range []time.Duration{0, 10 * time.Minute} {
			t.Run(fmt.Sprint(name, " ", unreadable), func(t *testing.T) {
				run(t, ledger.Config{}, func(t *testing.T, c center) {
					time.Sleep(time.Until(at(storyMinutes + 10)))
					disk := diskWith(t, backup.Before)
					disk.SetCapacity(1) // so that it makes no block
					c.Stop()
					c = startOn(t, disk, etcdWith(backup.Etcd), ledger.Config{})
					want := c.history(storyMinutes)
					c.Stop()

					disk = diskWith(t, backup.Before)
					copyFiles(t, diskWith(t, backup.After), disk)
					for _, name := range backup.Gone {
						must(t, disk.Remove(name))
					}
					failReads(disk, slices.Collect(maps.Keys(backup.After)), unreadable)
					c = startOn(t, disk, etcdWith(backup.Etcd), fewRecords)
					time.Sleep(time.Hour)
					c.tell(nil)
					c.expectHistory(storyMinutes, want)
				})
			})
		}
	}
}

// L62, L63 and L121: etcd's data is from before the merges, or from within their windows, and the files are from after them.
func TestAMergeIsFoundInItsFileThoughEtcdForgotLaterWindowsToo(t *testing.T) {
	for name, given := range map[string]struct {
		stage      int
		unreadable time.Duration
	}{"within": {0, 0}, "before": {1, 0}, "unreadable": {1, 10 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			withMerged(t, func(t *testing.T, m mergedLedger, whole center) {
				disk := m.disk(t, 2)
				failReads(disk, added(m.Stages[given.stage].Files, disk), given.unreadable)
				c := startOn(t, disk, etcdWith(m.Stages[given.stage].Etcd), fewRecords)
				time.Sleep(time.Hour)
				c.expectSpans(22, whole.windows(22, 100))
			})
		})
	}
}

// L110: a node that was away during a merge has one of those windows, and the merged file comes later.
func TestAMergedFileCountsAfterOneOfItsWindowsDid(t *testing.T) {
	for name, atOnce := range map[string]bool{"in the recovery": true, "as a second model": false} {
		t.Run(name, func(t *testing.T) {
			withMerged(t, func(t *testing.T, m mergedLedger, whole center) {
				c := center{whole.Center, m.disk(t, 2), t}
				want, window := whole.windows(22, 100), takeAll(t, m.disk(t, 1), fmt.Sprintf("sums/r1-%d-", at(40).Unix()))
				c.bringInTurn(fewRecords, m.Parcels[:215], atOnce, window, takeAll(t, c.Disk, mergedFile))
				c.expectSpans(22, want)
			})
		})
	}
}

func TestAMergedRecordThatIsLostShowsAsLostUntilItTurnsUp(t *testing.T) {
	for name, loseEtcd := range map[string]bool{"with etcd's data": true, "alone": false} {
		t.Run(name, func(t *testing.T) {
			withMerged(t, func(t *testing.T, m mergedLedger, whole center) {
				disk, etcd := m.disk(t, 2), etcdWith(m.Stages[2].Etcd)
				putBack := takeAll(t, disk, mergedFile)
				c := startOn(t, disk, etcd, fewRecords)
				if c.expectLost(22, 70); loseEtcd {
					c.Stop()
					disk, etcd = disk.Clone(), coord.NewMem(1)
					c = startOn(t, disk, etcd, fewRecords)
					c.tell(m.Parcels[207:215])
					c.expectLost(22, 70)
				}
				c.Stop()
				putBack(disk)
				c = startOn(t, disk, etcd, fewRecords)
				time.Sleep(5 * time.Minute)
				c.expectSpans(22, whole.windows(22, 100))
			})
		})
	}
}
