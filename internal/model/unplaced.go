package model

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// A stitch.Unplaced takes about 15 bytes of a model that is short of room, so a slot and a model keep only so many.
// The services of those that are left out are flagged GaveUpCallers, which marks the calls of every service.
const (
	maxUnplacedInSlot  = 1 << 12
	maxUnplacedInModel = 1 << 14
)

// keepUnplaced adds one to the slot's, which may have it already.
func (c *counter) keepUnplaced(u stitch.Unplaced) {
	if c.cfg.CrossRegion && u.Check != 0 && len(c.unplaced) < maxUnplacedInSlot {
		c.unplaced[u] = true
	} else {
		c.costOf(u.Service).gaveUp |= lostCallers
	}
}

// dropUnplaced gives up all of the model's. To keep some would seldom spare any service its mark.
func (a *assembler) dropUnplaced() {
	for _, u := range a.links.Unplaced {
		if s := a.byHash[u.Service]; s != nil {
			s.lose(GaveUpCallers)
		}
	}
	a.links.Unplaced = nil
}

func (e *Ends) addUnplaced(g graph, list []stitch.Unplaced) error {
	rows := map[uint64]*span.Row{}
	for i, s := range g.owners {
		if len(list) > 0 && uint32(i) == s.FirstRow {
			rows[xxh3.HashString(s.Name)] = g.rows[i]
		}
	}
	for _, u := range list {
		if e.spill(); rows[u.Service] == nil {
			return fmt.Errorf("%w: a fragment of no service", codec.ErrCorrupt)
		}
		e.Callees = append(e.Callees, Boundary{Key: u.Key, Check: u.Check, End: End{Row: rows[u.Service], Window: g.Start(u.Window)},
			Facts: Facts{Role: Unplaced}, Group: flatGroup(u.Key)})
	}
	return nil
}

// flatGroup returns the Group of a Boundary that is in no piece.
func flatGroup(key stitch.Key) uint64 { return stitch.Flat<<32 | uint64(uint32(key.Prefix())) }
