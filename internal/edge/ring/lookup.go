package ring

import (
	"slices"

	"tracefold/internal/base/vfs"
	"tracefold/internal/span/record"
	"tracefold/internal/span/search"
)

// candidates returns the offsets of a file's records that may have a span in one of some sets, in order.
// Without a good index of terms, as in a file of an earlier release, those are all.
func (f *file) candidates(disk vfs.FS, p *search.Program, among search.Sets) (offsets []int64, _ error) {
	requests, err := f.summaries(disk, p, among)
	for _, s := range requests {
		offsets = append(offsets, s.offset)
	}
	return offsets, err
}

// summaries is candidates with the summary of each. One that the index lacks is made up, and differs from all others.
func (f *file) summaries(disk vfs.FS, p *search.Program, among search.Sets) (requests []summary, err error) {
	x := &f.terms
	use := func(index vfs.File, _ int64) error {
		l := lookup{termIndex: x, index: index, loaded: x.summaries}
		requests = l.requestsFor(p, p.Plan(among))
		return l.err
	}
	switch {
	case x.requests == 0:
	case x.last < p.From || x.first >= p.To:
		return nil, nil
	case x.bucketEnds == nil:
		err = use(nil, 0)
		return requests, err
	case withFile(disk, f.name(termsSuffix), use) == nil:
		return requests, nil
	}
	offsets, err := f.allRecords(disk)
	requests = nil
	for _, offset := range offsets {
		requests = append(requests, summary{offset: offset, first: f.first, last: offset})
	}
	return requests, err
}

// allRecords returns the offset of each record, by the index of traces.
func (f *file) allRecords(disk vfs.FS) (offsets []int64, err error) {
	seen := map[uint32]bool{}
	err = f.eachBucket(disk, func(int) bool { return true }, func(_ int, bucket []byte) {
		for ; len(bucket) >= entryBytes; bucket = bucket[entryBytes:] {
			if offset := le.Uint32(bucket); !seen[offset] {
				seen[offset], offsets = true, append(offsets, int64(offset))
			}
		}
	})
	slices.Sort(offsets)
	return offsets, err
}

// lookup applies a plan to the index of one file.
type lookup struct {
	*termIndex
	index  vfs.File // nil while it is in memory
	loaded []byte   // the summaries, once they were needed
	err    error
}

func (l *lookup) requestsFor(p *search.Program, plan search.Plan) (requests []summary) {
	for request, meets := range l.meeting(plan) {
		if !meets && !l.partial {
			continue
		}
		if s := l.summary(request); (meets || s.partial) && s.last >= p.From && s.first < p.To {
			requests = append(requests, s)
		}
	}
	return requests
}

func (l *lookup) summary(request int) summary {
	if l.loaded == nil && l.err == nil {
		l.loaded, l.err = readChecked(nil, l.index, l.headerBytes(), l.requests*summaryBytes)
	}
	if l.loaded == nil {
		return summary{}
	}
	return summaryAt(l.loaded, request)
}

// meeting reports for each request whether it meets a plan.
func (l *lookup) meeting(p search.Plan) []bool {
	meets := slices.Repeat([]bool{p.Op == search.PlanAll}, l.requests)
	switch p.Op {
	case search.PlanTerm:
		l.find(p, meets)
	case search.PlanLongest:
		for request := range meets {
			meets[request] = l.summary(request).longest >= p.Longest
		}
	default:
		undecided := p.Op == search.PlanAll
		for i := 0; i < len(p.Parts) && slices.Contains(meets, undecided); i++ {
			for request, part := range l.meeting(p.Parts[i]) {
				if part != undecided {
					meets[request] = part
				}
			}
		}
	}
	return meets
}

// find marks the requests that have a term, and a few that do not.
func (l *lookup) find(p search.Plan, has []bool) {
	mask := ^record.Term(0)
	if p.AnyKey {
		mask = ^record.KeyBits
	}
	if l.index == nil {
		var start uint32
		for request, end := range l.ends {
			has[request], start = holds(l.terms[start:end], p.Term, mask), end
		}
		return
	}
	wide, requestMask := uint64(p.Term)<<l.bucketBits(), l.requestMask()
	offset, size := l.bucketAt(int(wide >> 32))
	bucket, err := readChecked(nil, l.index, offset, size)
	if err != nil {
		l.err = err
	}
	for compared := uint32(mask) << l.bucketBits() &^ requestMask; len(bucket) >= termBytes; bucket = bucket[termBytes:] {
		if entry := le.Uint32(bucket); (entry^uint32(wide))&compared == 0 && int(entry&requestMask) < len(has) {
			has[entry&requestMask] = true
		}
	}
}

func holds(terms []record.Term, want, mask record.Term) bool {
	for _, t := range terms {
		if (t^want)&mask == 0 {
			return true
		}
	}
	return false
}
