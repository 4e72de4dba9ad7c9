package model

import (
	"math"
	"sort"

	"time"
	"tracefold/internal/entropy"
	"tracefold/internal/model/flat"
	"tracefold/internal/model/group"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/stitch"
)

// chunk is groups that are decoded together.
type chunk struct {
	blob
	first, groups int
}

// Outlines lists a model's groups.
type Outlines struct {
	Groups []*group.Outline
	// FirstPiece is the number of each group's first piece, and then the number of pieces.
	FirstPiece []uint32
}

// GroupOf returns the group that has a piece, or -1.
func (o *Outlines) GroupOf(piece uint32) int {
	if piece >= o.FirstPiece[len(o.Groups)] {
		return -1
	}
	return sort.Search(len(o.Groups), func(g int) bool { return o.FirstPiece[g+1] > piece })
}

// Outlines returns the outlines of all groups.
func (m *Model) Outlines() (*Outlines, error) {
	return m.outlines.get(func() (*Outlines, error) {
		o := &Outlines{FirstPiece: []uint32{0}}
		r, err := m.block(m.outlineBlob)
		if err == nil && m.outlineBlob.size > 0 {
			o.Groups, err = group.DecodeOutlines(r, m.ops)
		}
		if err != nil {
			return nil, err
		}
		var pieces uint64
		for _, g := range o.Groups {
			pieces += uint64(g.Pieces)
			o.FirstPiece = append(o.FirstPiece, uint32(pieces))
			m.held.Add(int64(64 + 32*len(g.Paths)))
		}
		if len(o.Groups) != m.groups || pieces > math.MaxInt32 {
			return nil, corrupt("groups that do not match the index")
		}
		return o, nil
	})
}

// Chunk decodes a group, and those that are stored with it. They are numbered from first. The model does not keep them.
func (m *Model) Chunk(g int) (first int, groups []*group.Group, err error) {
	c := m.chunks[sort.Search(len(m.chunks), func(i int) bool { return m.chunks[i].first+m.chunks[i].groups > g })]
	outlines, err := m.Outlines()
	if err != nil {
		return 0, nil, err
	}
	r, err := m.block(c.blob)
	if err != nil {
		return 0, nil, err
	}
	decoder := group.NewDecoder(r)
	for _, o := range outlines.Groups[c.first : c.first+c.groups] {
		g, err := decoder.Decode(o)
		if err != nil {
			return 0, nil, err
		}
		groups = append(groups, g)
	}
	return c.first, groups, nil
}

// eachGroup calls fn for the groups that want accepts, or for all if it is nil.
func (m *Model) eachGroup(want func(*group.Outline) bool, fn func(*group.Group) error) error {
	outlines, err := m.Outlines()
	if err != nil {
		return err
	}
	var first int
	var groups []*group.Group
	for g, o := range outlines.Groups {
		if want != nil && !want(o) {
			continue
		}
		if g >= first+len(groups) {
			if first, groups, err = m.Chunk(g); err != nil {
				return err
			}
		}
		if err := fn(groups[g-first]); err != nil {
			return err
		}
	}
	return nil
}

// Links returns the ends of the model's cut edges by key, or nil if it has no groups.
func (m *Model) Links() (*stitch.Table, error) {
	return m.links.get(func() (*stitch.Table, error) {
		b, err := m.load(m.linkBlob)
		if b == nil {
			return nil, err
		}
		m.held.Add(4 * m.linkBlob.size)
		return stitch.Open(b, m.usage)
	})
}

// LinksByPiece returns the ends of the model's cut edges in order of piece.
func (m *Model) LinksByPiece() (*stitch.Links, error) {
	return m.byPiece.get(func() (*stitch.Links, error) {
		table, err := m.Links()
		if table == nil {
			return &stitch.Links{}, err
		}
		m.held.Add(3 * m.linkBlob.size)
		return table.ByPiece()
	})
}

// Flat returns the spans whose trees were given up.
func (m *Model) Flat() (*flat.Table, error) {
	return m.flat.get(func() (*flat.Table, error) {
		r, err := m.block(m.flatBlob)
		if err != nil || m.flatBlob.size == 0 {
			return &flat.Table{}, err
		}
		m.held.Add(30 * m.flatBlob.size)
		return flat.Decode(r, m.ops)
	})
}

// Usage decodes everything, and returns the bytes that each column takes.
func (m *Model) Usage() (entropy.Usage, error) {
	last := &m.shelves[Ranges-1]
	fresh, err := OpenAt(last.directory.offset+last.directory.size+last.size, m.read)
	if err != nil {
		return nil, err
	}
	fresh.usage = entropy.Usage{"index": float64(m.summary.Bytes["index"]), "names": float64(m.summary.Bytes["names"])}
	for s, err := range fresh.services("") {
		if err == nil {
			_, err = s.Attributes()
		}
		if err != nil {
			return nil, err
		}
		if s == s.shelf.services[0] {
			fresh.usage["attributes/words"] += float64(s.shelf.wordBlob.size)
		}
	}
	if _, err = fresh.Flat(); err == nil {
		_, err = fresh.LinksByPiece()
	}
	if err == nil {
		err = fresh.Profiles("", func(string, time.Time, *stacks.Series) {})
	}
	if err == nil {
		err = fresh.eachGroup(nil, func(*group.Group) error { return nil })
	}
	return fresh.usage, err
}
