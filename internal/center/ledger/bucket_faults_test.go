package ledger_test

import (
	"context"
	"errors"
	"maps"
	"reflect"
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
	"tracefold/internal/link"
	"tracefold/internal/link/coverage"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/regen"
	"tracefold/internal/node/coord"
)

// oddBucket has faults that its answers do not show.
type oddBucket struct {
	*memBucket
	spoil atomic.Pointer[func(data []byte) []byte] // what is stored of a file; nil for nothing
	hung  atomic.Bool
}

func (b *oddBucket) Put(ctx context.Context, name string, data []byte) error {
	if spoil := b.spoil.Load(); spoil != nil && strings.HasPrefix(name, "files/") {
		if data = (*spoil)(data); data == nil {
			return nil
		}
	}
	return b.memBucket.Put(ctx, name, data)
}

func (b *oddBucket) ReadAt(ctx context.Context, name string, offset, n int64) ([]byte, error) {
	if b.hung.Load() {
		ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
		defer cancel()
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return b.memBucket.ReadAt(ctx, name, offset, n)
}

// onlyInABucket returns the settings of a center that keeps nothing on its disks.
func onlyInABucket() (ledger.Config, *oddBucket) {
	cfg, b := querytest.Within(ledger.Limits{CacheBytes: 1}), &oddBucket{memBucket: newMemBucket()}
	cfg.Bucket = b
	return cfg, b
}

// inBucket runs a test on such a center, once it has read its empty bucket.
func inBucket(t *testing.T, test func(*testing.T, center, ledger.Config, *oddBucket)) {
	cfg, b := onlyInABucket()
	run(t, cfg, func(t *testing.T, c center) {
		time.Sleep(time.Minute)
		test(t, c, cfg, b)
	})
}

func bucketError(t *testing.T, l *ledger.Ledger) string {
	status, err := l.BucketStatus(t.Context())
	must(t, err)
	return status.Error
}

func TestAFileLeavesTheDisksOnlyOnceTheBucketHasItWhole(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"dropped":   func([]byte) []byte { return nil },
		"cut short": func(data []byte) []byte { return data[:len(data)/2] },
	} {
		t.Run(name, func(t *testing.T) {
			inBucket(t, func(t *testing.T, c center, _ ledger.Config, b *oddBucket) {
				b.spoil.Store(&spoil)
				c.send(c.chain(0, "a", c.window(0), c.window(1, 1, 1))...)
				time.Sleep(10 * time.Minute)
				if files := c.Store.Stats().Files; files != c.Ledger.Cached().StoredFiles() || bucketError(t, c.Ledger) == "" {
					t.Errorf("the disks have %d of %d files, and the status is %q", files, c.Ledger.Cached().StoredFiles(), bucketError(t, c.Ledger))
				}
				b.spoil.Store(nil)
				time.Sleep(10 * time.Minute)
				if files := c.Store.Stats().Files; files > 0 || c.calls() != 2 || bucketError(t, c.Ledger) != "" {
					t.Errorf("with a sound bucket, the disks have %d files, there are %d calls, and the status is %q", files, c.calls(), bucketError(t, c.Ledger))
				}
			})
		})
	}
}

func TestACenterRefusesAnotherInstallationsBucket(t *testing.T) {
	inBucket(t, func(t *testing.T, c center, cfg ledger.Config, b *oddBucket) {
		c.send(c.chain(0, "a", c.window(0), c.window(1, 1, 1))...)
		time.Sleep(5 * time.Minute)
		c.Stop()
		objects := func() (all map[string][]byte) {
			b.With(func() { all = maps.Clone(b.Objects) })
			return all
		}
		before := objects()

		cfg.Installation = "another"
		disk, etcd := vfs.NewMem(), coord.NewMem(1)
		withHistory := querytest.OnEtcd(t, disk, etcd, ledger.Config{})
		withHistory.Deliver("r0", c.window(0, 0))
		withHistory.Stop()
		withHistory, empty := querytest.OnEtcd(t, disk, etcd, cfg), querytest.New(t, cfg)
		time.Sleep(5 * time.Minute)
		for _, other := range []*querytest.Center{withHistory, empty} {
			if _, err := other.Ledger.View(t.Context()); (err != nil) != (other == empty) || !strings.Contains(bucketError(t, other.Ledger), "`installation: unnamed`") {
				t.Errorf("the status is %q, and a query gets %v", bucketError(t, other.Ledger), err)
			}
			other.Stop()
		}
		if !reflect.DeepEqual(objects(), before) {
			t.Error("the bucket has changed")
		}

		cfg.Owns = func(installation string) bool { return installation == "unnamed" }
		c.Center = querytest.New(t, cfg)
		if time.Sleep(5 * time.Minute); c.calls() != 2 {
			t.Errorf("a center that has had that id has %d calls", c.calls())
		}
	})
}

func TestTheCoverageOfAModelOutlivesTheDisks(t *testing.T) {
	inBucket(t, func(t *testing.T, c center, cfg ledger.Config, _ *oddBucket) {
		first := sealedBy("own", nil, c.chain(0, "a", c.window(0)))[0]
		c.send(first, covering(sealedBy("own", nil, c.chain(0, first.Hash(), by("writer", c.window(1, 1))))[0], "part", 100))
		time.Sleep(5 * time.Minute)
		c.Stop()
		c.Center = c.Anew(vfs.NewMem(), cfg)
		time.Sleep(time.Minute)
		answer, err := c.Ledger.Coverage(t.Context(), "r1", coverage.Question{Ranges: coverage.Ranges{{Segment: "writer-1", To: 50}}})
		if err != nil || len(answer.Records) != 1 || answer.Records[0].ID != "part" {
			t.Errorf("the region is told %+v: %v", answer, err)
		}
		c.send(covering(sealedBy("other", nil, c.chain(0, first.Hash(), by("writer", c.window(1, 1, 1))))[0], "whole", 200))
		if c.calls() != 2 {
			t.Errorf("a model of two calls that replays one makes %d", c.calls())
		}
	})
}

