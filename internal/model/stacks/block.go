package stacks

import (
	"encoding/binary"
	"sync"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/text"
)

// Block is one service's profiles as a model file holds them. Both parts are
// empty if the service has none.
type Block struct {
	Symbols []byte // a blob of package text
	Data    []byte
	Report  Report
}

// Report says what a Block gave up.
type Report struct {
	Coarsened bool    // a profile gate may not hold, or versions were merged
	Trimmed   float64 // the share of the time whose stacks are not whole
	Error     float64 // a bound on the error of any function's share of a series
}

var (
	writers = sync.Pool{New: func() any { return entropy.NewWriter() }}
	readers = sync.Pool{New: func() any { return entropy.NewReader(nil) }}
)

// Encode returns a service's profiles at a level. region is the sum of every
// service's Cost.Weight.
func (t *Table) Encode(service string, level int, region Weight) Block {
	s := t.services[service]
	if s == nil {
		return Block{}
	}
	if s.finished != nil && level == 0 && s.weight.heavyPart(level, region) == 0 {
		return s.finished.Block
	}
	return encode(pruneAll(s.weighed(), level, s.weight, region), s.weight, region)
}

type weighedSeries struct {
	*Series
	weighed *weighed
}

// weighed returns a service's series, merged and ready for pruning.
func (s *service) weighed() (all []weighedSeries) {
	var merged []*Series
	for key, p := range s.sorted() {
		merged = append(merged, p.series(key))
	}
	if merged == nil {
		merged = s.finished.series()
	}
	for _, one := range merged {
		all = append(all, weighedSeries{one, one.weigh()})
	}
	return all
}

func pruneAll(whole []weighedSeries, level int, own, region Weight) (all []*Series) {
	for _, w := range whole {
		s := *w.Series
		s.tree = w.weighed.prune(w.weighed.limits(ladder[level][own.class(s.Key, level, region)]))
		all = append(all, &s)
	}
	return all
}

func encode(all []*Series, own, region Weight) Block {
	symbols, data := encodeSeries(all)
	return Block{symbols, data, report(all, own, region)}
}

func encodeSeries(all []*Series) (symbols, data []byte) {
	names := all[0].names
	for _, s := range all[1:] {
		names, _, _ = mergeNames(names, s.names)
	}
	data = binary.AppendUvarint(nil, uint64(len(all)))
	w := writers.Get().(*entropy.Writer)
	defer writers.Put(w)
	for _, s := range all {
		unit := s.unit()
		data = appendTotals(data, s, unit)
		writeTree(w, &s.tree, unit, names)
	}
	return text.Append(nil, names), w.Finish(data)
}

func appendTotals(dst []byte, s *Series, unit uint64) []byte {
	dst = appendKey(dst, s.Key)
	for _, v := range [...]uint64{s.Profiles, s.Samples, unit, s.Nanos / max(unit, 1)} {
		dst = binary.AppendUvarint(dst, v)
	}
	return dst
}

// DroppedVersion stands for a version whose label has been dropped.
const DroppedVersion = "[tracefold: dropped]"

// WithoutVersions returns a Block's Data with a placeholder for each version, or nil if it has none.
func WithoutVersions(data []byte) ([]byte, error) {
	all, units, trees, err := readTotals(data)
	data, found := binary.AppendUvarint(nil, uint64(len(all))), false
	for i, s := range all {
		if s.Version != "" && s.Version != OtherVersions {
			s.Version, found = DroppedVersion, true
		}
		data = appendTotals(data, s, units[i])
	}
	if err != nil || !found {
		return nil, err
	}
	return append(data, trees...), nil
}

// DropOperations returns a Block's Symbols and Data as if no sample had named its operation, or nil if none did.
func DropOperations(symbols, data []byte) (newSymbols, newData []byte, _ error) {
	all, err := Decode(symbols, data, nil)
	found := false
	for i, s := range all {
		all[i] = s.WithoutOperations()
		found = found || all[i] != s
	}
	if found {
		newSymbols, newData = encodeSeries(all)
	}
	return newSymbols, newData, err
}

func report(all []*Series, own, region Weight) Report {
	var r Report
	var pruned, total float64
	for _, s := range all {
		if s.Part == SamplesOnly { // the gates are on time
			continue
		}
		c, nanos := float64(s.prunedTime()), float64(max(s.Nanos, 1))
		pruned += c
		total += nanos
		r.Error = max(r.Error, min(float64(s.slack)/nanos, 1))
		r.Coarsened = r.Coarsened || s.Version == OtherVersions || own.isHeavy(s.Key, region) && c > overlapGate*nanos
	}
	r.Trimmed = pruned / total
	r.Coarsened = r.Coarsened || r.Error > functionGate
	return r
}

// Totals returns the series of a Block's Data without their trees, which is
// much quicker than Decode. A Merger shows all their time as pruned.
func Totals(data []byte) ([]*Series, error) {
	all, _, _, err := readTotals(data)
	return all, err
}

func readTotals(data []byte) (all []*Series, units []uint64, trees []byte, err error) {
	if len(data) == 0 {
		return nil, nil, nil, nil
	}
	r := codec.NewReader(data)
	for range r.Count() {
		s := &Series{Key: readKey(r), Profiles: r.Uvarint(), Samples: r.Uvarint()}
		unit := r.Uvarint()
		s.Nanos = r.Uvarint() * unit
		if r.Err() != nil {
			break
		}
		s.nodes = []node{{pruned: s.Nanos}}
		all = append(all, s)
		units = append(units, unit)
	}
	return all, units, r.Take(r.Len()), r.Err()
}

// Decode returns the series of a Block, in the order of their keys. If usage
// is not nil, it adds the bytes that each column takes.
func Decode(symbols, data []byte, usage entropy.Usage) ([]*Series, error) {
	all, units, trees, err := readTotals(data)
	if err != nil || all == nil {
		return nil, err
	}
	names, err := text.Decode(symbols)
	if err != nil {
		return nil, err
	}
	r := readers.Get().(*entropy.Reader)
	defer readers.Put(r)
	r.Reset(trees)
	r.Measure(usage)
	for i, s := range all {
		s.tree = readTree(r, units[i], names)
		if !s.valid(s.Nanos) {
			r.Fail("a profile's call tree")
		}
		if r.Err() != nil {
			return nil, r.Err()
		}
	}
	if usage != nil {
		usage["stacks/symbols"] += float64(len(symbols))
		usage["stacks/totals"] += float64(len(data) - len(trees))
	}
	return all, nil
}
