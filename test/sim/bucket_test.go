package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/bucket/buckettest"
	"tracefold/internal/node/coord"
	"tracefold/internal/testenv"
)

// giveBucket starts the center again with one.
func (w *world) giveBucket() {
	w.center.crash()
	w.bucket, w.center.cfg.Bucket = buckettest.NewMem(1), "in memory"
	w.center.start()
}

// loseCenter starts the center again with no data in etcd, and perhaps with an empty disk.
func (w *world) loseCenter(disk bool) {
	w.center.crash()
	w.center.etcd = coord.NewMem(1)
	if w.center.etcd.Epoch = time.Now().Unix(); disk {
		w.center.replaceDisk(vfs.NewMem())
	}
	w.center.start()
}

// C20
func TestTheSameRequestCountsOnceAfterTheCenterAndItsRegionAreBothRebuilt(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, c := range map[string]struct{ bucket, disk bool }{"from labels": {false, false}, "from a bucket": {true, true}, "from both": {true, false}} {
		t.Run(name, func(t *testing.T) {
			quietly(t, 93, func(w *world) {
				if c.bucket {
					w.giveBucket()
				}
				now := time.Now()
				first := spanAt(1, now)
				w.oracle.add(first)
				time.Sleep(4 * time.Minute)
				if c.bucket { // or the windows since the last snapshot would be lost
					w.cutLink()
					time.Sleep(150 * time.Second)
				}
				if w.loseCenter(c.disk); !c.bucket { // its last delivery then shows as pending until the region next delivers
					w.oracle.mu.Lock()
					clear(w.oracle.shown)
					w.oracle.mu.Unlock()
				}
				w.refound()
				w.edges[2].replaceDisk(vfs.NewMem())
				w.edges[2].start()
				time.Sleep(30 * time.Second)
				w.oracle.resend([]*sentSpan{first})
				if time.Sleep(2 * time.Minute); w.windowAt(now).Spans != 1 {
					w.t.Errorf("one span came for %+v", w.windowAt(now))
				}
			})
		})
	}
}

// unsaved has the beginnings of the center's keys that no snapshot holds, each with the reason.
var unsaved = map[string]string{
	"coord/": "membership", "node/": "membership", "owner/": "membership", "center-offer/": "membership", "\x01": "membership", "center-clock": "the nodes agree on it anew",
	"store/":         "the files on the disks",
	"bucket/":        "the state of copying",
	"ledger/tick":    "it only counts changes",
	"runs/":          "they last four windows, and name revisions of the lost etcd",
	"notify/series/": "counters that went back would be read as new traffic, so they begin again from zero",
	"notify/health/": "the next try sets it",
	"real/":          "real traces are not given to a bucket",
}

// A new kind of key must be added to unsaved, or to besideLedger in package center.
func TestEveryKeyOfTheCenterIsInASnapshotOrNeedNotBe(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	quietly(t, 5, func(w *world) {
		w.giveBucket()
		w.oracle.add(spanAt(1, time.Now()))
		time.Sleep(3 * time.Minute)
		w.cutLink()
		_, err := w.center.member.Load().Txn(w.t.Context(), nil, coord.Put("notify/incidents", []byte("as if alerts fired")))
		w.must(err)
		time.Sleep(2 * time.Minute)
		keys := func() (kept []string) {
			entries, err := w.center.member.Load().List(w.t.Context(), "")
			w.must(err)
			for _, e := range entries {
				if !slices.ContainsFunc(slices.Collect(maps.Keys(unsaved)), func(prefix string) bool { return strings.HasPrefix(e.Key, prefix) }) {
					kept = append(kept, e.Key)
				}
			}
			return kept
		}
		before := keys()
		w.loseCenter(true)
		w.cutLink()
		time.Sleep(5 * time.Second)
		after := keys()
		if lost := slices.DeleteFunc(slices.Clone(before), func(key string) bool { return slices.Contains(after, key) }); len(lost) > 0 || len(before) < 10 {
			w.t.Errorf("of %d keys, the rebuilt center lacks %q", len(before), lost)
		}
	})
}
