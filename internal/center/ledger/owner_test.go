package ledger_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
	"tracefold/internal/span"
)

func TestEachRegionIsOwnedByTheNodeThatAppliesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running sync.WaitGroup
		network, etcd, regions := peer.NewMem(), coord.NewMem(3), []string{"r1", "r2", "r3", "r4", "r5", "r6"}
		stops, ledgers := map[string]func(){}, map[string]*ledger.Ledger{}
		var first *coord.Cluster
		start := func(name string) {
			ctx, stop := context.WithCancel(t.Context())
			node := peer.New(network.Host(name), nil)
			if err := node.Start(ctx, name); err != nil {
				t.Fatal(err)
			}
			cluster := etcd.Join(ctx, coord.Member{Name: name, ID: name, Addr: name})
			files := store.New(vfs.NewMem(), cluster, node)
			l := ledger.New(cluster, files, ledger.Config{Regions: regions})
			running.Go(func() { _ = files.Run(ctx) })
			running.Go(func() { l.Run(ctx) })
			if stops[name], ledgers[name] = stop, l; first == nil {
				first = cluster
			}
		}
		check := func(want string) {
			t.Helper()
			time.Sleep(30 * time.Second)
			var owners []string
			for _, region := range regions {
				owner, _ := first.Holder("ledger/" + region)
				if owners = append(owners, owner.Name); ledgers[owner.Name] == nil || ledgers[owner.Name].Elsewhere(region) {
					t.Errorf("%s is owned by %q, which does not apply it", region, owner.Name)
				}
			}
			if slices.Sort(owners); strings.Join(owners, "") != want {
				t.Errorf("the owners are %v, not %s", owners, want)
			}
		}
		t.Cleanup(running.Wait)
		start("a")
		check("aaaaaa")
		start("b")
		start("c")
		check("aabbcc")
		stops["b"]()
		check("aaaccc")
		start("b")
		check("aabbcc")
	})
}

// hangingDisk is a disk on which the next read waits for a channel, once that is set.
type hangingDisk struct {
	vfs.FS
	until atomic.Pointer[chan struct{}]
}

type hangingFile struct {
	vfs.File
	disk *hangingDisk
}

func (d *hangingDisk) Open(name string) (vfs.File, error) {
	f, err := d.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return hangingFile{f, d}, nil
}

func (f hangingFile) ReadAt(b []byte, offset int64) (int, error) {
	if until := f.disk.until.Swap(nil); until != nil {
		<-*until
	}
	return f.File.ReadAt(b, offset)
}

func TestAReadThatHangsHoldsUpNoOtherRegionsLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &hangingDisk{FS: vfs.NewMem()}
		c := querytest.OnDisk(t, disk, ledger.Config{})
		call := querytest.Call(1, "op", at(0).Add(time.Second), time.Millisecond, span.StatusOK)
		for _, region := range []string{"r1", "r2"} {
			c.Deliver(region, spool.Window{Start: at(0), Model: querytest.Fit(t, time.Minute, querytest.Trace{ID: call.ID, Spans: call.Spans[1:]})})
		}
		time.Sleep(time.Minute)
		mended := make(chan struct{})
		defer close(mended)
		disk.until.Store(&mended)
		var answered [2]atomic.Bool
		for i, region := range []string{"r1", "r2"} {
			go func() {
				ask, err := c.Ledger.Ask(t.Context(), region, at(0), true)
				answered[i].Store(err == nil && len(ask.Steps) > 0)
			}()
			synctest.Wait()
		}
		if answered[0].Load() || !answered[1].Load() {
			t.Errorf("the ask whose read hangs was answered: %v; the other: %v", answered[0].Load(), answered[1].Load())
		}
	})
}
