package shard

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/span/record"
)

const (
	retryEvery     = 200 * time.Millisecond
	keepDecoder    = 120 // log positions in which its writer has nothing
	keepBuffer     = 16 << 20
	mostPulls      = 16
	freshPositions = 2 // before the last, whose frames the holders still have in memory
)

// Skip is a stretch of a segment that a worker left out.
type Skip struct {
	Segment segment.ID `json:"segment"`
	From    int64      `json:"from"`
	Since   int64      `json:"since"` // the earliest that it can have been acknowledged
}

// stretch is a range of a segment that is being read.
type stretch struct {
	Skip
	to int64
	// The ends of the last window that dealt with any of it, and of the last that counted any.
	tookBy, countedBy int64
}

var errWaits = errors.New("the center has yet to say what it has counted of it")

// puller reads one assignment's slices of log positions.
type puller struct {
	*worker
	writers map[string]*writer
	asked   uint64    // a log position
	rounds  [][]*pull // of that log position
	// ahead has the partitions that needed no replay when this assignment began.
	ahead    record.PartitionSet
	caughtUp atomic.Bool
	waits    holderWaits

	silencesMu sync.Mutex
	silences   silences
}

// writer is the reading of one writer's segments, which share a dictionary.
type writer struct {
	decoder *record.Decoder
	used    uint64 // the last log position
	segment segment.ID
	offset  int64  // how far segment is read
	buf     []byte // the last slice, for its memory
}

// pull is one range being read.
type pull struct {
	position.Range
	position uint64
	writer   *writer
	first    string // the name of the holder that was asked first
	slice    []byte
	err      error
	fetched  chan struct{}
	omit     func(int, record.Label) bool // what commits have taken of it
	waits    bool                         // it is left unread until the center has answered

	// pick asks for only this shard's records to be picked out of the range, from its own replica if it has one.
	// Otherwise all shards ask the first holder, which splits the range once for all of them.
	pick bool
	// behind means that the range is no longer in memory. It then pays to read it from disk once for all shards.
	behind bool
}

// ask begins to fetch the log position that is to be read next. Asking twice is harmless.
func (p *puller) ask(ctx context.Context, c pacedPosition) {
	if p.asked == c.Seq {
		return
	}
	maps.DeleteFunc(p.writers, func(_ string, w *writer) bool { return c.Seq > w.used+keepDecoder })
	consumed := p.consumedOf(c.Ranges)
	p.asked, p.rounds = c.Seq, rounds(divide(c.Ranges, consumed))
	for _, r := range slices.Concat(p.rounds...) {
		r.omit, r.waits = position.Counted(consumed, r.Stretch(), p.node.cfg.Schedule), p.state.Waits(c.Position, r.Range)
	}
	if len(p.rounds) > 0 {
		p.start(ctx, p.rounds[0], c.Seq, c.spread)
	}
}

// read feeds the log position that was asked for to the assembler. It returns what it
// had to leave out.
func (p *puller) read(ctx context.Context, c *position.Position, a *assembler) (skips []Skip) {
	for i, round := range p.rounds {
		if i > 0 {
			p.start(ctx, round, c.Seq, 0)
		}
		for _, r := range round {
			select {
			case <-r.fetched:
			default:
				p.await(ctx, r)
			}
			a.since = cmp.Or(r.Since, c.Since)
			a.stretch = &stretch{Skip: Skip{Segment: r.Segment, From: r.From, Since: a.since}, to: r.To}
			a.resends = p.resendsIn(ctx, r.Range, a.since)
			p.decode(ctx, r, a)
			if p.working.touch(); r.err != nil && ctx.Err() == nil {
				if !r.waits {
					slog.Warn("Carrying on without part of a segment", "segment", r.Segment, "from", r.From, "error", r.err)
				}
				delete(p.writers, r.Writer)
				skips = append(skips, a.stretch.Skip)
				p.leftOut(r.Stretch())
			} else if r.Again {
				p.madeUp(r.Stretch())
			}
		}
	}
	return skips
}

// await returns once a range is fetched.
func (p *puller) await(ctx context.Context, r *pull) {
	p.offCore(ctx, func() {
		began := time.Now()
		if <-r.fetched; r.behind {
			p.waits.add(p.assignment.ID, r.first, time.Since(began))
		} else {
			p.waits = holderWaits{}
		}
	})
}

// start fetches ranges of different writers in the background. Each owner begins
// with another writer.
func (p *puller) start(ctx context.Context, round []*pull, seq uint64, spread time.Duration) {
	first := p.assignment.ID % uint64(len(round))
	copy(round, slices.Concat(round[first:], round[:first]))
	turns := make(chan struct{}, mostPulls)
	for i, r := range round {
		w := p.writerOf(r.Range, seq)
		r.behind = p.node.view.Current().Last().Seq > seq+freshPositions
		r.pick = p.assignment.Share() > 0.5 || p.assignment.Share() >= 0.25 && !r.behind
		r.position, r.writer, r.slice, r.fetched = seq, w, w.buf, make(chan struct{})
		w.buf = nil // a read that hangs may yet write to it
		go func() {
			defer close(r.fetched)
			if r.waits {
				r.err = errWaits
				return
			}
			if i > 0 && spread > 0 {
				clock.Sleep(ctx, spread*time.Duration(i)/time.Duration(len(round)))
			}
			turns <- struct{}{}
			defer func() { <-turns }()
			p.fetch(ctx, r, r.From > 0 && (w.segment != r.Segment || w.offset != r.From))
		}()
	}
}

