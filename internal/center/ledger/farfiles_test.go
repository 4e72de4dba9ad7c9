package ledger

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/sums"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
)

// openCounter is a disk that counts how often a file is opened, which the store does for each read.
type openCounter struct {
	vfs.FS
	opened *atomic.Int64
}

func (d openCounter) Open(name string) (vfs.File, error) {
	d.opened.Add(1)
	return d.FS.Open(name)
}

// A step of the joins reads the keys of every window in its reach, and scattered pages of the newest ones (D1610).
func TestJoinsMakeFewReadsOfAFileOnOtherNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running sync.WaitGroup
		var opened atomic.Int64
		var nodes []*Ledger
		t.Cleanup(running.Wait)
		ctx, network, etcd := t.Context(), peer.NewMem(), coord.NewMem(3)
		for _, name := range []string{"a", "b", "c", "d", "e"} {
			node := peer.New(network.Host(name), nil)
			if err := node.Start(ctx, name); err != nil {
				t.Fatal(err)
			}
			cluster := etcd.Join(ctx, coord.Member{Name: name, ID: name, Addr: name})
			files := store.New(openCounter{vfs.NewMem(), &opened}, cluster, node)
			running.Go(func() { _ = files.Run(ctx) })
			nodes = append(nodes, New(cluster, files, Config{}))
		}
		time.Sleep(time.Minute)
		data, window := make([]byte, 2*chunkBytes+12345), time.Now()
		_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
		f, op, err := nodes[0].stageFile(ctx, "joins", "r1", window, sums.File{Data: data})
		if err == nil {
			_, err = nodes[0].cluster.Txn(ctx, nil, op)
		}
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)

		far := 0
		for _, l := range nodes {
			if l.files.Holds(f.Name) {
				continue
			}
			far++
			read := func(read sums.ReadFunc, offset, n int64) {
				if got, err := read(offset, n); err != nil || !bytes.Equal(got, data[offset:min(offset+n, f.Bytes)]) {
					t.Fatalf("%d bytes at %d: got %d others, and %v", n, offset, len(got), err)
				}
			}
			opened.Store(0)
			for range 20 {
				read(l.keyReader(ctx, window, f), 100, chunkBytes/2)
			}
			if n := opened.Swap(0); n != 1 {
				t.Errorf("twenty steps read the same keys %d times", n)
			}
			const page = 16 << 10
			for offset := int64(77); offset < f.Bytes; offset += page {
				read(l.entryReader(ctx, window, f), offset, page)
			}
			if n := opened.Load(); n > 3*chunkAfter {
				t.Errorf("%d pages took %d reads", f.Bytes/page+1, n)
			}
		}
		if far == 0 {
			t.Fatal("every node has the file")
		}
	})
}
