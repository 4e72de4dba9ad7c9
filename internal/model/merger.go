package model

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/attrs"
	"tracefold/internal/model/flat"
	"tracefold/internal/model/hist"
	"tracefold/internal/model/names"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/text"
	"tracefold/internal/model/tree"
)

// Merger merges one key range of all shards' partial models. It is not safe for concurrent use.
type Merger struct {
	cfg Config
	err error // of a part that was half added

	// The trees of the range's entries, which may have spans of any service.
	refs     []names.Ref // by the range's own operation numbers
	numbers  map[uint64]uint32
	shardOps []uint32 // by the numbers of the part at hand: the range's plus one
	forest   tree.Forest
	flat     flat.Table
	// Sums over shards of their number of pieces, and of that times their slow bucket.
	pieceSum, slowSum uint64

	// The range's own services.
	services map[string]*owned
	attrs    attrs.Merger
	stacks   *stacks.Table
	refused  names.Filter

	// Made by Offer.
	offer  []byte
	offers map[uint64]*offer
	order  []*owned
	finest *trees
	payers map[uint64]uint64 // by an entry's template: the service that it calls, if that makes most of its shapes
}

// owned is a service of the range.
type owned struct {
	names.Service
	hash  uint64
	marks uint8
	attrs [][]byte // from each shard

	// Its names as the caps leave them.
	named    *names.Folded
	nameBlob []byte
}

// NewMerger returns an empty Merger.
func NewMerger(cfg Config) *Merger {
	cfg = cfg.withDefaults()
	return &Merger{cfg: cfg, numbers: map[uint64]uint32{}, services: map[string]*owned{}, stacks: stacks.NewTable(cfg.MemoryBytes / 8)}
}

// More than a shard ever has: of operations, and of bytes for one range.
const maxOps, maxPart = 1 << 24, math.MaxInt32

// Add adds one shard's part of the range, which may be empty. After an error, Encode fails too.
func (m *Merger) Add(part []byte) error {
	if len(part) == 0 || m.err != nil {
		return m.err
	}
	body, err := partFormat.Unwrap(part)
	if err == nil {
		body, err = codec.ReadS2(nil, body, maxPart)
	}
	if err == nil {
		err = readAll(partFormat, body, m.add)
	}
	if err != nil {
		m.err = fmt.Errorf("merge a partial model: %w", err)
	}
	return m.err
}

func (m *Merger) add(r *codec.Reader) {
	pieces := r.Uvarint()
	m.pieceSum, m.slowSum = m.pieceSum+pieces, m.slowSum+pieces*r.Uvarint()
	ops := m.shardOps[:0]
	for step := r.Uvarint(); step > 0 && step < maxOps-uint64(len(ops)); step = r.Uvarint() {
		ops = append(append(ops, make([]uint32, step-1)...), m.number(names.ReadRef(r))+1)
	}
	m.shardOps = ops
	m.forest.Read(r, ops)
	if table := codec.NewReader(r.Bytes()); table.Len() > 0 {
		m.flat.Merge(table, ops)
		if table.Err() != nil {
			r.Fail("bad flat rows")
		}
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		m.addService(r)
	}
}

// slow returns the fine bucket at which the region's slowest pieces begin.
func (m *Merger) slow() uint16 { return uint16(m.slowSum / max(m.pieceSum, 1)) }

func (m *Merger) number(ref names.Ref) uint32 {
	n, ok := m.numbers[ref.Hash]
	if !ok {
		n = uint32(len(m.refs))
		m.numbers[ref.Hash], m.refs = n, append(m.refs, ref)
	}
	return n
}

func (m *Merger) addService(r *codec.Reader) {
	name := r.Text()
	s := m.services[name]
	if s == nil {
		s = &owned{Service: names.Service{Name: name}, hash: xxh3.HashString(name)}
		m.services[name] = s
	}
	s.marks |= r.Byte()
	s.Merge(r)
	if part := r.Bytes(); len(part) > 0 {
		s.attrs = append(s.attrs, part)
	}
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
	m.offers, m.payers, m.shardOps = map[uint64]*offer{}, map[uint64]uint64{}, nil
	mine := map[uint64]bool{}
	if m.err == nil {
		m.finest = m.countTrees(&plan{}, nil, m.offers)
		for _, name := range slices.Sorted(maps.Keys(m.services)) {
			s := m.services[name]
			m.order = append(m.order, s)
			mine[s.hash] = true
			m.offerService(s, offerOf(m.offers, s.hash))
		}
	}
	if m.err == nil {
		words := m.attrs.WordShares()
		for i, prices := range m.attrs.Prices() {
			o := m.offers[m.order[i].hash]
			for rung, bytes := range prices {
				o.attrs[rung], o.words[rung] = uint64(bytes), uint64(max(words[i], 0)*float64(bytes))
			}
		}
	}
	m.offer = appendOffers(m.offers, func(service uint64) bool { return mine[service] })
	return m.offer
}

