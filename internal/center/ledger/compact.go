package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"syscall"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// compact is the owner's job that makes a region's blocks.
func (l *Ledger) compact(ctx context.Context, r *Region, fence coord.Cond) (bool, error) {
	if len(r.unused)+len(r.leftover) == 0 && len(r.due()) == 0 {
		return false, nil
	}
	r, err := l.region(ctx, r.Name)
	if err != nil || r.recovering() {
		return false, err
	}
	if len(r.unused)+len(r.leftover) > 0 {
		return l.deleteUnused(ctx, r, fence)
	}
	// Finding what is due walks the records, so a step makes several blocks. One that fails holds up no other.
	due, began := r.due(), time.Now()
	var failures error
	for i := 0; i < len(due) && time.Since(began) < keepInterval && ctx.Err() == nil; i++ {
		failures = errors.Join(failures, l.makeBlock(ctx, r.Name, due[i].block(), fence))
	}
	l.outOfRoom.Store(errors.Is(failures, syscall.ENOSPC))
	return len(due) > 0, failures
}

// dueBlocks remembers what findDue returned, as most changes of a view are of other regions.
type dueBlocks struct {
	once sync.Once
	ids  []blockID
}

func (r *Region) due() []blockID {
	r.dueBlocks.once.Do(func() { r.dueBlocks.ids = r.findDue() })
	return r.dueBlocks.ids
}

// findDue returns the blocks that are to be made, or made again, each after those below it.
func (r *Region) findDue() []blockID {
	lacked := map[blockID]int{} // by how many records
	const needed = math.MaxInt32
	for _, rec := range r.models {
		for details, leaving := range map[bool]time.Time{false: r.Horizon.Folded, true: r.Horizon.ModelsSoon} {
			if details && rec.Model.Name == "" {
				continue
			}
			var last [levels]blockID
			for id := range r.blocksLacking(rec, details) {
				if rec.Start.Before(leaving) {
					lacked[id] = needed
				} else if id != last[id.level] {
					lacked[id]++
				}
				last[id.level] = id
			}
		}
	}
	if r.Horizon.Saved.Before(r.Horizon.Folded) {
		for id := range r.joinsOutsideBlocks(r.Horizon.FoldedWith) {
			lacked[id] = needed
		}
	}
	for b := range r.blocks.all {
		if r.outdated(b) {
			lacked[b.id()] = needed
		}
		if b.Level+1 < len(r.blocks.of(b.Details)) && r.blocks.parent(b) == nil {
			lacked[idAt(b.Details, b.Level+1, b.Start)] = needed
		}
	}
	maps.DeleteFunc(lacked, func(id blockID, records int) bool {
		old := r.blocks.find(id)
		return !r.ripe(id.block()) || old != nil && (records < r.worthRemaking(old) || !old.Through.Before(r.Next) && !r.outdated(old))
	})
	// Queries gain most from the newest blocks. Next come the details for which models are kept past their age. The rest of a backlog is taken from its oldest end, where records wait to go.
	recent := Floor(r.Next, time.Hour).Add(-time.Hour).Unix()
	rank := func(id blockID) int64 {
		end := id.start + int64(periods[id.level].Seconds())
		switch {
		case id.start >= recent:
			return end - math.MaxInt64/2
		case id.details && id.level == 0 && lacked[id] >= needed:
			return end - math.MaxInt64/4
		}
		return end
	}
	return slices.SortedFunc(maps.Keys(lacked), func(a, b blockID) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.level, b.level), cmp.Compare(a.String(), b.String()))
	})
}

// ripe reports whether it is time to make a block.
func (r *Region) ripe(b *Block) bool {
	wait := r.Length // the next model mostly has a few late spans
	if b.Level == levels-1 {
		wait = foldAge // a month takes minutes to make, so it waits for all of them
	}
	if b.Details && b.Start.Before(r.DetailsFrom()) {
		return false
	}
	// Its Through could not tell whether it came before or after a model that has been replaced, or has turned up, since the last delivery.
	next := &Block{Start: b.Start, Level: b.Level, Through: r.Next}
	turnedUp := func(rec *Record) bool { return !rec.Counted.IsZero() && !rec.With.Before(r.Next) && rec.reaches(b) }
	return !b.end().Add(wait).After(r.Next) && b.end().After(r.Horizon.Sums) && !r.replacedSince(next) && !slices.ContainsFunc(r.seconds, turnedUp)
}

