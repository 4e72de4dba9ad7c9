package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/bucket/buckettest"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/node/coord"
	"tracefold/internal/testenv"
)

type memBucket struct{ *buckettest.Mem }

func newMemBucket() *memBucket { return &memBucket{buckettest.NewMem(*historySeed)} }

// withBucket runs a test on a center that has some days of history, nearly all of it only in a bucket.
func withBucket(t *testing.T, days int, test func(*testing.T, *history, *memBucket)) {
	testenv.Long(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		limits, b := short, newMemBucket()
		limits.CacheBytes = 50_000
		cfg := querytest.Within(limits)
		cfg.Bucket, cfg.Window = b, time.Second
		h := newHistory(t, cfg, 2, 5*time.Minute, 10*day)
		for range 2 * days {
			h.deliver(144, false)
			h.settle()
		}
		if stored := h.all[0].store.Stats().Bytes; stored > 2*limits.CacheBytes {
			t.Fatalf("the disks have %d bytes", stored)
		}
		test(t, h, b)
	})
}

func emptyDisk(*vfs.Mem) *vfs.Mem { return vfs.NewMem() }

func (b *memBucket) files(t *testing.T) []string {
	names, err := b.List(t.Context(), "files/")
	if err != nil {
		t.Fatal(err)
	}
	return names
}

func TestACenterThatLostEveryDiskIsRebuiltFromItsBucket(t *testing.T) {
	withBucket(t, 4, func(t *testing.T, h *history, b *memBucket) {
		// The last windows never reach the bucket.
		b.Fail(1)
		before := slices.Clone(h.truth)
		for region := range before {
			before[region] = slices.Clone(before[region])
			for i := range before[region] {
				before[region][i].durations = slices.Clone(before[region][i].durations)
			}
		}
		h.deliver(6, false)
		time.Sleep(time.Minute)
		h.truth = before
		for region := range h.truth {
			for i := h.next - 6; i < h.next; i++ {
				h.truth[region][i].lost = true
			}
		}

		h.restartAll(coord.NewMem(3), emptyDisk)
		time.Sleep(10 * time.Minute)
		if err := h.all[0].ledger.Deliver(t.Context(), "r0", []link.SentWindow{{Entry: h.last[0]}}); !errors.Is(err, ledger.ErrUnavailable) {
			t.Fatalf("a center that has yet to read its bucket takes a window: %v", err)
		}
		b.Fail(0.2)
		for range 5 {
			h.kill(h.random)
		}
		b.Fail(0)
		time.Sleep(time.Minute)
		copied := func() bool {
			answer, err := h.all[0].Sums(t.Context(), query.SumsQuery{Filter: query.Filter{From: h.at(h.next - 7), To: h.at(h.next - 6)}})
			must(t, err)
			return slices.ContainsFunc(answer.Incomplete, func(r ledger.Range) bool { return r.Reason.Code == mark.CenterCopied })
		}
		marked := copied()
		if h.report(); !marked || copied() {
			t.Errorf("the last windows are marked as copied: %v before the regions report, and %v after", marked, copied())
		}
		for range 4 {
			h.deliver(144, false)
			h.settle()
			h.checkOften()
			if got, want := h.callsAcross(); got != want || want < 10 {
				t.Errorf("%d calls between the regions, not %d", got, want)
			}
		}
		if snapshots, _ := b.List(t.Context(), "snapshots/"); len(snapshots) != 1 || len(b.files(t)) != h.view().StoredFiles() {
			t.Errorf("the bucket has the snapshots %q and %d files, of which %d are named", snapshots, len(b.files(t)), h.view().StoredFiles())
		}
	})
}

func TestABucketThatIsAwayOrEmptyCostsNoData(t *testing.T) {
	withBucket(t, 2, func(t *testing.T, h *history, b *memBucket) {
		var objects map[string][]byte
		for _, fault := range []func(){func() { b.Fail(1) }, func() { b.With(func() { objects, b.Objects, b.Failing = b.Objects, map[string][]byte{}, 0 }) }} {
			fault()
			h.restartAll(h.etcd, func(disk *vfs.Mem) *vfs.Mem { return disk }) // which empties the caches
			h.deliver(30, false)
			time.Sleep(10 * time.Minute)
			if _, err := h.all[0].Sums(t.Context(), query.SumsQuery{Filter: query.Filter{Service: "back"}}); !errors.Is(err, ledger.ErrUnavailable) {
				t.Errorf("a question about all of history gives %v", err)
			}
			h.checkSums(h.all[0], 0, query.SumsQuery{Filter: query.Filter{From: h.at(h.next - 20), To: h.at(h.next), Regions: []string{"r0"}, Service: "back"}})
		}
		b.With(func() { b.Objects = objects })
		h.settle()
		h.checkOften()
	})
}

func TestAnObjectThatTheBucketLostShowsAsLost(t *testing.T) {
	withBucket(t, 5, func(t *testing.T, h *history, b *memBucket) {
		from := ledger.Ceil(h.first, day)
		block := h.view().Region("r0").Pieces(from, from.Add(day), 0)[0]
		b.With(func() { delete(b.Objects, "files/unnamed/"+block.Sums.Name) })
		answer, err := h.all[0].Sums(t.Context(), query.SumsQuery{Filter: query.Filter{From: from, To: from.Add(day), Regions: []string{"r0"}}})
		if err != nil || len(answer.Gaps) != 1 || answer.Gaps[0].State != ledger.Lost {
			t.Errorf("%+v, %v", answer, err)
		}
	})
}

func TestACenterDeletesNothingOfAHistoryThatItHasNotRead(t *testing.T) {
	withBucket(t, 1, func(t *testing.T, other *history, b *memBucket) {
		other.stopAll()
		theirs, _ := b.List(t.Context(), "")
		h := newHistory(t, querytest.Within(short), 2, 5*time.Minute, 10*day)
		h.deliver(50, false)
		h.cfg = other.cfg
		for range 2 {
			h.restartAll(h.etcd, func(disk *vfs.Mem) *vfs.Mem { return disk })
			h.deliver(100, false)
			h.settle()
		}
		h.checkOften()
		all, _ := b.List(t.Context(), "")
		if gone := slices.DeleteFunc(theirs, func(name string) bool { return slices.Contains(all, name) }); len(gone) > 0 || len(all) < len(theirs)+h.view().StoredFiles() {
			t.Errorf("%d of the other center's objects are gone, and the bucket has %d", len(gone), len(all))
		}
	})
}

// The bucket lacks the last day, in which windows were folded into blocks, and the disks lack the days before.
func TestACenterThatLostOnlyEtcdJoinsItsBucketAndItsDisks(t *testing.T) {
	withBucket(t, 2, func(_ *testing.T, h *history, b *memBucket) {
		b.With(func() { b.Full = true })
		for range 2 {
			h.deliver(144, false)
			time.Sleep(30 * time.Minute)
		}
		h.restartAll(coord.NewMem(3), func(disk *vfs.Mem) *vfs.Mem { return disk })
		b.With(func() { b.Full = false })
		time.Sleep(10 * time.Minute)
		h.report()
		h.deliver(12, false)
		h.settle()
		h.checkOften()
	})
}

// report sends each region's heartbeat.
func (h *history) report() {
	for region, last := range h.last {
		_, err := h.all[0].ledger.Heard(h.t.Context(), fmt.Sprint("r", region), link.Status{Confirmed: last.Start})
		must(h.t, err)
	}
	synctest.Wait()
}
