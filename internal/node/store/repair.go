package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
)

// Repair has no leader. Each node follows the records, and adds or removes only
// itself as a holder, by compare-and-swap. So a holder is listed only after it has
// synced its copy, and two can never leave at once, each relying on the other.
const (
	settle       = time.Second      // lets the third copy of a new file arrive
	turnEvery    = 10 * time.Second // the next candidate steps in after this
	retryAfter   = 5 * time.Second
	mendAtLeast  = 10 * time.Minute // how often a suspect copy is tried in the end
	repairBatch  = 64               // files in one transaction
	repairWidth  = 4                // files being copied at once
	repairBytes  = 32 << 20
	reviewPeriod = 500 * time.Millisecond
)

type action int

const (
	nothing  action = iota
	join            // get a copy, and be listed
	leave           // stop being listed
	discard         // delete a copy that is not listed, nor needed
	postpone        // join once there is room
	mend            // settle a suspect copy
)

type task struct {
	name string
	record
	action action
}

// decide says what this node should do about a file, and how long after the need arose.
func (g group) decide(r record, have bool) (action, time.Duration) {
	c := g.census(r)
	switch {
	case c.mine && !have:
		return leave, 0
	case c.mine && (c.before >= g.want || g.self.Draining && c.live >= g.want):
		return leave, 0
	case c.mine:
		return nothing, 0
	case have && c.live >= g.want:
		return discard, 0
	case have:
		return join, 0
	case c.counted >= g.want && c.live >= min(syncedCopies, g.want):
		return nothing, 0
	}
	rank := slices.IndexFunc(g.candidates(r.ID, r.holders), func(m coord.Member) bool { return m.ID == g.self.ID })
	if rank < 0 || c.known == 0 {
		return nothing, 0
	}
	// If the holders are only just away, as when a whole group starts, even the first waits a turn.
	missing := max(g.want-c.counted, 0)
	return join, settle + time.Duration(max(rank+1-missing, 0))*turnEvery
}

// repairer is the state of the repair loop.
type repairer struct {
	*Store
	members  group
	away     map[string]time.Time
	waiting  map[string]wait // by name
	fitted   time.Time       // when this node was last within its share
	complain rate.Sometimes
}

type wait struct{ since, next time.Time }

func (s *Store) repair(ctx context.Context) {
	r := repairer{Store: s, away: map[string]time.Time{}, waiting: map[string]wait{}, complain: rate.Sometimes{Interval: 10 * time.Minute}}
	for clock.Sleep(ctx, reviewPeriod) {
		for tasks := r.review(); len(tasks) > 0 && ctx.Err() == nil; tasks = r.review() {
			r.perform(ctx, tasks)
		}
		r.shed(ctx)
	}
}

// review returns the next batch of work. It looks at every file only when the members change.
func (r *repairer) review() (tasks []task) {
	g, now := r.group(r.away), time.Now()
	r.mu.Lock()
	if !maps.Equal(g.members, r.members.members) {
		for name := range r.records {
			r.waiting[name] = wait{since: cmp.Or(r.waiting[name].since, now)}
		}
	}
	dirty := r.dirty
	r.dirty, r.members = map[string]time.Time{}, g
	r.mu.Unlock()
	for name, since := range dirty {
		r.waiting[name] = wait{since: since}
	}
	var bytes int64
	for name, w := range r.waiting {
		if now.Before(w.next) {
			continue
		}
		t, delay := r.plan(name, bytes)
		switch due := w.since.Add(delay); {
		case t.action == nothing:
			delete(r.waiting, name)
		case t.action == postpone:
			r.waiting[name] = wait{w.since, now.Add(retryAfter)}
		case now.Before(due):
			r.waiting[name] = wait{w.since, due}
		default:
			// Success changes the record, which replaces this entry.
			pause := retryAfter
			if t.action == mend { // which may never succeed
				pause = max(pause, min(now.Sub(w.since), mendAtLeast))
			}
			r.waiting[name] = wait{w.since, now.Add(pause)}
			tasks = append(tasks, t)
			bytes += t.Size
		}
		if len(tasks) == repairBatch || bytes > repairBytes {
			break
		}
	}
	return tasks
}

