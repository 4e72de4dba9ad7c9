package ring

import (
	"context"

	"tracefold/internal/span"
	"tracefold/internal/span/search"
)

// Sift returns for each of some traces the sets of a program that it seems to have a span in, among the requests that arrived in a time.
// It joins the index of traces with that of terms, and reads no request. So it is far quicker than Find, but only a hint:
// a request may have the trace in one span and the terms in another, and what cannot be read in time is left out.
func (r *Ring) Sift(ctx context.Context, p *search.Program, traces []span.TraceID, from, to int64, pace Pace) []search.Sets {
	const filterBits = 18
	sets, places := make([]search.Sets, len(traces)), make(map[uint32]int, len(traces))
	var wanted [buckets]bool
	var filter [1 << filterBits / 64]uint64 // by a key's top bits. It spares nearly all look-ups in places.
	for i, id := range traces {
		key := keyOf(id)
		bit := uint32(key) >> (32 - filterBits)
		wanted[key>>56], places[uint32(key)] = true, i
		filter[bit/64] |= 1 << (bit % 64)
	}
	files, _ := r.current(ctx)
	for _, f := range files {
		if f.last < from || f.first > to || ctx.Err() != nil {
			continue
		}
		ofRecord := map[uint32]search.Sets{}
		for i := range p.Sets() {
			offsets, _ := f.candidates(r.fs, p, 1<<i) // a scan or a Find will say what cannot be read
			for _, offset := range offsets {
				ofRecord[uint32(offset)] |= 1 << i
			}
		}
		var entries []byte // they are read first, so that no turn at a core waits for the disk
		_ = f.eachBucket(r.fs, func(i int) bool { return wanted[i] && len(ofRecord) > 0 }, func(_ int, bucket []byte) { entries = append(entries, bucket...) })
		_ = pace(ctx, func() {
			for ; len(entries) >= entryBytes; entries = entries[entryBytes:] {
				entry := le.Uint64(entries)
				if bit := entry >> (64 - filterBits); filter[bit/64]&(1<<(bit%64)) == 0 {
					continue
				}
				if i, ok := places[uint32(entry>>32)]; ok {
					sets[i] |= ofRecord[uint32(entry)]
				}
			}
		})
	}
	return sets
}
