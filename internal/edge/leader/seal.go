package leader

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/merge"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// retryBadWindow is the pause after a window fails even with every service counts-only.
const retryBadWindow = 30 * time.Second

var commitSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
	Name:    "tracefold_commit_seconds",
	Help:    "Time from a window's seal to its model being in the spool.",
	Buckets: prometheus.ExponentialBuckets(0.25, 2, 10),
})

// commitWindows commits each window once it is sealed, until ctx ends.
func (l *leader) commitWindows(ctx context.Context) {
	merges := l.Merge.Merges(l.owners)
	for {
		snap, err := l.View.Await(ctx, func(s *position.Snapshot) bool {
			return s.State != nil && l.Schedule.Seals(s.Last().Time, s.State.Next)
		})
		if err != nil {
			return
		}
		window, began := snap.State.Next, time.Now()
		for ; snap.State.Next == window; snap = l.View.Current() {
			err := l.commitWindow(ctx, snap, merges)
			if err == nil {
				commitSeconds.Observe(time.Since(began).Seconds())
				continue
			}
			if now := l.View.Current(); sameWork(snap, now) {
				snap = now
			}
			switch {
			case errors.Is(err, merge.ErrBadWindow):
				l.committing.end()
				err = l.replayCountsOnly(ctx, snap, err)
			case errors.Is(err, shard.ErrCheckpoint): // it was deleted, so its partitions are about to get new owners
				err = errWait
			case errors.Is(err, shard.ErrNoRoom) && !errors.Is(err, errOutdated) && !snap.State.NoRoom:
				err = l.leaveInSegments(ctx, snap, err)
			}
			if errors.Is(err, errOutdated) || errors.Is(err, errWait) || errors.Is(err, merge.ErrBadWindow) {
				l.committing.end() // another leader would do no better
			} else {
				l.beginCommit(snap)
			}
			if !errors.Is(err, errOutdated) && !errors.Is(err, errWait) && ctx.Err() == nil {
				slog.Warn("A window could not be committed yet", "window", time.Unix(0, window).UTC(), "error", err)
			}
			// With new assignments it goes on at once: the next node may be about to stop.
			if l.pauseForChange(ctx, snap); ctx.Err() != nil {
				return
			}
		}
		l.committing.end()
		l.dropCheckpoints(ctx)
	}
}

// commitWindow makes one attempt, with the assignments of snap. It outlasts the nodes of those that have checkpoints.
func (l *leader) commitWindow(ctx context.Context, snap *position.Snapshot, merges *merge.Merges) error {
	if err := l.takeOver(ctx, snap); err != nil {
		return err
	}
	if idle := idleWindows(l.Schedule, snap); len(idle) > 0 {
		l.beginCommit(snap)
		return l.commitIdle(ctx, snap, idle)
	}
	if l.awaitsAnswer(snap) {
		return errWait
	}
	if err := l.keepReplayedApart(ctx, snap); err != nil {
		return err
	}
	attempt, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { // new owners, or a commit that was thought to have failed
		_, _ = l.View.Await(attempt, func(s *position.Snapshot) bool { return !sameWork(snap, s) })
		cancel(errOutdated)
	}()
	began := time.Now()
	var steps progress
	defer merges.Release()
	made, results, err := l.gather(attempt, snap, merges, &steps)
	if err != nil {
		return errors.Join(context.Cause(attempt), err)
	}

	w := spool.Window{Model: made.File, Cuts: made.Cuts, SpanIndex: made.IndexHead, MoreReserve: made.IndexRest, SlotKeys: made.SlotKeys, Origin: origin(results)}
	for _, r := range results {
		w.Taken.Add(r.Taken)
	}
	if err := l.awaitRoom(attempt, snap.State.Next, w); err != nil {
		return err
	}

	l.beginCommit(snap)
	l.finishing.Store(true)
	defer l.finishing.Store(false)

	// The check comes first, since a stored model counts even without its transaction if etcd then loses its data.
	held, holds, err := l.checkAndHold(attempt, snap, merges, w, results)
	if err != nil {
		return errors.Join(context.Cause(attempt), err)
	}
	l.endMerge(attempt)
	c, ops, err := l.stageWindow(attempt, snap, w, results)
	if err != nil {
		return errors.Join(context.Cause(attempt), err)
	}
	if c.state.Retained = held; holds || c.contested && !l.DiskShort() {
		c.state.Retained = append(c.state.Retained, c.retained())
	}
	replaced, err := l.writeCommit(ctx, c, ops)
	if err != nil {
		return err
	}
	slog.Info("Committed a window", "window", time.Unix(0, c.window).UTC(), "model_bytes", len(made.File), "notes", len(c.marks.Notes), "checkpoints", replaced.State.StandIns(),
		"sealed_in", steps.sealed, "shards_stored_in", steps.stored, "merged_in", steps.merged, "took", time.Since(began).Round(time.Millisecond), "age", clock.Age(c.window))
	l.awaitChange(ctx, replaced)
	return ctx.Err()
}

