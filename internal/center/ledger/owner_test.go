package ledger_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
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
