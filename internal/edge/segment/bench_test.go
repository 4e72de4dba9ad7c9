package segment

import (
	"fmt"
	"testing"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// BenchmarkPoll80 polls a region of 80 nodes that have seven segments and two
// spares each. With -cpu 1, its time includes all 80 answers, but neither TLS
// nor etcd.
func BenchmarkPoll80(b *testing.B) {
	const size, segments = 80, 7
	ctx, network, etcd := b.Context(), peer.NewMem(), coord.NewMem(size)
	var nodes []*Node
	for i := range size {
		name := fmt.Sprint("n", i)
		peers := peer.New(network.Host(name), nil)
		if err := peers.Start(ctx, name); err != nil {
			b.Fatal(err)
		}
		nodes = append(nodes, New(vfs.NewMem(), etcd.Join(ctx, coord.Member{Name: name}), peers, Options{}))
	}
	for _, n := range nodes {
		go func() { _ = n.Run(ctx) }() // a memory disk cannot fail it
	}
	for _, n := range nodes {
		for range segments {
			if err := n.Append(ctx, func(dst []byte, _ bool) []byte { return append(dst, 1) }); err != nil {
				b.Fatal(err)
			}
			n.writer.mu.Lock()
			n.writer.retire(n.writer.active)
			n.writer.mu.Unlock()
		}
	}
	k := nodes[0].Repairer(coord.Unchanged("leader", 0))
	for done := 0; done < size*segments; {
		states, _ := k.Poll(ctx)
		done = count(states, closed)
	}
	for b.Loop() {
		if states, err := k.Poll(ctx); len(states) != size*segments {
			b.Fatal(len(states), err)
		}
	}
}
