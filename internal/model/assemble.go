package model

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/base/scratch"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/flat"
	"tracefold/internal/model/group"
	"tracefold/internal/model/hist"
	"tracefold/internal/model/names"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/stitch"
)

// assembler joins the ranges' bodies. Rows get their final numbers here:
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

	shelves   [Ranges]serviceRange
	shelfRows [Ranges]int
	bytes     [2]uint64 // of attributes and of stacks
	chunks    []chunkBody
	outlines  []*group.Outline
	pieces    uint32
	links     stitch.Links
	spanIndex spanIndexWriter
	flat      flat.Table
	spans     map[int64]uint64
}

type chunkBody struct {
	groups int
	block  []byte
}

// Assemble makes the model's file from the bodies of all ranges, in any order, and that of its Reserve if it has one.
func Assemble(cfg Config, bodies [][]byte) (file, reserve []byte, _ error) {
	var pieces []scratch.Piece
	for _, b := range bodies {
		pieces = append(pieces, scratch.Of(b))
	}
	file, parts, err := AssemblePieces(cfg, pieces)
	if err == nil {
		reserve, err = parts.join()
	}
	return file, reserve, err
}

// AssemblePieces is Assemble for bodies that may be on the disk. Most of a body is its part of the reserve, which stays where it is.
func AssemblePieces(cfg Config, bodies []scratch.Piece) (file []byte, _ ReserveFile, _ error) {
	a := &assembler{stretches: stretches{}, cfg: cfg.withDefaults(), byHash: map[uint64]*account{}, spans: map[int64]uint64{}}
	if err := a.read(bodies); err != nil {
		return nil, ReserveFile{}, fmt.Errorf("assemble a model: %w", err)
	}
	return a.encode(), a.spanIndex.file(), nil
}

func (a *assembler) encode() []byte {
	a.flat = *a.flat.WithRootsMixed(func(row uint32) bool { return a.owners[row].scale < hist.FineScale }) // the smallest model must fit a full spool
	for i, irregular := range a.flat.Irregular() {                                                         // whoever started their trees
		c := &a.flat.Cells[i]
		a.spans[c.Window] += c.Durations.Count()
		if irregular {
			a.owners[c.Row].lose(GaveUpShapes)
		}
		if c.Fragments > 0 {
			a.owners[c.Row].lose(GaveUpCalleeKeys)
		}
	}
	var outlines, links []byte
	if w := entropy.NewWriter(); len(a.outlines) > 0 {
		group.EncodeOutlines(w, a.outlines, append(a.first, uint32(len(a.owners))))
		outlines, links = w.Finish(nil), a.links.Encode(nil)
	}
	for scale := a.cfg.declaredScale() - 1; ; scale-- {
		file := a.file(outlines, links)
		if a.limit == 0 || uint64(len(file)) <= a.limit || scale < 0 || len(a.flat.Cells) == 0 {
			return file
		}
		for _, s := range a.byHash {
			s.scale = min(s.scale, scale)
		}
	}
}

// body is a range's body, read up to its trees. What the assembler keeps of it is copied, so that only one is in memory at a time.
type body struct {
	trees    scratch.Piece
	rows     []uint64
	accounts []*account
}

func (a *assembler) read(encoded []scratch.Piece) error {
	a.numbers.Reset(0)
	var bodies []*body
	var accounts [Ranges][]*account
	for _, piece := range encoded {
		body, err := a.readHead(piece)
		if err != nil {
			return err
		}
		bodies = append(bodies, body)
		if len(body.accounts) > 0 {
			accounts[rangeOf(xxh3.HashString(body.accounts[0].name))] = body.accounts
		}
	}
	for r := range accounts {
		for _, s := range accounts[r] {
			a.byHash[xxh3.HashString(s.name)], a.shelfRows[r] = s, a.shelfRows[r]+len(s.rows)
			for _, first := range s.ops {
				a.first = append(a.first, uint32(len(a.owners))+uint32(first))
			}
			for _, hash := range s.rows {
				a.owners = append(a.owners, s)
				a.numbers.Add(hash, uint32(len(a.owners)))
			}
		}
	}
	for _, b := range bodies {
		trees, err := b.trees.Bytes()
		if err != nil {
			return err
		}
		r := codec.NewReader(trees)
		if a.readTrees(r, b); r.Err() != nil {
			return r.Err()
		}
	}
	return nil
}

