package model

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/flat"
	"tracefold/internal/model/group"
	"tracefold/internal/model/legacy"
	"tracefold/internal/model/names"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span/hist"
)

// assembler joins the slots' reports. Rows get their final numbers here:
// range by range, service by service, in order of name, kind and dimensions.
type assembler struct {
	cfg       Config
	limit     uint64
	numbers   reuse.Numbers // by row hash: its number plus one
	owners    []*account    // by row
	first     []uint32      // by operation: the number of its first row
	byHash    map[uint64]*account
	refused   names.Filter
	stretches stretches

	shelves   [Ranges]serviceRangeHead
	bytes     [2]uint64 // of attributes and of stacks
	samples   uint64
	chunks    []chunkHead
	outlines  []*group.Outline
	pieces    uint32
	links     stitch.Links
	spanIndex spanIndexWriter
	flat      flat.Table
	spans     map[int64]uint64
	head      Head // of the model
}

// chunkHead is what a file's index says of a chunk.
type chunkHead struct {
	groups    int
	reference []byte
}

// serviceRangeHead is what a file's head has of a service range.
type serviceRangeHead struct {
	directory []byte
	rows      int
	blobBytes int64
}

// AssembleHeads makes the heads of a model and its SpanIndex from the reports of all slots, in any order.
func AssembleHeads(cfg Config, reports [][]byte) (Heads, error) {
	a := &assembler{stretches: stretches{}, cfg: cfg.withDefaults(), byHash: map[uint64]*account{}, spans: map[int64]uint64{}}
	if err := a.read(reports); err != nil {
		return Heads{}, fmt.Errorf("assemble a model: %w", err)
	}
	heads := Heads{Model: a.encode(), Samples: a.samples}
	if cfg.Withhold {
		heads.SpanIndex = a.spanIndex.head(stitch.AskFor(orphansOf(&a.links), true))
	}
	for _, spans := range a.spans {
		heads.Spans += spans
	}
	return heads, nil
}

func (a *assembler) encode() Head {
	a.flat = *a.flat.WithRootsMixed(func(row uint32) bool { return a.owners[row].scale < hist.FineScale }) // the smallest model must fit a full spool
	for i, irregular := range a.flat.Irregular() {                                                         // whoever started their trees
		c := &a.flat.Cells[i]
		if a.spans[c.Window] += c.Durations.Count(); c.Counted {
			if a.owners[c.Row].count(c.Window, c.Durations.Count()); c.Repeats {
				a.owners[c.Row].lose(GaveUpShapes)
			}
			continue
		}
		if irregular {
			a.owners[c.Row].lose(GaveUpShapes)
		}
		if c.Fragments > 0 {
			a.owners[c.Row].lose(GaveUpCalleeKeys)
		}
	}
	if len(a.links.Unplaced) > maxUnplacedInModel {
		a.dropUnplaced()
	}
	var outlines []byte
	if w := entropy.NewWriter(); len(a.outlines) > 0 {
		group.EncodeOutlines(w, a.outlines, append(a.first, uint32(len(a.owners))))
		outlines = w.Finish(nil)
	}
	links := a.encodeLinks()
	for scale := a.cfg.declaredScale() - 1; ; scale-- {
		a.head.Bytes = a.headBytes(outlines, links)
		if !a.fits() && len(a.links.Unplaced) > 0 { // they go before precision does
			a.dropUnplaced()
			links = a.encodeLinks()
			a.head.Bytes = a.headBytes(outlines, links)
		}
		if a.fits() || scale < 0 || len(a.flat.Cells) == 0 {
			return a.head
		}
		for _, s := range a.byHash {
			s.scale = min(s.scale, scale)
		}
	}
}

func (a *assembler) fits() bool { return a.limit == 0 || uint64(a.head.FileBytes()) <= a.limit }

func (a *assembler) encodeLinks() []byte {
	if len(a.outlines)+len(a.links.Unplaced) == 0 {
		return nil
	}
	return a.links.Encode(nil)
}

// report is a slot's report, read up to its trees.
type report struct {
	*codec.Reader
	slot         int
	rows         []uint64
	accounts     []*account
	serviceRange serviceRangeHead
}