func TestABucketThatHangsDelaysDeliveriesByTwoSecondsAtMost(t *testing.T) {
	windows := fitRegions(t, 1, 8)[0]
	inBucket(t, func(t *testing.T, c center, _ ledger.Config, b *oddBucket) {
		for _, w := range windows[:4] {
			c.Deliver("r0", w)
		}
		time.Sleep(5 * time.Minute)
		c.Center = c.Restart() // so it knows no services, and has nothing in memory
		b.hung.Store(true)
		time.Sleep(5 * time.Second)
		began := time.Now()
		for _, w := range windows[4:] {
			c.Deliver("r0", w)
		}
		if took := time.Since(began); took > 2100*time.Millisecond {
			t.Errorf("four deliveries took %v", took)
		}
		if time.Sleep(5 * time.Minute); bucketError(t, c.Ledger) == "" {
			t.Error("the status has no error")
		}
	})
}

func TestANodeWithoutTheBucketTakesNothingForLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg, _ := onlyInABucket()
		disk, etcd := vfs.NewMem(), coord.NewMem(1)
		ask := func(cfg ledger.Config, w ...spool.Window) (string, error) {
			c := querytest.OnEtcd(t, disk, etcd, cfg)
			defer c.Stop()
			time.Sleep(time.Minute)
			for _, w := range w {
				c.Deliver("r1", w)
			}
			time.Sleep(5 * time.Minute)
			answer, err := c.Sums(t.Context(), query.SumsQuery{})
			if err == nil && len(answer.Series) == 0 {
				err = errors.New("there are no spans")
			}
			return bucketError(t, c.Ledger), err
		}
		_, err := ask(cfg, center{t: t}.window(0, 0))
		must(t, err)
		if status, err := ask(ledger.Config{}); !errors.Is(err, ledger.ErrUnavailable) || !strings.Contains(err.Error(), status) || status == "" {
			t.Errorf("without the bucket, the status is %q, and a query gets %v", status, err)
		}
		_, err = ask(cfg)
		must(t, err)
	})
}

// D143
func TestAnExportReadsTheBucketInFewRequests(t *testing.T) {
	const minutes = 6
	windows := fitRegions(t, 2, minutes)
	inBucket(t, func(t *testing.T, c center, _ ledger.Config, b *oddBucket) {
		for minute := range minutes {
			playMinute(t, c.Center, windows, minute)
		}
		time.Sleep(5 * time.Minute)
		c.Center = c.Restart()
		time.Sleep(time.Minute)
		b.With(func() { b.Reads = 0 })
		spans := 0
		must(t, c.Export(t.Context(), query.TraceQuery{}, func(query.Coverage) {}, func(trace *regen.Trace) error {
			spans += len(trace.Spans)
			return nil
		}))
		b.With(func() {
			if t.Logf("%d spans took %d requests", spans, b.Reads); spans < 10_000 || b.Reads == 0 || b.Reads > 3*c.Ledger.Cached().StoredFiles() {
				t.Errorf("there are only %d files", c.Ledger.Cached().StoredFiles())
			}
		})
	})
}

// The center's disks and etcd are put back to a time when some files had left for the bucket, which has deleted them since.
// The bucket's last snapshot is of the center's own term.
func TestACenterThatIsOlderThanItsBucketGoesOnCopying(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg, b := onlyInABucket()
		etcd := coord.NewMem(1)
		var state atomic.Pointer[coord.Entry]
		etcd.Observe(func(e coord.Entry) {
			if e.Key == "bucket/state" {
				state.Store(&e)
			}
		})
		c := center{t: t, Center: querytest.OnEtcd(t, vfs.NewMem(), etcd, cfg)}
		time.Sleep(time.Minute)
		c.send(c.chain(0, "a", c.window(0), c.window(1, 1, 1))...)
		time.Sleep(5 * time.Minute)
		c.Stop()
		earlier := state.Load()
		later := c.Restart()
		time.Sleep(5 * time.Minute)
		later.Stop()
		etcd.Preload(coord.Put(earlier.Key, earlier.Value))
		b.dropFiles()
		c.Center = c.Restart()
		time.Sleep(5 * time.Minute)
		status, err := c.Ledger.BucketStatus(t.Context())
		if err != nil || status.Error != "" || status.Late || c.windows(1, 2)[0].State != ledger.Lost {
			t.Errorf("the status is %+v, and the window %+v: %v", status, c.windows(1, 2), err)
		}
	})
}

func TestAKeyThatIsDroppedReachesTheBucketAtOnce(t *testing.T) {
	inBucket(t, func(t *testing.T, c center, cfg ledger.Config, _ *oddBucket) {
		c.send(c.chain(0, "a", c.window(0, 0))...)
		time.Sleep(3*time.Minute + 10*time.Second) // a round has just ended
		_, err := c.Ledger.Heard(t.Context(), "r1", link.Status{DropKeys: []string{"email"}})
		must(t, err)
		time.Sleep(6 * time.Second)
		c.Stop()
		rebuilt := querytest.New(t, cfg)
		if time.Sleep(time.Minute); !slices.Equal(rebuilt.Ledger.Cached().Region("r1").Dropped().Keys(), []string{"email"}) {
			t.Error("the rebuilt center does not hide the key")
		}
	})
}
