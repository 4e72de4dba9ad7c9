package ledger_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
)

func TestAKeeperWhoseStepKeepsFailingGivesWay(t *testing.T) {
	for fault, want := range map[time.Duration]string{0: "a", 15 * time.Second: "a", time.Hour: "b"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			defer running.Wait()
			defer stop()
			network, etcd, mended := peer.NewMem(), coord.NewMem(2), time.Now().Add(fault)
			var keeper atomic.Value
			for _, name := range []string{"a", "b"} {
				node := peer.New(network.Host(name), nil)
				if err := node.Start(ctx, name); err != nil {
					t.Fatal(err)
				}
				cluster := etcd.Join(ctx, coord.Member{Name: name, Addr: name})
				files := store.New(vfs.NewMem(), cluster, node)
				l := ledger.New(cluster, files, ledger.Config{Regions: []string{"r1"}, Limits: func(context.Context) (ledger.Limits, error) {
					if keeper.Store(name); name == "a" && time.Now().Before(mended) {
						return ledger.Limits{}, errors.New("it cannot reach the others")
					}
					return ledger.Limits{}, nil
				}})
				running.Go(func() { _ = files.Run(ctx) })
				running.Go(func() { l.Run(ctx) })
				time.Sleep(time.Second)
			}
			if time.Sleep(time.Minute); keeper.Load() != want {
				t.Errorf("with a fault of %v, the keeper is %v", fault, keeper.Load())
			}
		})
	}
}
