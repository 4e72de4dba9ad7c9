package store

import (
	"testing"
	"time"

	"tracefold/internal/base/vfs"
)

// A node that has a label and lacks its file counts as having deleted that file.
func TestALabelIsHandedOverOnlyToANodeThatHasItsFile(t *testing.T) {
	simulate(t, "aa", func(g *sim) {
		ctx := g.t.Context()
		model := must(g.nodes[0].StageLabelled(ctx, "model", content(100), []byte("label")))
		must(g.nodes[0].StageBeside(ctx, "a receipt", []byte("label"), &model))
		g.refound(1)
		holder, taker := g.nodes[0], g.nodes[1]
		taker.disk.SetFault(func(op vfs.Op, name string) error {
			if op == vfs.OpCreate && name == path(model.ID)+vfs.TempSuffix {
				return errNoCopy
			}
			return nil
		})
		holder.DoubtOrphans()
		if time.Sleep(time.Minute); taker.Bytes() > 0 {
			g.t.Fatalf("the taker has %v", must(taker.OwnOrphans(ctx, "")))
		}
		taker.disk.SetFault(nil)
		time.Sleep(time.Hour) // in which every ticket expires
		if kept := must(taker.OwnOrphans(ctx, "")); len(kept) != 2 {
			g.t.Fatalf("the taker has %v", kept)
		}
	})
}

func TestAnAbandonedOrphanIsNotHandedBack(t *testing.T) {
	simulate(t, "aa", func(g *sim) {
		ctx := g.t.Context()
		must(g.nodes[0].StageLabelled(ctx, "model", content(100), []byte("label")))
		g.refound(2)
		g.nodes[1].Abandon(must(g.nodes[1].OwnOrphans(ctx, "model"))[0])
		time.Sleep(time.Minute)
		g.nodes[0].DoubtOrphans()
		time.Sleep(time.Minute)
		if list, _, err := g.nodes[0].Unlisted(ctx); g.nodes[1].Bytes() > 0 || len(list) != 1 || len(list[0].Holders) != 2 {
			g.t.Fatalf("the other node has %d bytes, and this one lists %v, %v", g.nodes[1].Bytes(), list, err)
		}
	})
}
