package sim

import (
	"fmt"
	"testing"
	"time"

	"tracefold/internal/edge/leader"
	"tracefold/internal/edge/position"
	"tracefold/internal/node/config"
)

// awaitCheckpoint kills a node at a seal, and returns once another has stored its work on that window.
func (w *world) awaitCheckpoint() {
	leading := w.holder(leader.Role)
	view := position.NewView()
	go view.Follow(w.t.Context(), leading.member.Load()) //nolint:errcheck // it ends with the node
	w.awaitSeal()
	time.Sleep(leading.cfg.Grace - w.cfg.Grace)
	for _, m := range w.edges {
		if m != leading {
			m.crash()
			break
		}
	}
	for deadline := time.Now().Add(time.Minute); len(view.Current().Checkpoints) == 0; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.t.Fatal("no shard made a checkpoint")
		}
	}
}

func (w *world) restartWithGrace(grace time.Duration, edges ...*machine) {
	crashAll(edges...)
	for _, m := range edges {
		m.cfg.Grace = grace
		m.start()
	}
}

func TestAChangeOfGraceLosesNothing(t *testing.T) {
	t.Parallel()
	const s = time.Second
	for name, change := range map[string]func(*world, time.Duration){
		"over a checkpoint": func(w *world, grace time.Duration) {
			w.awaitCheckpoint()
			w.restartWithGrace(grace, w.edges...)
		},
		// A real node leaves as soon as it hears that most voters have another grace. These hear it late.
		"while others go on": func(w *world, grace time.Duration) {
			for _, m := range w.edges {
				w.restartWithGrace(grace, m)
				time.Sleep(25 * s)
			}
		},
	} {
		for _, grace := range [][2]time.Duration{{45 * s, 4 * s}, {4 * s, 45 * s}} {
			t.Run(fmt.Sprint(name, grace), func(t *testing.T) {
				// The oracle goes by the shorter grace, which says what is in time under both.
				simulate(t, 74, 3, func(c *config.Node) { c.Window, c.Grace, c.ShardRate = 30*s, min(grace[0], grace[1]), 4000 }, func(w *world) {
					w.restartWithGrace(grace[0], w.edges...)
					time.Sleep(90 * s)
					change(w, grace[1])
					time.Sleep(time.Minute)
					w.restartWithGrace(w.cfg.Grace, w.edges...)
					w.settle()
				})
			})
		}
	}
}
