package model

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/group"
	"tracefold/internal/model/names"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/text"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// Without returns a file with placeholders for the values of some keys, wherever it has them: as attributes, in rows, and as
// profiles' versions and operations. It loses its shared values too, which are hashes of values, and is flagged for that. Rows, pieces and all counts stay as they are.
// The result is nil if the file has no such value.
func Without(file []byte, keys []string) ([]byte, error) {
	m, err := Open(file)
	if err != nil {
		return nil, err
	}
	s := scrubber{Model: m, keys: keys, callers: map[values.Caller]values.Caller{}}
	if err := s.find(); err != nil || !s.found {
		return nil, err
	}
	return s.file()
}

// scrubber changes the stored parts of a Model of its own.
type scrubber struct {
	*Model
	keys     []string
	found    bool
	callers  map[values.Caller]values.Caller // of the rows whose hashes change
	profiles map[*Service]stacks.Block
}

// find takes the values out of rows and profiles, and notes whether the model has any.
func (s *scrubber) find() error {
	s.profiles = map[*Service]stacks.Block{}
	var serviceRange *openServiceRange
	var inWords bool
	for service, err := range s.services("") {
		if err == nil && service.serviceRange != serviceRange {
			var words *values.Words
			if words, err = service.words(); err == nil {
				serviceRange, inWords = service.serviceRange, words.Has(s.keys)
			}
		}
		var had []string // the keys that it has had
		var table values.Reader
		if err == nil && inWords {
			if table, err = service.decodeValues(new(atomic.Int64)); err == nil {
				s.found, had = true, slices.DeleteFunc(table.Keys(), func(key string) bool { return !slices.Contains(s.keys, key) })
			}
		}
		if service != nil && service.mayHaveHadAnyKey() {
			had = s.keys // nothing says that it had not
		}
		if err != nil {
			return err
		}
		if err = cmp.Or(s.scrubRows(service, had, table), s.scrubProfiles(service)); err != nil {
			return err
		}
	}
	return nil
}

// scrubRows takes the service's attributes, unless none of its range has a dropped key.
func (s *scrubber) scrubRows(service *Service, had []string, table values.Reader) error {
	before, err := service.Rows()
	if err != nil {
		return err
	}
	var stated map[dimensionValue]bool
	if !service.hasCountedSpans() {
		stated = statedValues(before, table, s.keys)
	}
	stored, err := service.stored.Without(func(dimension, value string) names.Blank {
		switch {
		case slices.Contains(s.keys, dimension) && span.HasOneSource(dimension):
			return names.Dropped
		case !stated[dimensionValue{dimension, value}] && slices.ContainsFunc(had, func(key string) bool { return span.MayFeed(key, dimension) }):
			return names.MayBeDropped
		}
		return names.Kept
	})
	if stored == nil {
		return err
	}
	after, _, err := stored.Decode(service.Name, nil)
	for i := range min(len(before), len(after)) {
		s.callers[values.CallerOf(before[i].Op.ServiceHash, before[i].Hash)] = values.CallerOf(after[i].Op.ServiceHash, after[i].Hash)
	}
	s.found, service.stored = true, *stored
	return err
}

type dimensionValue struct{ dimension, value string }

// statedValues finds the values of a service's dimensions that owe nothing to a dropped key. A row does not say which attribute
// gave it a value. But if all its spans state that value under a key which may feed the dimension and is kept, then intake
// would have left that value in too.
func statedValues(rows []*span.Row, table values.Reader, dropped []string) map[dimensionValue]bool {
	if table == nil {
		return nil
	}
	spans := make([]float64, len(rows))
	table.Tally(func(row int, _ span.Status, pair *span.Pair, _ bool, n float64) {
		if pair == nil && row < len(spans) {
			spans[row] += n
		}
	})
	sources := slices.DeleteFunc(table.Keys(), func(key string) bool { return !span.IsSource(key) || slices.Contains(dropped, key) })
	stated := map[dimensionValue]bool{}
	for i, row := range rows {
		for _, p := range row.Dimensions {
			at := dimensionValue{p.Key, p.Value}
			if soFar, seen := stated[at]; soFar || !seen {
				stated[at] = slices.ContainsFunc(sources, func(key string) bool {
					return span.MayFeed(key, p.Key) && spans[i] > 0 && float64(spansWith(table, i, key, p.Value)) == spans[i]
				})
			}
		}
	}
	return stated
}

func (s *scrubber) scrubProfiles(service *Service) error {
	symbols, err := s.load(service.symbolBlob)
	data, dataErr := s.load(service.stackBlob)
	block := stacks.Block{Symbols: symbols, Data: data}
	if err = cmp.Or(err, dataErr); err == nil && slices.ContainsFunc(s.keys, stacks.NamesOperation) {
		if symbols, data, err = stacks.DropOperations(block.Symbols, block.Data); data != nil {
			s.found, block.Symbols, block.Data = true, symbols, data
		}
	}
	if err == nil && service.versionLabels.Dropped(s.keys) {
		if data, err = stacks.WithoutVersions(block.Data); data != nil {
			s.found, block.Data = true, data
		}
	}
	s.profiles[service] = block
	return err
}

