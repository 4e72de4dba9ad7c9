package model

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/flat"
	"tracefold/internal/model/names"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/tree"
	"tracefold/internal/model/values"
	"tracefold/internal/span/hist"
)

// Merger merges one key range of all shards' partial models. It is not safe for concurrent use.
type Merger struct {
	// CountsOnly, if set, chooses counts-only services by their hash.
	CountsOnly func(service uint64) bool
	// Parts is what was added, by shard. Offer lets go of the trees, names and values that it has read from them,
	// and only a plan that coarsens something reads them again. So they may be taken away until Encode asks for them.
	Parts [][][]byte
	// StaysLoaded has Offer keep all that until Unload, which spares such a plan the reading. It is many times what Bytes counts.
	StaysLoaded bool

	cfg      Config
	err      error // of a part that was half added
	released bool  // the trees, names and values that were read from Parts
	folded   bool  // a plan has renamed their rows

	// The trees of the range's entries, which may have spans of any service.
	refs    []names.Ref   // by the range's own row numbers
	numbers reuse.Numbers // of rows, plus one
	ops     reuse.Numbers // those of each operation's first row
	forest  tree.Forest
	flat    flat.Table
	// Sums over shards of their number of pieces, and of that times their slow bucket.
	pieceSum, slowSum uint64
	stretches         stretches // of the whole region
	slowness          slowness  // likewise

	// The range's own services.
	services map[string]*owned
	values   values.Owner
	stacks   *stacks.Table
	refused  names.Filter

	// Made by Offer.
	offer           []byte
	offers          map[uint64]*offer
	order           []*owned
	finest          *trees
	encoded         values.Encoded    // at step 0
	chargedServices map[uint64]uint64 // by an entry's template: the service that it calls, if that makes most of its shapes
}

// ErrNoParts means that Encode needs the Merger's Parts. It can be called again with them.
var ErrNoParts = errors.New("the plan needs the parts that were merged")

// nameCost is about the memory that a name takes of its owner.
const nameCost = 1000

// owned is a service of the range.
type owned struct {
	names.Service
	hash     uint64
	marks    uint16
	timeline timeline

	stored [names.Levels]*storedRows // once they are needed
	values *values.Counted           // at step 0
}

// storedRows is a service's rows at one level, as its service range and its account have them.
type storedRows struct {
	*names.Stored
	account account
}

// NewMerger returns an empty Merger.
func NewMerger(cfg Config) *Merger {
	cfg = cfg.withDefaults()
	m := &Merger{cfg: cfg, stretches: stretches{}, services: map[string]*owned{}, stacks: stacks.NewTable(cfg.MemoryBytes / 8), values: values.NewOwner(cfg.mergeBytes() / 2)}
	m.numbers.Reset(0)
	m.ops.Reset(0)
	return m
}

// shardRows holds tables from the row numbers of one shard to those of a Merger plus one.
var shardRows reuse.Pool[[]uint32]

// Add adds all of one shard's chunks of the slot, in order. Any may be empty. It keeps them. After an error, Encode fails too.
func (m *Merger) Add(parts ...[]byte) error {
	rows := shardRows.Get()
	defer shardRows.Put(rows)
	*rows = (*rows)[:0]
	m.Parts = append(m.Parts, parts)
	var logged [][]byte // values
	var glossary []byte
	var err error
	for _, part := range parts {
		if len(part) == 0 || m.err != nil || err != nil {
			continue
		}
		err = read(partFormat, part, func(r *codec.Reader) {
			*rows = m.add(r, *rows, &glossary)
			logged = append(logged, r.Bytes())
		})
	}
	if err == nil && m.err == nil {
		err = m.values.Add(logged)
	}
	if err != nil {
		m.err = fmt.Errorf("merge a partial model: %w", err)
	}
	return m.err
}

