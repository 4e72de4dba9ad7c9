package ledger_test

import (
	"maps"
	"regexp"
	"strings"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/node/coord"
)

// takeSnapshots removes those that are not to be kept from a bucket, and returns them.
func takeSnapshots(b *oddBucket, keep string) (taken map[string][]byte) {
	b.With(func() {
		taken = maps.Clone(b.Objects)
		maps.DeleteFunc(taken, func(name string, _ []byte) bool { return !strings.HasPrefix(name, "snapshots/") || name == keep })
		maps.DeleteFunc(b.Objects, func(name string, _ []byte) bool { return taken[name] != nil })
	})
	return taken
}

func otherHistory(t *testing.T, l *ledger.Ledger) string {
	status, err := l.BucketStatus(t.Context())
	must(t, err)
	return status.OtherHistory
}

// L1240: a center takes a window without its bucket, is given the bucket, and is then rebuilt from it.
func TestNoRebuildDeletesAHistoryThatItDidNotStartFrom(t *testing.T) {
	inBucket(t, func(t *testing.T, c center, cfg ledger.Config, b *oddBucket) {
		c.send(c.chain(0, "a", c.window(0), c.window(1, 1, 1))...)
		time.Sleep(5 * time.Minute)
		c.Stop()

		disk, etcd := vfs.NewMem(), coord.NewMem(1)
		astray := querytest.OnEtcd(t, disk, etcd, ledger.Config{})
		astray.Deliver("r0", c.window(0, 0))
		astray.Stop()
		astray = querytest.OnEtcd(t, disk, etcd, cfg)
		time.Sleep(5 * time.Minute)
		astray.Stop()

		rebuilt := querytest.New(t, cfg)
		time.Sleep(5 * time.Minute)
		kept := otherHistory(t, rebuilt.Ledger)
		rebuilt.Stop()

		takeSnapshots(b, kept) // as the manual says, to choose that history
		c.Center = querytest.New(t, cfg)
		if time.Sleep(5 * time.Minute); kept == "" || c.calls() != 2 || otherHistory(t, c.Ledger) != "" {
			t.Errorf("the status named %q, and a center that is rebuilt from that has %d calls", kept, c.calls())
		}
	})
}

// L1240: the files that two histories share outlive the one that drops them.
func TestARestoredCenterDeletesNoFileOfTheLaterHistory(t *testing.T) {
	inBucket(t, func(t *testing.T, c center, cfg ledger.Config, b *oddBucket) {
		c.send(c.chain(0, "a", c.window(0), c.window(1, 1, 1))...)
		rebuildElsewhere(t, c, cfg)
		var before map[string][]byte
		b.With(func() { before = maps.Clone(b.Objects) })

		c.Center = c.Restart()
		time.Sleep(5 * time.Minute)
		model := func() string { return c.Ledger.Cached().Region("r1").Records[1].Model.Name }
		must(t, c.Ledger.Repair(t.Context(), "r1", model()))
		if time.Sleep(5 * time.Minute); model() != "" {
			t.Fatal("the restored center still names the model")
		}
		b.With(func() {
			for name := range before {
				if b.Objects[name] == nil {
					t.Errorf("%s is gone", name)
				}
			}
		})
	})
}

// L1242: a copy of a bucket gets its snapshot last.
func TestAnEmptyCenterWaitsForTheSnapshotOfTheFilesThatItFinds(t *testing.T) {
	inBucket(t, func(t *testing.T, c center, cfg ledger.Config, b *oddBucket) {
		c.send(c.chain(0, "a", c.window(0), c.window(1, 1, 1))...)
		time.Sleep(5 * time.Minute)
		c.Stop()
		snapshots := takeSnapshots(b, "")
		c.Center = querytest.New(t, cfg)
		if time.Sleep(5 * time.Minute); !strings.Contains(bucketError(t, c.Ledger), "no snapshot") {
			t.Errorf("the status is %q", bucketError(t, c.Ledger))
		}
		b.With(func() { maps.Copy(b.Objects, snapshots) })
		if time.Sleep(5 * time.Minute); c.calls() != 2 {
			t.Errorf("once the snapshot has come, the center has %d calls", c.calls())
		}
	})
}

// rebuildElsewhere stops a center, and has another take a term in its bucket.
func rebuildElsewhere(t *testing.T, c center, cfg ledger.Config) {
	time.Sleep(5 * time.Minute)
	c.Stop()
	other := querytest.New(t, cfg)
	time.Sleep(5 * time.Minute)
	other.Stop()
}

func (b *oddBucket) dropFiles() {
	b.With(func() {
		maps.DeleteFunc(b.Objects, func(name string, _ []byte) bool { return strings.HasPrefix(name, "files/") })
	})
}

// L1243: a rebuild is rehearsed on a copy of the bucket, and the center then runs with that copy for a while.
func TestARehearsalsBucketCostsNoData(t *testing.T) {
	for name, lacksFiles := range map[string]bool{"with all files": false, "without them": true} {
		t.Run(name, func(t *testing.T) {
			inBucket(t, func(t *testing.T, c center, cfg ledger.Config, b *oddBucket) {
				models := c.chain(0, "a", c.window(0), c.window(1, 1, 1), c.window(2, 1))
				c.send(models[:2]...)
				time.Sleep(5 * time.Minute)
				c.Stop()
				var right map[string][]byte
				b.With(func() { right = maps.Clone(b.Objects) })
				rehearsal := querytest.New(t, cfg)
				time.Sleep(5 * time.Minute)
				if rehearsal.Stop(); lacksFiles {
					b.dropFiles()
				}

				c.Center = c.Restart()
				c.send(models[2:]...)
				if time.Sleep(10 * time.Minute); !strings.Contains(bucketError(t, c.Ledger), "may be the wrong one") {
					t.Errorf("with the rehearsal's bucket, the status is %q", bucketError(t, c.Ledger))
				}
				b.With(func() { b.Objects = right })
				time.Sleep(5 * time.Minute)
				c.Center = c.Restart()
				if time.Sleep(5 * time.Minute); c.calls() != 3 || bucketError(t, c.Ledger) != "" || c.Store.Stats().Files > 0 {
					t.Errorf("with the right bucket there are %d calls and %d files on the disks, and the status is %q", c.calls(), c.Store.Stats().Files, bucketError(t, c.Ledger))
				}
			})
		})
	}
}

// The right bucket looks like a rehearsal's to a center that is restored from before a rebuild.
func TestACenterGoesOnInABucketOfALaterTermOnceTheOperatorHasChosen(t *testing.T) {
	inBucket(t, func(t *testing.T, c center, cfg ledger.Config, b *oddBucket) {
		c.send(c.chain(0, "a", c.window(0), c.window(1, 1, 1))...)
		rebuildElsewhere(t, c, cfg)
		b.dropFiles()
		c.Center = c.Restart()
		if time.Sleep(5 * time.Minute); c.windows(1, 2)[0].State == ledger.Lost {
			t.Error("a window is lost before the operator has chosen")
		}
		named := func() string { return regexp.MustCompile(`snapshots/\S+`).FindString(bucketError(t, c.Ledger)) }
		must(t, b.Delete(t.Context(), named()))
		time.Sleep(5 * time.Minute)
		must(t, b.Put(t.Context(), named(), nil))
		time.Sleep(5 * time.Minute)
		status, err := c.Ledger.BucketStatus(t.Context())
		if err != nil || status.Error != "" || status.Late || c.windows(1, 2)[0].State != ledger.Lost {
			t.Errorf("the status is %+v, and the window %+v: %v", status, c.windows(1, 2), err)
		}
	})
}
