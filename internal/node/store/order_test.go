package store

import (
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
)

func TestALabelGoesOnlyToDisksThatHaveItsOtherFile(t *testing.T) {
	simulate(t, "abc", func(g *sim) {
		var refused atomic.Pointer[string]
		g.nodes[2].disk.SetFault(func(op vfs.Op, name string) error {
			if op == vfs.OpCreate && (refused.CompareAndSwap(nil, &name) || *refused.Load() == name) {
				return syscall.ENOSPC
			}
			return nil
		})
		model := must(g.nodes[0].StageLabelled(g.t.Context(), "model", content(100), []byte("label")))
		time.Sleep(time.Second)
		receipt := must(g.nodes[0].StageBeside(g.t.Context(), "receipt", []byte("label"), &model))
		g.commit(0, model.Op(), receipt.Op())
		if time.Sleep(time.Minute); g.nodes[2].copies.has(model.ID) || g.nodes[2].copies.has(receipt.ID) {
			g.t.Error("the disk that refuses the model has a copy of it, or of its receipt")
		}
		g.commit(0, DeleteOp("model"))
		if time.Sleep(time.Minute); !g.nodes[2].copies.has(receipt.ID) {
			g.t.Error("the receipt lacks its third copy after the model has gone")
		}
	})
}

func TestStagingInOrderWaitsOnlyAMomentForTheThirdCopy(t *testing.T) {
	for delay, want := range map[time.Duration]int{10 * time.Millisecond: 3, time.Second: 2} {
		simulate(t, "abc", func(g *sim) {
			g.nodes[0].KeepOrder()
			g.nodes[2].disk.SetFault(func(op vfs.Op, _ string) error {
				if op == vfs.OpCreate {
					time.Sleep(delay)
				}
				return nil
			})
			if ref := must(g.nodes[0].StageLabelled(g.t.Context(), "f", content(100), []byte("label"))); len(ref.Holders) != want {
				g.t.Errorf("%d copies were awaited, of which one takes %v", len(ref.Holders), delay)
			}
			time.Sleep(delay)
		})
	}
}

func TestAVoterGetsTheFirstCopyAndOtherZonesTheRest(t *testing.T) {
	g := group{members: map[string]standing{}}
	for i, zone := range strings.Split("aaaabc", "") {
		m := coord.Member{ID: strconv.Itoa(i), Zone: zone, Voter: i < 3}
		g.live, g.members[m.ID] = append(g.live, m), standing{zone: zone, live: true}
	}
	for object := range uint64(100) {
		if got := g.voterFirst(object); len(got) != 6 || !got[0].Voter || got[1].Zone == "a" || got[2].Zone == "a" {
			t.Fatalf("the copies go to %+v", got)
		}
	}
}

func TestALabelFollowsItsOtherFileWithoutAwaitingATurn(t *testing.T) {
	simulate(t, "aaaaaaaaaa", func(g *sim) {
		for i := range 40 {
			model := must(g.nodes[0].StageLabelled(g.t.Context(), "model"+strconv.Itoa(i), content(100), []byte("label")))
			receipt := must(g.nodes[0].StageBeside(g.t.Context(), "receipt"+strconv.Itoa(i), []byte("label"), &model))
			g.commit(0, model.Op(), receipt.Op()) // the receipt has two copies
		}
		time.Sleep(turnEvery)
		for _, h := range must(Holdings(g.t.Context(), g.nodes[0].cluster)) {
			if len(h.Holders) != wantedCopies {
				g.t.Fatalf("%s has %d copies", h.Name, len(h.Holders))
			}
		}
	})
}
