package leader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
)

const (
	// failingOwner is how long a node may fail to deliver an assignment's work before it is replaced.
	failingOwner = 20 * time.Second
	// retryBadWindow is the pause after a window fails even with every service counts-only.
	retryBadWindow = 30 * time.Second
)

// errOtherGrace refuses a tenure's work. A commit records that every tenure has read up to the leader's seal.
var errOtherGrace = errors.New("it was not sealed with the present grace")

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
			switch {
			case errors.Is(err, merge.ErrBadWindow):
				l.committing.end()
				err = l.replayCountsOnly(ctx, snap, err)
			case errors.Is(err, shard.ErrCheckpoint) && !errors.Is(err, errOutdated) && ctx.Err() == nil:
				err = l.giveUpCheckpoints(ctx, snap, err)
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
			pause, cancel := context.WithTimeout(ctx, position.Every/2)
			l.awaitChange(pause, snap)
			if cancel(); ctx.Err() != nil {
				return
			}
		}
		l.committing.end()
		l.dropCheckpoints(ctx)
	}
}

// commitWindow makes one attempt, with the owners of snap.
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
		l.awaitChange(attempt, snap)
		cancel(errOutdated)
	}()
	began := time.Now()
	var steps progress
	defer merges.Release()
	made, results, err := l.gather(attempt, snap, merges, &steps)
	if err != nil {
		return errors.Join(context.Cause(attempt), err)
	}

	w := spool.Window{Model: made.File, Cuts: made.Cuts, SpanIndex: made.IndexHead, MoreReserve: made.IndexRest, Origin: origin(results)}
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
	if err := l.write(ctx, snap, nil, append(ops, c.ops()...)); err != nil {
		return err
	}
	slog.Info("Committed a window", "window", time.Unix(0, c.window).UTC(), "model_bytes", len(made.File), "notes", len(c.marks.Notes),
		"sealed_in", steps.sealed, "shards_stored_in", steps.stored, "merged_in", steps.merged, "took", time.Since(began).Round(time.Millisecond))
	l.awaitChange(ctx, snap)
	return ctx.Err()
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
	if balance(&c.state, l.roster.workers()); c.state.Issued > snap.State.Issued {
		slog.Info("Moving partitions to even out the load", "tenures", len(c.state.Assignments), "before", len(snap.State.Assignments))
	}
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
	for _, w := range l.roster.workers() {
		list = append(list, merge.Worker{Addr: w.addr, Cores: w.cores})
	}
	if self := l.Cluster.Self().Addr; !slices.ContainsFunc(list, func(o merge.Worker) bool { return o.Addr == self }) {
		list = append(list, merge.Worker{Addr: self})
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
	manifest.Shares, err = askAssignments(ctx, l, snap, func(ref shard.Ref, ctx context.Context, p *peer.Node) (share shard.Share, err error) {
		unfit := errOtherGrace
		if ref.FromCheckpoint {
			share, unfit = shard.ShareOf(snap.Checkpoint(ref.Assignment)), fmt.Errorf("%w: %w", shard.ErrCheckpoint, unfit)
		} else if share, err = ref.AwaitShare(ctx, p); err != nil {
			return share, err
		}
		if share.SealAt != l.Schedule.SealAt(st.Next) {
			return share, unfit
		}
		return share, nil
	})
	if err != nil {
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
		to := spool.Target{Start: time.Unix(0, st.Next).UTC(), Dropped: droppedAtIntake(snap)}
		_, err = l.link.FitFile(l.Budget(), func(budget model.Budget) (_ []byte, err error) {
			made, err = merges.Model(both, manifest, budget, to)
			return made.File, err
		})
		return err
	})
	err = g.Wait()
	return made, results, err
}

// askAssignments returns each assignment's answer about the next window. It excludes a node that keeps failing.
// The leader's own node answers for checkpoints.
func askAssignments[T any](ctx context.Context, l *leader, snap *position.Snapshot, ask func(shard.Ref, context.Context, *peer.Node) (T, error)) ([]T, error) {
	st := snap.State
	answers := make([]T, len(st.Assignments))
	g, ctx := errgroup.WithContext(ctx)
	for i, t := range st.Assignments {
		g.Go(func() (err error) {
			m, ok := l.roster.owner(t.Session)
			stored := t.Session == position.FromCheckpoint && snap.Checkpoint(t.ID) != nil
			if stored {
				m = l.Cluster.Self()
			} else if !ok {
				return errWait
			}
			for failing := (time.Time{}); ; {
				answers[i], err = ask(shard.Ref{Addr: m.Addr, Assignment: t.ID, Window: st.Next, FromCheckpoint: stored}, ctx, l.Peer)
				if err == nil || stored || errors.Is(err, shard.ErrNoRoom) && !st.NoRoom || !clock.Sleep(ctx, position.Every/4) {
					return err
				}
				if failing = cmp.Or(failing, time.Now()); time.Since(failing) > failingOwner {
					l.roster.exclude(m, err)
					return fmt.Errorf("%s: %w", t.Node, err)
				}
			}
		})
	}
	return answers, g.Wait()
}
