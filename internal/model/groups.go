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

// cachedBytes bounds the encoded bytes of the chunks that a model keeps decoded. They take about chunkExpansion times that.
const cachedBytes, chunkExpansion = 1 << 20, 36

// Chunk returns a group, and those that are stored with it, which are numbered
// from first. They must not be changed: the model keeps the last few chunks.
func (m *Model) Chunk(g int) (first int, groups []*group.Group, err error) {
	c := m.chunks[sort.Search(len(m.chunks), func(i int) bool { return m.chunks[i].first+m.chunks[i].groups > g })]
	m.cacheLock.Lock()
	groups, ok := m.cache.Get(c.first)
	m.cacheLock.Unlock()
	if ok {
		return c.first, groups, nil
	}
	if groups, err = m.decodeChunk(c); err == nil {
		m.cacheLock.Lock()
		defer m.cacheLock.Unlock()
		before := m.cache.Weight()
		m.cache.Add(c.first, groups, int(c.size))
		m.held.Add(chunkExpansion * int64(m.cache.Weight()-before))
	}
	return c.first, groups, err
}

func (m *Model) decodeChunk(c chunk) (groups []*group.Group, _ error) {
	outlines, err := m.Outlines()
	if err != nil {
		return nil, err
	}
	r, err := m.block(c.blob)
	if err != nil {
		return nil, err
	}
	decoder := group.NewDecoder(r)
	for _, o := range outlines.Groups[c.first : c.first+c.groups] {
		g, err := decoder.Decode(o)
		if err != nil {
			return nil, err
		}
		groups = append(groups, g)
	}
	return groups, nil
}

func (m *Model) decodeAll() error {
	for _, c := range m.chunks {
		if _, err := m.decodeChunk(c); err != nil {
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
		err = fresh.decodeAll()
	}
	return fresh.usage, err
}