// worthRemaking returns how many records a block must lack before it is made again, only to save queries their reads. The number
// grows with each time, so that senders with scattered clocks cannot make the center rewrite a whole day every few minutes.
func (r *Region) worthRemaking(b *Block) int {
	return max(8, int(periods[b.Level]/periods[0]), 3*int(b.Through.Sub(b.end())/r.Length))
}

// makeBlock makes b from the pieces that a query would read, and puts it in the block index.
func (l *Ledger) makeBlock(ctx context.Context, region string, b *Block, fence coord.Cond) error {
	select {
	case l.compacting <- struct{}{}:
		defer func() { <-l.compacting }()
	case <-ctx.Done():
		return ctx.Err()
	}
	r, err := l.region(ctx, region)
	if err != nil {
		return err
	}
	if old := r.blocks.find(b.id()); old != nil && r.outdated(old) && !r.replaceable(old) {
		c, h := &change{region: region}, r.Horizon
		r.loseBlock(c, old, mark.ReadLoss(replacedDetails))
		h.Repairs++
		_, err := l.edit(ctx, r, c, h, fence)
		return err
	}
	r = r.beforeNext()
	b.Through = r.Next
	b.File = File{Name: fmt.Sprintf("%s%d-%s", filePrefix(blockKind, region), b.Start.Unix(), rand.Text()[:12]), PartBytes: min(partBytes, int64(l.cfg.fileBytes())/2)}
	p := planner{Region: r, details: b.Details, remade: r.blocks.find(b.id())}
	if !b.Details {
		p.step = b.step()
	}
	covers := p.plan(b.Start, b.end())
	if slices.ContainsFunc(covers, func(c cover) bool { return c.Through.After(b.Through) }) {
		return nil // a ledger that is being recovered has yet to catch up with its blocks
	}
	w := &blockWriter{Ledger: l, ctx: ctx, region: region, fence: fence, block: b}
	index, err := l.writeBlock(ctx, r, covers, w)
	var c *change
	if err == nil {
		c, err = w.finish(index)
	}
	var lost *lostFile
	switch {
	case errors.As(err, &lost):
		return l.Repair(ctx, region, lost.name)
	case errors.Is(err, errOvertaken):
		return nil
	case err != nil:
		return ignoreReplaced(err)
	}
	return l.addBlock(ctx, r, b, c, fence)
}

// beforeNext returns r as a block takes it, which is without the second models that count as delivered with its next window.
func (r *Region) beforeNext() *Region {
	rest := *r
	rest.dropped = nil // a block has every key, and queries hide some
	rest.seconds = slices.DeleteFunc(slices.Clone(r.seconds), func(rec *Record) bool { return !rec.With.Before(r.Next) })
	return &rest
}

// writeBlock writes the body of a block that some covers and the records make up, and returns its index.
func (l *Ledger) writeBlock(ctx context.Context, r *Region, covers []cover, w *blockWriter) (index []byte, _ error) {
	var sources []sums.Source
	b := w.block
	came := func(first, last time.Time) {
		b.Came = Period{clock.Earlier(cmp.Or(b.Came.From, first), cmp.Or(first, b.Came.From)), clock.Later(b.Came.To, last)}
	}
	for _, c := range covers {
		came(c.Came.From, c.Came.To)
	}
	joinsBefore := b.Through
	if b.Details {
		joinsBefore = time.Time{}
	}
	for _, p := range r.around(covers, b.Start, b.end(), joinsBefore) {
		if p.Record != nil {
			first := p.Record.firstCame()
			came(first, first)
		}
		fromModel := b.Details && p.Record != nil
		if fromModel && p.Record.Model.Name == "" {
			continue
		}
		s, err := l.source(ctx, p)
		if err == nil && fromModel {
			l.giveWayToModels(ctx, p.Record.Model)
			s, err = l.detailsOf(ctx, p.Record.Model, p.Sums, s)
		}
		if sources = append(sources, s); err != nil {
			return nil, err
		}
	}
	if b.Details {
		var steps []stepRecord
		for _, c := range covers {
			steps = append(steps, stepRecord{start: c.from})
		}
		b.Steps = packSteps(b.Start, steps)
		return sums.CompactDetails(sources, b.Start, w)
	}
	b.Joined = r.joinedIn(b, covers)
	b.Steps = packSteps(b.Start, r.stepRecords(covers, b.Start, b.end(), b.step()))
	return sums.Compact(sources, b.Start, b.step(), w)
}

