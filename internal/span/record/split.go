package record

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"tracefold/internal/base/codec"
)

var sliceFormat = codec.Format{Name: "record slice", Magic: "TFRS", Version: 6}

// Range is some frames of one segment, sorted by partition. It is immutable.
type Range struct{ stretches []*stretch }

// stretch is consecutive frames of one generation and time of arrival. It becomes one block of a slice.
type stretch struct {
	Frames
	arrived         int64
	base            uint32
	bytes           int    // of its frames
	fresh, repeated []byte // the definitions of new entries, and of entries that an earlier segment had
	earlier         Frames // the frames that last defined the repeated ones
	items           [itemKinds]items
}

// stretchBytes ends a stretch, so that a block is still in the cache when it gets its checksum.
const stretchBytes = 1 << 20

// Split sorts consecutive frames of one segment. It does not keep their bytes.
func Split(frames iter.Seq2[[]byte, error]) (*Range, error) {
	r := new(Range)
	err := eachStretch(frames, nil,
		func(s *stretch, kind itemKind, data []byte) error { return s.items[kind].add(data, kind) },
		func(s *stretch) {
			for kind := range s.items {
				s.items[kind].sort()
			}
			r.stretches = append(r.stretches, s)
		})
	return r, err
}

// AppendSlice appends one decoder's slice of frames. It copies each item once, so it is
// cheaper than Split where there are few decoders.
func AppendSlice(dst []byte, frames iter.Seq2[[]byte, error], parts PartitionSet, have Have) ([]byte, error) {
	w := blockWriter{dst: dst}
	err := eachStretch(frames, have, func(_ *stretch, kind itemKind, data []byte) error {
		if parts.Empty() {
			return nil
		}
		w.section(kind)
		return eachItem(data, kind, func(partition int, item []byte) {
			if parts.Has(partition) {
				w.dst = append(w.dst, item...)
			}
		})
	}, func(s *stretch) { w.end(s, have) })
	if err != nil {
		return dst, err
	}
	return w.dst, nil
}

// eachStretch passes on the items of each frame, and each stretch once it has ended. It leaves out definitions that have makes needless.
func eachStretch(frames iter.Seq2[[]byte, error], have Have, onItems func(*stretch, itemKind, []byte) error, onEnd func(*stretch)) error {
	var s *stretch
	for frame, err := range frames {
		if err != nil {
			return err
		}
		arrived, items, plain, err := openFrame(frame)
		if err != nil {
			return err
		}
		in := codec.NewReader(plain)
		generation, base, number := in.Uint64(), frameNumber(in), frameNumber(in)
		items[ofSpans] = in.Take(int(in.Uint32()))
		if in.Err() != nil {
			return in.Err()
		}
		if s == nil || s.Generation != generation || s.To != number || s.base != base || s.arrived != arrived || s.bytes > stretchBytes {
			if s != nil {
				onEnd(s)
			}
			s = &stretch{Frames: Frames{generation, number, number}, arrived: arrived, base: base, earlier: Frames{generation, math.MaxUint32, 0}}
		}
		s.To, s.bytes = s.To+1, s.bytes+len(frame)
		err = s.addDefinitions(in.Take(in.Len()), have)
		for kind, data := range items {
			if err == nil && len(data) > 0 {
				err = onItems(s, itemKind(kind), data)
			}
		}
		if err != nil {
			return err
		}
	}
	if s != nil {
		onEnd(s)
	}
	return nil
}

// FrameArrived returns a frame's Batch.Arrived, in whole seconds.
func FrameArrived(frame []byte) int64 {
	arrived, _, _, _ := openFrame(frame) // 0 if its head is bad
	return arrived
}

// openFrame returns a frame's time of arrival, its profiles and its digest, and what follows them as today's version has it.
func openFrame(frame []byte) (arrived int64, items [itemKinds][]byte, plain []byte, err error) {
	in := codec.NewReader(frame)
	version := in.Byte()
	if (version < 1 || version > frameVersion) && in.Err() == nil {
		return 0, items, nil, fmt.Errorf("%w: a frame has version %d and this build reads 1 to %d", codec.ErrVersion, version, frameVersion)
	}
	head := uint64(hasProfiles)
	if version > 1 {
		head = in.Uvarint()
	}
	if version < 4 { // which had no digest
		head = head>>1<<arrivedShift | head&hasProfiles
	}
	if arrived = int64(head>>arrivedShift) * int64(time.Second); head&hasDigest != 0 {
		items[ofDigests] = in.Take(digestItemBytes)
	}
	if head&hasProfiles != 0 {
		items[ofProfiles] = in.Take(int(in.Uint32()))
	}
	if plain, err = in.Take(in.Len()), in.Err(); err == nil && version == 1 {
		plain, err = translate(plain)
	}
	return arrived, items, plain, err
}