func (m *Merger) offerService(s *owned, o *offer) {
	const directoryEntry = 30
	s.named = s.Apply(s.Fold(m.cfg.MaxOperations))
	s.nameBlob = nameBlob(s.named.Ops)
	o.stacks, o.folds = m.stacks.Cost(s.Name), [2]names.Fold{s.named.Fold, s.Fold(min(foldedNames, m.cfg.MaxOperations))}
	for _, op := range s.named.Ops {
		o.spans, o.flat[0] = o.spans+op.Count, o.flat[0]+flatBytes(op.Count)
	}
	const nameBytes, otherRows = 20, 3
	few, entry := uint64(min(len(s.named.Ops), foldedNames+otherRows)), uint64(directoryEntry+len(s.Name))
	o.names[0] = entry + uint64(len(s.nameBlob)+len(s.named.Ops)/2)
	o.names[1], o.flat[1] = min(o.names[0], entry+few*nameBytes), min(o.flat[0], few*flatBytes(o.spans/max(few, 1)))
	o.text = [2]uint64{uint64(len(s.nameBlob)), min(uint64(len(s.nameBlob)), few*nameBytes)}
	err := m.attrs.Add(s.attrs, s.named.Place)
	s.attrs = nil
	if err != nil {
		m.err = fmt.Errorf("merge the attributes of %q: %w", s.Name, err)
	}
}

// flatBytes estimates the flat rows of an operation with that many spans, at scale 4.
func flatBytes(spans uint64) uint64 {
	l := math.Log2(float64(spans) + 1)
	return uint64(6 + 0.45*l*l)
}

func nameBlob(ops []names.Counted) []byte {
	list := make([]string, len(ops))
	for i, op := range ops {
		list[i] = op.Name
	}
	return text.Append(nil, slices.Compact(list))
}

// Encode returns the range's body under a plan. It may be called again with the plan for a smaller budget.
func (m *Merger) Encode(planned []byte) ([]byte, error) {
	m.Offer()
	if m.err != nil {
		return nil, m.err
	}
	p, err := decodePlan(planned)
	if err != nil {
		return nil, fmt.Errorf("encode a model: %w", err)
	}
	t := m.finest
	if m.fold(p) || slices.ContainsFunc(m.refs, func(ref names.Ref) bool { return ladder[p.of(ref.Service).step].trees > treesBanded }) {
		t, m.finest = m.coarsenTrees(p), nil
	} else if t == nil {
		t = m.countTrees(p, nil, nil)
	}
	b := binary.AppendUvarint(binary.AppendUvarint(nil, p.limit), uint64(len(m.refs)))
	for _, ref := range m.refs {
		b = binary.LittleEndian.AppendUint64(b, ref.Hash)
	}
	b = codec.AppendBytes(m.appendServices(b, p), []byte(m.refused))
	return bodyFormat.Wrap(nil, t.append(b)), nil
}

// fold renames operations as planned, and reports whether any changed.
func (m *Merger) fold(p *plan) (changed bool) {
	renamed := make([]uint32, len(m.refs))
	for n := range renamed {
		ref := m.refs[n]
		ref.Hash = p.of(ref.Service).fold.Apply(ref)
		ref.Template = ref.Hash
		renamed[n] = m.number(ref)
		changed = changed || renamed[n] != uint32(n)
	}
	if changed {
		rename := func(op uint32) uint32 {
			if int(op) < len(renamed) {
				return renamed[op]
			}
			return op
		}
		m.forest.Relabel(rename)
		m.flat = *m.flat.Renamed(rename)
	}
	return changed
}

func (m *Merger) scale(p *plan, service uint64) int {
	if ladder[p.of(service).step].declared {
		return m.cfg.declaredScale()
	}
	return hist.FineScale
}
