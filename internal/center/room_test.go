package center_test

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
	"tracefold/internal/node"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
)

const capacity = 4 << 20

// onDisk runs a center of one node until the returned function is called.
func onDisk(t *testing.T, w *linktest.World, group *coord.Mem, disk *vfs.Mem) (kv coord.KV, stop func()) {
	return runCenter(t, w, group, disk, config.Node{Name: "center", DiskBytes: capacity})
}

func runCenter(t *testing.T, w *linktest.World, group *coord.Mem, disk vfs.FS, cfg config.Node) (kv coord.KV, stop func()) {
	return runCenterWith(t, w, group, disk, cfg, center.Serve)
}

func runCenterWith(t *testing.T, w *linktest.World, group *coord.Mem, disk vfs.FS, cfg config.Node, serve func(context.Context, node.Env) error) (kv coord.KV, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	host := w.Net.Host(cfg.Name)
	cfg.Role, cfg.HTTP, cfg.Link, cfg.Token = pki.Center, cfg.Name+":80", cfg.Name+":link", "secret"
	env := node.Env{
		Config: cfg, FS: disk, Network: host, Cluster: group.Join(ctx, coord.Member{Name: cfg.Name, ID: cfg.Name, Addr: cfg.Name + ":1"}),
		Peer: peer.New(host, w.Credentials(pki.Identity{Role: pki.Center, Name: cfg.Name})),
	}
	var running sync.WaitGroup
	running.Go(func() { // unlike Start, it ends only when the next center can have its address
		if err := env.Peer.Serve(ctx, cfg.Name+":1"); err != nil {
			t.Error(err)
		}
	})
	for env.Peer.Addr() == "" && !t.Failed() {
		runtime.Gosched()
	}
	running.Go(func() { _ = env.Serve(serve) }) // a failure shows in the spool
	return env.Cluster, func() { cancel(); running.Wait() }
}

func takeSpace(t *testing.T, disk *vfs.Mem, bytes int64) {
	if err := vfs.WriteAtomic(disk, "somebody else's", make([]byte, bytes)); err != nil {
		t.Fatal(err)
	}
}

// applyWindows has a region deliver n windows. A hundred take about twice the disk.
func applyWindows(t *testing.T, w *linktest.World, n int) {
	region := w.NewRegion("r1", 1, time.Minute, new(linktest.WAN), link.Config{Centers: []string{"center:link"}, BitsPerSecond: 20e6})
	start := time.Now().Truncate(time.Minute)
	for i := range n {
		at := start.Add(time.Duration(i) * time.Minute)
		var traces []querytest.Trace
		for n := range 400 {
			traces = append(traces, querytest.Call(uint64(n), fmt.Sprint("op ", n), at.Add(time.Second), time.Millisecond, 0))
		}
		region.Seal(spool.Window{Start: at, Model: querytest.Fit(t, time.Minute, traces...)})
		if time.Sleep(time.Minute); region.Spooled() > 0 {
			t.Fatalf("window %d was not applied within a minute", i)
		}
	}
}

func TestACenterThatSharesItsDiskKeepsApplying(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, disk := linktest.NewWorld(t), vfs.NewMem()
		disk.SetCapacity(capacity)
		takeSpace(t, disk, capacity*85/100)
		_, stop := onDisk(t, w, coord.NewMem(1), disk)
		defer stop()
		applyWindows(t, w, 100)
	})
}

func TestARestartOnABrieflyFullDiskCostsNoHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, group, disk := linktest.NewWorld(t), coord.NewMem(1), vfs.NewMem()
		disk.SetCapacity(capacity)
		_, stop := onDisk(t, w, group, disk)
		applyWindows(t, w, 10)
		stop()
		free, _, _ := disk.Space()
		takeSpace(t, disk, free-capacity/100)
		time.Sleep(time.Minute)
		kv, stop := onDisk(t, w, group, disk)
		defer stop()
		expiresWithin := func(d time.Duration) bool {
			time.Sleep(d)
			horizon, err := kv.Get(t.Context(), "ledger/region/r1/horizon/")
			return err == nil && bytes.Contains(horizon.Value, []byte(`"Models"`))
		}
		if expiresWithin(50 * time.Minute) {
			t.Error("history expired before the hour was up")
		}
		if !expiresWithin(20 * time.Minute) {
			t.Error("no room was made after the hour")
		}
	})
}