func (a *assembler) read(encoded [][]byte) error {
	a.numbers.Reset(0)
	var reports []*report
	var byRange [Ranges]report
	for slot, wrapped := range encoded {
		content, err := bodyFormat.Unwrap(wrapped)
		if err != nil {
			return err
		}
		b := &report{Reader: codec.NewReader(content), slot: slot}
		if a.readServices(b.Reader, b); b.Err() != nil {
			return b.Err()
		}
		reports = append(reports, b)
		if len(b.accounts) > 0 {
			byRange[rangeOf(xxh3.HashString(b.accounts[0].name))] = *b
		}
	}
	for r, b := range byRange {
		a.shelves[r] = b.serviceRange
		for _, s := range b.accounts {
			a.byHash[xxh3.HashString(s.name)] = s
			a.shelves[r].rows += len(s.rows)
			for _, first := range s.ops {
				a.first = append(a.first, uint32(len(a.owners))+uint32(first))
			}
			for _, hash := range s.rows {
				a.owners = append(a.owners, s)
				a.numbers.Add(hash, uint32(len(a.owners)))
			}
		}
	}
	for _, b := range reports {
		if a.readTrees(b.Reader, b); b.Err() != nil {
			return b.Err()
		}
	}
	for _, b := range byRange {
		a.head.add(b.slot, ServiceRangePart, b.serviceRange.blobBytes)
	}
	return nil
}

func (a *assembler) readServices(r *codec.Reader, b *report) {
	a.limit = r.Uvarint()
	b.rows = make([]uint64, r.Count())
	for i := range b.rows {
		b.rows[i] = r.Uint64()
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		s := readAccount(r)
		s.scale = min(s.scale, hist.FineScale)
		b.accounts, a.samples = append(b.accounts, s), stacks.Plus(a.samples, s.samples)
	}
	a.bytes[ofAttrs] += r.Uvarint()
	a.bytes[ofStacks] += r.Uvarint()
	b.serviceRange = serviceRangeHead{directory: r.Bytes(), blobBytes: int64(r.Uvarint())}
	a.refused.Merge(r)
	a.stretches.merge(r)
}

func (a *assembler) readTrees(r *codec.Reader, b *report) {
	rows, first := make([]uint32, len(b.rows)), a.pieces
	for i, hash := range b.rows {
		rows[i] = a.numbers.Find(hash)
	}
	for range r.Count() {
		groups := r.Count()
		for range groups {
			o := group.ReadOutline(r, rows)
			if o == nil {
				return
			}
			a.outlines = append(a.outlines, o)
			a.pieces += o.Pieces
		}
		a.chunks = append(a.chunks, chunkHead{groups, r.Bytes()})
	}
	a.head.add(b.slot, TreesPart, int64(r.Uvarint()))
	a.spanIndex.add(r, b.slot, first)
	a.links.Unplaced = stitch.ReadUnplaced(r, a.links.Unplaced)
	a.links.Merge(r, first)
	a.flat.Merge(r, rows)
	for range r.Count() {
		window := r.Varint()
		a.spans[window] += r.Uvarint()
	}
	for range r.Count() {
		s, losses := a.byHash[r.Uint64()], r.Byte()
		for i, what := range treeLosses {
			if s != nil && losses>>i&1 == 1 {
				s.lose(what)
			}
		}
	}
}

func (a *assembler) headBytes(outlines, links []byte) []byte {
	w := entropy.NewWriter()
	var cells []byte
	if len(a.flat.Cells) > 0 {
		a.flat.Encode(w, func(row uint32) int { return a.owners[row].scale })
		cells = w.Finish(nil)
	}
	a.digest().write(w)
	index := codec.AppendBytes(binary.AppendUvarint(nil, uint64(a.cfg.Window)), w.Finish(nil))
	index = binary.AppendUvarint(binary.AppendUvarint(index, a.bytes[ofAttrs]), a.bytes[ofStacks])
	index = a.stretches.append(index)
	return (&layout{fileFormat, index, [3][]byte{outlines, links, cells}, a.shelves, a.chunks}).head()
}

// layout is what makes up a file's head.
type layout struct {
	format  codec.Format
	index   []byte    // up to its references
	blobs   [3][]byte // outlines, links and flat cells
	shelves [Ranges]serviceRangeHead
	chunks  []chunkHead
}