func (s *scrubber) file() ([]byte, error) {
	index, _, _, err := s.index(fileFormat, 0)
	l, in := layout{format: fileFormat.As(s.version)}, codec.NewReader(index)
	window, summary := in.Uvarint(), readDigest(entropy.NewReader(in.Bytes()))
	for i, at := range [...]blob{s.outlineBlob, s.linkBlob, s.flatBlob} {
		if err == nil {
			l.blobs[i], err = s.load(at)
		}
	}
	var sizes [2]int // of attributes and of stacks
	var chunks, shelves []byte
	for r := 0; r < Ranges && err == nil; r++ {
		var sh serviceRange
		if sh, err = s.scrubServiceRange(r, &sizes); s.old {
			shelves = append(shelves, sh.directory...)
		}
		l.shelves[r], shelves = serviceRangeHead{sh.directory, s.shelves[r].rows, int64(len(sh.blobs))}, append(shelves, sh.blobs...)
	}
	if err == nil {
		l.chunks, chunks, err = s.chunksWithoutShared(summary)
	}
	l.index = codec.AppendBytes(binary.AppendUvarint(nil, window), entropy.Block(summary.write))
	if l.index = binary.AppendUvarint(binary.AppendUvarint(l.index, uint64(sizes[ofAttrs])), uint64(sizes[ofStacks])); s.since4 {
		l.index = s.stretches.append(l.index)
	}
	if err != nil {
		return nil, fmt.Errorf("drop keys from a model: %w", err)
	}
	return slices.Concat(l.head(), chunks, shelves), nil
}

func (s *scrubber) scrubServiceRange(r int, sizes *[2]int) (sh serviceRange, _ error) {
	old, err := s.serviceRange(r)
	if err != nil || len(old.services) == 0 {
		return sh, err
	}
	attrs, err := s.scrubValues(old.services)
	if err != nil {
		return sh, err
	}
	sh.format = s.format
	sh.directory = put(codec.AppendBytes(nil, old.nameBlob), &sh.blobs, attrs.Words)
	sizes[ofAttrs] += len(attrs.Words)
	for i, service := range old.services {
		profiles := s.profiles[service]
		sh.add(&service.stored, service.timeline, attrs.Blocks[i], profiles, service.versionLabels)
		sizes[ofAttrs], sizes[ofStacks] = sizes[ofAttrs]+len(attrs.Blocks[i]), sizes[ofStacks]+len(profiles.Symbols)+len(profiles.Data)
	}
	return sh, nil
}

// scrubValues returns the values of a service range's services. Nothing writes the blocks of version 2, but they only number its words.
func (s *scrubber) scrubValues(services []*Service) (attrs values.Encoded, _ error) {
	if s.old {
		words, err := services[0].words()
		if err != nil {
			return attrs, err
		}
		attrs.Words, attrs.Blocks = text.Append(nil, words.Without(s.keys)), make([][]byte, len(services))
		for i := 0; i < len(services) && err == nil; i++ {
			attrs.Blocks[i], err = s.load(services[i].attrBlob)
		}
		return attrs, err
	}
	var counted []*values.Counted
	for _, service := range services {
		table, err := service.decodeValues(new(atomic.Int64))
		if err != nil {
			return attrs, err
		}
		counted = append(counted, table.(*values.Table).Without(s.keys, s.callers))
	}
	return values.Encode(counted), nil
}

// chunksWithoutShared also flags the services that start the trees which had any.
func (s *scrubber) chunksWithoutShared(summary *digest) (all []chunkHead, blocks []byte, _ error) {
	type entry struct {
		row    uint32
		window int64
	}
	var entries []entry
	u, err := s.newUnpacker()
	w := entropy.NewWriter()
	coder := s.withWindow(group.NewEncoder(w))
	for i := 0; i < len(s.chunks) && err == nil; i++ {
		var block []byte
		if block, err = s.load(s.chunks[i].blob); s.since4 && err == nil {
			coder.Reset()
			err = u.decode(s.chunks[i], block, func(g *unpacked) {
				if g.Shared != nil && (len(g.Paths) > 1 || g.Fragment || len(g.Links.Anchors) > 0) {
					entries = append(entries, entry{g.Paths[0].Row, g.Window})
				}
				coder.Encode(g.Group.Group)
				coder.EncodeShared() // a decoded group has no Changes, which a model with traits says in the same way
			})
			block = w.Finish(nil)
		}
		all = append(all, chunkHead{s.chunks[i].groups, put(nil, &blocks, block)})
	}
	for i := 0; i < len(entries) && err == nil; i++ {
		var service *Service
		if _, service, err = s.Row(entries[i].row); err == nil {
			summary.lose(service.Name, GaveUpShared, entries[i].window)
		}
	}
	return all, blocks, err
}

// spansWith returns how many spans of a row surely have a value under a key.
func spansWith(table values.Reader, row int, key, value string) (spans uint64) {
	counts, exact := table.Counts(row, key)
	for _, c := range counts {
		spans += c.Spans * uint64(bit(exact && !c.Opaque && c.Value == value))
	}
	return spans
}