// sameWork reports whether an attempt that began at one snapshot may go on at a later one.
func sameWork(began, now *position.Snapshot) bool {
	return now.StateRev == began.StateRev || began.State.SameWork(now.State)
}

// writeCommit writes a commit along with the operations that name its files, and returns the snapshot whose State it replaced.
// Checkpoints may have come to stand in since the attempt began, so the new assignments follow from the latest ones.
func (l *leader) writeCommit(ctx context.Context, c *commit, staged []coord.Op) (*position.Snapshot, error) {
	for now := l.View.Current(); sameWork(c.snap, now); now = l.View.Current() {
		workers := staying(now.State, l.roster.workers())
		stayed := c.assign(now.State, workers, (!l.uneven || canStayLong(now.State, workers, l.Cluster.Size())) && len(l.Cluster.Live()) < l.Cluster.Size())
		err := l.write(ctx, now, nil, slices.Concat(staged, c.ops()))
		if err == nil {
			l.uneven = stayed
		}
		if err == nil && c.state.Issued > now.State.Issued {
			slog.Info("Moving partitions to even out the load", "tenures", len(c.state.Assignments), "before", len(now.State.Assignments))
		}
		if !errors.Is(err, errOutdated) {
			return now, err
		}
		if l.pauseForChange(ctx, now); l.View.Current().StateRev == now.StateRev { // another of its conditions has failed
			break
		}
	}
	return nil, errOutdated
}

// origin returns whose raw data the shards' results hold.
func origin(results []shard.Result) spool.Origin {
	var all position.Writers
	for _, r := range results {
		all.Add(r.Writers)
	}
	if len(all.Names) == 0 {
		return spool.Origin{}
	}
	return spool.Origin{Writers: all.Names, Stamps: all.Stamps, Arrived: time.Unix(0, all.Arrived)}
}

// stageWindow stages a model in the spool and its requests' digests in the store, and returns its commit with the operations that name them.
func (l *leader) stageWindow(ctx context.Context, snap *position.Snapshot, w spool.Window, results []shard.Result) (*commit, []coord.Op, error) {
	unproven, err := coord.Unproven(ctx, l.Cluster)
	if err != nil {
		return nil, nil, err
	}
	m, err := model.Open(w.Model)
	if err != nil {
		return nil, nil, err
	}
	c := newCommit(l.Schedule, snap, results, m.Summary().Windows, unproven)
	w.Start, w.Marks, w.Dropped, w.Coverage = time.Unix(0, c.window).UTC(), c.marks, droppedAtIntake(snap), c.coverage
	var staging errgroup.Group
	var digests []coord.Op
	staging.Go(func() (err error) { digests, err = l.stageDigests(ctx, c); return err })
	ops, err := l.stageModel(ctx, c, w)
	err = cmp.Or(err, staging.Wait())
	return c, slices.Concat(ops, digests, c.forgetDigests(l.DigestRoom())), shard.BlameDeferred(err, results...)
}

// stageModel stages a commit's model and then its receipt, and returns the operations that name them.
// A receipt by itself says that the center has the model, so it goes only to disks that have the model.
func (l *leader) stageModel(ctx context.Context, c *commit, w spool.Window) (ops []coord.Op, err error) {
	if w.Receipt, err = l.makeReceipt(ctx, c); err != nil {
		return nil, err
	}
	var file *store.Ref
	w.Stored = func(ref store.Ref) { file = &ref }
	if ops, err = l.Spool.Stage(ctx, w); err != nil || w.Receipt == nil {
		return ops, err
	}
	ref, err := l.stageReceipt(ctx, c.added.Receipt, w.Receipt, file)
	c.added.ReceiptBytes = ref.Size
	return append(ops, ref.Op()), err
}