// head lays out the header, the index, and the blobs that come before the chunks. The chunks and then the service ranges' blobs must follow it.
// In version 2 each service range's directory is not in the head, and must come just before its blobs.
func (l *layout) head() []byte {
	// The center sums a model while the file comes, and needs the service ranges' blobs least.
	index, blobs := l.index, append([][]byte{nil, nil}, l.blobs[:]...)
	old := legacy.Of(l.format.Version).NoDimensions
	for r := 0; r < Ranges && !old; r++ {
		blobs = append(blobs, l.shelves[r].directory)
	}
	for _, blob := range blobs[2:] {
		index = reference(index, blob)
	}
	index = binary.AppendUvarint(index, uint64(len(l.chunks)))
	for _, c := range l.chunks {
		index = append(binary.AppendUvarint(index, uint64(c.groups)), c.reference...)
	}
	for _, sh := range l.shelves {
		if old {
			index = reference(index, sh.directory)
		}
		if len(sh.directory) > 0 {
			index = binary.AppendUvarint(binary.AppendUvarint(index, uint64(sh.rows)), uint64(sh.blobBytes))
		}
	}
	blobs[0], blobs[1] = header(l.format, index), index
	return bytes.Join(blobs, nil)
}

// digest gathers what the summary says.
func (a *assembler) digest() *digest {
	d, flagged := &digest{spans: maps.Clone(a.spans)}, map[*account]*flag{}
	for hash, s := range a.byHash {
		for i := range s.totals {
			d.totals[i], d.trimmed[i] = stacks.Plus(d.totals[i], s.totals[i]), stacks.Plus(d.trimmed[i], s.trimmed[i])
		}
		for _, window := range s.profileWindows {
			d.spans[window] += 0
		}
		if s.marks&markBadClock != 0 {
			d.badClocks = append(d.badClocks, s.name)
		}
		if f := s.flag(a.refused.MayHave(hash) || a.refused != nil && s.name == names.OtherServices); len(f.gaveUp) > 0 {
			flagged[s] = f
			d.flags = append(d.flags, f)
		}
	}
	if len(flagged) > 0 {
		a.findWindows(flagged)
	}
	slices.Sort(d.badClocks)
	slices.SortFunc(d.flags, func(x, y *flag) int { return strings.Compare(x.service, y.service) })
	return d
}

func (s *account) flag(refused bool) *flag {
	f := &flag{service: s.name, gaveUp: slices.Clone(s.gaveUp), scale: s.scale, windows: map[int64]bool{}, counted: s.counted}
	if len(s.rows) == 0 {
		f.scale = hist.FineScale
	}
	for what, lost := range map[string]bool{GaveUpPrecision: f.scale < hist.FineScale, GaveUpServices: refused,
		GaveUpLargeTraces: s.marks&markSplit != 0, GaveUpShapes: s.marks&markFlat != 0,
		GaveUpCallerKeys: s.marks&markCallerKeys != 0, GaveUpCalleeKeys: s.marks&markCalleeKeys != 0,
		GaveUpCallers: s.marks&markCallers != 0, GaveUpShared: s.marks&markShared != 0,
		GaveUpStacks: s.marks&markTotals != 0, GaveUpWholeTraces: len(s.counted) > 0} {
		if lost {
			f.gaveUp = append(f.gaveUp, what)
		}
	}
	if s.marks&markCountsOnly != 0 {
		f.gaveUp = append(f.gaveUp, countsOnlyLosses...)
	}
	slices.Sort(f.gaveUp)
	f.gaveUp = slices.Compact(f.gaveUp)
	for _, window := range s.profileWindows {
		f.windows[window] = true
	}
	return f
}

// findWindows flags each flagged service in the windows in which it has spans.
func (a *assembler) findWindows(flagged map[*account]*flag) {
	note := func(row uint32, window int64) {
		if f := flagged[a.owners[row]]; f != nil {
			f.windows[window] = true
		}
	}
	var windows []int64
	for _, o := range a.outlines {
		windows = o.Windows(windows)
		for i, p := range o.Paths {
			note(p.Row, windows[i])
		}
	}
	for _, c := range a.flat.Cells {
		note(c.Row, c.Window)
	}
}
