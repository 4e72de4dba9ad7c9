package shard

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/cut"
	"tracefold/internal/edge/segment"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/span/record"
)

const (
	// patience is how long a range may be unreadable before a worker carries on
	// without it. The window then goes out as incomplete, and the range is cut again.
	patience     = 25 * time.Second
	firstTimeout = 2 * time.Second // of one request; it doubles with each round of the holders
	retryEvery   = 200 * time.Millisecond
	keepDecoder  = 120 // cuts in which its writer has nothing
	keepBuffer   = 16 << 20
	mostPulls    = 16
)

// Skip is a stretch of a segment that a worker left out.
type Skip struct {
	Segment segment.ID `json:"segment"`
	From    int64      `json:"from"`
	Since   int64      `json:"since"` // it was acknowledged between these times
	Until   int64      `json:"until"`
	// Deferred means that it was read, but could not be checked for duplicates.
	Deferred bool `json:"deferred,omitempty"`
}

func skipOf(c *cut.Cut, r cut.Range, deferred bool) Skip {
	return Skip{Segment: r.Segment, From: r.From, Since: cmp.Or(r.Since, c.Since), Until: c.Time, Deferred: deferred}
}

// puller reads one tenure's slices of cuts.
type puller struct {
	node    *Node
	tenure  cut.Tenure
	writers map[string]*writer
	waited  time.Duration // for slices, in all
	asked   uint64        // a cut
	rounds  [][]*pull     // of that cut
	// unreadable has the segments whose last pull failed.
	unreadable map[segment.ID]bool
}

// writer is the reading of one writer's segments, which share a dictionary.
type writer struct {
	decoder *record.Decoder
	used    uint64 // the last cut
	segment segment.ID
	offset  int64  // how far segment is read
	buf     []byte // the last slice, for its memory
}

// pull is one range being read.
type pull struct {
	cut.Range
	cut     uint64
	writer  *writer
	slice   []byte
	err     error
	fetched chan struct{}

	// pick has the owner's records picked out of the range, from its own copy if
	// it has one. Otherwise all owners ask the first holder, which splits it once.
	pick bool
	// hopeless gives it one try, without patience: it failed last time, or two of its
	// holders are away and patience has already run out on another segment.
	hopeless bool
}

// ask begins to fetch the cut that is to be read next, with requests spread over
// the given time. Asking twice is harmless.
func (p *puller) ask(ctx context.Context, c *cut.Cut, spread time.Duration) {
	if p.asked == c.Seq {
		return
	}
	maps.DeleteFunc(p.writers, func(_ string, w *writer) bool { return c.Seq > w.used+keepDecoder })
	for _, id := range c.Gone {
		delete(p.unreadable, id)
	}
	p.asked, p.rounds = c.Seq, rounds(c.Ranges)
	if len(p.rounds) > 0 {
		p.start(ctx, p.rounds[0], c.Seq, spread)
	}
}

// read feeds the cut that was asked for to the assembler, and returns what it
// had to leave out.
func (p *puller) read(ctx context.Context, c *cut.Cut, a *assembler) ([]Skip, error) {
	var skips []Skip
	for i, round := range p.rounds {
		if i > 0 {
			p.start(ctx, round, c.Seq, 0)
		}
		for _, r := range round {
			waiting := time.Now()
			<-r.fetched
			p.waited += time.Since(waiting)
			a.since = cmp.Or(r.Since, c.Since)
			p.decode(ctx, r, a)
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			if r.err == nil {
				delete(p.unreadable, r.Segment)
				continue
			}
			slog.Warn("Carrying on without part of a segment", "segment", r.Segment, "from", r.From, "error", r.err)
			p.unreadable[r.Segment] = true
			delete(p.writers, r.Writer)
			skips = append(skips, skipOf(c, r.Range, false))
		}
	}
	return skips, nil
}

// start fetches ranges of different writers in the background. Each owner begins
// with another writer.
func (p *puller) start(ctx context.Context, round []*pull, seq uint64, spread time.Duration) {
	first := p.tenure.ID % uint64(len(round))
	copy(round, slices.Concat(round[first:], round[:first]))
	turns := make(chan struct{}, mostPulls)
	for i, r := range round {
		w := p.writerOf(r.Range, seq)
		r.pick = p.tenure.Partitions.Len() >= record.Partitions/4
		away := len(r.Holders) - len(p.sources(r.Holders, false, false))
		r.hopeless = p.unreadable[r.Segment] || len(p.unreadable) > 0 && away >= 2
		r.cut, r.writer, r.slice, r.fetched = seq, w, w.buf, make(chan struct{})
		go func() {
			defer close(r.fetched)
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
func rounds(ranges []cut.Range) (groups [][]*pull) {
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

func (p *puller) writerOf(r cut.Range, seq uint64) *writer {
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
	if r.err = a.read(w.decoder, r.slice); errors.Is(r.err, record.ErrNeedDefinitions) {
		w.decoder = record.NewDecoder()
		p.fetch(ctx, r, true)
		if r.err == nil {
			r.err = a.read(w.decoder, r.slice)
		}
	}
	if cap(r.slice) <= keepBuffer {
		w.buf = r.slice
	}
	w.segment, w.offset, r.slice = r.Segment, r.To, nil
	a.shed()
}

// fetch sets r.slice from any holder, or r.err once its patience is out.
func (p *puller) fetch(ctx context.Context, r *pull, definitions bool) {
	req := sliceRequest{
		Range:       rangeKey{r.Segment, r.From, r.To},
		Cut:         r.cut,
		Partitions:  p.tenure.Partitions,
		Have:        r.writer.decoder.Have(),
		Definitions: definitions,
		Pick:        r.pick,
	}
	giveUp := time.Now().Add(patience)
	for timeout := firstTimeout; ; timeout = min(2*timeout, patience) {
		r.err = errors.New("no holder is up")
		for _, m := range p.sources(r.Holders, r.pick, timeout > firstTimeout || r.hopeless) {
			if r.slice, r.err = p.fetchFrom(ctx, r.slice[:0], m, req, timeout); r.err == nil {
				return
			}
		}
		if r.hopeless || time.Now().After(giveUp) || !clock.Sleep(ctx, retryEvery) {
			return
		}
	}
}

func (p *puller) fetchFrom(ctx context.Context, buf []byte, m coord.Member, req sliceRequest, timeout time.Duration) ([]byte, error) {
	if m.ID == p.node.cluster.Self().ID {
		return p.node.slicer.appendSlice(ctx, buf, req)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return peer.CallBytes(ctx, p.node.peer, m.Addr, slicePath, req)
}

// sources returns the live nodes to ask for a segment: its holders, best first.
// Repair may have moved it since the cut, so with others set every node follows.
func (p *puller) sources(holders []string, ownFirst, others bool) (list []coord.Member) {
	self, live := p.node.cluster.Self(), p.node.cluster.Live()
	if ownFirst && slices.Contains(holders, self.ID) {
		list = append(list, self)
	}
	for _, id := range holders {
		if i := slices.IndexFunc(live, func(m coord.Member) bool { return m.ID == id }); i >= 0 && !slices.Contains(list, live[i]) {
			list = append(list, live[i])
		}
	}
	for _, m := range live {
		if others && !slices.Contains(holders, m.ID) {
			list = append(list, m)
		}
	}
	return list
}
