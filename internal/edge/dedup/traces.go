package dedup

import "math/bits"

// traceFilter is a Bloom filter of the traces of one run. Each trace sets two bits in each word of one bucket.
// It takes two bytes a trace, and is wrong about one absent trace in 750.
type traceFilter struct {
	buckets []bucket
	matches bool // the trace that its file was last asked about
}

type bucket [4]uint64

func newTraceFilter(traces *table[stretch]) *traceFilter {
	f := &traceFilter{buckets: make([]bucket, traces.n/16+1)}
	for _, e := range traces.slots {
		if e.key != 0 {
			b, x := f.place(e.key)
			b[0], b[1], b[2], b[3] = b[0]|twoBits(x), b[1]|twoBits(x>>12), b[2]|twoBits(x>>24), b[3]|twoBits(x>>36)
		}
	}
	return f
}

func fold(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

func (f *traceFilter) bucketOf(trace uint64) int {
	at, _ := bits.Mul64(fold(trace, 0x9e3779b97f4a7c15), uint64(len(f.buckets)))
	return int(at)
}

// place returns a trace's bucket, and twelve bits for each word of that.
func (f *traceFilter) place(trace uint64) (*bucket, uint64) {
	return &f.buckets[f.bucketOf(trace)], fold(fold(trace, 0x9e3779b97f4a7c15), 0xd6e8feb86659fd93)
}

func twoBits(x uint64) uint64 { return 1<<(x&63) | 1<<(x>>6&63) }

func (f *traceFilter) mayHave(trace uint64) bool {
	b, x := f.place(trace)
	return twoBits(x)&^b[0]|twoBits(x>>12)&^b[1]|twoBits(x>>24)&^b[2]|twoBits(x>>36)&^b[3] == 0
}

// traceFilters has one filter for each run of a file that this Index made. Fresh spans end in the same ticks as those of
// the latest runs, but nearly all of them are of other traces. Without filters, a file may have any trace.
type traceFilters struct {
	runs    []*traceFilter
	asked   uint64 // the last trace that they were asked about
	matches bool   // and whether any may have it
}

// mayHave goes by a trace's hash, which is not zero.
func (fs *traceFilters) mayHave(trace uint64) bool {
	if fs.asked != trace {
		fs.asked, fs.matches = trace, fs.runs == nil
		for _, f := range fs.runs {
			f.matches = f.mayHave(trace)
			fs.matches = fs.matches || f.matches
		}
	}
	return fs.matches
}

// rulesOut reports whether a run lacks the trace that mayHave was last asked about.
func (fs *traceFilters) rulesOut(r run) bool { return fs.runs != nil && !fs.runs[r.number].matches }

func (fs *traceFilters) bytes() (n int64) {
	for _, f := range fs.runs {
		n += 32 * int64(len(f.buckets))
	}
	return n
}
