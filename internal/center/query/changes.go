package query

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// change is what a total has had of one file, and what it is to have. Either may be nil.
type change struct {
	region  string
	was, is *ledger.Piece
}

func (c *change) piece() *ledger.Piece { return cmp.Or(c.is, c.was) }

// sign returns 1 if a window's rows are to be added, -1 if they are to be taken away, and else 0.
func (c *change) sign(window time.Time) (sign int32) {
	if c.is != nil && c.is.Keep(window) {
		sign++
	}
	if c.was != nil && c.was.Keep(window) {
		sign--
	}
	return sign
}

// date returns the time at which the rows of a window with that sign count, or counted.
func (c *change) date(window time.Time, sign int32) time.Time {
	if sign < 0 {
		return c.was.Date(window)
	}
	return c.is.Date(window)
}

func additions(pieces []heldBy) []change {
	changes := make([]change, len(pieces))
	for i, h := range pieces {
		changes[i] = change{region: h.region, is: h.piece}
	}
	return changes
}

// stretch is some services of a change's file that are read at once.
type stretch struct {
	*change
	*sums.Index
	dropped span.Dropped // if its table may show any
	chosen  []int
	few     bool // the query takes few of the file's services, so each is read by itself, and cached
	bytes   int64

	rest      rest // if it has all the rows that change
	keepsRest bool
}

// rest is a model's rows for windows other than its own, that is, those of its late and early spans. They are few, but a
// moving range takes them in and drops them at other times than the model's own window. They are cached so that the whole
// table is not read again for each of those windows.
type rest []sums.Block

func (t *total) restKey(s *stretch) part {
	return part{file: s.piece().Sums.Name + " rest", offset: s.Offset(t.stored, s.chosen[0]), n: s.bytes}
}

// planRest has a stretch use its file's rest if that is cached and enough, and keep it if a later change will need it.
func (t *total) planRest(s *stretch) {
	rec := s.piece().Record
	if !t.kept || rec == nil || s.piece().OfJoins || s.few || s.dropped != nil || t.MatchService != nil {
		return
	}
	cached, ok := peek[rest](t.engine.sums, t.restKey(s))
	if s.sign(rec.Start) == 0 {
		s.rest = cached
	}
	for share := range rec.Shares(rec.Oldest, rec.Newest.Add(1)) {
		s.keepsRest = s.keepsRest || !ok && !share.Window.Equal(rec.Start) && s.sign(share.Window) == 0
	}
}

// block is one service's rows in a stretch.
type block struct {
	*stretch
	service string
	rows    []byte
	packed  bool   // they are still as stored
	rest    []byte // its part of the rest, if the stretch keepsRest
}

// largeRead is how many bytes a total of many services may read without one of the few turns for large queries.
const largeRead = 256 << 20