// rounds groups ranges so that each group has at most one of any writer, and
// each writer's stay in order.
func rounds(ranges []position.Range) (groups [][]*pull) {
	seen := map[string]int{}
	for _, r := range ranges {
		i := seen[r.Writer]
		seen[r.Writer]++
		if i == len(groups) {
			groups = append(groups, nil)
		}
		groups[i] = append(groups[i], &pull{Range: r})
	}
	return groups
}

func (p *puller) writerOf(r position.Range, seq uint64) *writer {
	if r.Holed {
		return &writer{decoder: record.NewGapDecoder()}
	}
	if r.Again { // out of order, so it cannot share a decoder
		return &writer{decoder: record.NewDecoder()}
	}
	w := p.writers[r.Writer]
	if w == nil {
		w = &writer{decoder: record.NewDecoder()}
		p.writers[r.Writer] = w
	}
	w.used = seq
	return w
}

func (p *puller) decode(ctx context.Context, r *pull, a *assembler) {
	if r.err != nil {
		return
	}
	w := r.writer
	read := func() error {
		w.decoder.Omit = r.omit
		return a.read(w.decoder, r.slice)
	}
	if r.err = read(); errors.Is(r.err, record.ErrNeedDefinitions) {
		w.decoder = record.NewDecoder()
		p.offCore(ctx, func() { p.fetch(ctx, r, true) })
		if r.err == nil {
			r.err = read()
		}
	}
	if p.vague = p.vague || r.err != nil; cap(r.slice) <= keepBuffer { // a read that fails half way has taken some runs
		w.buf = r.slice
	}
	w.segment, w.offset, r.slice = r.Segment, r.To, nil
	a.shed()
}

// fetch sets r.slice from any holder, or r.err if none is worth waiting for.
func (p *puller) fetch(ctx context.Context, r *pull, definitions bool) {
	req := sliceRequest{
		Range:       rangeKey{r.Segment, r.From, r.To},
		Position:    r.position,
		Partitions:  p.assignment.Partitions,
		Have:        r.writer.decoder.Have(),
		Definitions: definitions,
		Pick:        r.pick || r.Holed,
		Holed:       r.Holed,
		Behind:      r.behind,
	}
	if !req.Behind {
		p.caughtUp.Store(true)
	} else if !p.caughtUp.Load() {
		req.Ahead = p.ahead
	}
	r.err = errors.New("no holder is up")
	holders := slices.Clone(r.Holders)
	if i := slices.Index(holders, p.node.cluster.Self().ID); i > 0 && r.pick {
		holders[0], holders[i] = holders[i], holders[0]
	}
	if p.fetchFromAny(ctx, r, req, holders) {
		return
	}
	// Repair may have made other copies since the log position.
	lookup, cancel := context.WithTimeout(ctx, firstTimeout)
	defer cancel()
	holders, _ = p.node.slicer.segments.Holders(lookup, r.Segment) // without etcd, the range is published again later
	p.fetchFromAny(ctx, r, req, slices.DeleteFunc(holders, func(id string) bool { return slices.Contains(r.Holders, id) }))
}

// fetchFromAny asks holders, round after round, and reports whether one had the slice.
func (p *puller) fetchFromAny(ctx context.Context, r *pull, req sliceRequest, holders []string) bool {
	waiting := false
	for ctx.Err() == nil {
		p.silencesMu.Lock()
		round := p.silences.round(holders, p.node.cluster.Live(), time.Now())
		p.silencesMu.Unlock()
		if len(round) == 0 {
			break
		}
		r.first = cmp.Or(r.first, round[0].Name)
		for _, to := range round {
			var answered bool
			began := time.Now()
			r.slice, answered, r.err = p.fetchFrom(ctx, r.slice[:0], to, req)
			p.silencesMu.Lock()
			p.silences.note(to.Session, answered, began, time.Now())
			p.silencesMu.Unlock()
			switch p.working.touch(); {
			case r.err == nil:
				return true
			case answered:
				holders = slices.DeleteFunc(holders, func(id string) bool { return id == to.ID })
			case !waiting:
				waiting = true
				p.awaitSilent()
				defer p.awaited.Add(-1)
			}
		}
		if waiting {
			clock.Sleep(ctx, retryEvery)
		}
	}
	return false
}

// fetchFrom also reports whether the holder answered, if only with an error. This node's disk may hang like any other.
func (p *puller) fetchFrom(ctx context.Context, buf []byte, to request, req sliceRequest) (slice []byte, answered bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, to.timeout)
	defer cancel()
	if to.ID != p.node.cluster.Self().ID {
		slice, err = p.node.askHolder(ctx, to.Member, req)
		return slice, isAnswer(err), err
	}
	// Not through the peer, which would copy the slice.
	var own []byte
	done := make(chan error, 1)
	go func() {
		var err error
		own, err = p.node.answer(ctx, buf, req)
		done <- err
	}()
	select {
	case err = <-done:
		return own, err == nil || ctx.Err() == nil, err
	case <-ctx.Done():
		return nil, false, ctx.Err()
	}
}