// add reads a chunk up to its values. It returns the shard's rows, with those that the chunk names.
func (m *Merger) add(r *codec.Reader, rows []uint32, glossary *[]byte) []uint32 {
	pieces := r.Uvarint()
	m.pieceSum, m.slowSum = m.pieceSum+pieces, m.slowSum+pieces*r.Uvarint()
	m.stretches.merge(r)
	m.slowness.merge(r)
	// The rows' cache misses overlap if a few are read before any is numbered.
	var room [16]struct {
		names.Ref
		row uint64
	}
	for next, step := uint64(0), r.Uvarint(); step > 0 && step < tree.MaxRows-next; {
		some := room[:0]
		for ; step > 0 && step < tree.MaxRows-next && len(some) < len(room); step = r.Uvarint() {
			next, some = next+step, some[:len(some)+1]
			one := &some[len(some)-1]
			one.Ref, one.row = names.ReadRef(r), next-1
			m.numbers.Prefetch(one.Row)
			m.ops.Prefetch(one.Op)
		}
		rows = reuse.Extend(rows, int(next))
		for i := range some {
			rows[some[i].row] = m.number(some[i].Ref) + 1
		}
	}
	m.forest.Read(r, rows, glossary)
	if table := codec.NewReader(r.Bytes()); table.Len() > 0 {
		m.flat.Merge(table, rows)
		if table.Err() != nil {
			r.Fail("bad flat cells")
		} else if m.flat.CallBytes() > m.cfg.mergeBytes()/2 { // each shard bounds its own, but each may have other pairs
			m.flat = *m.flat.OnlyCounted()
		}
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		m.addService(r)
	}
	return rows
}

// slow returns the fine bucket at which the region's slowest pieces begin.
func (m *Merger) slow() uint16 { return uint16(m.slowSum / max(m.pieceSum, 1)) }

func (m *Merger) number(ref names.Ref) uint32 {
	n := m.numbers.Add(ref.Row, uint32(len(m.refs))+1)
	if int(n) > len(m.refs) {
		m.refs, m.forest.Ops = append(reuse.Reserve(m.refs, 1), ref), append(m.forest.Ops, m.ops.Add(ref.Op, n)-1)
	}
	return n - 1
}

func (m *Merger) addService(r *codec.Reader) {
	name := r.Text()
	s := m.services[name]
	if s == nil {
		s = &owned{Service: names.Service{Name: name}, hash: xxh3.HashString(name)}
		m.services[name] = s
	}
	s.marks |= uint16(r.Uvarint())
	if m.stacks.TotalsOnly = isCountsOnly(m.CountsOnly, s.hash); m.stacks.TotalsOnly {
		s.marks |= markCountsOnly
	}
	s.Bound(int(m.cfg.mergeBytes()/nameCost), m.cfg.MaxOperations)
	s.Merge(r)
	s.timeline = s.timeline.merge(r)
	if part := r.Bytes(); len(part) > 0 {
		if err := m.stacks.Merge(name, part); err != nil {
			r.Fail(err.Error())
		}
	}
	if name == names.OtherServices {
		m.refused.Merge(r)
	}
}

// Offer does most of the work, and says what each service costs at each step. No Add may follow it.
func (m *Merger) Offer() []byte {
	if m.offer != nil {
		return m.offer
	}
	m.offers, m.chargedServices = map[uint64]*offer{}, map[uint64]uint64{}
	mine := map[uint64]bool{}
	if m.err == nil {
		m.finest = m.countTrees(&plan{}, nil, m.offers)
		for _, name := range slices.Sorted(maps.Keys(m.services)) {
			s := m.services[name]
			m.order = append(m.order, s)
			mine[s.hash] = true
			m.offerService(s, offerOf(m.offers, s.hash))
			if !m.StaysLoaded {
				s.Service = names.Service{Name: name}
			}
		}
	}
	if m.offerValues(); !m.StaysLoaded {
		m.release()
	}
	m.offer = appendOffers(m.offers, func(service uint64) bool { return mine[service] })
	return m.offer
}

// Unload lets go of what StaysLoaded has kept.
func (m *Merger) Unload() {
	if m.StaysLoaded && m.offer != nil {
		for name, s := range m.services {
			s.Service = names.Service{Name: name}
		}
		m.release()
	}
	m.StaysLoaded = false
}

func (m *Merger) release() {
	m.forest.Release()
	m.values.Release()
	m.released, m.folded = true, false
}

// reload reads the trees, names and values again, if they were released.
func (m *Merger) reload() {
	if !m.released {
		return
	}
	fresh := NewMerger(m.cfg) // which numbers rows as m did
	fresh.CountsOnly = m.CountsOnly
	for _, parts := range m.Parts {
		m.err = cmp.Or(m.err, fresh.Add(parts...))
	}
	for name, s := range fresh.services {
		if own := m.services[name]; own != nil {
			own.Service = s.Service
		}
	}
	fresh.forest.Ops = m.forest.Ops
	m.forest, m.flat, m.values, m.released = fresh.forest, fresh.flat, fresh.values, false
}

