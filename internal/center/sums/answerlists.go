package sums

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/prefetch"
	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span/hist"
)

// Answers is the lists of the callers that have come out of a model's span index, the earliest first. No key is in two.
// A new answer adds to the last list or starts another, so a few late children do not make the center write all of them again.
type Answers []*Ends

// OpenAnswers opens one such list.
func OpenAnswers(size int64, read ReadFunc) (*Ends, error) {
	if l, err := openList(size, read); l != nil || err != nil {
		return l, err
	}
	return openConverted(size, read, convertAnswers)
}

// Old reports whether a release up to 1672ed94 wrote the list. With can add to it only after Renew.
func (l *Ends) Old() bool { return l.convert != nil }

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
	return a.with(map[uint32][]model.Boundary{number: callers}, from, encodedPools)
}

// AnswersAgain returns one list with all that some answers brought, by their numbers. Their calls get the durations that With gave them.
func AnswersAgain(callers map[uint32][]model.Boundary, encodedPools []byte) ([]byte, error) {
	return Answers{}.with(callers, 0, encodedPools)
}

func (a Answers) with(answers map[uint32][]model.Boundary, from int, encodedPools []byte) ([]byte, error) {
	var open []*model.Boundary
	wanted := map[uint64]bool{}
	for _, callers := range answers {
		reopenBelow(callers, encodedPools)
		for i := range callers {
			if c := &callers[i]; c.Open || c.RootPoll { // see sideOf
				if wanted[poolOf(c.End)] = true; c.Open {
					open = append(open, c)
				}
			}
		}
	}
	ds, err := readPools(encodedPools, wanted)
	if err != nil {
		return nil, err
	}
	w, used, kept, assigned := new(listWriter), usedPools{}, usedPools{}, map[assignedCall]uint16{}
	for i, l := range a {
		err := cmp.Or(used.read(l), l.noteAssigned(open, assigned))
		if err == nil && i >= from {
			err = cmp.Or(kept.read(l), w.copy(l))
		}
		if err != nil {
			return nil, err
		}
	}
	own := pools{}
	for i := range open {
		if id := poolOf(open[i].End); own[id] == nil && ds.get(id) != nil {
			own[id] = ds[id]
			own[id].resume(used[id])
		}
	}
	for _, number := range slices.Sorted(maps.Keys(answers)) {
		w.keyed = slices.Grow(w.keyed, len(answers[number]))
		new(graph).addEnds(w, byKey(answers[number]), ds, assigned, number)
	}
	for id, d := range own {
		kept[id] = d.use()
	}
	w.used = kept.encode()
	return w.finish(), nil
}

// byKey yields some spans in order of key, and those of one key in their own order. They are too large to move.
func byKey(all []model.Boundary) iter.Seq[model.Boundary] {
	order := make([][2]uint64, len(all))
	for i := range all {
		order[i] = [2]uint64{uint64(all[i].Key), uint64(i)}
	}
	slices.SortFunc(order, func(a, b [2]uint64) int { return cmp.Or(cmp.Compare(a[0], b[0]), int(a[1])-int(b[1])) })
	return func(yield func(model.Boundary) bool) {
		for i := 0; i < len(order) && yield(all[order[i][1]]); i++ {
			const ahead = 8
			prefetch.At(all, int(order[min(i+ahead, len(order)-1)][1]))
		}
	}
}

// reopenBelow makes open calls of the Loose anchors that are such, if the model's pools are of version 1. Its sums then have no model.Below by which to withdraw them.
func reopenBelow(callers []model.Boundary, encodedPools []byte) {
	if len(encodedPools) == 0 || codec.VersionOf(encodedPools) > 1 {
		return
	}
	for i := range callers {
		if c := &callers[i]; c.OpenBelow > 0 {
			c.Open, c.Place = true, c.OpenBelow-1
		}
	}
}

// Renew returns an Old list as one that With can add to, given the callers of all its anchors. Those only tell which pools
// it has assigned from. Its ends stay as they are, since steps have counted them, and the rules of package call may have changed.
func (l *Ends) Renew(callers []model.Boundary, encodedPools []byte) (*Ends, error) {
	type named struct {
		stitch.Key
		model.Role
		group uint64
	}
	keys, poolsOf := make([]stitch.Key, len(callers)), map[named]uint64{}
	for i, c := range callers {
		keys[i] = c.Key
		for _, name := range [...]named{{c.Key, c.Role, c.Group}, {c.Key, c.Role, 0}} { // other rules may have given it another group
			poolsOf[name] = poolOf(c.End)
		}
	}
	w, used, seen := new(listWriter), pools{}, map[assignedCall]bool{}
	ds, poolsErr := readPools(encodedPools, nil)
	ends, err := l.withKeys(keys)
	if err = cmp.Or(poolsErr, err, w.copy(l)); err != nil {
		return nil, err
	}
	for _, e := range ends {
		id := cmp.Or(poolsOf[named{e.key, e.Role, e.group}], poolsOf[named{e.key, e.Role, 0}])
		if call := (assignedCall{e.group, e.Place}); e.Open && !seen[call] && ds.get(id) != nil {
			seen[call], used[id] = true, ds[id]
			ds[id].assign(&model.Boundary{Bucket: e.bucket, Timed: true})
		}
	}
	uses := usedPools{}
	for id, d := range used {
		uses[id] = d.use()
	}
	w.used = uses.encode()
	b := w.finish()
	return openList(int64(len(b)), InMemory(b))
}

// usedPools says what some pools have given out, by poolOf. A list of answers has that for the pools of its own ends.
type usedPools map[uint64]use

func (used usedPools) encode() (b []byte) {
	for _, id := range slices.Sorted(maps.Keys(used)) {
		b = used[id].taken.Append(binary.AppendUvarint(binary.LittleEndian.AppendUint64(b, id), used[id].count))
	}
	return b
}

func (used usedPools) read(l *Ends) error {
	b, err := l.section(usedSection)
	in := codec.NewReader(b)
	for in.Len() > 0 && in.Err() == nil {
		id := in.Uint64()
		used[id] = use{in.Uvarint(), hist.Read(in, nil)}
	}
	return cmp.Or(err, in.Err())
}

// noteAssigned adds the durations of the list's open calls that some others may be part of too.
func (l *Ends) noteAssigned(open []*model.Boundary, assigned map[assignedCall]uint16) error {
	groups := new(groupSet)
	for i := range open {
		groups.add(groupHash(open[i].Group))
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
