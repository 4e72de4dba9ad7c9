package store

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
)

// refound starts the group again with no etcd data. The first nodes keep their disks.
func (g *sim) refound(keep int) {
	for i := range g.nodes {
		if g.crash(i, 0); i >= keep {
			g.nodes[i].disk = vfs.NewMem()
		}
	}
	g.etcd = coord.NewMem(len(g.nodes))
	for i := range g.nodes {
		g.start(i)
	}
}

func TestAnOrphanWhoseHolderIsAwayIsNotLost(t *testing.T) {
	simulate(t, "abc", func(g *sim) {
		ctx := g.t.Context()
		must(g.nodes[0].StageLabelled(ctx, "model", content(100), []byte("label")))
		time.Sleep(time.Second)
		g.refound(1) // only node 0 keeps its disk
		time.Sleep(time.Minute)
		orphan := must(g.nodes[1].Orphans(ctx, "model"))[0]
		g.crash(0, 0)
		time.Sleep(10 * time.Second)
		if _, err := g.nodes[1].ReadOrphan(ctx, orphan); !errors.Is(err, ErrAway) {
			g.t.Errorf("while its holder is away: %v", err)
		}
		g.start(0)
		time.Sleep(10 * time.Second)
		if got, err := g.nodes[1].ReadOrphan(ctx, orphan); err != nil || !bytes.Equal(got, content(100)) {
			g.t.Errorf("once its holder is back: %v", err)
		}
	})
}
