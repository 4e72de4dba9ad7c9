package model

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/group"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// A model's structure is the rows and shapes of its trees, without their durations, times and values. That is all that it takes to tell
// what the span at a place means to the service graph, and it decodes many times faster than the trees. The center makes it while it adds up
// a model, and keeps it for as long as answers may come.

var structureFormat = codec.Format{Name: "model's structure", Magic: "TFMS", Version: 1}

// structureWriter makes the part of a structure for some groups.
type structureWriter struct {
	index, blobs []byte // the index has the first piece and the pieces of each group, and a reference to its blob
}

func (w *structureWriter) add(g *unpacked) {
	from := len(w.blobs)
	b := binary.AppendUvarint(append(binary.AppendVarint(w.blobs, g.Window), bit(g.Fragment)), uint64(len(g.Paths)))
	parent := int32(-1)
	for _, p := range g.Paths {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(p.Row)), uint64(uint32(p.Parent-parent))<<3|uint64(bit(p.Shift != 0))<<2|uint64(p.Status))
		if parent = p.Parent; p.Shift != 0 {
			b = binary.AppendVarint(b, p.Shift)
		}
	}
	b = binary.AppendUvarint(b, uint64(len(g.Shapes)))
	for _, s := range g.Shapes {
		b = appendRuns(binary.AppendUvarint(b, uint64(s.Path)), s.Children)
	}
	b = binary.AppendUvarint(b, uint64(len(g.Blocks)))
	for i := range g.Blocks {
		b = appendRuns(b, g.Blocks[i].Roots)
	}
	w.blobs, w.index = b, reference(binary.AppendUvarint(binary.AppendUvarint(w.index, uint64(g.first)), uint64(g.Pieces)), b[from:])
}

func appendRuns(b []byte, runs []group.Run) []byte {
	b = binary.AppendUvarint(b, uint64(len(runs)))
	for _, run := range runs {
		if b = binary.AppendUvarint(b, uint64(run.Shape)<<1|uint64(bit(run.Count != 1))); run.Count != 1 {
			b = binary.AppendUvarint(b, uint64(run.Count))
		}
	}
	return b
}

func joinStructure(parts []structureWriter) []byte {
	var index []byte
	all := make([][]byte, 2, 2+len(parts))
	for _, w := range parts {
		index, all = append(index, w.index...), append(all, w.blobs)
	}
	all[0], all[1] = header(structureFormat, index), index
	return slices.Concat(all...)
}

// structureReader decodes one group after another into the same memory.
type structureReader struct {
	group.Group
	outline group.Outline
	runs    reuse.Slab[group.Run]
}

func (r *structureReader) read(in *codec.Reader, pieces uint32, rows int) {
	r.runs.Reset()
	r.outline = group.Outline{Window: in.Varint(), Pieces: pieces, Fragment: in.Byte() == 1, Paths: reuse.Resize(r.outline.Paths, in.Count())}
	r.Outline = &r.outline
	parent := int32(-1)
	for i := range r.Paths {
		row, word := in.Uvarint(), in.Uvarint()
		parent += int32(word >> 3)
		if r.Paths[i] = (group.Path{Row: uint32(row), Parent: parent, Status: span.Status(word % 4)}); word&4 != 0 {
			r.Paths[i].Shift = in.Varint()
		}
		if row >= uint64(rows) {
			in.Fail("a structure of another model")
		}
	}
	r.Shapes = reuse.Resize(r.Shapes, in.Count())
	for i := range r.Shapes {
		s := group.Shape{Path: int32(in.Uvarint()), Size: 1}
		s.Children = r.readRuns(in)
		for _, run := range s.Children {
			s.Size += run.Count * r.Shapes[run.Shape].Size
		}
		r.Shapes[i] = s
	}
	r.Blocks = reuse.Zeroed(r.Blocks, in.Count())
	for i := range r.Blocks {
		r.Blocks[i].Roots = r.readRuns(in)
		for _, run := range r.Blocks[i].Roots {
			r.Blocks[i].Pieces += run.Count
		}
	}
}

func (r *structureReader) readRuns(in *codec.Reader) []group.Run {
	runs := r.runs.Take(in.Count())
	for i := range runs {
		word := in.Uvarint()
		if runs[i] = (group.Run{Shape: uint32(word >> 1), Count: 1}); word&1 == 1 {
			runs[i].Count = uint32(in.Uvarint())
		}
	}
	return runs
}

// CallersIn is Callers, but reads the model's Tally.Structure, which has that size, in place of its trees.
// It needs those only for the duration of a server span that may share its client's id.
func (m *Model) CallersIn(size int64, read func(offset, n int64) ([]byte, error), anchors []stitch.End) (_ []Boundary, err error) {
	structure := file{size, read}
	index, at, _, err := structure.index(structureFormat, 0)
	if err != nil {
		return nil, fmt.Errorf("open a model's structure: %w", err)
	}
	rows, err := m.graph()
	if err != nil {
		return nil, err
	}
	const perRead = 16 << 10 // the bytes that cost as much as one more read
	if int64(len(anchors))*perRead > size {
		b, err := read(0, size)
		if structure = inMemory(b); err != nil {
			return nil, err
		}
	}
	var ends Ends
	var r structureReader
	in, links := &cursor{codec.NewReader(index), at, size}, (&stitch.Links{Anchors: anchors}).ByPiece()
	for number := 0; in.Len() > 0 && in.Err() == nil && err == nil; number++ {
		first, pieces, blob := uint32(in.Uvarint()), uint32(in.Uvarint()), in.blob()
		own := links.Within(first, first+pieces)
		if len(own.Anchors) == 0 {
			continue
		}
		b, loadErr := structure.load(blob)
		encoded := codec.NewReader(b)
		if r.read(encoded, pieces, len(rows.rows)); loadErr != nil || encoded.Err() != nil {
			return nil, cmp.Or(loadErr, encoded.Err())
		}
		ends.addWith(rows, &unpacked{Group: Group{Group: &r.Group, Links: own}, first: first, windows: r.Windows(nil)}, rows.judge(&r.Group), func() *group.Group {
			whole, groupErr := m.Group(number)
			if err = cmp.Or(err, groupErr); groupErr != nil {
				return nil
			}
			return whole.Group
		})
	}
	ends.addFlat(anchors)
	return append(ends.Callers, ends.Callees...), cmp.Or(err, in.Err())
}
