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
	"tracefold/internal/center/sums"
)

// A view of all services is asked again and again, for a range that moves a little each time. So its total is kept, and the next
// answer adds only the files that have come into the range, and takes away those that have left it or were replaced.
//
// Stored files never change, and a running sum lists exactly which windows of which files it has. So it needs no invalidation:
// late spans, joins, restores and expiry all show as a difference between that list and the ledger's. It is only in memory.
// See journal/running-sums.md.

const day = 24 * time.Hour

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

// end returns a time after the start of every window that h has.
func (h holdings) end() (end time.Time) {
	for _, held := range h {
		if windows := held.piece.Windows(); len(windows) > 0 {
			end = clock.Later(end, windows[len(windows)-1].Add(1))
		}
		end = clock.Later(end, held.piece.To)
	}
	return end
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
		if c.needsOnlyRest() {
			bytes += c.piece().Sums.Bytes / 16
		} else {
			bytes += c.piece().Sums.Bytes
		}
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

// withTotal calls read with the total of the rows that q takes of some pieces. It is a running sum if that is worth keeping.
func (e *Engine) withTotal(ctx context.Context, q SumsQuery, scopes []scope, pieces []heldBy, u *usage, read func(*total) error) error {
	wide := q.Service == "" || q.calls() && q.Service == sums.CallerNotSeen // which calls nearly every service
	if wide && q.question() != "" && len(pieces) >= leastPieces && scopes[0].to.Sub(scopes[0].from) > scopes[0].Length {
		if err := e.withRunningSum(ctx, q, scopes, steadyPieces(q, scopes, pieces), u, read); !errors.Is(err, errNotRunning) {
			return err
		}
	}
	t, changes := e.newTotal(q, scopes), additions(pieces)
	done, err := t.expect(ctx, &q, changes, u)
	if err == nil {
		err = t.apply(ctx, changes, u)
	}
	if done(); err != nil {
		return err
	}
	return read(t)
}

var errNotRunning = errors.New("no running sum can answer")

func (e *Engine) withRunningSum(ctx context.Context, q SumsQuery, scopes []scope, pieces []heldBy, u *usage, read func(*total) error) (err error) {
	// An hour and five minutes each get their own sum, or one would go back and forth between them.
	dropped, length := e.droppedVersion(), scopes[0].to.Sub(scopes[0].from)
	if !q.To.IsZero() { // the scopes may end where the joins have come to
		length = q.To.Sub(clamp(q.From)).Round(scopes[0].Length)
	}
	question := fmt.Sprintln(q.question(), dropped, min(length, 400*day), q.ModelsTo.IsZero())
	if q.By&ByRegion != 0 {
		question += scopes[0].Name
	}
	goal := holdingsOf(pieces)
	if len(goal) < len(pieces) { // it has one file twice
		return errNotRunning
	}
	r := e.running.nearest(question, goal, costOf(additions(pieces)))
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if r.total != nil && !r.rename(r.has.end()) {
		r.total = nil
	}
	if r.total != nil {
		err = r.moveTo(ctx, &q, goal, u)
	}
	if r.total == nil && ctx.Err() == nil { // it is new, or a file to take away was deleted already
		r.total, r.has = e.newTotal(q, scopes), holdings{}
		r.kept = true
		err = r.moveTo(ctx, &q, goal, u)
	}
	if e.droppedVersion() != dropped { // then rows may have been taken away with other dimensions than they were added with
		r.total, err = nil, errNotRunning
	}
	if r.total == nil {
		e.weigh(r, math.MaxInt64)
		return cmp.Or(ctx.Err(), err)
	}
	if err == nil {
		err = read(r.total)
	}
	const pieceBytes = 400
	if e.weigh(r, r.total.bytes.Load()+pieceBytes*int64(len(goal))); errors.Is(err, codec.ErrCorrupt) {
		r.total = nil
	}
	return err
}

// moveTo has r hold some pieces. If ctx ends, it keeps what it has done for the next who asks. After any other failure it has no total.
func (r *running) moveTo(ctx context.Context, q *SumsQuery, goal holdings, u *usage) error {
	const atOnce = 16
	changes := r.has.changesTo(goal)
	slices.SortFunc(changes, func(a, b change) int { return strings.Compare(a.piece().Sums.Name, b.piece().Sums.Name) })
	done, err := r.expect(ctx, q, changes, u)
	defer done()
	if err != nil {
		if ctx.Err() == nil {
			r.total = nil
		}
		return err
	}
	for batch := range slices.Chunk(changes, atOnce) {
		if err := r.step(ctx, batch, u); err != nil {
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

// finishWithin is how long a step may go on after its request has ended.
const finishWithin = 5 * time.Second

// step makes a few of moveTo's changes. Requests end early when the node is overloaded, and to make the sum again would add to that load.
// So a step that has begun goes on without its request, ahead of other requests' tasks.
func (r *running) step(ctx context.Context, batch []change, u *usage) error {
	stretches, done, err := r.awaitReading(ctx, batch)
	if err == nil {
		defer done()
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err == nil {
		moving, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		defer context.AfterFunc(ctx, func() { hasten(ctx); time.AfterFunc(finishWithin, cancel) })()
		err = r.addAll(moving, stretches, u)
	}
	if err != nil {
		r.total = nil
	}
	return err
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
