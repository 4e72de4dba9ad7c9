package sums

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
)

// Answers is the lists of the callers that have come out of a model's span index, the earliest first. No key is in two.
// A new answer adds to the last list or starts another, so a few late children do not make the center write all of them again.
type Answers []*Ends

// OpenAnswers opens one such list. It is old if a release up to 732badbd wrote it; see Ends.Renew.
func OpenAnswers(size int64, read ReadFunc) (_ *Ends, old bool, _ error) {
	l, err := openList(size, read)
	if l != nil {
		l.stored = true
	}
	if l != nil || err != nil {
		return l, false, err
	}
	b, err := read(0, size)
	if err == nil {
		l, err = readOldAnswers(b)
	}
	return l, true, err
}

// Lacks returns those of some anchors whose keys are in none of the lists.
func (a Answers) Lacks(anchors []stitch.End) ([]stitch.End, error) {
	numbers, err := a.numbers(anchors)
	return slices.DeleteFunc(slices.Clone(anchors), func(a stitch.End) bool { return numbers[a.Key] != 0 }), err
}

// numbers returns those of the answers that brought the keys of some anchors.
func (a Answers) numbers(anchors []stitch.End) (map[stitch.Key]uint32, error) {
	keys, numbers := make([]stitch.Key, len(anchors)), map[stitch.Key]uint32{}
	for i := range anchors {
		keys[i] = anchors[i].Key
	}
	for _, l := range a {
		ends, err := l.withKeys(keys)
		if err != nil {
			return nil, err
		}
		for _, e := range ends {
			numbers[e.key] = e.number
		}
	}
	return numbers, nil
}

// With returns a list of the callers that an answer has brought, together with all those of the lists from one on.
// encodedPools is the model's.
func (a Answers) With(callers []model.Boundary, number uint32, from int, encodedPools []byte) ([]byte, error) {
	ds, err := readPools(encodedPools)
	if err != nil {
		return nil, err
	}
	w, counts, kept, assigned := new(listWriter), assignedCounts{}, assignedCounts{}, map[assignedCall]uint16{}
	for i, l := range a {
		err := cmp.Or(counts.read(l), l.noteAssigned(callers, assigned))
		if err == nil && i >= from {
			err = cmp.Or(kept.read(l), w.copy(l))
		}
		if err != nil {
			return nil, err
		}
	}
	used := pools{}
	for i := range callers {
		if c := &callers[i]; c.Open {
			if id := poolOf(c.End); ds.get(id) != nil {
				used[id], ds[id].assigned = ds[id], max(ds[id].assigned, counts[id])
			}
		}
	}
	new(graph).addEnds(w, callers, ds, assigned, number)
	for id, d := range used {
		kept[id] = d.assigned
	}
	w.assigned = kept.encode()
	return w.finish(), nil
}

// Renew returns an old list as one that With can add to, given the callers of all its anchors. Those only tell which pools
// it has assigned from. Its ends stay as they are, since steps have counted them, and the rules of package call may have changed.
func (l *Ends) Renew(callers []model.Boundary, encodedPools []byte) (*Ends, error) {
	type named struct {
		stitch.Key
		model.Role
	}
	keys, poolsOf := make([]stitch.Key, len(callers)), map[named]uint64{}
	for i, c := range callers {
		keys[i], poolsOf[named{c.Key, c.Role}] = c.Key, poolOf(c.End)
	}
	w, counts, seen := new(listWriter), assignedCounts{}, map[assignedCall]bool{}
	ds, poolsErr := readPools(encodedPools)
	ends, err := l.withKeys(keys)
	if err = cmp.Or(poolsErr, err, w.copy(l)); err != nil {
		return nil, err
	}
	for _, e := range ends {
		if id, call := poolsOf[named{e.key, e.Role}], (assignedCall{e.group, e.Place}); e.Open && !seen[call] && ds.get(id) != nil {
			seen[call], counts[id] = true, max(counts[id], ds[id].assigned)+1
		}
	}
	w.assigned = counts.encode()
	b := w.finish()
	return openList(int64(len(b)), inMemory(b))
}

// assignedCounts says how many durations some pools have given out. A list of answers has that for the pools of its own ends.
type assignedCounts map[uint64]uint64

func (counts assignedCounts) encode() (b []byte) {
	for _, id := range slices.Sorted(maps.Keys(counts)) {
		b = binary.AppendUvarint(binary.LittleEndian.AppendUint64(b, id), counts[id])
	}
	return b
}

func (counts assignedCounts) read(l *Ends) error {
	b, err := l.section(assignedSection)
	in := codec.NewReader(b)
	for in.Len() > 0 && in.Err() == nil {
		id := in.Uint64()
		counts[id] = in.Uvarint()
	}
	return cmp.Or(err, in.Err())
}

// noteAssigned adds the durations of the list's open calls that some callers may be part of too.
func (l *Ends) noteAssigned(callers []model.Boundary, assigned map[assignedCall]uint16) error {
	groups := new(groupSet)
	for i := range callers {
		if callers[i].Open {
			groups.add(groupHash(callers[i].Group))
		}
	}
	if groups.len == 0 {
		return nil
	}
	places, err := l.inGroups(groups)
	if err != nil {
		return err
	}
	ends, err := l.ends(places)
	for i := 0; i < len(ends) && err == nil; i++ {
		if e := &ends[i]; e.Open {
			assigned[assignedCall{e.group, e.Place}] = e.bucket
		}
	}
	return err
}
