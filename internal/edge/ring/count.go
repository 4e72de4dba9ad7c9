package ring

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span/exact"
	"tracefold/internal/span/record"
	"tracefold/internal/span/search"
)

// maxDrawn bounds the requests that one count may read, and with them the memory of their list.
const maxDrawn = 1 << 19

// Listed is a ring's part of a search.Count.
type Listed struct {
	search.Rows
	Dropped, DropKeys []string // as in search.Program
	Since             int64
	Gaps              []exact.Gap // those of Reach, and what could not be read
	Unbroken          bool        // the ring has never deleted a file
}

// drawn is a request with its lot.
type drawn struct {
	lot    search.Lot
	file   uint32 // its place among the current ones
	offset int64
}

// lot returns a request's. It depends only on the times of its spans, so every node draws the same for a request that is sent again.
func (s summary) lot() search.Lot {
	var b [24]byte
	return search.Lot(xxh3.Hash(le.AppendUint64(le.AppendUint64(le.AppendUint64(b[:0], uint64(s.first)), uint64(s.last)), uint64(s.longest))))
}

// List lists the spans of a count. It reads requests in the order of their lots, until it has so many rows or ctx ends.
// So wherever it stops, it has read a uniform sample of the whole range.
func (r *Ring) List(ctx context.Context, c *search.Count, p *search.Program, rows int, pace Pace) (Listed, error) {
	files, loaded := r.current(ctx)
	if !loaded {
		return Listed{}, ctx.Err()
	}
	l := lister{Ring: r, Lister: search.NewLister(c, p), parser: record.NewParser(slices.Concat(r.cfg.DropKeys, p.DropKeys)), files: files, pace: pace, most: rows}
	l.Below = uint64(min(c.Share, 1) * search.AllLots)
	requests, err := l.draw(ctx, p)
	if err != nil {
		return Listed{}, err
	}
	// A turn is read in the order of the disk, and is of no use unless it is read whole.
	for done := 0; done < len(requests); {
		turn := requests[done:min(done+done/8+1, len(requests))]
		if first := turn[0].lot; !l.read(ctx, turn) {
			l.Below = uint64(first)
			if first == requests[0].lot && !l.TooMany {
				return Listed{}, errors.New("it had no time to read a request")
			}
			break
		}
		done += len(turn)
	}
	listed := Listed{Rows: l.Rows, Dropped: p.Dropped, DropKeys: p.DropKeys}
	listed.Since, listed.Gaps = r.withReach(l.gaps)
	r.disk.Lock()
	defer r.disk.Unlock()
	listed.Unbroken = r.next == 0 || len(r.files) > 0 && r.files[0].number == 0
	return listed, nil
}

type lister struct {
	*Ring
	*search.Lister
	parser *record.Parser
	files  []*file
	pace   Pace
	most   int
	gaps   []exact.Gap
}

// draw returns the requests that may have spans of the count, by their lots. It lowers l.Below if they are too many.
func (l *lister) draw(ctx context.Context, p *search.Program) (all []drawn, _ error) {
	for i, f := range l.files {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		requests, err := f.summaries(l.fs, p, 1)
		if err != nil {
			l.noteUnreadable(f)
		}
		for _, s := range requests {
			if lot := s.lot(); uint64(lot) < l.Below {
				all = append(all, drawn{lot, uint32(i), s.offset})
			}
		}
		for len(all) > min(maxDrawn, l.most) {
			l.Below /= 2
			all = slices.DeleteFunc(all, func(d drawn) bool { return uint64(d.lot) >= l.Below })
		}
	}
	return all, l.pace(ctx, func() { slices.SortFunc(all, func(a, b drawn) int { return cmp.Compare(a.lot, b.lot) }) })
}

func (l *lister) noteUnreadable(f *file) {
	if !slices.Contains(l.gaps, f.unreadable()) {
		l.gaps = append(l.gaps, f.unreadable())
	}
}

// read lists the spans of some requests, and reports whether it came to their end.
func (l *lister) read(ctx context.Context, turn []drawn) bool {
	slices.SortFunc(turn, func(a, b drawn) int { return cmp.Or(cmp.Compare(a.file, b.file), cmp.Compare(a.offset, b.offset)) })
	for len(turn) > 0 {
		place, lots := turn[0].file, map[int64]search.Lot{}
		var offsets []int64
		for ; len(turn) > 0 && turn[0].file == place; turn = turn[1:] {
			offsets, lots[turn[0].offset] = append(offsets, turn[0].offset), turn[0].lot
		}
		stopped, err := l.eachRecord(ctx, l.files[place], offsets, l.pace, func(offset int64, body []byte) error {
			arrival, lot := arrivalOf(body), lots[offset]
			err := walkRecord(body, l.parser, func(b *record.Batch, _ int) {
				b.Scrub()
				for _, v := range b.Views() {
					if l.Len() <= l.most {
						l.Lister.Add(v, arrival, lot)
					}
				}
			})
			if l.Len() > l.most || l.TooMany {
				return errEnough
			}
			return err
		})
		if err != nil {
			l.noteUnreadable(l.files[place])
		}
		if stopped != nil {
			return false
		}
	}
	return true
}
