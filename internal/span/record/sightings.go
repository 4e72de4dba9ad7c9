package record

// The definition of an entry goes to every shard, which must keep it. An operation or a shape without a code is spelled out, for the one
// shard that has the span. So the more shards there are, the more often an entry must come to be worth a code. Most of a large
// region's come less than once a minute at any one writer. journal/many-small-edges.md has the figures.
const (
	// With up to fewReaders, an entry needs two sightings. With more, it needs one for each readersPerSighting, up to mostSightings.
	fewReaders, readersPerSighting, mostSightings = 24, 4, 1<<countBits - 1
	// If it needs over two, they must come within one period of so many seconds.
	sightingPeriod = 120

	countBits = 4
)

// sight notes that the entry with some hash has come, and reports whether it has come often enough for a code.
// Each place in seenShapes has a fingerprint of the last entry that came there, above the count of its sightings.
func (e *Encoder) sight(hash uint64) bool {
	needed, fingerprint := uint16(2), uint16(hash)
	if e.hasManyReaders() {
		needed = uint16(min(e.Readers.Load()/readersPerSighting, mostSightings))
		fingerprint += uint16((uint64(e.policy.now) + uint64(uint16(hash>>16))) / sightingPeriod) // each entry's periods begin at another time
	}
	seen := &e.seenShapes[hash>>46]
	if *seen&^mostSightings != fingerprint<<countBits {
		*seen = fingerprint << countBits
	}
	*seen += uint16(one(*seen&mostSightings < needed))
	return *seen&mostSightings >= needed
}

func (e *Encoder) hasManyReaders() bool { return e.Readers.Load() > fewReaders }
