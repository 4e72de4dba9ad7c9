package model

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/flat"
	"tracefold/internal/model/group"
	"tracefold/internal/model/legacy/attrs"
	"tracefold/internal/model/names"
	"tracefold/internal/model/shared"
	"tracefold/internal/model/text"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// countValues counts a service's values as planned. folded is the services whose rows the plan changes.
func (m *Merger) countValues(s *owned, p *plan, folded values.Services) *values.Counted {
	if s.marks&markCountsOnly != 0 {
		return &values.Counted{}
	}
	if s.Closed() {
		return &values.Counted{GaveUp: []string{values.GaveUpAll}}
	}
	step := ladder[p.of(s.hash).step]
	named := s.Fold(step.fold, m.cfg.MaxOperations)
	rows := named.Rows()
	return m.values.Count(s.hash, step.attrs, folded, func(row uint64) (at values.Place) {
		if at.Row = named.Place(row); at.Row >= 0 {
			at.Op = rows[at.Row].Op
		}
		return at
	})
}

func (m *Merger) offerValues() {
	var counted []*values.Counted
	for _, s := range m.order {
		counted = append(counted, s.values)
	}
	m.encoded = values.Encode(counted)
	for i, price := range m.encoded.Prices(counted) {
		o := m.offers[m.order[i].hash]
		o.attrs, o.words, o.derived = price.Bytes, price.Words, price.Derived
	}
}

// encodeValues returns the values of the range's services, and each one's counts, as planned.
func (m *Merger) encodeValues(p *plan) (_ values.Encoded, counted []*values.Counted) {
	var folded values.Services
	for service, d := range p.services {
		if !d.fold.Empty() {
			folded.Add(service)
		}
	}
	changed := false
	for _, s := range m.order {
		c := s.values
		if step := ladder[p.of(s.hash).step]; step.fold > names.Capped || !c.Serves(step.attrs) || c.Callers.Meets(folded) {
			m.reload()
			c, changed = m.countValues(s, p, folded), true
		}
		counted = append(counted, c)
	}
	e := m.encoded
	if changed {
		e = values.Encode(counted)
	}
	if p.wholeTrees {
		e = e.LeaveOutDerived()
	}
	return e, counted
}

// Values returns the service's attributes: a *values.Table, or an *attrs.Table in a model of version 2.
// It numbers rows as Rows does.
func (s *Service) Values() (values.Reader, error) {
	return s.values.get(&s.model.spares, func(bytes *atomic.Int64) (values.Reader, error) {
		bytes.Add(tablePages + tableExpansion*s.attrBlob.size)
		return s.decodeValues(bytes)
	})
}

// DecodeValues is Values for a reader that goes through every service once. The model does not keep the result.
// If room is not nil, the result is only for counting, and is valid until that is used again.
func (s *Service) DecodeValues(room *values.Room) (values.Reader, error) {
	return s.decodeWith(room, s.restorer(new(atomic.Int64)))
}

// From encoded bytes to memory; see journal/bugs/W401-values-undercounted.md.
const (
	valuesExpansion = 40       // of words and layouts
	tableExpansion  = 110      // of counts
	tablePages      = 32 << 10 // which even the smallest table has
)

// words returns those of the service's service range.
func (s *Service) words() (*values.Words, error) {
	m := s.model
	return s.serviceRange.words.get(&m.spares, func(held *atomic.Int64) (*values.Words, error) {
		b, err := m.load(s.serviceRange.wordBlob)
		if err != nil {
			return nil, err
		}
		list, err := text.Decode(b)
		held.Add(valuesExpansion * int64(len(b)))
		return m.hideWords(values.NewWords(list)), err
	})
}

// valueBlock returns the service's encoded attributes, and the words that they use.
func (s *Service) valueBlock() ([]byte, *values.Words, error) {
	words, err := s.words()
	if err != nil {
		return nil, nil, err
	}
	b, err := s.model.load(s.attrBlob)
	return slices.Concat(s.layout, b), words, err
}

// decodeShipped decodes the service's attributes from the model alone. That may give values.ErrLeftOut.
func (s *Service) decodeShipped(room *values.Room) (values.Reader, error) {
	return s.decodeWith(room, func([]byte) ([]byte, error) { return nil, values.ErrLeftOut })
}