func (a *assembler) readHead(piece scratch.Piece) (*body, error) {
	content, err := piece.Bytes()
	if err == nil {
		content, err = bodyFormat.Unwrap(content)
	}
	if err != nil {
		return nil, err
	}
	r, end := codec.NewReader(content), piece.Len()-crc32.Size
	b := a.readServices(r)
	b.trees = piece.Slice(end-r.Len(), end)
	return b, r.Err()
}

func (a *assembler) readServices(r *codec.Reader) *body {
	a.limit = r.Uvarint()
	b := &body{rows: make([]uint64, r.Count())}
	for i := range b.rows {
		b.rows[i] = r.Uint64()
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		s := readAccount(r)
		s.scale = min(s.scale, hist.FineScale)
		b.accounts = append(b.accounts, s)
	}
	a.bytes[ofAttrs] += r.Uvarint()
	a.bytes[ofStacks] += r.Uvarint()
	if sh := (serviceRange{directory: bytes.Clone(r.Bytes()), blobs: bytes.Clone(r.Bytes())}); len(b.accounts) > 0 {
		a.shelves[rangeOf(xxh3.HashString(b.accounts[0].name))] = sh
	}
	a.refused.Merge(r)
	a.stretches.merge(r)
	return b
}

func (a *assembler) readTrees(r *codec.Reader, b *body) {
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
		a.chunks = append(a.chunks, chunkBody{groups, bytes.Clone(r.Bytes())})
	}
	a.spanIndex.add(r, b.trees, first)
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

func (a *assembler) file(outlines, links []byte) []byte {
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
	return (&layout{fileFormat, index, [3][]byte{outlines, links, cells}, a.shelves, a.shelfRows, a.chunks}).file()
}

// layout is the parts of a file.
type layout struct {
	format    codec.Format
	head      []byte    // of the index, up to its references
	blobs     [3][]byte // outlines, links and flat cells
	shelves   [Ranges]serviceRange
	shelfRows [Ranges]int
	chunks    []chunkBody
}

// file lays out the header, the index, and the blobs in the order in which the index names them.
func (l *layout) file() []byte {
	// The center sums a model while the file comes, and needs the shelves' blobs least.
	index, blobs := l.head, append([][]byte{nil, nil}, l.blobs[:]...)
	old := l.format.Version == 2 // has each directory before its shelf's blobs
	for r := 0; r < Ranges && !old; r++ {
		blobs = append(blobs, l.shelves[r].directory)
	}
	for _, blob := range blobs[2:] {
		index = reference(index, blob)
	}
	index = binary.AppendUvarint(index, uint64(len(l.chunks)))
	for _, c := range l.chunks {
		index, blobs = reference(binary.AppendUvarint(index, uint64(c.groups)), c.block), append(blobs, c.block)
	}
	for r, sh := range l.shelves {
		if old {
			index, blobs = reference(index, sh.directory), append(blobs, sh.directory)
		}
		if len(sh.directory) > 0 {
			index = binary.AppendUvarint(binary.AppendUvarint(index, uint64(l.shelfRows[r])), uint64(len(sh.blobs)))
			blobs = append(blobs, sh.blobs)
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
	f := &flag{service: s.name, gaveUp: slices.Clone(s.gaveUp), scale: s.scale, windows: map[int64]bool{}}
	if len(s.rows) == 0 {
		f.scale = hist.FineScale
	}
	for what, lost := range map[string]bool{GaveUpPrecision: f.scale < hist.FineScale, GaveUpServices: refused,
		GaveUpLargeTraces: s.marks&markSplit != 0, GaveUpShapes: s.marks&markFlat != 0,
		GaveUpCallerKeys: s.marks&markCallerKeys != 0, GaveUpCalleeKeys: s.marks&markCalleeKeys != 0,
		GaveUpCallers: s.marks&markCallers != 0, GaveUpTraits: s.marks&markTraits != 0, GaveUpJoins: unjoined(s.marks)} {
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
