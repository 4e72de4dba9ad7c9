package merge

import (
	"log/slog"
	"time"

	"tracefold/internal/base/scratch"
	"tracefold/internal/model"
)

// A slot that has been merged waits for the plan. If its node is short of memory then, the slot's trees and keys wait on the disk.
// To drop the slot would mean merging it twice, and so delay the commit that frees all other memory.

// unload has the idle slots let go of what they have read from their chunks.
//
// A plan that coarsens a slot needs all that again, as every plan does in a region that fills its link. In a region of many shards, the last slot that
// a node has merged keeps it until another needs the memory, or the node is short of that. So the slowest nodes, which have one slot, read it once.
func (n *Node) unload() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, m := range n.merged {
		select {
		case m.turn <- struct{}{}:
			if m.slot != nil && m.slot.merger != nil {
				m.slot.merger.Unload()
			}
			<-m.turn
		default: // it is at work
		}
	}
}

// keep notes the memory of a slot that has just been worked on, and makes room for it. The caller has its turn.
func (n *Node) keep(m *merged) {
	if m.waiting.Store(0); m.slot != nil && m.slot.merger != nil {
		m.waiting.Store(m.slot.merger.Bytes())
	}
	if n.memory.Short() {
		n.makeRoom(m)
	}
}

// makeRoom keeps what the waiting slots hold within half of the memory that the node is sure of.
// It drops slots only if the disk has no room, or if the rest of them is too much, as with very many names. The caller has the turn of own.
func (n *Node) makeRoom(own *merged) {
	n.mu.Lock()
	defer n.mu.Unlock()
	excess := -n.memory.Sure() / 2
	var idle []*merged
	for _, m := range n.merged {
		excess += m.waiting.Load()
		if m != own {
			select {
			case m.turn <- struct{}{}:
				defer func() { <-m.turn }()
			default: // it is at work
				continue
			}
		}
		if m.slot != nil && m.slot.merger != nil {
			idle = append(idle, m)
		}
	}
	for _, m := range idle {
		if excess > 0 && n.Scratch.Room() > m.waiting.Load() {
			excess -= m.putAway(n.Scratch)
		}
	}
	for _, m := range idle {
		if excess > 0 {
			excess -= m.waiting.Swap(0)
			m.slot.merger, m.slot.putAway = nil, nil
		}
	}
}

// putAway moves a merged slot's trees and keys to a new scratch file, and returns the memory that this frees.
// The caller holds the slot's turn and Node.mu.
func (m *merged) putAway(space *scratch.Space) (freed int64) {
	s := m.slot
	if s.putAway != nil {
		return 0
	}
	m.scratch.Close() // or a commit that keeps failing would add a copy with each attempt
	m.scratch = space.NewFile()
	for _, part := range s.merger.Offered() {
		s.putAway, freed = append(s.putAway, m.scratch.Put(part)), freed+int64(len(part))
	}
	s.merger.SetOffered([model.PartKinds][]byte{})
	m.waiting.Add(-freed)
	return freed
}

// takeBack undoes putAway. If the disk has lost any of it, the slot has to be merged again.
func (s *slot) takeBack() {
	pieces := s.putAway
	if s.putAway = nil; pieces == nil {
		return
	}
	var parts [model.PartKinds][]byte
	for kind, piece := range pieces {
		var err error
		if parts[kind], err = piece.Bytes(); err != nil {
			slog.Warn("A slot is merged again, as it cannot be read back", "window", time.Unix(0, s.id.Window).UTC(), "slot", s.id.Slot, "error", err)
			s.merger = nil
			return
		}
	}
	s.merger.SetOffered(parts)
}