// decodeValues takes any counts that follow from the trees from the query index, and adds their memory to bytes.
func (s *Service) decodeValues(bytes *atomic.Int64) (values.Reader, error) {
	return s.decodeWith(nil, s.restorer(bytes))
}

func (s *Service) restorer(bytes *atomic.Int64) func(block []byte) ([]byte, error) {
	return func(block []byte) ([]byte, error) {
		derived, err := s.arranged(arrangedCounts, bytes)
		bytes.Add(tableExpansion * int64(len(derived)))
		return values.Restore(block, derived), err
	}
}

func (s *Service) decodeWith(room *values.Room, restore func(block []byte) ([]byte, error)) (values.Reader, error) {
	m := s.model
	block, words, err := s.valueBlock()
	if err != nil {
		return nil, err
	}
	if m.format.NoDimensions {
		return attrs.Decode(block, words, m.usage)
	}
	if m.hidden.asked { // hiding needs a whole table
		room = nil
	}
	table, err := room.Decode(block, m.format.Values, words, m.usage)
	if errors.Is(err, values.ErrLeftOut) {
		if block, err = restore(block); err == nil {
			table, err = room.Decode(block, m.format.Values, words, m.usage)
		}
	}
	if err != nil {
		return nil, err
	}
	return m.hideValues(table)
}

// Values returns a service's attributes and its rows. Both are nil if the model has nothing of the service.
func (m *Model) Values(service string) (values.Reader, []*span.Row, error) {
	s, err := m.Service(service)
	if s == nil {
		return nil, nil, err
	}
	rows, err := s.Rows()
	if err != nil {
		return nil, nil, err
	}
	r, err := s.Values()
	return r, rows, err
}

// Place says that a path's spans in one band have the ordinals from First on, block after block.
// A span's band and ordinal decide its values. See values.Recipient.
type Place struct{ Band, First uint32 }

// CountBands adds the spans of a cell of a class to their bands' counts.
func CountBands(counts []uint32, g *group.Group, c *group.Cell, layout *values.Layout, class int) {
	if len(counts) == 1 {
		counts[0] += c.Count
		return
	}
	grid, band := g.Grid(c.Path), 0
	for _, bin := range c.Bins {
		lo, _ := grid.Bounds(bin.Bucket)
		band = layout.BandFrom(class, band, lo)
		counts[band] += bin.Count
	}
}

// placer gives each span its ordinal, group after group. That takes all groups, so the query index keeps the result.
type placer struct {
	services   map[*Service]*placed
	rows       []placedRow
	sets       shared.Sets
	renumbered []shared.Set // scratch
	steps      uint32       // of a window
}

// recipients is how many spans some groups' paths have in each band.
type seats struct {
	paths   []placedPath
	counts  []uint32
	callers []values.Caller // scratch
	windows []int64         // likewise
	occupier
}

type placed struct {
	*values.Layout
	next    []uint32 // by values.Layout.FirstBand
	byClass [][]values.Occupant
}

// placedRow has all that is needed of a row in one place.
type placedRow struct {
	*placed
	service uint32                      // its FirstRow
	caller  values.Caller               // that it is
	classes [span.StatusError + 2]int32 // those of each status begin here
}

type placedPath struct {
	*placed
	class, from, to int // its counts
	// These are of its class, which the one goroutine that writes the query index would otherwise have to fetch from memory.
	firstBand int
	banded    bool // see values.Layout.Bands
	occupants int  // see occupied
}

func newPlacer(g graph) (*placer, error) {
	p := &placer{steps: group.Steps(g.summary.Window), services: map[*Service]*placed{}, rows: make([]placedRow, len(g.rows))}
	for n, s := range g.owners {
		if uint32(n) == s.FirstRow {
			layout, err := values.DecodeLayout(s.layout, g.format.Values)
			if err != nil {
				return nil, err
			}
			p.services[s] = &placed{Layout: layout, next: make([]uint32, layout.AllBands())}
		}
		row := &p.rows[n]
		row.service = s.FirstRow
		row.placed, row.caller = p.services[s], values.CallerOf(g.rows[n].Op.ServiceHash, g.rows[n].Hash)
		for status := range span.StatusError + 1 {
			from, to := row.Classes(n-int(s.FirstRow), status)
			row.classes[status], row.classes[status+1] = int32(from), int32(to)
		}
	}
	return p, nil
}

