package stacks

import (
	"math"
	"math/bits"
	"slices"
)

// One tree gives both time and samples only while its samples are of one length. So a sum takes
// whole those that are as long as its first, and any others as a tree of time and a tree of samples.

// sampleLength is the total of the first series of a sum that had any.
type sampleLength total

// takes reports whether a series of both parts, with some total, may be added to the sum.
func (l *sampleLength) takes(t total) bool {
	if *l == (sampleLength{}) {
		*l = sampleLength(t)
	}
	a, b := float64(t.nanos)*float64(l.samples), float64(l.nanos)*float64(t.samples)
	return math.Abs(a-b) <= functionGate/2*b
}

// samplesIn returns the samples that so much of a series' time stands for.
func (s *Series) samplesIn(nanos uint64) uint64 {
	if nanos >= s.Nanos {
		return s.Samples
	}
	hi, lo := bits.Mul64(nanos, s.Samples)
	samples, _ := bits.Div64(hi, lo, s.Nanos)
	return samples
}

// apart returns a series of both parts as one of its time and, if it has any, one of its samples.
func (s *Series) apart() []*Series {
	time, samples := *s, *s
	if time.Part, time.Samples = TimeOnly, 0; s.Samples == 0 {
		return []*Series{&time}
	}
	samples.Part, samples.Profiles, samples.Nanos, samples.slack = SamplesOnly, 0, s.Samples, 0
	samples.nodes, samples.folded = slices.Clone(s.nodes), slices.Clone(s.folded)
	var before total
	next := func(nanos uint64) uint64 {
		given := before.samples
		before = total{before.nanos + nanos, s.samplesIn(before.nanos + nanos)}
		return before.samples - given
	}
	for i, n := range s.nodes {
		samples.nodes[i].self, samples.nodes[i].pruned = next(n.self), next(n.pruned)
	}
	for fn, f := range s.folded {
		samples.folded[fn] = times{s.samplesIn(f.self), s.samplesIn(f.total)}
	}
	return []*Series{&time, &samples}
}

// putApart is put for a draft whose samples are not as long as those of its accumulator.
func (t *Table) putApart(s *service, key Key, draft []byte) {
	b := newBuilder()
	defer b.release()
	mustDecode(b.addDraft(draft))
	for _, part := range b.unsorted(&Series{Key: key}).apart() {
		draft, _ = appendDraftOf(nil, part)
		t.put(s, part.Key, part.Nanos, draft)
	}
}
