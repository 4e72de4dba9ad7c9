package merge

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
)

func TestOwnersStoreTheirKeysOnceAndDeleteThoseThatNoCommitNames(t *testing.T) {
	run(t, func(r *region) {
		ctx, stop := context.WithCancel(r.t.Context())
		defer stop()
		node, disk, cluster := peer.New(r.network.Host("disk"), nil), vfs.NewMem(), coord.NewMem(1).Join(ctx, coord.Member{Name: "disk"})
		if err := node.Start(ctx, "disk"); err != nil {
			r.t.Fatal(err)
		}
		files := store.New(disk, cluster, node)
		go func() { _ = files.Run(ctx) }() // which only ctx ends
		onDisk := func() int {
			synctest.Wait()
			return len(slices.DeleteFunc(disk.Files(), func(path string) bool {
				return !strings.HasPrefix(path, "store/") || !bytes.Contains(disk.Peek(path), []byte(spool.ReserveFilePrefix))
			}))
		}
		for _, n := range r.workers {
			n.cfg.CrossRegion, n.cfg.Withhold = true, true
		}
		list := shard.ChunkList{Window: window, Shares: []shard.Share{r.assignment(1, 500)}}
		merge := func() (Made, []byte) {
			made, err := r.merges.Model(ctx, list, model.Budget{}, spool.Target{})
			if err != nil {
				r.t.Fatal(err)
			}
			rest, _ := made.IndexRest.Bytes() // which is in memory
			return made, append(made.IndexHead, rest...)
		}
		_, whole := merge()
		r.up = r.up[:1]
		owner := r.workers["a"]
		owner.Store, owner.largeKeys = files, 100

		disk.SetFault(func(vfs.Op, string) error { return syscall.ENOSPC })
		if made, index := merge(); len(made.SlotKeys) > 0 || !bytes.Equal(index, whole) {
			r.t.Error("keys that cannot be stored do not reach the leader")
		}
		disk.SetFault(nil)

		merge()
		made, index := merge()
		if n := len(made.SlotKeys); n < 3 || len(index) == len(made.IndexHead) || onDisk() != n {
			r.t.Fatalf("two attempts left %d files, and the second names %d, for %d bytes", onDisk(), n, len(whole))
		}
		for _, keys := range made.SlotKeys {
			if _, err := cluster.Txn(ctx, nil, keys.Op()); err != nil {
				r.t.Fatal(err)
			}
			b, err := files.ReadAt(ctx, keys.Name, 0, keys.Bytes)
			if err != nil {
				r.t.Fatal(err)
			}
			index = slices.Insert(index, int(keys.At), b...)
		}
		if !bytes.Equal(index, whole) {
			r.t.Error("the files and the rest are not the span index")
		}

		list.Shares = []shard.Share{r.assignment(2, 600)}
		merge()
		before := onDisk()
		owner.settleKeys(ctx, &position.State{Next: window, Issued: 3, Assignments: []position.Assignment{{ID: 3}}})
		if named := len(made.SlotKeys); before <= named || onDisk() != named {
			r.t.Errorf("of %d files, %d have a name and %d are left", before, named, onDisk())
		}
	})
}
