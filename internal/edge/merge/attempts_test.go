package merge

import (
	"context"
	"fmt"
	"testing"
	"time"

	"tracefold/internal/edge/shard"
	"tracefold/internal/model"
	"tracefold/internal/node/peer"
	"tracefold/internal/span"
)

// keyed returns an assignment with 40,000 attribute keys in one service, which a merge worker has room for at first, and the slot of those.
func (r *region) keyed() (_ shard.Share, slot int) {
	share, f := shard.Share{Addr: "shards", Assignment: 1, Chunks: make([]int, model.Ranges)}, model.NewFitter(model.Config{})
	op := span.NewOp("cart", "op", span.KindServer)
	for i := range 40_000 {
		attrs := []span.Attr{{Pair: span.NewPair(fmt.Sprint("item.", i), span.TypeString, "1")}}
		f.AddTrace(span.TraceID{1, byte(i), byte(i >> 8)}, []span.Span{{ID: 1, Start: window, End: window + 1e6, Op: op, Resource: span.NewResource(nil), Attrs: attrs}})
	}
	for slot, data := range f.Seal() {
		r.chunks[shard.ChunkID{Assignment: 1, Window: window, Slot: slot}], share.Chunks[slot] = data, 1
	}
	return share, int(op.ServiceHash % model.Ranges)
}

func (r *region) wantFlags(share shard.Share, want bool) {
	r.t.Helper()
	file, err := r.model(share)
	if err == nil {
		err = model.Check(file, model.Totals{Spans: 40_000}, model.Whole)
	}
	if err != nil {
		r.t.Fatal(err)
	}
	m, _ := model.Open(file)
	if flagged := m.Summary().Windows[0].Coarsened; len(flagged) > 0 != want {
		r.t.Errorf("flagged: %v", flagged)
	}
}

func TestASlotThatOutlastsTwoOwnersIsTriedCoarser(t *testing.T) {
	for owners, coarser := range map[int]bool{1: false, 2: true} {
		run(t, func(r *region) {
			share, slot := r.keyed()
			began := time.Now()
			for _, n := range r.workers {
				peer.HandleBytes(n.peer, offerPath, func(ctx context.Context, j job) ([]byte, error) {
					offer, err := n.serve(ctx, j, nil)
					if j.Slot == slot && time.Since(began) < time.Duration(owners)*firstPatience {
						time.Sleep(10 * time.Minute)
					}
					return offer, err
				})
			}
			r.wantFlags(share, coarser)
		})
	}
}

func TestAChunkThatOutlastsTwoOwnersIsNoStrike(t *testing.T) {
	run(t, func(r *region) {
		share, slot := r.keyed()
		began := time.Now()
		r.onChunk = func(id shard.ChunkID) {
			if id.Slot == slot && time.Since(began) < 2*firstPatience {
				time.Sleep(10 * time.Minute)
			}
		}
		r.wantFlags(share, false)
	})
}

func TestAWindowThatEndedTwoLeadersIsTriedCoarser(t *testing.T) {
	for leaders, coarser := range map[int]bool{1: false, 2: true, 9: true} {
		run(t, func(r *region) {
			share, _ := r.keyed()
			r.merges.Inherit(window, leaders)
			r.wantFlags(share, coarser)
		})
	}
}

func TestAShardThatFailsIsNoStrike(t *testing.T) {
	run(t, func(r *region) {
		share, slot := r.keyed()
		id := shard.ChunkID{Assignment: 1, Window: window, Slot: slot}
		data := r.chunks[id]
		delete(r.chunks, id)
		r.onChunk = func(shard.ChunkID) { time.Sleep(2 * shortestAttempt) }
		if _, err := r.model(share); err == nil {
			t.Fatal("a model without a chunk")
		}
		r.chunks[id] = data
		r.wantFlags(share, false)
	})
}
