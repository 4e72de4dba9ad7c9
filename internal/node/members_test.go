package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// newGroup returns a function that starts a member of a new group.
func newGroup(t *testing.T) func(name string, disk vfs.FS) (running Env, stop func()) {
	etcd, network := coord.NewMem(1), peer.NewMem()
	return func(name string, disk vfs.FS) (Env, func()) {
		ctx, cancel := context.WithCancel(t.Context())
		env := Env{FS: disk, Peer: peer.New(network.Host(name), nil), Cluster: etcd.Join(ctx, coord.Member{Name: name})}
		if err := env.Peer.Start(ctx, name); err != nil {
			t.Error(err)
		}
		started := make(chan Env)
		go func() { _ = env.Serve(func(_ context.Context, e Env) error { started <- e; return nil }) }()
		return <-started, func() { cancel(); time.Sleep(10 * time.Second) }
	}
}

// filesLeft does what the command drain does, and returns how many files depend on the member.
func filesLeft(ctx context.Context, r Remote, name string) (int, error) {
	if err := r.Drain(ctx, name, true); err != nil {
		return 0, err
	}
	d, err := r.Duties(ctx, name)
	if d.Unlisted {
		err = errors.New("it has not listed what it holds")
	}
	return d.Files, err
}

func TestANodeIsForgottenOnlyOnceAnotherHasItsData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, start := t.Context(), newGroup(t)
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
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
		if left, err := filesLeft(ctx, remote, "old"); left != 1 {
			t.Fatalf("%d files are left to copy: %v", left, err)
		}
		stop()
		if err := remote.Forget(ctx, "old"); err == nil || !strings.Contains(err.Error(), "--accept-loss") {
			t.Fatalf("forgetting the only holder: %v", err)
		}

		_, stop = start("old", oldDisk)
		time.Sleep(time.Minute)
		if left, err := filesLeft(ctx, remote, "old"); left != 0 || err != nil {
			t.Fatalf("%d files are left to copy: %v", left, err)
		}
		stop()
		check(remote.Forget(ctx, "old"))
		_, err = next.Store.Get(ctx, "file")
		check(err)
	})
}

func TestADrainedNodeMayGoOnlyOnceTheRestCanLoseADisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, start := t.Context(), newGroup(t)
		old, stopOld := start("old", vfs.NewMem())
		_, stopOther := start("other", vfs.NewMem())
		ref, err := old.Store.Stage(ctx, "file", []byte("history"))
		if err == nil {
			_, err = old.Cluster.Txn(ctx, nil, ref.Op())
		}
		time.Sleep(time.Minute)

		next, _ := start("new", vfs.NewMem())
		remote := Remote{Peer: next.Peer, addr: "new"}
		if err := cmp.Or(err, remote.Drain(ctx, "old", true)); err != nil {
			t.Fatal(err)
		}
		for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
			left, err := filesLeft(ctx, remote, "old")
			if err != nil || time.Since(began) > time.Minute {
				t.Fatalf("%d files are left to copy: %v", left, err)
			}
			if left == 0 {
				break
			}
		}
		go stopOld()
		stopOther()
		if _, err := next.Store.Get(ctx, "file"); err != nil {
			t.Fatal(err)
		}
	})
}

// storeHistory names a file, and leaves time for all its copies to be made.
func storeHistory(t *testing.T, e Env) {
	t.Helper()
	ref, err := e.Store.Stage(t.Context(), "file", []byte("history"))
	if err == nil {
		_, err = e.Cluster.Txn(t.Context(), nil, ref.Op())
	}
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Minute)
}

func TestADrainAsksForAsManyCopiesWhileANodeIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, start := t.Context(), newGroup(t)
		old, _ := start("old", vfs.NewMem())
		start("other", vfs.NewMem())
		_, stop := start("new", vfs.NewMem())
		stop()
		storeHistory(t, old)
		remote := Remote{Peer: old.Peer, addr: "old"}
		err := remote.Drain(ctx, "old", true)
		if left, failure := filesLeft(ctx, remote, "old"); left != 1 {
			t.Errorf("%d files are left to copy: %v", left, cmp.Or(err, failure))
		}
	})
}

func TestADamagedCopyLetsNoOtherHolderGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, start := t.Context(), newGroup(t)
		disk := vfs.NewMem()
		_, stop := start("old", vfs.NewMem())
		next, _ := start("new", disk)
		storeHistory(t, next)
		stop()
		for _, name := range disk.Files() {
			data, _ := vfs.ReadFile(disk, name)
			disk.Flip(name, int64(bytes.Index(data, []byte("history"))))
		}
		remote := Remote{Peer: next.Peer, addr: "new"}
		if left, err := filesLeft(ctx, remote, "old"); left != 1 {
			t.Errorf("%d files are left to copy: %v", left, err)
		}
		if err := remote.Forget(ctx, "old"); err == nil || !strings.Contains(err.Error(), "--accept-loss") {
			t.Errorf("forgetting the only sound holder: %v", err)
		}
	})
}

func TestACommandSaysThatItCannotReadTheNodesCertificate(t *testing.T) {
	var cfg config.Node
	missing := filepath.Join(t.TempDir(), "missing")
	cfg.TLS.CA, cfg.TLS.Cert, cfg.TLS.Key = missing, missing, missing
	if _, err := Dial(cfg); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the error is %v", err)
	}
}
