package model

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/stitch"
)

// A model's span index leads from each span's key to the span's place in the model. The region keeps it on disk, and
// looks up in it the parents that the center asks for. For each slot, the file has a column with each piece's trace, and
// then the pieces' stitch.Keys in pages. A search reads the columns, which are a fortieth of the file, and only the pages
// in which it finds a trace. Pieces stay in the model's order, so the commit waits for no sorting.

var spanIndexFormat = codec.Format{Name: "span index", Magic: "TFRK", Version: 4, Oldest: 1}

// spanIndexPageBytes is the size at which a page ends.
const spanIndexPageBytes = 32 << 10

// slotKeys is one slot's part of a SpanIndex, while that is written.
type slotKeys struct {
	traces, pages []byte
	index         []byte // for each page that is finished: its entries, how many pieces it moves on, and a reference
	piece         uint32 // of the last entry that has one
	firm          int    // about how many bytes no thinning frees

	// Of the last page.
	from            int
	entries, pieces uint64
	page            stitch.Page
}

// reset begins a slot that has about so many pieces, whose keys take so many bytes as they are packed. Pages take no more.
func (w *slotKeys) reset(pieces, packedBytes int) {
	*w = slotKeys{traces: make([]byte, 0, pieces*stitch.PrefixBytes), pages: make([]byte, 0, packedBytes), index: w.index[:0]}
}

// fitted returns b, or a copy if much of its memory is unused.
func fitted(b []byte) []byte {
	if cap(b)-len(b) > len(b)/8 {
		return bytes.Clone(b)
	}
	return b
}

// add adds the keys of a piece that is not before the last one, or of some spans that are counted flat.
func (w *slotKeys) add(piece uint32, k stitch.Packed) {
	if k.Empty() {
		return
	}
	w.firm += k.ThinnestBytes()
	step := (piece - w.piece) * uint32(bit(piece != stitch.Flat))
	w.traces, w.pages = append(w.traces, k[:stitch.PrefixBytes]...), w.page.Append(w.pages, step, k)
	if w.entries, w.pieces, w.piece = w.entries+1, w.pieces+uint64(step), w.piece+step; len(w.pages)-w.from >= spanIndexPageBytes {
		w.endPage()
	}
}

func (w *slotKeys) endPage() {
	if w.entries > 0 {
		w.index = reference(binary.AppendUvarint(binary.AppendUvarint(w.index, w.entries), w.pieces), w.pages[w.from:])
		w.from, w.entries, w.pieces, w.page = len(w.pages), 0, 0, stitch.Page{}
	}
}

// finish sets a body's parts, and appends to a report what spanIndexWriter.add reads.
func (w *slotKeys) finish(report []byte, b *Body) []byte {
	w.endPage()
	b.Parts[KeyPrefixesPart], b.Parts[KeyPagesPart] = fitted(w.traces), fitted(w.pages)
	report = binary.AppendUvarint(binary.AppendUvarint(report, uint64(len(w.traces))), uint64(len(w.pages)))
	report = codec.AppendBytes(binary.AppendUvarint(report, uint64(w.firm)), append(reference(nil, w.traces), w.index...))
	w.traces, w.pages = nil, nil // they are the body's now
	return report
}

// spanIndexWriter makes the head of a SpanIndex from the slots' reports.
type spanIndexWriter struct {
	Head
	index   []byte
	firm    uint64
	thinned stitch.Thinning // see SpanIndex
}

// add reads the report of a slot whose pieces are numbered from first.
func (w *spanIndexWriter) add(r *codec.Reader, slot int, first uint32) {
	traceBytes, pageBytes := int64(r.Uvarint()), int64(r.Uvarint())
	w.firm += r.Uvarint()
	if index := r.Bytes(); traceBytes > 0 {
		w.Head.add(slot, KeyPrefixesPart, traceBytes)
		w.Head.add(slot, KeyPagesPart, pageBytes)
		w.index = append(binary.AppendUvarint(w.index, uint64(first)), index...)
	}
}

// head takes the SpanIndex.OwnAsk.
func (w *spanIndexWriter) head(ask stitch.Ask) Head {
	if w.index != nil || w.thinned > 0 || len(ask.Steps) > 0 {
		var packed []byte
		index := append(put(append(binary.AppendUvarint(nil, w.firm), byte(w.thinned)), &packed, ask.Pack()), w.index...)
		w.Bytes = slices.Concat(header(spanIndexFormat, index), index, packed)
	}
	return w.Head
}

// SpanIndex is an open span index. It holds only the places of its pages.
type SpanIndex struct {
	file
	ownAsk  blob
	columns []blob
	pages   []keyPage
	entries int             // in all columns
	version byte            // for those before 4, see oldspanindex.go
	firm    int64           // about how many bytes no thinning frees
	thinned stitch.Thinning // the last step that has taken keys out
}

