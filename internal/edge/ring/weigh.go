package ring

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span/cost"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/record"
	"tracefold/internal/span/search"
)

// weighedKeys is how many keys of each service a node reports. That is more than an answer shows, as other nodes may rank them differently.
const weighedKeys = 3 * cost.ShownKeys

// Weighed is a ring's part of a cost.Weighing.
type Weighed struct {
	Services       []cost.Service `json:"-"`
	Requests, Read int64          // as in cost.Weighed
	Since          int64
	Gaps           []exact.Gap // those of Reach, and what could not be read
}

// Weigh says who sent the bytes of the requests that arrived in a time. It reads them in a random order until ctx ends, and scales up what it has read.
func (r *Ring) Weigh(ctx context.Context, from, to int64, dropKeys []string, pace Pace) (Weighed, error) {
	files, loaded := r.current(ctx)
	if !loaded {
		return Weighed{}, ctx.Err()
	}
	files = slices.DeleteFunc(files, func(f *file) bool { return f.last < from || f.first >= to })
	w := weigher{lister: lister{Ring: r, files: files, pace: pace, parser: record.NewParser(dropKeys)}, from: from, to: to}
	requests, all, err := w.shuffled(ctx)
	if err != nil {
		return Weighed{}, err
	}
	w.weigh(ctx, requests)
	if w.tried == 0 && all > 0 {
		return Weighed{}, errors.New("it had no time to read a request")
	}
	scale := float64(all) / float64(max(w.tried, 1))
	weighed := Weighed{Services: w.tally.Services(weighedKeys, scale), Requests: int64(math.Ceil(float64(w.within) * scale)), Read: w.within}
	if w.tried < all { // even if none of those that it read was of that time
		weighed.Requests = max(weighed.Requests, weighed.Read+1)
	}
	weighed.Since, weighed.Gaps = r.withReach(w.gaps)
	return weighed, nil
}

type weigher struct {
	lister
	from, to      int64
	tally         cost.Tally
	tried, within int64 // the requests that it has read, and those of them that arrived in its time
}

// shuffled returns about maxDrawn at most of the files' requests in a random order, and the number of all.
func (w *weigher) shuffled(ctx context.Context) (requests []drawn, all int64, _ error) {
	every, _ := search.Compile(search.Sought{Query: search.Spans()}, nil) // it is valid
	below := uint64(search.AllLots)
	for i, f := range w.files {
		if ctx.Err() != nil {
			return nil, 0, ctx.Err()
		}
		summaries, err := f.summaries(w.fs, every, 1)
		if err != nil {
			w.noteUnreadable(f)
		}
		all += int64(len(summaries))
		for _, s := range summaries {
			if lot := search.Lot(xxh3.HashSeed(le.AppendUint64(nil, uint64(s.offset)), f.number)); uint64(lot) < below {
				requests = append(requests, drawn{lot, uint32(i), s.offset})
			}
		}
		for len(requests) > maxDrawn {
			below /= 2
			requests = slices.DeleteFunc(requests, func(d drawn) bool { return uint64(d.lot) >= below })
		}
	}
	return requests, all, w.pace(ctx, func() { slices.SortFunc(requests, func(a, b drawn) int { return cmp.Compare(a.lot, b.lot) }) })
}

// weigh reads requests until ctx ends.
func (w *weigher) weigh(ctx context.Context, requests []drawn) {
	for _, d := range requests {
		stopped, err := w.eachRecord(ctx, w.files[d.file], []int64{d.offset}, w.pace, func(_ int64, body []byte) error {
			if arrival := arrivalOf(body); arrival < w.from || arrival >= w.to {
				return nil
			}
			w.within++
			return walkRecord(body, w.parser, func(b *record.Batch, _ int) {
				b.Scrub()
				b.Weigh(&w.tally)
			})
		})
		if err != nil {
			w.noteUnreadable(w.files[d.file])
		}
		if stopped != nil {
			return
		}
		w.tried++
	}
}
