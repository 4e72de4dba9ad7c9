package archive

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/pspan"
	"tracefold/internal/span/record"
)

// blockBytes of traces are compressed together, and read for any one of them.
const blockBytes = 256 << 10

var (
	directoryFormat = codec.Format{Name: "directory of real traces", Magic: "TFXD", Version: 1}
	indexFormat     = codec.Format{Name: "index of real traces", Magic: "TFXI", Version: 1}
)

// layout is what an entry says of its file: blocks, then the index, then the directory.
type layout struct {
	Index, Directory, Bytes int64       // offsets
	FirstEnd, LastEnd       int64       // of its spans
	Reasons                 exact.Kinds // of all its traces
	Chosen                  int         // how many are exemplars that its region chose
}

// regionPieces is what one region sent.
type regionPieces struct {
	region string
	pieces []exact.Piece
}

// directory tells which files to open. Every node holds all in memory.
type directory struct {
	traces   []uint32 // sorted hashes
	services []uint16
}

func traceHash(id span.TraceID) uint32 { return uint32(xxh3.Hash(id[:])) }
func serviceHash(name string) uint16   { return uint16(xxh3.HashString(name)) }

func (d *directory) mayHave(id span.TraceID) bool {
	_, ok := slices.BinarySearch(d.traces, traceHash(id))
	return ok
}

// index has what a search needs of every span of a file.
type index struct {
	ops  []operation
	rows []row
}

type operation struct{ service, name string }

// row is one region's part of a trace.
type row struct {
	trace         span.TraceID
	region        string
	kinds         exact.Kinds
	chosen        bool // this region made it an exemplar
	offset, bytes int64
	spans         []spanRow
}

type spanRow struct {
	op            uint32
	failed        bool
	end, duration int64
}

// encodeFile returns no bytes if there are no pieces.
func encodeFile(parts []regionPieces) (data []byte, l layout) {
	var ix index
	numbers := map[operation]uint32{}
	for _, part := range parts {
		exact.SortPieces(part.pieces)
		block, first, size := 0, len(ix.rows), 0
		for i, p := range part.pieces {
			if i == 0 || p.Trace != part.pieces[i-1].Trace {
				ix.rows = append(ix.rows, row{trace: p.Trace, region: part.region})
			}
			ix.add(p, numbers)
			size += len(p.OTLP)
			if next := i + 1; next == len(part.pieces) || size >= blockBytes && part.pieces[next].Trace != p.Trace {
				packed := exact.Pack(nil, part.pieces[block:next])
				for j := first; j < len(ix.rows); j++ {
					ix.rows[j].offset, ix.rows[j].bytes = int64(len(data)), int64(len(packed))
				}
				data = append(data, packed...)
				block = next
				first = len(ix.rows)
				size = 0
			}
		}
	}
	if len(data) == 0 {
		return nil, l
	}
	l = ix.summary()
	l.Index, data = int64(len(data)), indexFormat.Wrap(data, ix.encode())
	l.Directory, data = int64(len(data)), directoryFormat.Wrap(data, ix.encodeDirectory())
	l.Bytes = int64(len(data))
	return data, l
}

// add puts a piece into the last row.
func (ix *index) add(p exact.Piece, numbers map[operation]uint32) {
	r := &ix.rows[len(ix.rows)-1]
	r.kinds |= p.Kinds
	r.chosen = r.chosen || p.Kinds&exact.Exemplar != 0 && p.Marks&exact.Follows == 0
	td, _ := decode(p) // a reader notes it
	for service, s := range spansOf(Part{Traces: td}) {
		op := operation{service, record.OperationName(s.Name())}
		if _, ok := numbers[op]; !ok {
			numbers[op], ix.ops = uint32(len(ix.ops)), append(ix.ops, op)
		}
		end := int64(s.EndTimestamp())
		_, duration := pspan.Times(s)
		r.spans = append(r.spans, spanRow{numbers[op], pspan.Failed(s), end, duration})
	}
}

func (ix *index) summary() layout {
	l := layout{FirstEnd: math.MaxInt64, LastEnd: math.MinInt64}
	for _, r := range ix.rows {
		l.Reasons |= r.kinds
		if r.chosen {
			l.Chosen++
		}
		for _, s := range r.spans {
			l.FirstEnd = min(l.FirstEnd, s.end)
			l.LastEnd = max(l.LastEnd, s.end)
		}
	}
	return l
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

func (ix *index) encode() []byte {
	b := binary.AppendUvarint(nil, uint64(len(ix.ops)))
	for _, op := range ix.ops {
		b = codec.AppendBytes(codec.AppendBytes(b, op.service), op.name)
	}
	b = binary.AppendUvarint(b, uint64(len(ix.rows)))
	for _, r := range ix.rows {
		b = append(codec.AppendBytes(append(b, r.trace[:]...), r.region), byte(r.kinds), byte(bit(r.chosen)))
		for _, n := range []int64{r.offset, r.bytes, int64(len(r.spans))} {
			b = binary.AppendUvarint(b, uint64(n))
		}
		var end int64
		for _, s := range r.spans {
			b = binary.AppendUvarint(b, uint64(s.op)<<1|bit(s.failed))
			b = binary.AppendUvarint(binary.AppendVarint(b, s.end-end), uint64(s.duration))
			end = s.end
		}
	}
	return b
}

func decodeIndex(wrapped []byte) (*index, error) {
	body, err := indexFormat.Unwrap(wrapped)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(body)
	ix := &index{ops: make([]operation, in.Count())}
	for i := range ix.ops {
		ix.ops[i] = operation{in.Text(), in.Text()}
	}
	ix.rows = make([]row, in.Count())
	for i := range ix.rows {
		r := &ix.rows[i]
		copy(r.trace[:], in.Take(len(r.trace)))
		r.region, r.kinds, r.chosen = in.Text(), exact.Kinds(in.Byte()), in.Byte() != 0
		r.offset, r.bytes, r.spans = int64(in.Uvarint()), int64(in.Uvarint()), make([]spanRow, in.Count())
		var end int64
		for j := range r.spans {
			op := in.Uvarint()
			end += in.Varint()
			if op>>1 >= uint64(len(ix.ops)) {
				in.Fail("an operation that is not listed")
			}
			r.spans[j] = spanRow{uint32(op >> 1), op&1 != 0, end, int64(in.Uvarint())}
		}
	}
	return ix, in.Err()
}

func (ix *index) encodeDirectory() []byte {
	var d directory
	for _, r := range ix.rows {
		d.traces = append(d.traces, traceHash(r.trace))
	}
	for _, op := range ix.ops {
		d.services = append(d.services, serviceHash(op.service))
	}
	slices.Sort(d.traces)
	slices.Sort(d.services)
	b := binary.AppendUvarint(nil, uint64(len(d.traces)))
	for _, h := range d.traces {
		b = binary.LittleEndian.AppendUint32(b, h)
	}
	for _, h := range slices.Compact(d.services) {
		b = binary.LittleEndian.AppendUint16(b, h)
	}
	return b
}

func decodeDirectory(wrapped []byte) (*directory, error) {
	body, err := directoryFormat.Unwrap(wrapped)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(body)
	d := &directory{traces: make([]uint32, in.Count())}
	for i := range d.traces {
		d.traces[i] = in.Uint32()
	}
	d.services = make([]uint16, in.Len()/2)
	for i := range d.services {
		d.services[i] = uint16(in.Byte()) | uint16(in.Byte())<<8
	}
	return d, in.Err()
}