// giveWayToModels waits until this node applies no model, before it decodes a stored one. Both have the same low priority, and a block's
// ten models would otherwise hold up new windows for minutes. It waits at most a quarter of a second for each megabyte, so blocks are made in any case.
func (l *Ledger) giveWayToModels(ctx context.Context, stored File) {
	for left := stored.Bytes >> 20; left > 0 && l.Applying() && clock.Sleep(ctx, time.Second/4); {
		left--
	}
}

// lostFile is the error of reading a file of which no copy is left.
type lostFile struct {
	error
	name string
}

// wholeReader reads exactly the bytes that it is asked for, or fails.
func (l *Ledger) wholeReader(ctx context.Context, f File) func(offset, n int64) ([]byte, error) {
	return func(offset, n int64) ([]byte, error) {
		b, err := l.reader(ctx, f)(offset, n)
		switch {
		case errors.Is(err, store.ErrLost):
			err = &lostFile{err, f.Name}
		case err == nil && int64(len(b)) != n:
			err = fmt.Errorf("%w: %s ends before byte %d", codec.ErrCorrupt, f.Name, offset+n)
		}
		return b, err
	}
}

func (l *Ledger) source(ctx context.Context, p Piece) (sums.Source, error) {
	s := sums.Source{Read: l.wholeReader(ctx, p.Sums), Keep: p.Keep, ByStep: p.ByStep, OfJoins: p.OfJoins}
	if p.Record != nil && p.Record.Merged == nil {
		s.First = p.windows[0]
	}
	index, err := s.Read(0, int64(p.Sums.IndexBytes))
	if err == nil {
		s.Index, err = sums.ReadIndex(index)
	}
	return s, err
}

// detailsOf decodes one model, of which only its details stay in memory.
func (l *Ledger) detailsOf(ctx context.Context, f, sumsFile File, ownSums sums.Source) (s sums.Source, err error) {
	read := l.wholeReader(ctx, f)
	m, err := model.OpenAt(f.Bytes, func(offset, n int64) ([]byte, error) { return read(offset, n) })
	if err == nil {
		read, err = l.fetchFirst(ctx, f, m.BareSize())
	}
	if err == nil {
		ownSums.Read, err = l.fetchFirst(ctx, sumsFile, sumsFile.Bytes)
	}
	if err != nil {
		return s, err
	}
	const perByte = 5 // a reference minute of 56 MB took about 210 MB
	held, err := l.workspace.takeBytes(ctx, perByte*m.BareSize())
	if err != nil {
		return s, err
	}
	defer held.keep(0)
	background.Last(func() {
		err = model.Guard(func() (err error) {
			s, err = sums.Details(m, ownSums)
			return err
		})
	})
	return s, err
}

// addBlock commits a block that was made from r, in place of any older one. staged names its file.
func (l *Ledger) addBlock(ctx context.Context, r *Region, b *Block, staged *change, fence coord.Cond) error {
	// Deliveries, joins and expiry may have moved on meanwhile, which does no harm. A repair does, and so does a model that replaces another.
	for tried := int64(-1); ; {
		latest, err := l.region(ctx, r.Name)
		if err != nil || latest.Horizon.Repairs != r.Horizon.Repairs || latest.replacedSince(b) || latest.horizonRev+latest.headRev == tried { // then it was the fence
			return err
		}
		c := &change{r.Name, slices.Clone(staged.ops)}
		if old := latest.blocks.find(b.id()); old != nil {
			b.Coarse = old.Coarse
			c.deleteFile(old.File)
		} else if !latest.ripe(b) || latest.blocks.shadowed(b) {
			return nil
		}
		c.putBlock(b)
		if done, err := l.edit(ctx, latest, c, latest.Horizon, fence, latest.sameHead()); done || err != nil {
			return err
		}
		tried = latest.horizonRev + latest.headRev
	}
}