// awaitChange returns once the region's State is no longer that of snap, or ctx ends.
func (l *leader) awaitChange(ctx context.Context, snap *position.Snapshot) {
	_, _ = l.View.Await(ctx, func(s *position.Snapshot) bool { return s.StateRev != snap.StateRev })
}

// pauseForChange is awaitChange for a moment at most.
func (l *leader) pauseForChange(ctx context.Context, snap *position.Snapshot) {
	ctx, cancel := context.WithTimeout(ctx, position.Every/2)
	defer cancel()
	l.awaitChange(ctx, snap)
}

// replayCountsOnly has the shards make the next window again, with every service counts-only. If they already
// have, the region keeps the raw data and waits, since no model can be shown to hold it.
func (l *leader) replayCountsOnly(ctx context.Context, snap *position.Snapshot, cause error) error {
	st := *snap.State
	if st.CountsOnly != nil && st.CountsOnly.Whole {
		clock.Sleep(ctx, retryBadWindow)
		return cause
	}
	slog.Error("A window will keep only counts and percentiles", "window", time.Unix(0, st.Next).UTC(), "error", cause)
	st.CountsOnly = &position.CountsOnly{Window: max(st.Next, cmp.Or(st.CountsOnly, new(position.CountsOnly)).Window), Whole: true}
	reissue(&st, func(position.Assignment) bool { return true })
	return errors.Join(errOutdated, l.write(ctx, snap, nil, []coord.Op{st.Put()}))
}

// owners returns the nodes that can merge. The leader always can, and reaches all shards, which others may not.
func (l *leader) owners() (list []merge.Worker) {
	st, workers := cmp.Or(l.View.Current().State, new(position.State)), l.roster.workers()
	stay := staying(st, workers)
	noShards := func(session string) bool { // in a smaller region, such a node is about to get some
		return l.Cluster.Size() > coord.LargeGroup && !slices.ContainsFunc(st.Assignments, func(t position.Assignment) bool { return t.Session == session })
	}
	for _, w := range workers {
		list = append(list, merge.Worker{Addr: w.addr, Session: w.session, Cores: w.cores, Lag: w.lag, NoShards: noShards(w.session), Stopping: w.stopping && len(stay) < len(workers)})
	}
	if self := l.Cluster.Self(); !slices.ContainsFunc(list, func(o merge.Worker) bool { return o.Addr == self.Addr }) {
		others := slices.ContainsFunc(list, func(o merge.Worker) bool { return o.NoShards }) // which have more time
		list = append(list, merge.Worker{Addr: self.Addr, Session: self.Session, NoShards: noShards(self.Session) && !self.Dedicated && !others})
	}
	return list
}

// progress is when the shards had sealed a window, when their own files were durable, and when the model was made.
type progress struct{ sealed, stored, merged time.Duration }

// gather returns the next window's model, and the result of each tenure.
func (l *leader) gather(ctx context.Context, snap *position.Snapshot, merges *merge.Merges, steps *progress) (made merge.Made, results []shard.Result, err error) {
	st, began := snap.State, time.Now()
	note := func(step *time.Duration) { *step = time.Since(began).Round(time.Millisecond) }
	manifest := shard.ChunkList{Window: st.Next}
	if manifest.Shares, err = askAssignments(ctx, l, snap, l.shareOf); err != nil {
		return made, nil, err
	}
	note(&steps.sealed)
	if err = l.beginMerge(ctx, st.Next, merges); err != nil {
		return made, nil, err
	}
	g, both := errgroup.WithContext(ctx)
	g.Go(func() (err error) {
		defer note(&steps.stored)
		results, err = askAssignments(both, l, snap, shard.Ref.AwaitResult)
		return err
	})
	g.Go(func() (err error) {
		defer note(&steps.merged)
		to := l.Spool.Target(time.Unix(0, st.Next), droppedAtIntake(snap))
		_, err = l.link.FitFile(l.Budget(), func(budget model.Budget) (_ []byte, err error) {
			made, err = merges.Model(both, manifest, budget, to)
			return made.File, err
		})
		return err
	})
	err = g.Wait()
	return made, results, err
}
