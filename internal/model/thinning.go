package model

import (
	"cmp"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/stitch"
)

// Lacking reports whether thinning has taken keys out of the span index.
func (r *SpanIndex) Lacking() bool { return r.thinned > stitch.Unthinned }

// LacksRoots reports whether any of those was of a root server that may have the id of a client elsewhere.
func (r *SpanIndex) LacksRoots() bool { return r.thinned == stitch.Thinnest }

// OwnAsk returns the ask for the parents of the fragments in the span index's model. From it, a region that cannot reach the center learns which keys it needs itself.
// It is empty in a file that an earlier release wrote, whose model needs no key that thinning takes.
func (r *SpanIndex) OwnAsk() (stitch.Ask, error) {
	b, err := r.load(r.ownAsk)
	return stitch.UnpackAsk(b), err
}

// Thin returns the span index's file without the keys that go at a step or before it, or nil if it has none of those.
// It keeps those that some asks mean, unless an earlier release wrote the file.
func (r *SpanIndex) Thin(step stitch.Thinning, asks ...stitch.Ask) ([]byte, error) {
	if !r.ByTrace() {
		return r.thinOld(step)
	}
	wanted, err := r.Answer(asks...)
	if err != nil {
		return nil, err
	}
	column, err := r.column()
	if err != nil {
		return nil, err
	}
	own, err := r.OwnAsk()
	if err != nil {
		return nil, err
	}
	var file spanIndexWriter
	var part slotKeys
	var packed []byte
	filter := stitch.FilterOf(wanted)
	err = r.eachEntry(column, r.allEntries(), func(piece uint32, keys *stitch.Keys) {
		took := keys.Thin(step, func(i int) bool {
			a, _ := keys.Anchor(piece, i)
			return filter.Has(uint64(a.Key)) && len(equalRun(wanted, func(e stitch.End) int { return cmp.Compare(e.Key, a.Key) })) > 0
		})
		if file.thinned = max(file.thinned, took); len(keys.Spans) > 0 {
			packed = keys.AppendWhole(packed[:0])
			part.add(piece, packed)
		}
	})
	if err != nil || file.thinned == stitch.Unthinned {
		return nil, err
	}
	var body Body
	file.thinned = max(file.thinned, r.thinned)
	file.add(codec.NewReader(part.finish(nil, &body)), 0, 0)
	return file.head(own).join([]Body{body}), nil
}

// ThinnestBytes estimates what is left of a span index of some size after all thinning, given the start of its file.
func ThinnestBytes(head []byte, size int64) int64 {
	r, err := OpenSpanIndex(size, inMemory(head).read)
	if err != nil {
		return size
	}
	return r.firm
}
