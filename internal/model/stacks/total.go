package stacks

import (
	"math"
	"math/bits"
)

// Full is where a sum of nanoseconds or samples stops. A total that reads Full may have been more.
const Full = math.MaxUint64

// Plus returns a plus b, or Full if that is less.
func Plus(a, b uint64) uint64 {
	sum, carry := bits.Add64(a, b, 0)
	return sum | -carry
}

// total is the time and samples of some series.
type total struct{ nanos, samples uint64 }

// take adds as much as there is room for, and returns that.
func (t *total) take(more total) total {
	more = total{min(more.nanos, Full-t.nanos), min(more.samples, Full-t.samples)}
	t.nanos, t.samples = t.nanos+more.nanos, t.samples+more.samples
	return more
}

// holds reports whether there is room for all of more.
func (t total) holds(more total) bool { return t.take(more) == more }

// admit counts a draft in its window's total. If that cannot hold it, the draft loses its stacks
// and what there is no room for, and goes under OtherVersions, which flags the service.
func (s *service) admit(key Key, nanos uint64, draft []byte) (Key, uint64, []byte) {
	series, err := totalsOf(draft)
	mustDecode(err)
	window := key.unversioned()
	window.Part = key.Part & SamplesOnly
	sum, whole := s.totals[window], total{nanos, series.Samples}
	taken := sum.take(whole)
	if s.totals[window] = sum; taken != whole {
		key.Version = OtherVersions
		draft, _ = appendDraftOf(nil, stackless(series.Profiles, taken))
	}
	return key, taken.nanos, draft
}

// stackless returns a series all of whose time is pruned.
func stackless(profiles uint64, t total) *Series {
	return &Series{Profiles: profiles, Samples: t.samples, Nanos: t.nanos, tree: tree{nodes: []node{{pruned: t.nanos}}, slack: t.nanos}}
}
