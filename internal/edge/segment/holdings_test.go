package segment

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// afterLossOfEtcd runs a copy of a machine's disk as the only member of a group that has lost etcd's data.
func afterLossOfEtcd(r *region, m *machine) *Node {
	empty := coord.NewMem(1)
	empty.Epoch = 1
	peers := peer.New(peer.NewMem().Host("later"), nil)
	if err := peers.Start(r.Context(), "later"); err != nil {
		r.Fatal(err)
	}
	n := New(m.disk.Clone(), empty.Join(r.Context(), coord.Member{Name: "later"}), peers, r.opts)
	go func() { _ = n.Run(r.Context()) }() // its calls wait for that
	return n
}

// L170: the leader chooses a new region's first window once it has heard all. Older spans then count as late, in windows that show as lost.
func TestALeaderHasNotHeardAllWhileANodeKnowsOfAnother(t *testing.T) {
	for nodes, want := range map[int]bool{1: true, 2: false} {
		simulate(t, nodes, Options{}, func(r *region) {
			r.mustSend(r.machines[0], 20)
			k := afterLossOfEtcd(r, r.machines[0]).Repairer(coord.Unchanged("role", 0))
			if _, err := k.Poll(r.Context()); err != nil || k.HeardAll() != want {
				r.Errorf("with one of %d nodes it has heard all: %v, %v", nodes, k.HeardAll(), err)
			}
		})
	}
}

// L162
func TestASegmentThatLostItsRecordIsListedByItsHolder(t *testing.T) {
	simulate(t, 2, Options{}, func(r *region) {
		holder := r.machines[1]
		r.mustSend(holder, 20)
		id, _ := r.active(holder)
		if list, err := holder.running().Unlisted(r.Context()); len(list) > 0 || err != nil {
			r.Fatalf("while etcd has the record, the holder lists %v, %v", list, err)
		}

		list, err := afterLossOfEtcd(r, holder).Unlisted(r.Context())
		if !slices.ContainsFunc(list, func(h coord.Holding) bool { return h.File == pathOf(id) && len(h.Holders) == 1 }) {
			r.Fatalf("the only holder lists %v, %v", list, err)
		}
	})
}

func TestADamagedCopyOfASegmentIsNotVouchedFor(t *testing.T) {
	simulate(t, 3, Options{}, func(r *region) {
		r.oracle.setKeep(time.Hour)
		s, holders := closedSegment(r)
		time.Sleep(time.Second)
		holders[1].disk.Flip(pathOf(s.ID), markSize+s.Length-1)
		for i, sound := range []bool{true, false} {
			if err := holders[2].running().Vouch(r.Context(), holders[i].running().cluster.Self(), pathOf(s.ID)); (err == nil) != sound {
				r.Errorf("a copy that is sound (%v): %v", sound, err)
			}
		}
	})
}

// L183
func TestTheRememberedSizeLeavesOutDrainingNodes(t *testing.T) {
	simulate(t, 4, Options{}, func(r *region) {
		m := r.machines[0]
		if err := m.running().cluster.SetDraining(r.Context(), "n3", true); err != nil {
			r.Fatal(err)
		}
		r.await(time.Minute, "the node remembers the drain", func() bool { return slices.Contains(m.disk.Files(), "members-4-draining-1") })
		m.kill()
		ofARelease := vfs.NewMem()
		if err := vfs.WriteAtomic(ofARelease, "members-4", nil); err != nil {
			r.Fatal(err)
		}
		for disk, want := range map[*vfs.Mem]int{m.disk: 3, ofARelease: 4} {
			n := New(disk, coord.NewMem(1).Join(r.Context(), coord.Member{Name: "later"}), peer.New(peer.NewMem().Host("later"), nil), Options{})
			if _, err := n.recallSize(); err != nil || n.FormerSize() != want {
				r.Errorf("it remembers %d members, and not %d: %v", n.FormerSize(), want, err)
			}
		}
	})
}