// plan is decide within this node's room, of which the batch so far may take some bytes.
func (r *repairer) plan(name string, batch int64) (t task, delay time.Duration) {
	r.mu.RLock()
	rec, ok := r.records[name]
	r.mu.RUnlock()
	t = task{name: name, record: rec}
	if !ok {
		return t, 0
	}
	if failure := r.copies.failure(rec.ID); failure != nil {
		// A copy that merely cannot be read stays listed, so that the file does not count as lost while this node is away.
		if ruined(failure) && r.members.census(rec).mine {
			return task{name, rec, leave}, 0
		}
		return task{name, rec, mend}, reviewPeriod // or a disk that fails every other read would keep repair spinning
	}
	have := r.copies.has(rec.ID)
	if t.action, delay = r.members.decide(rec, have); t.action != join {
		return t, delay
	}
	beside, hasOther := r.other(rec.Object)
	if hasOther { // the candidates before it may not take a copy
		delay = min(delay, settle)
	}
	switch spare := r.members.census(rec).live >= syncedCopies; {
	case have && spare && r.over():
		t.action = discard
	case !have && beside && !hasOther:
		t.action = postpone
	case have || r.fits(batch+rec.diskSize()):
	case spare || !r.leavesRoom(batch+rec.diskSize()):
		t.action = postpone
	}
	return t, delay
}

func (r *repairer) perform(ctx context.Context, tasks []task) {
	var work errgroup.Group
	work.SetLimit(repairWidth)
	for i := range tasks {
		work.Go(func() error { return r.prepare(ctx, &tasks[i]) })
	}
	err := work.Wait()
	tasks = slices.DeleteFunc(tasks, func(t task) bool { return t.action == nothing })
	if len(tasks) > 0 {
		err = errors.Join(err, r.commit(ctx, tasks))
	}
	if err != nil && ctx.Err() == nil {
		slog.Debug("store repair will be retried", "err", err)
	}
}

// prepare does a task's work on disk, and clears its action if the record is to stay as it is.
func (r *repairer) prepare(ctx context.Context, t *task) (err error) {
	switch t.action {
	case discard:
		err, t.action = r.release(ctx, *t, syncedCopies), nothing
	case mend:
		err, t.action = r.mend(ctx, *t), nothing
	case join:
		if err = r.obtain(ctx, *t); err != nil {
			t.action = nothing
		}
	}
	return err
}

// obtain makes sure of a sound local copy.
func (r *repairer) obtain(ctx context.Context, t task) error {
	if r.copies.has(t.ID) {
		return r.readAll(ctx, t.name, t.Object, nil)
	}
	if err := checkRoom(r.copies.disk, t.diskSize()); err != nil {
		return err
	}
	content, err := r.askLive(ctx, newReadRequest(t.name, t.Object, 0, t.Size), t.holders)
	if err != nil {
		return err
	}
	if err = r.copies.write(t.Object, Ticket{}, bytes.NewReader(content)); err == nil {
		fetchedTotal.Inc()
	}
	return err
}

// commit changes the tasks' records. If another node got to one first, it goes on by halves.
func (r *repairer) commit(ctx context.Context, tasks []task) error {
	conds, ops := make([]coord.Cond, len(tasks)), make([]coord.Op, len(tasks))
	gone, err := r.gone(ctx, tasks)
	if err != nil {
		return err
	}
	self := r.members.self.ID
	for i, t := range tasks {
		t.holders = slices.DeleteFunc(slices.Clone(t.holders), func(id string) bool { return id == self || gone[id] })
		if t.action == join {
			t.holders = append(t.holders, self)
		}
		conds[i], ops[i] = coord.Unchanged(filePrefix+t.name, t.rev), t.put(t.name)
	}
	ok, err := r.cluster.Txn(ctx, conds, ops...)
	if ok || err != nil || len(tasks) == 1 {
		return err
	}
	half := len(tasks) / 2
	return errors.Join(r.commit(ctx, tasks[:half]), r.commit(ctx, tasks[half:]))
}

// gone returns the tasks' holders that will never return. The cache alone cannot
// tell those from nodes that have only just joined.
func (r *repairer) gone(ctx context.Context, tasks []task) (map[string]bool, error) {
	gone := map[string]bool{}
	for _, t := range tasks {
		for _, id := range t.holders {
			if _, ok := r.members.members[id]; !ok {
				gone[id] = true
			}
		}
	}
	if len(gone) == 0 {
		return nil, nil
	}
	members, err := r.cluster.Members(ctx)
	for _, m := range members {
		delete(gone, m.ID)
	}
	return gone, err
}