type keyPage struct {
	blob
	from, to   int // its entries
	firstPiece uint32
}

// OpenSpanIndex reads the index of a file of that size.
func OpenSpanIndex(size int64, read func(offset, n int64) ([]byte, error)) (*SpanIndex, error) {
	r := &SpanIndex{file: file{size, read}}
	index, at, version, err := r.index(spanIndexFormat, 0)
	if err != nil {
		return nil, fmt.Errorf("open a span index: %w", err)
	}
	in := &cursor{codec.NewReader(index), at, size}
	if r.version = version; !r.ByTrace() {
		r.readOldIndex(in)
		return r, in.Err()
	}
	r.firm, r.thinned, r.ownAsk = int64(min(in.Uvarint(), uint64(size))), stitch.Thinning(in.Byte()), in.blob()
	r.firm = min(int64(headerBytes)+r.ownAsk.size+r.firm, size)
	for in.Len() > 0 && in.Err() == nil {
		piece, column := uint32(in.Uvarint()), in.blob()
		r.columns = append(r.columns, column)
		for end := r.entries + int(column.size/stitch.PrefixBytes); r.entries < end && in.Err() == nil; {
			entries, pieces := int(min(in.Uvarint(), uint64(end-r.entries))), uint32(in.Uvarint())
			r.pages = append(r.pages, keyPage{in.blob(), r.entries, r.entries + entries, piece})
			r.entries, piece = r.entries+entries, piece+pieces
		}
	}
	return r, in.Err()
}

// ByTrace reports whether the span index takes asks by trace. One that a release up to 1672ed94 stored takes only those by key.
func (r *SpanIndex) ByTrace() bool { return r.version >= 4 }

// Answer returns the anchors that any of the asks may mean, in order of key.
func (r *SpanIndex) Answer(asks ...stitch.Ask) (anchors []stitch.End, err error) {
	var byTrace, byKey []stitch.Ask
	for _, ask := range asks {
		if ask.ByTrace {
			byTrace = append(byTrace, ask)
		} else if len(ask.Steps) > 0 {
			byKey = append(byKey, ask)
		}
	}
	found := func(a stitch.End) { anchors = append(anchors, a) }
	switch {
	case !r.ByTrace() && byTrace != nil:
		err = fmt.Errorf("a span index of version %d takes no ask by trace", r.version)
	case !r.ByTrace():
		err = r.searchOld(byKey, found)
	case byKey != nil:
		err = r.scan(byKey, found)
	}
	if err == nil && byTrace != nil {
		err = r.search(byTrace, found)
	}
	if err != nil {
		return nil, err
	}
	stitch.SortByKey(anchors)
	return slices.Compact(anchors), nil
}

// column reads the columns of all slots.
func (r *SpanIndex) column() ([]byte, error) {
	all := make([]byte, 0, min(int64(r.entries)*stitch.PrefixBytes, r.size))
	for _, at := range r.columns {
		b, err := r.load(at)
		if err != nil {
			return nil, err
		}
		all = append(all, b...)
	}
	if len(all) != r.entries*stitch.PrefixBytes {
		return nil, corrupt("a span index whose pages do not match its columns")
	}
	return all, nil
}

// eachPage calls fn with each page that has some of the entries, which are in order, and with those. It reads neighbouring pages together.
func (r *SpanIndex) eachPage(entries []int, fn func(p keyPage, in *codec.Reader, entries []int)) error {
	const mostBytes = 2 << 20 // in one read
	wanted := slices.DeleteFunc(slices.Clone(r.pages), func(p keyPage) bool {
		i, _ := slices.BinarySearch(entries, p.from)
		return i == len(entries) || entries[i] >= p.to
	})
	for len(wanted) > 0 {
		n, start, end := 0, wanted[0].offset, wanted[0].offset
		for ; n < len(wanted) && wanted[n].offset == end && end-start < mostBytes; n++ {
			end += wanted[n].size
		}
		data, err := r.read(start, end-start)
		if err != nil {
			return fmt.Errorf("read a span index: %w", err)
		}
		for _, p := range wanted[:n] {
			page, err := inMemory(data).load(blob{p.offset - start, p.size, p.checksum})
			if err != nil {
				return err
			}
			own, _ := slices.BinarySearch(entries, p.to)
			in := codec.NewReader(page)
			if fn(p, in, entries[:own]); in.Err() != nil {
				return in.Err()
			}
			entries = entries[own:]
		}
		wanted = wanted[n:]
	}
	return nil
}

