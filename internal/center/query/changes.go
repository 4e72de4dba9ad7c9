package query

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/stitch"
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
	view   *view
	chosen []int
	few    bool // the query takes few of the file's services, so each is read by itself, and cached
	bytes  int64

	rest      rest // if it has all the rows that change
	keepsRest bool
	restRoom  *atomic.Int64 // how many more bytes its rest may have
}

// offset returns where the block of service i starts.
func (s *stretch) offset(i int) int64 { return s.Offset(s.view.source(s.Index), i) }

// rest is a record's rows but for those that it mainly has, that is, those of its late and early spans. They are few, but a
// moving range takes them in and drops them at other times than the record's own window. They are cached so that the whole
// table is not read again for each of those windows.
type rest []sums.Block

func (s *stretch) restKey() part {
	return part{file: s.piece().Sums.Name + " rest", offset: s.offset(s.chosen[0]), n: s.bytes}
}

// mainly reports whether a window is one of those that most of a record's rows are of. Joins take a window or two.
func mainly(p *ledger.Piece, window time.Time) bool {
	age := p.Record.Start.Sub(window)
	return age == 0 || p.OfJoins && age > 0 && age <= 2*p.Record.Length
}

// needsOnlyRest reports whether a change leaves most of a record's rows as they are.
func (c *change) needsOnlyRest() bool {
	for _, p := range [...]*ledger.Piece{c.was, c.is} {
		if p != nil && (p.Record == nil || slices.ContainsFunc(p.Windows(), func(w time.Time) bool { return mainly(p, w) && c.sign(w) != 0 })) {
			return false
		}
	}
	return true
}

// planRest has a stretch use its file's rest if that is cached and enough, and keep it if a later change will need it.
func (t *total) planRest(s *stretch) {
	if s.piece().Record == nil || s.few || t.MatchService != nil {
		return
	}
	cached, ok := peek[rest](t.engine.sums, s.restKey())
	if s.needsOnlyRest() {
		s.rest = cached
	}
	if s.keepsRest = !ok && (t.kept || s.needsOnlyRest()); s.keepsRest {
		s.restRoom = new(atomic.Int64)
		s.restRoom.Store(s.bytes)
	}
}

// block is one service's rows in a stretch.
type block struct {
	*stretch
	service string
	stored  []byte
	parts   sums.Parts // in place of stored, if the rows came from the cache
	rest    []byte     // its part of the rest, if the stretch keepsRest
}

// setRestAside notes those of the block's rows that belong to its file's rest.
func (b *block) setRestAside(rows []byte) error {
	if !b.keepsRest || b.restRoom.Load() < 0 {
		return nil
	}
	p, before := b.piece(), len(b.rest)
	err := b.Scan(rows, new(sums.Row), func(window time.Time) bool { return !mainly(p, window) }, func(r *sums.Row) { b.rest = append(b.rest, r.Stored()...) })
	b.restRoom.Add(int64(before - len(b.rest)))
	return err
}

// largeRead is how many bytes a total of many services may read without one of the few turns for large queries.
const largeRead = 256 << 20

// apply makes some changes, a batch at a time. If it fails, t is of no more use. What t grows by counts in u.
func (t *total) apply(ctx context.Context, changes []change, u *usage) error {
	stretches, done, err := t.awaitReading(ctx, changes)
	if err != nil {
		return err
	}
	defer done()
	return t.addAll(ctx, stretches, u)
}

// awaitReading is the first half of apply, which leaves t as it is. It returns what to read, once it has a turn for that.
func (t *total) awaitReading(ctx context.Context, changes []change) (_ []stretch, done func(), _ error) {
	stretches, all, err := t.stretches(ctx, changes, t.batchBytes())
	if err != nil || t.Service != "" {
		return stretches, func() {}, err
	}
	turns := t.engine.reading(all > largeRead || effortOf(ctx) >= heavyEffort)
	select {
	case turns <- struct{}{}:
		return stretches, func() { <-turns }, nil
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
}

// addAll is the second half.
func (t *total) addAll(ctx context.Context, stretches []stretch, u *usage) (err error) {
	for batchBytes := t.batchBytes(); len(stretches) > 0 && err == nil; {
		n, bytes := 1, stretches[0].bytes
		for ; n < len(stretches) && bytes < batchBytes*int64(len(t.adders))/wideAdders; n++ {
			bytes += stretches[n].bytes
		}
		err, stretches = t.add(ctx, stretches[:n], u), stretches[n:]
	}
	return err
}

func (t *total) batchBytes() int64 { return t.engine.limits.MemoryBytes / 128 }

// reading returns the turns of those who read the sums of many services. They bound the memory of the batches. A small read never waits for a large one.
func (e *Engine) reading(large bool) chan struct{} {
	if large {
		return e.largeReads
	}
	return e.smallReads
}

func (t *total) scanner(region string) *scanner {
	return &scanner{
		Engine: t.engine, region: region, table: t.Table, exact: t.exact(), roots: t.tellsRoots(), service: t.Service, match: t.MatchService, names: t.names,
		countsOnly: t.CountsOnly, withoutDimensions: t.withoutDimensions(),
		onlyAnswered: t.CalleeSide && !t.CallerSide && !t.Peers && !t.AsPeer && !t.exact(),
	}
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
		view := t.scanner(c.region).viewOf(x)
		chosen, table := view.choose(x), view.source(x)
		for few := len(chosen) <= fewServices; len(chosen) > 0; {
			s, n := stretch{change: c, Index: x, view: view, few: few}, 0
			for ; n < len(chosen) && (few || s.bytes < most); n++ {
				if end := x.Offset(table, chosen[n]+1); few {
					s.bytes += end - x.Offset(table, chosen[n])
				} else {
					s.bytes = end - x.Offset(table, chosen[0])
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
func (t *total) add(ctx context.Context, batch []stretch, u *usage) error {
	blocks := make([][][]block, len(t.adders))
	for i := range blocks {
		blocks[i] = make([][]block, len(batch))
	}
	err := sideBySide(len(batch), smallReadsAtOnce, func(i int) error {
		return t.read(ctx, &batch[i], func(b block) {
			to := &blocks[t.adderOf(b.service)][i]
			if *to == nil {
				*to = make([]block, 0, len(batch[i].chosen)*5/4/len(blocks))
			}
			*to = append(*to, b)
		})
	})
	if err != nil {
		return err
	}
	err = t.engine.WorkOnEach(ctx, len(t.adders), func(i int) error { return t.adders[i].addBlocks(ctx, blocks[i], u) })
	for i := range batch {
		if !batch[i].keepsRest || batch[i].restRoom.Load() < 0 || err != nil {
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
		t.engine.sums.put(batch[i].restKey(), kept, int64(bytes))
	}
	return err
}

func (t *total) read(ctx context.Context, s *stretch, take func(block)) error {
	if s.rest != nil {
		for _, b := range s.rest {
			take(block{stretch: s, service: b.Service, parts: partsOf(b.Rows)})
		}
		return nil
	}
	if s.few {
		s.view.grain = grainOf(s.piece(), t.CountsOnly)
		for _, i := range s.chosen {
			parts, err := s.view.oneByOne(ctx, s.piece().Sums, s.Index, s.offset(i), s.offset(i+1))
			if err != nil {
				return err
			}
			take(block{stretch: s, service: s.Service(i), parts: parts})
		}
		return nil
	}
	p, start := s.piece(), s.offset(s.chosen[0])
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
		take(block{stretch: s, service: s.Service(i), stored: data[s.offset(i)-start : s.offset(i+1)-start]})
	}
	return err
}