func frameNumber(in *codec.Reader) uint32 { return uint32(in.Uvarint()) }

func (r *stretch) addDefinitions(data []byte, have Have) error {
	return eachDefinition(data, entryKinds, func(d *definition) {
		if d.earlier == 0 {
			r.fresh = append(r.fresh, d.raw...)
		} else if !have.covers(Frames{r.Generation, d.earlier, d.earlier + 1}) {
			r.repeated = append(r.repeated, d.raw...)
			r.earlier.From, r.earlier.To = min(r.earlier.From, d.earlier), max(r.earlier.To, d.earlier+1)
		}
	})
}

// Append appends the slice for a decoder that owns parts and holds have.
// Slices may be joined end to end. It is safe for concurrent use.
func (r *Range) Append(dst []byte, parts PartitionSet, have Have) []byte {
	sizes, all := make([][itemKinds]int, len(r.stretches)), 0
	for i, s := range r.stretches {
		for kind := range itemKinds {
			sizes[i][kind] = s.items[kind].size(parts)
			all += sizes[i][kind]
		}
		if all += 256 + len(s.fresh); !have.covers(s.earlier) {
			all += len(s.repeated)
		}
	}
	w := blockWriter{dst: slices.Grow(dst, all)}
	for i, s := range r.stretches {
		for kind := range itemKinds {
			if sizes[i][kind] > 0 {
				w.section(kind)
				w.dst = s.items[kind].append(w.dst, parts)
			}
		}
		w.end(s, have)
	}
	return w.dst
}

// blockWriter writes the blocks of a slice. Their items come first, so that those can be appended as frames are read.
type blockWriter struct {
	dst          []byte
	block, items int // where the present block and its present section start, after their lengths; or 0
	kind         itemKind
}

// section is called before items of a kind are appended to dst. With itemKinds it ends the sections.
func (w *blockWriter) section(kind itemKind) {
	switch {
	case w.block == 0:
		w.block = len(w.dst) + 4
		w.dst = append(w.dst, make([]byte, codec.Overhead)...) // the length, then Wrap's magic and version
	case kind == w.kind:
		return
	default:
		binary.LittleEndian.PutUint32(w.dst[w.items-4:], uint32(len(w.dst)-w.items))
	}
	if w.dst, w.kind = append(w.dst, byte(kind)), kind; kind != itemKinds {
		w.dst = append(w.dst, 0, 0, 0, 0)
		w.items = len(w.dst)
	}
}

// end ends the block of a stretch.
func (w *blockWriter) end(s *stretch, have Have) {
	w.section(itemKinds)
	have = slices.DeleteFunc(slices.Clone(have), func(f Frames) bool { return f.Generation != s.Generation })
	dst := binary.AppendUvarint(binary.LittleEndian.AppendUint64(w.dst, s.Generation), uint64(len(have)))
	for _, f := range append(have, Frames{From: s.base, To: s.From}, s.Frames) {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(f.From)), uint64(f.To))
	}
	if dst = binary.LittleEndian.AppendUint64(dst, uint64(s.arrived)); !have.covers(s.Frames) {
		dst = s.appendDefinitions(dst, have)
	}
	dst = sliceFormat.Wrap(dst[:w.block], dst[w.block+codec.Overhead-4:]) // in place
	binary.LittleEndian.PutUint32(dst[w.block-4:], uint32(len(dst)-w.block))
	w.dst, w.block = dst, 0
}

func (r *stretch) appendDefinitions(dst []byte, have Have) []byte {
	if !have.covers(r.earlier) {
		_ = eachDefinition(r.repeated, entryKinds, func(d *definition) { // checked when it was added
			if !have.covers(Frames{r.Generation, d.earlier, d.earlier + 1}) {
				dst = append(dst, d.raw...)
			}
		})
	}
	return append(dst, r.fresh...) // last, since a new shape may have entries that are repeated
}

// AppendDefinitions appends a slice of only the definitions in frames. A decoder
// that starts in the middle of a segment needs that of the frames before.
func AppendDefinitions(dst []byte, frames iter.Seq2[[]byte, error], have Have) ([]byte, error) {
	return AppendSlice(dst, frames, PartitionSet{}, have)
}