// eachEntry calls fn with the keys of some entries, which are in order, and with the number of their piece.
func (r *SpanIndex) eachEntry(column []byte, entries []int, fn func(piece uint32, keys *stitch.Keys)) error {
	var keys stitch.Keys
	return r.eachPage(entries, func(p keyPage, in *codec.Reader, entries []int) {
		var page stitch.Page
		for at, piece := p.from, p.firstPiece; len(entries) > 0 && in.Err() == nil; at++ {
			step, packed := page.Next(in)
			if piece += step; at == entries[0] && in.Err() == nil {
				keys.Read(codec.NewReader(packed), stitch.TracePrefix(stitch.PrefixAt(column, at)))
				fn(piece, &keys)
				entries = entries[1:]
			}
		}
	})
}

// eachAnchor calls fn with the anchors of some entries, which are in order.
func (r *SpanIndex) eachAnchor(column []byte, entries []int, fn func(stitch.TracePrefix, stitch.End)) error {
	return r.eachEntry(column, entries, func(piece uint32, keys *stitch.Keys) {
		for i := range keys.Spans {
			if a, named := keys.Anchor(piece, i); named {
				fn(keys.Trace, a)
			}
		}
	})
}

func (r *SpanIndex) allEntries() []int {
	entries := make([]int, r.entries)
	for i := range entries {
		entries[i] = i
	}
	return entries
}

// search finds the anchors that some asks by trace mean.
func (r *SpanIndex) search(asks []stitch.Ask, found func(stitch.End)) error {
	column, err := r.column()
	if err != nil {
		return err
	}
	entries, wanted, err := stitch.Match(column, asks)
	if err != nil {
		return err
	}
	var last stitch.TracePrefix
	var ofTrace []uint64
	return r.eachAnchor(column, entries, func(trace stitch.TracePrefix, a stitch.End) {
		if trace != last || ofTrace == nil {
			from, _ := slices.BinarySearch(wanted, trace.Asked(0))
			to, has := slices.BinarySearch(wanted, trace.Asked(1<<stitch.KeyBits-1))
			last, ofTrace = trace, wanted[from:to+int(bit(has))]
		}
		if _, ok := slices.BinarySearch(ofTrace, trace.Asked(a.Key)); ok {
			found(a)
		}
	})
}

// scan finds the anchors that some asks by key mean. It reads the whole file, which only the models of earlier releases call for.
func (r *SpanIndex) scan(asks []stitch.Ask, found func(stitch.End)) error {
	column, err := r.column()
	if err != nil {
		return err
	}
	asked, err := stitch.KeyFilterOf(asks)
	if err != nil {
		return err
	}
	var likely []stitch.End
	var prefixes []byte
	err = r.eachAnchor(column, r.allEntries(), func(_ stitch.TracePrefix, a stitch.End) {
		if asked.Passes(a.Key.Prefix()) {
			likely, prefixes = append(likely, a), stitch.AppendPrefix(prefixes, a.Key.Prefix())
		}
	})
	if err != nil {
		return err
	}
	hits, _, err := stitch.Match(prefixes, asks)
	for _, i := range hits {
		found(likely[i])
	}
	return err
}

// links decodes all of the model's.
func (m *Model) links() (*stitch.Links, error) {
	b, err := m.load(m.linkBlob)
	if b == nil {
		return new(stitch.Links), err
	}
	return stitch.Decode(b, m.old, nil)
}

// Ask returns the ask for the parents of the model's fragments, and for the servers that may share the ids of its tops.
func (m *Model) Ask() (stitch.Ask, error) {
	links, err := m.links()
	if err != nil {
		return stitch.Ask{}, err
	}
	seekers := slices.DeleteFunc(links.Anchors, func(a stitch.End) bool { return !a.Seeks() })
	return stitch.AskFor(append(seekers, orphansOf(links)...), true), nil
}

// orphansOf returns an end for each parent that some links lack.
func orphansOf(links *stitch.Links) []stitch.End {
	ends := slices.Clone(links.Fragments)
	for _, u := range links.Unplaced {
		ends = append(ends, stitch.End{Key: u.Key, Check: u.Check})
	}
	return ends
}

// Exchange does in one process what a region and the center do with a span index's file and some
// asks. It returns the answered anchors, and the bytes that they would take on the link.
func Exchange(spanIndex []byte, asks ...stitch.Ask) (_ *Answered, size int, _ error) {
	if spanIndex == nil {
		return nil, 0, nil
	}
	r, err := OpenSpanIndex(int64(len(spanIndex)), inMemory(spanIndex).read)
	if err != nil {
		return nil, 0, err
	}
	anchors, err := r.Answer(asks...)
	if err != nil || len(anchors) == 0 {
		return nil, 0, err
	}
	a, err := ReadAnswered(EncodeAnswered(anchors, nil))
	return a, len((&stitch.Links{Anchors: anchors}).Encode(nil)), err
}