// apply makes some changes, a batch at a time. If it fails, t is of no more use. What t grows by counts in u.
func (t *total) apply(ctx context.Context, changes []change, u *usage) error {
	batchBytes := t.engine.limits.MemoryBytes / 128
	stretches, all, err := t.stretches(ctx, changes, batchBytes)
	if err != nil {
		return err
	}
	if turns := t.engine.reading(all > largeRead || effortOf(ctx) >= heavyEffort); t.Service == "" {
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for len(stretches) > 0 && err == nil {
		n, bytes, before := 1, stretches[0].bytes, t.bytes.Load()
		for ; n < len(stretches) && bytes < batchBytes*int64(len(t.adders))/wideAdders; n++ {
			bytes += stretches[n].bytes
		}
		if err = t.add(ctx, stretches[:n]); err == nil {
			err = u.take(t.bytes.Load() - before)
		}
		stretches = stretches[n:]
	}
	return err
}

// reading returns the turns of those who read the sums of many services. They bound the memory of the batches. A small read never waits for a large one.
func (e *Engine) reading(large bool) chan struct{} {
	if large {
		return e.largeReads
	}
	return e.smallReads
}

func (t *total) scanner(region string) *scanner {
	return &scanner{Engine: t.engine, region: region, table: t.stored, service: t.Service, match: t.MatchService, countsOnly: t.CountsOnly}
}

// stretches cuts some changes into parts of about so many bytes at most. It also returns the bytes of all.
func (t *total) stretches(ctx context.Context, changes []change, most int64) ([]stretch, int64, error) {
	var all atomic.Int64
	parts := make([][]stretch, len(changes))
	err := sideBySide(len(changes), smallReadsAtOnce, func(i int) error {
		c := &changes[i]
		x, err := t.engine.index(ctx, c.region, c.piece().Sums)
		if err != nil {
			return err
		}
		chosen := t.scanner(c.region).choose(x)
		dropped := t.scanner(c.region).droppedIn(x)
		for few := len(chosen) <= fewServices; len(chosen) > 0; {
			s, n := stretch{change: c, Index: x, dropped: dropped, few: few}, 0
			for ; n < len(chosen) && (few || s.bytes < most); n++ {
				if end := x.Offset(t.stored, chosen[n]+1); few {
					s.bytes += end - x.Offset(t.stored, chosen[n])
				} else {
					s.bytes = end - x.Offset(t.stored, chosen[0])
				}
			}
			s.chosen, chosen = chosen[:n], chosen[n:]
			t.planRest(&s)
			parts[i] = append(parts[i], s)
			all.Add(s.bytes)
		}
		return nil
	})
	return slices.Concat(parts...), all.Load(), err
}

// smallReadsAtOnce is far more than the cores, since many files are on other nodes or in a bucket.
const smallReadsAtOnce = 32

// add reads a batch, and has each adder add its services' blocks.
func (t *total) add(ctx context.Context, batch []stretch) error {
	blocks := make([][][]block, len(t.adders))
	for i := range blocks {
		blocks[i] = make([][]block, len(batch))
	}
	err := sideBySide(len(batch), smallReadsAtOnce, func(i int) error {
		return t.read(ctx, &batch[i], func(b block) {
			to := &blocks[xxh3.HashString(b.service)%uint64(len(blocks))][i]
			if *to == nil {
				*to = make([]block, 0, len(batch[i].chosen)*5/4/len(blocks))
			}
			*to = append(*to, b)
		})
	})
	if err != nil {
		return err
	}
	err = t.engine.WorkOnEach(ctx, len(t.adders), func(i int) error { return t.adders[i].addBlocks(blocks[i]) })
	for i := range batch {
		if !batch[i].keepsRest || err != nil {
			continue
		}
		const blockBytes = 80
		kept, bytes := rest{}, 0
		for _, own := range blocks {
			for _, b := range own[i] {
				if b.rest != nil {
					kept, bytes = append(kept, sums.Block{Service: strings.Clone(b.service), Rows: b.rest}), bytes+blockBytes+cap(b.rest)
				}
			}
		}
		t.engine.sums.put(t.restKey(&batch[i]), kept, int64(bytes))
	}
	return err
}

func (t *total) read(ctx context.Context, s *stretch, take func(block)) error {
	if s.rest != nil {
		for _, b := range s.rest {
			take(block{stretch: s, service: b.Service, rows: b.Rows})
		}
		return nil
	}
	if s.few {
		return t.scanner(s.region).blocks(ctx, s.piece(), func(_ *sums.Index, service string, rows []byte) error {
			take(block{stretch: s, service: service, rows: rows})
			return nil
		})
	}
	p, start := s.piece(), s.Offset(t.stored, s.chosen[0])
	read := func() ([]byte, int64, error) {
		b, err := t.engine.read(ctx, s.region, p.Sums, start, s.bytes)
		return b, int64(cap(b)), err
	}
	var data []byte
	var err error
	if p.OfJoins && t.engine.Now().Sub(p.Record.End) < 2*stitch.Reach { // the next join may delete it before a running sum has taken it away
		data, err = cached(ctx, t.engine.sums, part{file: p.Sums.Name + " as stored", offset: start, n: s.bytes}, read)
	} else { // to cache all would push out what every other query needs
		data, _, err = read()
	}
	for j := 0; j < len(s.chosen) && err == nil; j++ {
		i := s.chosen[j]
		take(block{stretch: s, service: s.Service(i), rows: data[s.Offset(t.stored, i)-start : s.Offset(t.stored, i+1)-start], packed: true})
	}
	return err
}
