package store

import (
	"context"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
)

func TestStageDoesNotWaitForItsOwnHungDisk(t *testing.T) {
	simulate(t, "aaa", func(g *sim) {
		mended := make(chan struct{})
		defer close(mended)
		g.nodes[0].disk.SetFault(func(op vfs.Op, _ string) error {
			if op == vfs.OpWrite {
				<-mended
			}
			return nil
		})
		g.nodes[1].disk.SetFault(func(vfs.Op, string) error { return syscall.ENOSPC })
		ctx, cancel := context.WithTimeout(g.t.Context(), time.Minute)
		defer cancel()
		if _, err := g.nodes[0].Stage(ctx, "f", content(10)); err == nil || ctx.Err() != nil {
			g.t.Errorf("with one sound disk it gave %v, and its caller had %v", err, ctx.Err())
		}
		g.nodes[1].disk.SetFault(nil)
		g.put(0, "f", 10)
	})
}
