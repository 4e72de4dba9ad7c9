// Package names keeps a model's services and rows within their caps, and stores the rows.
//
// A shard numbers the rows that it meets in a Table, and starts to fold once a
// service is well past a cap. The range that owns a service merges all shards'
// rows and rules into a Service, and decides the Fold that every range applies.
package names

import (
	"encoding/binary"
	"math"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// The names that take what is past a cap.
const (
	OtherOperations = "(other operations)"
	OtherServices   = "(other services)"
)

// Kinds is the number of span kinds. Any other counts as unspecified.
const Kinds = int(span.KindConsumer) + 1

// Limits bound a Table.
type Limits struct {
	Services, Operations int   // Operations is per service
	Bytes                int64 // as it nears, the services with the most rows are folded
}

const (
	rowsPerName = 4   // a service's cap on rows, over its cap on names
	entryBytes  = 200 // the memory that a row takes, besides its text
	fewRows     = 16
	// A service with this many spans keeps its place in the next window, whatever else is sent.
	establishedSpans = 8
)

// Entry is one row of a Table.
type Entry struct {
	Row     *span.Row
	Ref     Ref
	service uint32 // its place in Table.owners
	first   uint32 // the first entry of its operation
	bytes   uint32
}

// Owner is one service of a Table.
type Owner struct {
	Name  string
	Hash  uint64
	Marks uint16 // for the caller

	entries     []uint32
	rules       rules
	names, rows int  // that the entries would make under the rules
	retry       int  // the entries at which it is worth looking for more rules
	overflowed  bool // it takes no new names
}

// Table numbers one shard's rows for one window.
type Table struct {
	register
	Services []*Owner
	Refused  Filter // the services that were counted as OtherServices

	limits      Limits
	counts      []uint32        // by entry: its spans plus one, or 0 if the window does not have it
	named       []bool          // by entry: the window has the operation whose first it is
	owners      []*Owner        // nil for a service that the window does not have
	established map[uint64]bool // services, and the operations of those that overflowed
	bytes       int64
	loaded      uint64 // keeps loads from being optimized away
}

// register is the rows that have been met. It mostly passes from window to window, as most rows come again.
type register struct {
	Entries []Entry
	// Epoch changes when the entries start anew.
	Epoch int

	numbers  reuse.Numbers // of rows, plus one
	firsts   reuse.Numbers // by operation: the number of its first row, plus one
	services reuse.Numbers // the places in Table.owners, plus one
	held     int64         // bytes
}

func newRegister(epoch int) register {
	r := register{Epoch: epoch}
	r.numbers.Reset(0)
	r.firsts.Reset(0)
	r.services.Reset(0)
	return r
}

// NewTable returns an empty table.
func NewTable(limits Limits) *Table { return &Table{limits: limits, register: newRegister(0)} }

// Next returns an empty table in which a flood of new services or names cannot displace those that are busy now.
// After it, t only takes AppendService.
func (t *Table) Next() *Table {
	next := &Table{limits: t.limits, register: newRegister(t.Epoch + 1)}
	if t.held <= min(3*t.bytes, t.limits.Bytes) && len(t.owners) <= 2*len(t.Services) {
		next.register, next.owners = t.register, make([]*Owner, len(t.owners))
		next.counts, next.named = make([]uint32, len(t.Entries), cap(t.Entries)), make([]bool, len(t.Entries), cap(t.Entries))
	}
	next.established = map[uint64]bool{}
	services := 0
	for _, s := range t.Services {
		var spans uint64
		names := 0
		for _, n := range s.entries {
			if spans += t.spans(n); s.overflowed && t.spans(n) > 1 && names < t.limits.Operations {
				next.established[t.Entries[n].Ref.Op], names = true, names+1
			}
		}
		if spans >= establishedSpans && services < t.limits.Services/2 {
			next.established[s.Hash], services = true, services+1
		}
	}
	return next
}

func (t *Table) spans(entry uint32) uint64 { return uint64(t.counts[entry] - 1) }

func (t *Table) counted(entry uint32) Counted { return Counted{t.Entries[entry].Row, t.spans(entry)} }

// has reports whether the window has a row.
func (t *Table) has(row uint64) bool {
	n := t.numbers.Find(row)
	return n > 0 && t.counts[n-1] > 0
}

// hasName reports whether the window has an operation.
func (t *Table) hasName(op uint64) bool {
	n := t.firsts.Find(op)
	return n > 0 && t.named[n-1]
}

// Number returns the entry that a row's spans are counted under. The caller may keep using it for that row.
func (t *Table) Number(row *span.Row) uint32 {
	if !t.has(row.Hash) {
		row = t.admit(row)
	}
	n := t.enter(row)
	t.use(n)
	return n
}

// Again is a quick Number for the row of an entry that an earlier table of the Epoch had. It reports false if that takes Number.
func (t *Table) Again(entry uint32) bool {
	s := t.Service(entry)
	if t.counts[entry] == 0 && (s == nil || s.overflowed || len(s.rules.templates)+len(s.rules.dropped) > 0 || t.atCap(s)) {
		return false
	}
	t.use(entry)
	return true
}

// Prefetch begins to load what Again will need.
func (t *Table) Prefetch(entry uint32) {
	prefetch.At(t.Entries, int(entry))
	prefetch.At(t.Entries, int(entry)+1) // as it may end in the next cache line
	prefetch.At(t.counts, int(entry))
}

// Service returns the service of an entry that the window has.
func (t *Table) Service(entry uint32) *Owner { return t.owners[t.Entries[entry].service] }

// ServicePlace returns a number for that service. Those are small, and last as long as the Epoch.
func (t *Table) ServicePlace(entry uint32) uint32 { return t.Entries[entry].service }

// Count counts a span under an entry.
func (t *Table) Count(entry uint32) { t.counts[entry]++ }

// SpansByService returns how many spans each service has had in the window.
func (t *Table) SpansByService() map[*Owner]uint64 {
	spans := make(map[*Owner]uint64, len(t.Services))
	for entry, n := range t.counts {
		if n > 0 {
			spans[t.Service(uint32(entry))] += t.spans(uint32(entry))
		}
	}
	return spans
}

// Owner returns the service that op's service is counted under.
func (t *Table) Owner(op *span.Op) *Owner {
	if at := t.services.Find(op.ServiceHash); at > 0 && t.owners[at-1] != nil {
		return t.owners[at-1]
	}
	if len(t.Services) >= t.limits.Services && !t.established[op.ServiceHash] && op.Service != OtherServices {
		t.Refused.Add(op.ServiceHash)
		return t.Owner(otherServices)
	}
	s := &Owner{Name: op.Service, Hash: op.ServiceHash, rules: newRules()}
	at := int(t.services.Add(s.Hash, uint32(len(t.owners))+1))
	t.owners, t.Services = reuse.Extend(t.owners, at), append(t.Services, s)
	t.owners[at-1] = s
	return s
}

var otherServices = span.NewOp(OtherServices, OtherOperations, span.KindUnspecified)

// Bytes is about the memory in use.
func (t *Table) Bytes() int64 { return t.bytes }

// room is the most rows that memory allows a service. It falls from no limit to a few as the last quarter is used.
func (t *Table) room() int {
	const halvings = 14
	left := float64(t.limits.Bytes-t.bytes) / float64(t.limits.Bytes) * 4
	if left >= 1 {
		return math.MaxInt
	}
	return fewRows << int(halvings*max(left, 0))
}

// mostRows is how many rows a service may have. A shard allows twice the caps,
// so that by the time it folds, a flood outnumbers the names that recur.
func (t *Table) mostRows() int { return min(2*rowsPerName*t.limits.Operations, t.room()) }

func (t *Table) atCap(s *Owner) bool {
	return s.names >= 2*t.limits.Operations || s.rows >= t.mostRows()
}

// admit returns the row that a new one is counted under.
func (t *Table) admit(row *span.Row) *span.Row {
	s, op := t.Owner(row.Op), row.Op
	if int(op.Kind) >= Kinds {
		op = span.NewOp(op.Service, op.Name, span.KindUnspecified)
	}
	if s.Hash != op.ServiceHash {
		return span.NewUnknownRow(span.NewOp(s.Name, OtherOperations, op.Kind), nil)
	}
	if t.atCap(s) && len(s.entries) >= s.retry {
		t.tighten(s)
	}
	op = s.rules.name(op)
	if (s.overflowed || t.atCap(s)) && !t.hasName(op.Hash) && !t.established[op.Hash] && !s.rules.templates[op.Hash] {
		s.overflowed, op = true, span.NewOp(s.Name, OtherOperations, op.Kind)
	}
	row = s.rules.row(row, op)
	if s.rows >= t.mostRows() && len(row.Dimensions) > 0 && !t.has(row.Hash) {
		return span.NewUnknownRow(op, nil)
	}
	return row
}

// tighten adds the rules that bring a service back to its caps. They apply to new rows only: the owner folds the rest.
func (t *Table) tighten(s *Owner) {
	rows := make([]Counted, len(s.entries))
	for i, n := range s.entries {
		rows[i] = t.counted(n)
	}
	s.rules.capNames(s.rules.gather(rows, s.rules.name), t.limits.Operations)
	ops := s.rules.gather(rows, s.rules.name)
	s.rules.capRows(ops, max(rowsPerName*t.limits.Operations, len(ops)))
	if ops.rows() >= t.room() {
		ops = s.rules.foldOffenders(rows, s.rules.name)
	}
	s.names, s.rows, s.retry = len(ops), ops.rows(), len(s.entries)+len(s.entries)/8+1
}

// enter returns a row's entry, which it makes if there is none. The row's service must have an Owner.
func (t *Table) enter(row *span.Row) uint32 {
	n := t.numbers.Add(row.Hash, uint32(len(t.Entries))+1) - 1
	if int(n) < len(t.Entries) {
		return n
	}
	op := row.Op
	e := Entry{row, Ref{row.Hash, op.Hash, 0, op.ServiceHash, op.Kind}, t.services.Find(op.ServiceHash) - 1, t.firsts.Add(op.Hash, n+1) - 1, entryBytes}
	if e.first < n {
		e.Ref.Template = t.Entries[e.first].Ref.Template
	} else {
		e.Ref.Template, e.bytes = templateOf(op).Hash, e.bytes+uint32(len(op.Name))
	}
	for _, p := range row.Dimensions {
		e.bytes += uint32(max(len(p.Value)-32, 0)) // short values are mostly shared
	}
	t.Entries, t.counts, t.named, t.held = append(t.Entries, e), append(t.counts, 0), append(t.named, false), t.held+int64(e.bytes)
	return n
}

// use makes sure that the window has an entry.
func (t *Table) use(entry uint32) {
	if t.counts[entry] > 0 {
		return
	}
	e, s := &t.Entries[entry], t.Service(entry)
	s.entries, s.rows, s.names = append(s.entries, entry), s.rows+1, s.names+int(bit(!t.named[e.first]))
	t.counts[entry], t.named[e.first], t.bytes = 1, true, t.bytes+int64(e.bytes)
}

// AppendService appends a service's rules, rows and counts, for Service.Merge.
func (t *Table) AppendService(dst []byte, s *Owner) []byte {
	dst = binary.AppendUvarint(append(s.rules.append(dst), bit(s.overflowed)), uint64(len(s.entries)))
	var ops, pairs reuse.Numbers
	ops.Reset(len(s.entries))
	pairs.Reset(len(s.entries) / 2)
	// number appends a thing's place among those so far, and reports whether it is new.
	number := func(known *reuse.Numbers, hash uint64) bool {
		next := uint32(known.Len()) + 1
		at := known.Add(hash, next)
		dst = binary.AppendUvarint(dst, uint64(at-1))
		return at == next
	}
	for _, n := range s.entries { // apart, so that its cache misses overlap
		row := t.Entries[n].Row
		if t.loaded += row.Op.Hash; len(row.Dimensions) > 0 {
			t.loaded += row.Dimensions[0].Hash
		}
	}
	for _, n := range s.entries {
		c := t.counted(n)
		if number(&ops, c.Op.Hash) {
			dst = codec.AppendBytes(codec.AppendBytes(dst, c.Op.Name), []byte{byte(c.Op.Kind)})
		}
		dst = binary.AppendUvarint(dst, uint64(len(c.Dimensions)))
		for _, p := range c.Dimensions {
			if number(&pairs, p.Hash) {
				dst = codec.AppendBytes(codec.AppendBytes(dst, p.Key), p.Value)
			}
		}
		dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, c.Hash-c.Op.Hash), c.Count<<1|uint64(bit(c.Unknown)))
	}
	return dst
}
