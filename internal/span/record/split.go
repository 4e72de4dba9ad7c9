package record

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/codec"
)

var sliceFormat = codec.Format{Name: "record slice", Magic: "TFRS", Version: 2}

// Range is some frames of one segment, sorted by partition. It is immutable.
type Range struct{ stretches []*stretch }

// stretch is consecutive frames of one generation and time of arrival. It becomes one block of a slice.
type stretch struct {
	Frames
	*definitions
	arrived         int64
	base            uint32
	earlier         Frames // the frames that last defined the repeated ones
	spans, profiles items
}

// definitions holds those of new entries, and of entries that an earlier segment had.
type definitions struct{ fresh, repeated []byte }

var stagedDefinitions = sync.Pool{New: func() any { return new(definitions) }}

func (d *definitions) recycle() {
	d.fresh, d.repeated = d.fresh[:0], d.repeated[:0]
	stagedDefinitions.Put(d)
}

// Split sorts consecutive frames of one segment. It does not keep their bytes.
func Split(frames iter.Seq2[[]byte, error]) (*Range, error) {
	r, err := gather(frames, AllPartitions())
	if err != nil {
		return nil, err
	}
	for _, stretch := range r.stretches {
		stretch.spans.sort()
		stretch.profiles.sort()
		staged := stretch.definitions
		stretch.definitions = &definitions{slices.Clone(staged.fresh), slices.Clone(staged.repeated)}
		staged.recycle()
	}
	return r, nil
}

// AppendSlice appends one decoder's slice of frames. It sorts nothing, so it is
// cheaper than Split where there are few decoders.
func AppendSlice(dst []byte, frames iter.Seq2[[]byte, error], parts PartitionSet, have Have) ([]byte, error) {
	r, err := gather(frames, parts)
	if err != nil {
		return dst, err
	}
	dst = r.Append(dst, parts, have)
	for _, stretch := range r.stretches {
		stretch.spans.release()
		stretch.profiles.release()
		stretch.recycle()
	}
	return dst, nil
}

// gather returns a range whose items, those of parts, are staged.
func gather(frames iter.Seq2[[]byte, error], parts PartitionSet) (*Range, error) {
	r := new(Range)
	for frame, err := range frames {
		if err == nil {
			err = r.add(frame, parts)
		}
		if err != nil {
			return nil, err
		}
	}
	return r, nil
}

// openFrame returns a frame's time of arrival, its profiles, and what follows them as today's version has it.
func openFrame(frame []byte) (arrived int64, profiles, plain []byte, err error) {
	in := codec.NewReader(frame)
	version := in.Byte()
	if (version < 1 || version > frameVersion) && in.Err() == nil {
		return 0, nil, nil, fmt.Errorf("%w: a frame has version %d and this build reads 1 to %d", codec.ErrVersion, version, frameVersion)
	}
	head := uint64(1)
	if version > 1 {
		head = in.Uvarint()
	}
	if arrived = int64(head>>1) * int64(time.Second); head&1 != 0 {
		profiles = in.Take(int(in.Uint32()))
	}
	if plain, err = in.Take(in.Len()), in.Err(); err == nil && version == 1 {
		plain, err = translate(plain)
	}
	return arrived, profiles, plain, err
}

func (r *Range) add(frame []byte, parts PartitionSet) error {
	arrived, profiles, plain, err := openFrame(frame)
	if err != nil {
		return err
	}
	in := codec.NewReader(plain)
	generation, base, number := in.Uint64(), frameNumber(in), frameNumber(in)
	spans := in.Take(int(in.Uint32()))
	defined := in.Take(in.Len())
	if in.Err() != nil {
		return in.Err()
	}
	var last *stretch
	if n := len(r.stretches); n > 0 {
		last = r.stretches[n-1]
	}
	if last == nil || last.Generation != generation || last.To != number || last.base != base || last.arrived != arrived {
		last = &stretch{Frames: Frames{generation, number, number}, arrived: arrived, base: base, earlier: Frames{generation, math.MaxUint32, 0}}
		last.definitions = stagedDefinitions.Get().(*definitions)
		r.stretches = append(r.stretches, last)
	}
	last.To++
	if err := last.addDefinitions(defined); err != nil || parts.Empty() {
		return err
	}
	if err := last.spans.add(spans, keyBytes, parts); err != nil || len(profiles) == 0 {
		return err
	}
	return last.profiles.add(profiles, 8, parts) // by service alone
}

func frameNumber(in *codec.Reader) uint32 { return uint32(in.Uvarint()) }

func (r *stretch) addDefinitions(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	return eachDefinition(data, entryKinds, func(d *definition) {
		if d.earlier == 0 {
			r.fresh = append(r.fresh, d.raw...)
			return
		}
		r.repeated = append(r.repeated, d.raw...)
		r.earlier.From = min(r.earlier.From, d.earlier)
		r.earlier.To = max(r.earlier.To, d.earlier+1)
	})
}

// Append appends the slice for a decoder that owns parts and holds have.
// Slices may be joined end to end. It is safe for concurrent use.
func (r *Range) Append(dst []byte, parts PartitionSet, have Have) []byte {
	for _, stretch := range r.stretches {
		dst = stretch.append(dst, parts, have)
	}
	return dst
}

func (r *stretch) append(dst []byte, parts PartitionSet, have Have) []byte {
	have = slices.DeleteFunc(slices.Clone(have), func(f Frames) bool { return f.Generation != r.Generation })
	dst = slices.Grow(dst, 256+len(r.fresh)+r.spans.size(parts)+r.profiles.size(parts))
	start := len(dst) + 4
	dst = append(dst, make([]byte, 4+codec.Overhead-4)...) // the block's length, then Wrap's magic and version
	body := len(dst)

	dst = binary.LittleEndian.AppendUint64(dst, r.Generation)
	dst = binary.AppendUvarint(dst, uint64(len(have)))
	for _, f := range append(have, Frames{From: r.base, To: r.From}, r.Frames) {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(f.From)), uint64(f.To))
	}
	dst = r.spans.append(binary.LittleEndian.AppendUint64(dst, uint64(r.arrived)), parts)
	dst = r.profiles.append(dst, parts)
	if !have.covers(r.Frames) {
		dst = r.appendDefinitions(dst, have)
	}

	dst = sliceFormat.Wrap(dst[:start], dst[body:]) // in place
	binary.LittleEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
	return dst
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
