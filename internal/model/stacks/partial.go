package stacks

import (
	"bytes"
	"encoding/binary"
	"math"

	"tracefold/internal/base/codec"
)

// A partial table is one service's profiles on their way from its shard to its owner. Most services are light,
// and end up at level 0. For those it is their finished Block, which the shard can make before the seal.
// For the others it is drafts. journal/profile-blocks.md has the figures.

var partialFormat = codec.Format{Name: "partial profile table", Magic: "TFpt", Version: 3}

// The forms of a partial table.
const (
	draftsForm = iota
	blockForm
)

// finished is a service's usual Block, which is that of a light service at level 0, with its Cost.
type finished struct {
	Block
	cost   Cost
	slacks []uint64 // of its series, which a Block leaves out
}

// smallDrafts is smallRegion in bytes of drafts, which take about half as much again as whole trees in a model.
const smallDrafts = smallRegion * 3 / 2

// isLight reports whether no level keeps more of a series than level 0 does of a light one.
// All of a service's profiles come to one table, so one that is light here is lighter in the region.
// The exception is UnknownService, whose profiles go by their executables if the ExecutableKeys are dropped.
func (t *Table) isLight(s *service, key Key) bool {
	return t.all.bytes > smallDrafts && !s.scattered && !s.weight.isHeavy(key, t.all)
}

func (t *Table) allLight(s *service) bool {
	for key := range s.accumulators {
		if !t.isLight(s, key) {
			return false
		}
	}
	return true
}

// Prepare does the work of AppendPartial ahead of it, and changes no result. The work is lost if the service gets more profiles.
func (t *Table) Prepare(service string) {
	s := t.services[service]
	switch {
	case s == nil:
	case !t.allLight(s):
		for _, p := range s.accumulators {
			if len(p.parts) > 1 {
				t.merge(p)
			}
		}
	case s.finished == nil:
		var all []weighedSeries
		var kept []*Series
		space := t.workspace()
		for key, p := range s.sorted() {
			series := space.pruned(key, p).sorted().fit(maxNodes, maxNames)
			all, kept = append(all, weighedSeries{series, series.weigh()}), append(kept, series)
		}
		s.finished = finish(all, kept, s.weight)
	}
}

// workspace is the memory that a table reuses from service to service.
type workspace struct {
	text    []byte // of names
	whole   Series
	weighed weighed
}

// workspace ends the life of the series that were made in the last one.
func (t *Table) workspace() *workspace {
	if t.space == nil {
		t.space = &workspace{text: make([]byte, 0, 256<<10)}
	}
	t.space.text = t.space.text[:0]
	return t.space
}

// sum is pile.sum with the names in w, as far as they fit.
func (w *workspace) sum(p *accumulator) *builder {
	b := p.sum(w.text)
	if cap(b.text) == cap(w.text) {
		w.text = b.text
	} else {
		w.text = w.text[:cap(w.text)]
	}
	return b
}

// pruned returns what level 0 keeps of a light series, unsorted.
func (w *workspace) pruned(key Key, p *accumulator) *Series {
	b := w.sum(p)
	defer b.release()
	s := *b.unsorted(&w.whole)
	s.Key, s.tree = key, w.weighed.weigh(&w.whole.tree).prune(w.weighed.limits(ladder[0][0]))
	return &s
}

// AppendPartial appends what a model can use of a service, for another table's Merge. It appends nothing if there is nothing.
func (t *Table) AppendPartial(dst []byte, service string) []byte {
	s := t.services[service]
	if s == nil {
		return dst
	}
	if t.Prepare(service); t.allLight(s) {
		t.spare = s.finished.append(append(t.spare[:0], blockForm))
		return partialFormat.Wrap(dst, t.spare)
	}
	entries := []byte{draftsForm}
	for key, p := range s.sorted() {
		draft := p.parts[0]
		if t.isLight(s, key) {
			draft, _ = appendDraftOf(nil, t.workspace().pruned(key, p))
		}
		entries = appendEntry(entries, key, p.nanos, draft)
	}
	return partialFormat.Wrap(dst, entries)
}

// Merge adds what AppendPartial made. Unless the table runs short of memory or
// a service passes MaxVersions, the order of Add and Merge calls does not matter.
func (t *Table) Merge(name string, partial []byte) error {
	if len(partial) == 0 {
		return nil
	}
	body, err := partialFormat.Unwrap(partial)
	if err != nil {
		return err
	}
	r := codec.NewReader(body)
	if r.Byte() == draftsForm {
		return t.addEntries(name, r, 0)
	}
	f := readFinished(r)
	if r.Err() != nil {
		return r.Err()
	}
	if t.services[name] != nil || t.TotalsOnly {
		return t.addEntries(name, codec.NewReader(f.entries(t.TotalsOnly)), 0)
	}
	s := t.service(name)
	s.finished = f
	s.weight.Add(Weight{nanos: f.cost.Weight.nanos})
	t.all.Add(Weight{nanos: f.cost.Weight.nanos})
	if t.bytes += f.bytes(); t.bytes > t.limit {
		t.shrink()
	}
	return nil
}

// reopen turns a service that is only a Block into accumulators, which can be added to and pruned.
func (t *Table) reopen(s *service) {
	if s.finished == nil || len(s.accumulators) > 0 {
		return
	}
	t.bytes -= s.finished.bytes()
	for r := codec.NewReader(s.finished.entries(false)); r.Len() > 0; {
		key, nanos, draft := readEntry(r)
		t.put(s, key, nanos, draft)
	}
}

func (f *finished) bytes() int64 { return int64(accumulatorOverhead + len(f.Symbols) + len(f.Data)) }

func (f *finished) series() []*Series {
	all, err := Decode(f.Symbols, f.Data, nil)
	mustDecode(err)
	for i, s := range all {
		s.slack = f.slacks[i]
	}
	return all
}

// entries returns the series as drafts.
func (f *finished) entries(totalsOnly bool) (entries []byte) {
	all, err := Totals(f.Data)
	if mustDecode(err); !totalsOnly {
		all = f.series()
	}
	for _, s := range all {
		draft, _ := appendDraftOf(nil, s)
		entries = appendEntry(entries, s.Key, s.Nanos, draft)
	}
	return entries
}

func (f *finished) append(dst []byte) []byte {
	dst = f.cost.Append(codec.AppendBytes(codec.AppendBytes(dst, f.Symbols), f.Data))
	var coarsened uint64
	if f.Report.Coarsened {
		coarsened = 1
	}
	for _, v := range append([]uint64{coarsened, math.Float64bits(f.Report.Trimmed), math.Float64bits(f.Report.Error), uint64(len(f.slacks))}, f.slacks...) {
		dst = binary.AppendUvarint(dst, v)
	}
	return dst
}

func readFinished(r *codec.Reader) *finished {
	f := &finished{Block: Block{Symbols: bytes.Clone(r.Bytes()), Data: bytes.Clone(r.Bytes())}, cost: ReadCost(r)}
	f.Report = Report{r.Uvarint() != 0, math.Float64frombits(r.Uvarint()), math.Float64frombits(r.Uvarint())}
	for range r.Count() {
		f.slacks = append(f.slacks, r.Uvarint())
	}
	return f
}
