package record

import (
	"errors"
	"fmt"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// ErrNeedDefinitions means that a slice follows frames whose definitions the
// decoder lacks. Nothing of it was decoded. Ask again with the decoder's Have,
// and with AppendDefinitions of the segment's earlier frames in front.
var ErrNeedDefinitions = errors.New("the slice uses definitions that this decoder lacks")

var errBadRecord = fmt.Errorf("%w: a run is cut short", codec.ErrCorrupt)

// Decoder reads the slices of one writer. It is not safe for concurrent use.
type Decoder struct {
	// OnDigest, if set, is given the digest of each request that is in the slice's partitions.
	OnDigest func(Digest)
	// Omit, if set, says which runs and profiles not to pass on.
	Omit func(partition int, l Label) bool

	runs  []Run
	have  Have
	dicts []*Dict // the one used last comes last
	idle  int     // slices since the one before it was used
	gaps  bool    // see NewGapDecoder

	arrived int64    // of the block that is being read
	former  []uint64 // of the profile
	route   uint64
	labels  uint8
}

// NewDecoder returns a decoder that holds no definitions.
func NewDecoder() *Decoder { return new(Decoder) }

// Have says which definitions need not be sent.
func (d *Decoder) Have() Have {
	const most = 32
	return slices.Clone(d.have[max(len(d.have)-most, 0):])
}

// Arrived is, during a call from Runs, the Batch.Arrived of what that call is given.
func (d *Decoder) Arrived() int64 { return d.arrived }

// Former is, during a call of a ProfileFunc, the Profile.Former of what that call is given.
func (d *Decoder) Former() []uint64 { return d.former }

// Route is the same for Profile.Route.
func (d *Decoder) Route() uint64 { return d.route }

// VersionLabels is the same for Profile.VersionLabels.
func (d *Decoder) VersionLabels() uint8 { return d.labels }

// block is one run of frames in a slice.
type block struct {
	Frames
	arrived     int64
	sections    [itemKinds][][]byte
	definitions []byte
}

// ProfileFunc takes one profile, whose body points into the slice.
type ProfileFunc func(identity uint64, end int64, body []byte)

// RunsFunc takes some runs, which are valid only during the call.
type RunsFunc func(dict *Dict, runs []Run)

// Runs passes on all spans and profiles of a slice.
func (d *Decoder) Runs(slice []byte, onRuns RunsFunc, onProfile ProfileFunc) error {
	blocks, err := readBlocks(slice, d.have, d.gaps)
	if err != nil {
		return err
	}
	d.idle++
	for _, b := range blocks {
		dict := d.dict(b.Generation)
		define := dict.define
		if d.gaps {
			define, b.sections[ofDigests] = dict.defineKnown, nil // a digest would say that all of its request is counted
		}
		if err := eachDefinition(b.definitions, entryKinds, define); err != nil {
			return err
		}
		d.have, d.arrived = d.have.with(b.Frames), b.arrived
		err := errors.Join(d.eachRun(b.sections[ofSpans], dict, onRuns), d.eachProfile(b.sections[ofProfiles], onProfile), d.eachDigest(b.sections[ofDigests]))
		if err != nil {
			return err
		}
	}
	d.forgetOld()
	return nil
}

func (d *Decoder) eachRun(sections [][]byte, dict *Dict, onRuns RunsFunc) error {
	const most = 128 // at once, so that they stay in the cache
	defer func() { clear(d.runs[:cap(d.runs)]) }()
	d.runs = d.runs[:0]
	for _, data := range sections {
		for len(data) > 0 {
			records, rest := nextItem(data)
			if records == nil {
				return errBadItem
			}
			if len(records) < runPrefix || len(records) < runPrefix+columnBytes*int(records[runPrefix-1]) {
				return errBadRecord
			}
			if d.Omit != nil && d.Omit(partitionOf(data[:keyBytes]), RunLabel(span.TraceID(data), records)) || d.gaps && !dict.knowsRun(records) {
				data = rest
				continue
			}
			if d.runs, data = append(d.runs, Run{span.TraceID(data), int64(load(records)), records}), rest; len(d.runs) == most {
				onRuns(dict, d.runs)
				d.runs = d.runs[:0]
			}
		}
	}
	if len(d.runs) > 0 {
		onRuns(dict, d.runs)
	}
	return nil
}

func (d *Decoder) eachProfile(sections [][]byte, onProfile ProfileFunc) error {
	return eachBody(sections, func(key, body []byte) {
		d.route = load(key)
		for d.former, d.labels = nil, 0; len(body) >= formerIdentityBytes+8 && load(body) == formerIdentityMark; body = body[formerIdentityBytes:] {
			if marked := load(body[8:]); marked <= maxVersionLabels {
				d.labels = uint8(marked)
			} else {
				d.former = append(d.former, marked)
			}
		}
		identity, end := load(key[8:]), int64(load(body))
		if d.Omit == nil || !d.Omit(partitionOf(key[:8]), ProfileLabel(identity, end)) {
			onProfile(identity, end, body[8:])
		}
	})
}

// eachBody passes on the key and the body of each item.
func eachBody(sections [][]byte, fn func(key, body []byte)) error {
	for _, data := range sections {
		for len(data) > 0 {
			rec, rest := nextItem(data)
			if rec == nil {
				return errBadItem
			}
			fn(data[:keyBytes], rec)
			data = rest
		}
	}
	return nil
}

// readBlocks checks every block of a slice, and that each will find the
// definitions it counts on, unless there may be gaps.
func readBlocks(slice []byte, have Have, gaps bool) ([]block, error) {
	var blocks []block
	for outer := codec.NewReader(slice); outer.Len() > 0; {
		wrapped := outer.Take(int(outer.Uint32()))
		if outer.Err() != nil {
			return nil, outer.Err()
		}
		body, err := sliceFormat.Unwrap(wrapped)
		if err != nil {
			return nil, err
		}
		in := codec.NewReader(body)
		var b block
		for kind := itemKind(in.Byte()); kind < itemKinds && in.Err() == nil; kind = itemKind(in.Byte()) {
			b.sections[kind] = append(b.sections[kind], in.Take(int(in.Uint32())))
		}
		generation, covered := in.Uint64(), true
		frames := func() Frames { return Frames{generation, frameNumber(in), frameNumber(in)} }
		for range in.Count() + 1 {
			covered = have.covers(frames()) && covered
		}
		b.Frames, b.arrived, b.definitions = frames(), int64(in.Uint64()), in.Take(in.Len())
		if in.Err() != nil {
			return nil, in.Err()
		}
		if !covered && !gaps {
			return nil, ErrNeedDefinitions
		}
		blocks, have = append(blocks, b), have.with(b.Frames)
	}
	return blocks, nil
}

func (d *Decoder) dict(generation uint64) *Dict {
	i := slices.IndexFunc(d.dicts, func(dict *Dict) bool { return dict.generation == generation })
	if i < 0 {
		d.dicts = append(d.dicts, &Dict{generation: generation})
		d.idle = 0
	} else if dict := d.dicts[i]; i < len(d.dicts)-1 {
		d.dicts = append(slices.Delete(d.dicts, i, i+1), dict)
		d.idle = 0
	}
	return d.dicts[len(d.dicts)-1]
}

// forgetOld keeps the dictionary before the present one only for a while, for
// the tail of a segment that is closed late.
func (d *Decoder) forgetOld() {
	const idleSlices = 120
	for len(d.dicts) > 2 || len(d.dicts) == 2 && d.idle > idleSlices {
		old := d.dicts[0].generation
		d.dicts = slices.Delete(d.dicts, 0, 1)
		d.have = slices.DeleteFunc(d.have, func(f Frames) bool { return f.Generation == old })
	}
}