// count adds a group's paths to s. It changes nothing of p, so chunks can be counted side by side.
func (p *placer) count(s *seats, g *group.Group) {
	first := len(s.paths)
	s.callers = append(s.callers[:0], 0) // the top has none
	s.windows = g.Windows(s.windows)
	for i, path := range g.Paths {
		row := &p.rows[path.Row]
		at := placedPath{placed: row.placed, from: len(s.counts)}
		at.class = at.ClassAmong(int(row.classes[path.Status]), int(row.classes[path.Status+1]), s.windows[i], s.callers[path.Parent+1])
		s.callers = append(s.callers, row.caller)
		bands := at.Bands(at.class)
		if at.banded = bands > 0; at.class >= 0 {
			at.firstBand = at.FirstBand(at.class)
		}
		s.counts = append(s.counts, make([]uint32, max(bands, 1))...)
		at.to = len(s.counts)
		s.paths = append(s.paths, at)
	}
	s.left = s.left[:0]
	for _, b := range g.Blocks {
		for i := range b.Cells {
			at := &s.paths[first+int(b.Cells[i].Path)]
			counts := s.counts[at.from:at.to]
			if len(counts) == 1 {
				counts[0] += b.Cells[i].Count
				continue
			}
			s.left = reuse.Extend(s.left, len(s.left)+len(counts))
			own := s.left[len(s.left)-len(counts):]
			CountBands(own, g, &b.Cells[i], at.Layout, at.class)
			for band, n := range own {
				counts[band] += n
			}
		}
	}
}

// take takes ordinals for a path's spans, and appends 0 if they need none, the first plus 2 if
// the class has one band, and else 1, a bit for each band that has any, and the first of each.
func (at *placedPath) take(dst []byte, counts []uint32) []byte {
	if at.class < 0 {
		return append(dst, 0)
	}
	next := at.next[at.firstBand:]
	if len(counts) == 1 {
		if next[0] += counts[0]; !at.banded {
			return append(dst, 0)
		}
		return binary.AppendUvarint(dst, 2+uint64(next[0]-counts[0]))
	}
	mask := make([]byte, (len(counts)+7)/8, 64)
	for band, n := range counts {
		mask[band/8] |= bit(n > 0) << (band % 8)
	}
	dst = codec.AppendBytes(append(dst, 1), mask)
	for band, n := range counts {
		if n > 0 {
			dst = binary.AppendUvarint(dst, uint64(next[band]))
			next[band] += n
		}
	}
	return dst
}

// appendTaken appends, for each service with flat spans, how many ordinals the trees took of each band.
func (p *placer) appendTaken(dst []byte, cells []flat.Cell, owners []*Service) []byte {
	for _, c := range cells {
		if s := owners[c.Row]; p.services[s] != nil {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.FirstRow)), uint64(len(p.services[s].next)))
			for _, n := range p.services[s].next {
				dst = binary.AppendUvarint(dst, uint64(n))
			}
			delete(p.services, s)
		}
	}
	return dst
}

// Taken returns how many ordinals the trees took of each band of a service, by values.Layout.FirstBand.
// Its flat spans have the rest. It is empty if the service lacks either.
func (m *Model) Taken(s *Service) ([]uint32, error) {
	x, err := m.openQueryIndex()
	if err != nil {
		return nil, err
	}
	all, err := x.taken.get(func() (map[uint32][]uint32, error) {
		b, err := x.load(x.takenBlob)
		all, in := map[uint32][]uint32{}, codec.NewReader(b)
		for in.Len() > 0 {
			service, taken := uint32(in.Uvarint()), make([]uint32, in.Count())
			for i := range taken {
				taken[i] = uint32(in.Uvarint())
			}
			all[service] = taken
		}
		m.held.Add(4 * int64(len(b)))
		return all, cmp.Or(err, in.Err())
	})
	return all[s.FirstRow], err
}

// readPlaces returns each path's places.
func readPlaces(r *codec.Reader, paths int) [][]Place {
	places, all := make([][]Place, paths), make([]Place, 0, paths)
	for i := range places {
		from := len(all)
		if form := r.Uvarint(); form > 1 {
			all = append(all, Place{0, uint32(form - 2)})
		} else if form == 1 {
			mask := r.Bytes()
			for band := range uint32(8 * len(mask)) {
				if mask[band/8]>>(band%8)&1 == 1 {
					all = append(all, Place{band, uint32(r.Uvarint())})
				}
			}
		}
		places[i] = all[from:len(all):len(all)]
	}
	return places
}