func (m *Merger) offerService(s *owned, o *offer) {
	const directoryEntry = 30
	o.stacks = m.stacks.Cost(s.Name)
	capped, timeline := m.stored(s, names.Capped), len(s.timeline.encode(m.cfg.Window))
	for level := range names.Level(names.Levels) {
		folded, rows := s.Fold(level, m.cfg.MaxOperations), 0
		o.spans = 0
		ops := folded.Counts(func(spans uint64) {
			rows, o.spans, o.flat[level] = rows+1, o.spans+spans, o.flat[level]+flatBytes(spans)
		})
		// What is left takes its share of what all took, but a few names compress less well.
		const nameBytes = 20
		text, rest := len(capped.Names), capped.Bytes()-len(capped.Names)-len(capped.Values)
		if ops < capped.Ops {
			text = min(text, text*ops/capped.Ops+nameBytes*min(ops, names.FewNames))
		}
		if level < names.Bare {
			text += len(capped.Values) * rows / max(capped.Rows, 1)
		}
		o.folds[level], o.text[level] = folded.Fold, uint64(text)
		o.names[level] = uint64(directoryEntry + len(s.Name) + timeline + text + rest*rows/max(capped.Rows, 1))
	}
	s.values = m.countValues(s, &plan{}, values.Services{})
}

// flatBytes estimates the flat cells of a row with that many spans, at scale 4.
func flatBytes(spans uint64) uint64 {
	l := math.Log2(float64(spans) + 1)
	return uint64(6 + 0.45*l*l)
}

// stored returns a service's rows at a level, encoded.
func (m *Merger) stored(s *owned, level names.Level) *storedRows {
	if level > names.Capped && s.Fold(level, m.cfg.MaxOperations) == s.Fold(names.Capped, m.cfg.MaxOperations) {
		level = names.Capped
	}
	if s.stored[level] == nil {
		folded := s.Fold(level, m.cfg.MaxOperations)
		s.stored[level] = &storedRows{Stored: folded.Store()}
		s.stored[level].account.addRows(folded)
	}
	return s.stored[level]
}

// Encode returns the range's body under a plan. It may be called again with the plan for a smaller budget.
func (m *Merger) Encode(planned []byte) (Body, error) {
	m.Offer()
	if m.err != nil {
		return Body{}, m.err
	}
	p, err := decodePlan(planned)
	if err != nil {
		return Body{}, fmt.Errorf("encode a model: %w", err)
	}
	if m.folded { // the plan for a smaller budget may fold a service less, if others give way instead
		m.release()
	}
	if m.released && m.Parts == nil && (len(p.services) > 0 || m.finest == nil) {
		return Body{}, ErrNoParts
	}
	t := m.finest
	if m.fold(p) || slices.ContainsFunc(m.refs, func(ref names.Ref) bool {
		return p.of(ref.Service).trees() > treesBanded || p.of(ref.Service).detail > allDetail
	}) {
		m.reload()
		t, m.finest = m.coarsenTrees(p), nil
	} else if t == nil {
		m.reload()
		t = m.countTrees(p, nil, nil)
	}
	b := binary.AppendUvarint(binary.AppendUvarint(nil, p.limit), uint64(len(m.refs)))
	for _, ref := range m.refs {
		b = binary.LittleEndian.AppendUint64(b, ref.Row)
	}
	body := t.encoded
	b, body.Parts[ServiceRangePart] = m.appendServices(b, p)
	b = m.stretches.append(codec.AppendBytes(b, []byte(m.refused)))
	body.Report = bodyFormat.Join(b, body.Report)
	return body, m.err
}

// fold renames rows as planned, and reports whether any changed.
func (m *Merger) fold(p *plan) (changed bool) {
	if len(p.services) == 0 {
		return false
	}
	renamed := make([]uint32, len(m.refs))
	for n := range renamed {
		renamed[n] = m.number(p.of(m.refs[n].Service).fold.Apply(m.refs[n]))
		changed = changed || renamed[n] != uint32(n)
	}
	if changed {
		m.reload()
		rename := func(row uint32) uint32 {
			if int(row) < len(renamed) {
				return renamed[row]
			}
			return row
		}
		m.forest.Relabel(rename)
		m.flat, m.folded = *m.flat.Renamed(rename), true
	}
	return changed
}

func (m *Merger) scale(p *plan, service uint64) int {
	if ladder[p.of(service).step].declared {
		return m.cfg.declaredScale()
	}
	return hist.FineScale
}
