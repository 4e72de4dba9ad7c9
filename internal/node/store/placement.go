package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/node/coord"
)

// awayGrace is how long a node may be away before its copies are made elsewhere.
const awayGrace = time.Minute

// group is the members at one moment, as placement needs them.
type group struct {
	self    coord.Member
	live    []coord.Member
	members map[string]standing // by ID
	want    int                 // copies of each file
}

type standing struct {
	zone                    string
	live, overdue, draining bool
}

// group reads the members. If away is not nil, it keeps since when each has been away.
func (s *Store) group(away map[string]time.Time) group {
	g := group{self: s.cluster.Self(), members: map[string]standing{}}
	size := s.cluster.Size()
	staying := size
	for _, m := range s.cluster.Known() {
		st := standing{zone: m.Zone, live: m.Session != "", draining: m.Draining}
		if st.live {
			g.live = append(g.live, m)
			delete(away, m.ID)
		} else if since, ok := away[m.ID]; ok {
			st.overdue = time.Since(since) > awayGrace
		} else if away != nil {
			away[m.ID] = time.Now()
		}
		if m.Draining {
			staying--
		}
		g.members[m.ID] = st
	}
	g.want = max(min(wantedCopies, staying), min(syncedCopies, size))
	return g
}

// census counts the holders of a file.
type census struct {
	known   int  // not gone for good
	live    int  // live, and not draining
	counted int  // not draining, and live or only just away
	mine    bool // this node is one
	before  int  // the live ones listed before this node
}

func (g group) census(r record) (c census) {
	for _, id := range r.holders {
		if id == g.self.ID {
			c.mine, c.before = true, c.live
		}
		m, ok := g.members[id]
		if !ok {
			continue
		}
		c.known++
		if !m.draining && !m.overdue {
			c.counted++
		}
		if !m.draining && m.live {
			c.live++
		}
	}
	return c
}

// targets orders the live nodes for a new file, with draining ones last. This node has no special
// place, or the one that stores most of a group's files would keep them all.
func (g group) targets(object uint64) []coord.Member {
	nodes := g.candidates(object, nil)
	for _, m := range g.live {
		if m.Draining {
			nodes = append(nodes, m)
		}
	}
	return nodes
}

// voterFirst is targets with a voter at the front, if one is live and not draining.
func (g group) voterFirst(object uint64) []coord.Member {
	all := g.targets(object)
	i := slices.IndexFunc(all, func(m coord.Member) bool { return m.Voter && !m.Draining })
	if i < 0 {
		return all
	}
	others := g.candidates(object, []string{all[i].ID})
	return slices.Concat(all[i:i+1], others, all[1+len(others):])
}

// candidates orders the live nodes that could take another copy. Every node computes
// the same order: emptiest zone first, then dedicated voters last, then by a hash of the object and the node.
func (g group) candidates(object uint64, holders []string) []coord.Member {
	type candidate struct {
		*coord.Member
		crowd int // copies in its zone before it would get one
		hash  uint64
	}
	var list []candidate
	for i, m := range g.live {
		if !m.Draining && !slices.Contains(holders, m.ID) {
			list = append(list, candidate{Member: &g.live[i], hash: xxh3.HashStringSeed(m.ID, object)})
		}
	}
	slices.SortFunc(list, func(a, b candidate) int {
		return cmp.Or(coord.CompareDedicated(*a.Member, *b.Member), cmp.Compare(a.hash, b.hash))
	})
	inZone := map[string]int{}
	for _, id := range holders {
		if m, ok := g.members[id]; ok && !m.overdue && !m.draining {
			inZone[m.zone]++
		}
	}
	for i := range list {
		list[i].crowd = inZone[list[i].Zone]
		inZone[list[i].Zone]++
	}
	slices.SortStableFunc(list, func(a, b candidate) int { return a.crowd - b.crowd })
	nodes := make([]coord.Member, len(list))
	for i, c := range list {
		nodes[i] = *c.Member
	}
	return nodes
}
