package node

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

func TestANodeIsForgottenOnlyOnceAnotherHasItsData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, etcd, network := t.Context(), coord.NewMem(1), peer.NewMem()
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		start := func(name string, disk vfs.FS) (running Env, stop func()) {
			ctx, cancel := context.WithCancel(ctx)
			env := Env{FS: disk, Peer: peer.New(network.Host(name), nil), Cluster: etcd.Join(ctx, coord.Member{Name: name})}
			check(env.Peer.Start(ctx, name))
			started := make(chan Env)
			go func() { _ = env.Serve(func(_ context.Context, e Env) error { started <- e; return nil }) }()
			return <-started, func() { cancel(); time.Sleep(10 * time.Second) }
		}
		oldDisk := vfs.NewMem()
		old, stop := start("old", oldDisk)
		ref, err := old.Store.Stage(ctx, "file", []byte("history"))
		check(err)
		_, err = old.Cluster.Txn(ctx, nil, ref.Op())
		check(err)

		next, _ := start("new", vfs.NewMem())
		remote := Remote{Peer: next.Peer, addr: "new"}
		check(remote.Drain(ctx, "old", true))
		if left, err := remote.Left(ctx, "old"); left != 1 {
			t.Fatalf("%d files are left to copy: %v", left, err)
		}
		stop()
		if err := remote.Forget(ctx, "old"); err == nil || !strings.Contains(err.Error(), "--accept-loss") {
			t.Fatalf("forgetting the only holder: %v", err)
		}

		_, stop = start("old", oldDisk)
		time.Sleep(time.Minute)
		if left, err := remote.Left(ctx, "old"); left != 0 || err != nil {
			t.Fatalf("%d files are left to copy: %v", left, err)
		}
		stop()
		check(remote.Forget(ctx, "old"))
		_, err = next.Store.Get(ctx, "file")
		check(err)
	})
}
