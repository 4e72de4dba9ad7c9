package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/center/ledger"
)

// A view of all services is asked again and again, for a range that moves a little each time. So its total is kept, and the next
// answer adds only the files that have come into the range, and takes away those that have left it or were replaced.
//
// Stored files never change, and a running sum lists exactly which windows of which files it has. So it needs no invalidation:
// late spans, joins, restores and expiry all show as a difference between that list and the ledger's. It is only in memory.
// See journal/running-sums.md.

// holdings is some pieces, by their files' names.
type holdings map[string]heldBy

func holdingsOf(pieces []heldBy) holdings {
	h := make(holdings, len(pieces))
	for _, p := range pieces {
		h[p.name()] = p
	}
	return h
}

func (h heldBy) name() string {
	// An answer may have several pieces of one block, and they are read in different ways. Rows that count at another time are other rows.
	if p := h.piece; p.Record == nil || slices.ContainsFunc(p.Windows(), func(w time.Time) bool { return !p.Date(w).Equal(w) }) {
		return string(h.piece.AppendKey(nil))
	}
	return h.piece.Sums.Name
}

// changesTo returns what turns h into other.
func (h holdings) changesTo(other holdings) (changes []change) {
	for name, is := range other {
		if was := h[name].piece; was == nil || !slices.EqualFunc(was.Windows(), is.piece.Windows(), time.Time.Equal) {
			changes = append(changes, change{is.region, was, is.piece})
		}
	}
	for name, was := range h {
		if other[name].piece == nil {
			changes = append(changes, change{region: was.region, was: was.piece})
		}
	}
	return changes
}

func costOf(changes []change) (bytes int64) {
	for _, c := range changes {
		bytes += c.piece().Sums.Bytes
	}
	return bytes
}

// running is a total that is kept.
type running struct {
	question string
	// These are guarded by the runningSums.
	goal   holdings // what it will have once those who wait for it are done
	bytes  int64
	reused time.Time // when last, if ever

	turn chan struct{} // its one slot guards the rest
	*total
	has holdings
}

// runningSums keeps those that were last used, up to a number of bytes.
type runningSums struct {
	limit int64

	mu  sync.Mutex
	all []*running // the latest last
}

// maxRunning bounds the search for the nearest.
const maxRunning = 512

// nearest returns the sum that is the cheapest to turn into some holdings. That may be a new one.
func (rs *runningSums) nearest(question string, goal holdings, anew int64) *running {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	best := &running{question: question, turn: make(chan struct{}, 1)}
	for _, r := range rs.all {
		if r.question == question {
			if cost := costOf(r.goal.changesTo(goal)); cost <= anew {
				best, anew = r, cost
			}
		}
	}
	if best.goal != nil {
		best.reused = time.Now()
	}
	best.goal = goal
	rs.all = append(slices.DeleteFunc(rs.all, func(r *running) bool { return r == best }), best)
	return best
}

// weigh records a sum's memory, and makes room for it. Beyond their part of the cache, sums may borrow
// a quarter of the queries' memory for as long as those leave it free. The whole graph with its percentiles needs that.
func (e *Engine) weigh(r *running, bytes int64) {
	rs := &e.running
	room := rs.limit + min(e.limits.MemoryBytes/2, max(2*e.limits.MemoryBytes-e.taken.Load(), 0))
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r.bytes = bytes
	// One large query that is asked once must not push out those that are asked every minute.
	kept := map[*running]bool{}
	for _, regular := range []bool{true, false} {
		for _, r := range slices.Backward(rs.all) {
			if time.Since(r.reused) < regularly == regular && !kept[r] && r.bytes <= room && len(kept) < maxRunning {
				room, kept[r] = room-r.bytes, true
			}
		}
	}
	rs.all = slices.DeleteFunc(rs.all, func(r *running) bool { return !kept[r] })
}

const regularly = 5 * time.Minute

// leastPieces is how many files an answer must take for its total to be worth keeping.
const leastPieces = 4

// fromRunningSum answers q for the same rows that some pieces have. question is equal for queries that differ only in their ranges and regions.
func (e *Engine) fromRunningSum(ctx context.Context, question string, q SumsQuery, scopes []scope, pieces []heldBy, u *usage) (series []*Series, err error) {
	// An hour and five minutes each get their own sum, or one would go back and forth between them.
	question = fmt.Sprintln(question, e.droppedVersion(), min(scopes[0].to.Sub(scopes[0].from), 400*day), q.ModelsTo.IsZero())
	if q.By&ByRegion != 0 {
		question += scopes[0].Name
	}
	pieces = steadyPieces(q, scopes, pieces)
	goal := holdingsOf(pieces)
	r := e.running.nearest(question, goal, costOf(additions(pieces)))
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if r.total != nil {
		err = r.moveTo(ctx, goal, u)
	}
	if r.total == nil && ctx.Err() == nil { // it is new, or a file to take away was deleted already
		r.total, r.has = e.newTotal(q, scopes), holdings{}
		r.kept = true
		err = r.moveTo(ctx, goal, u)
	}
	if r.total == nil {
		e.weigh(r, math.MaxInt64)
		return nil, cmp.Or(err, ctx.Err())
	}
	if err == nil {
		series, err = r.series(ctx, u)
	}
	const pieceBytes = 400
	if e.weigh(r, r.total.bytes.Load()+pieceBytes*int64(len(goal))); errors.Is(err, codec.ErrCorrupt) {
		r.total = nil
	}
	return series, err
}

// moveTo has r hold some pieces. If ctx ends, it keeps what it has done for the next who asks. After any other failure it has no total.
func (r *running) moveTo(ctx context.Context, goal holdings, u *usage) error {
	const atOnce = 64
	changes := r.has.changesTo(goal)
	slices.SortFunc(changes, func(a, b change) int { return strings.Compare(a.piece().Sums.Name, b.piece().Sums.Name) })
	for batch := range slices.Chunk(changes, atOnce) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		// A client that leaves must not cost the others their sum.
		moving, cancel := context.WithTimeout(context.WithoutCancel(ctx), r.engine.limits.Time)
		stop := context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, cancel) })
		err := r.apply(moving, batch, u)
		stop()
		if cancel(); err != nil {
			r.total = nil
			return err
		}
		for _, c := range batch {
			if h := (heldBy{c.region, c.piece()}); c.is == nil {
				delete(r.has, h.name())
			} else {
				r.has[h.name()] = h
			}
		}
	}
	return nil
}

// longestSteady is the longest range that is added up from its windows' own files. A longer one would take too long to start.
const longestSteady = 90 * time.Minute

// steadyPieces returns pieces with the same spans as those that were planned, but from the windows' own files if
// possible, since compaction does not replace those. A running sum can subtract only the very rows that it has added. So
// it cannot start from a block, and later take one window away.
func steadyPieces(q SumsQuery, scopes []scope, planned []heldBy) (steady []heldBy) {
	for _, sc := range scopes {
		if !q.ModelsTo.IsZero() || q.Step >= 10*time.Minute || clock.Earlier(sc.to, sc.Next).Sub(clock.Later(sc.from, sc.First)) > longestSteady {
			return planned
		}
		pieces, ok := sc.RecordPieces(sc.from, sc.to)
		if !ok {
			return planned
		}
		steady = appendHeld(steady, sc.Name, pieces)
	}
	return steady
}

func appendHeld(all []heldBy, region string, pieces []ledger.Piece) []heldBy {
	for i := range pieces {
		all = append(all, heldBy{region, &pieces[i]})
	}
	return all
}
