// Package leader is the work that one node does for its region: it makes the
// cuts, gives partitions to live nodes, and commits each sealed window.
//
// Every write is fenced and conditional on the records it was computed from, so
// a leader that was paused, or whose view lags, can only fail.
package leader

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/cut"
	"tracefold/internal/edge/merge"
	"tracefold/internal/edge/segment"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
)

// Role is the leader's role among the members.
const Role = "leader"

const (
	// A region of more than manyNodes makes every other cut, as each costs a request from every node to every other.
	manyNodes = 24
	// gatherFor is how long a region that has no owners waits for all its nodes.
	gatherFor = 5 * time.Second
	// resignAfter this long without a cut, in case another node is better connected.
	resignAfter = 10 * time.Second
)

// Region is what a leader works with.
type Region struct {
	Schedule cut.Schedule
	// Budget returns the bytes that the next window's model may take.
	Budget func() model.Budget
	Voters int
	// SpoolFull says why the spool has no room for more data, or returns "".
	SpoolFull func() string

	Cluster  *coord.Cluster
	Peer     *peer.Node
	View     *cut.View
	Segments *segment.Node
	Merge    *merge.Node
	Spool    *spool.Spool
	Store    *store.Store
}

// leader is one term of office.
type leader struct {
	Region
	fence  coord.Cond
	keeper *segment.Keeper
	roster *roster
	link   model.Link
	began  time.Time

	// For the goroutine that cuts.
	refused int64     // not yet in a cut
	holding time.Time // since when a seal has waited for a segment to close
}

// Run stands for election, and leads whenever it wins, until ctx ends.
func Run(ctx context.Context, r Region) {
	for ctx.Err() == nil {
		standing, resign := context.WithCancel(ctx)
		r.Cluster.Lead(standing, Role, func(ctx context.Context, fence coord.Cond) {
			defer resign()
			l := &leader{Region: r, fence: fence, keeper: r.Segments.Keeper(fence), began: time.Now()}
			l.roster = &roster{cluster: r.Cluster, peer: r.Peer}
			l.run(ctx)
		})
		resign()
		clock.Sleep(ctx, cut.Every) // leaves the role to others
	}
}

func (l *leader) run(ctx context.Context) {
	slog.Info("Leading the region")
	ctx, stop := context.WithCancel(ctx)
	peer.HandleJSON(l.Peer, declareLostPath, l.declareLost)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	l.roster.refresh()
	wg.Go(func() { l.commitWindows(ctx) })

	for wait, lastCut := time.Duration(0), time.Now(); clock.Sleep(ctx, wait); {
		now, err := l.cut(ctx)
		switch {
		case err == nil:
			// Windows end on whole seconds, so a cut just past one seals soonest.
			wait, lastCut = cut.Every-time.Duration(now)%cut.Every+cut.Every/100, time.Now()
		case errors.Is(err, errWait):
			wait, lastCut = cut.Every/4, time.Now()
		case time.Since(lastCut) > resignAfter:
			slog.Warn("Giving up the lead, as no cut could be made", "error", err)
			return
		default:
			wait = cut.Every / 4
		}
	}
}

var (
	errWait     = errors.New("waiting for other nodes")
	errOutdated = errors.New("the region's records have changed")
)

// cut makes one cut, and returns the region's time afterwards.
func (l *leader) cut(ctx context.Context) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, resignAfter/2)
	defer cancel()
	snap, err := l.View.Await(ctx, func(*cut.Snapshot) bool { return true })
	if err != nil {
		return 0, err
	}
	obs, err := l.observe(ctx, snap)
	if err != nil {
		return 0, err
	}
	snap = l.View.Current()
	c := nextCut(snap, obs)
	st := l.owners(snap.State, c)
	if snap.State == nil && st == nil {
		return 0, errWait
	}
	var ops []coord.Op
	if st != nil {
		ops = append(ops, st.Put())
	}
	if st == nil && obs.allLive && l.Cluster.Size() > manyNodes && canWait(snap.Last(), l.Schedule, c) {
		return obs.now(), nil
	}
	if l.holdsSeal(snap, c) {
		if st == nil {
			return 0, errWait
		}
		return 0, errors.Join(errWait, l.write(ctx, snap, nil, ops))
	}
	if err := l.write(ctx, snap, []coord.Cond{c.Absent()}, append(ops, c.Put())); err != nil {
		return 0, err
	}
	l.refused = 0
	if ids := spent(l.View.Current(), obs.segments); len(ids) > 0 {
		if err := l.keeper.Drop(ctx, ids...); err != nil {
			slog.Warn("Committed segments could not be deleted yet", "error", err)
		}
	}
	return obs.now(), nil
}

func (l *leader) observe(ctx context.Context, snap *cut.Snapshot) (observation, error) {
	var obs observation
	var expected int64
	sinceCut := time.Since(l.began)
	if last := snap.Last(); last != nil && !snap.Heard.IsZero() {
		sinceCut = time.Since(snap.Heard)
		expected = last.Time + int64(sinceCut)
	}
	var wg sync.WaitGroup
	var err error
	wg.Go(func() { obs.segments, err = l.keeper.Poll(ctx) })
	census := l.roster.poll(ctx, sinceCut)
	wg.Wait()
	l.refused += census.refused
	if err != nil {
		return obs, err
	}
	var ok bool
	if obs.time, ok = regionTime(census.clocks, l.Voters, expected); !ok {
		return obs, fmt.Errorf("only %d of %d voters told the time", len(census.clocks), l.Voters)
	}
	obs.local, obs.uptime, obs.refused = census.at, census.uptime, l.refused
	obs.pushback, obs.allLive = l.SpoolFull(), len(l.Cluster.Live()) == len(l.Cluster.Known())
	obs.limit = nodeLimit(snap, census.limit, len(l.Cluster.Live()))
	obs.fileAway = !obs.allLive && l.Store.Away(fingerprintFiles(snap))
	return obs, nil
}

func fingerprintFiles(snap *cut.Snapshot) (names []string) {
	for _, window := range snap.Fingerprints {
		for _, f := range window.Files {
			names = append(names, f.Name)
		}
	}
	return names
}

// owners returns old with an owner for every partition, or nil if there is
// nothing to change yet. If old is nil, c is the region's first cut.
func (l *leader) owners(old *cut.State, c *cut.Cut) *cut.State {
	st := cut.State{Window: l.Schedule.Window, Next: l.Schedule.Of(c.Time), Replay: c.Seq}
	if old != nil {
		st = *old
	}
	kept := 0
	keeps := func(session string) bool {
		_, ok := l.roster.owner(session)
		if ok {
			kept++
		}
		return ok
	}
	workers := l.roster.workers()
	if len(workers) == 0 || !adopt(&st, keeps, workers) {
		return nil
	}
	if kept == 0 && len(workers) < l.Cluster.Size() && time.Since(l.began) < gatherFor {
		return nil
	}
	slog.Info("Giving partitions to new owners", "nodes", len(workers))
	return &st
}

// holdsSeal reports whether to put c off, so that a segment can be closed first.
func (l *leader) holdsSeal(snap *cut.Snapshot, c *cut.Cut) bool {
	if !sealsInDoubt(snap.State, l.Schedule, c) {
		l.holding = time.Time{}
		return false
	}
	if l.holding.IsZero() {
		l.holding = time.Now()
	}
	// Holding on past Silence would stop intake, unless it is stopped already.
	return time.Since(l.holding) < closeWait && (c.Down > 0 || time.Duration(c.Time-c.Since) < Silence-3*cut.Every)
}

// write applies ops if the records are still those of snap, and returns once
// the view has moved on.
func (l *leader) write(ctx context.Context, snap *cut.Snapshot, conds []coord.Cond, ops []coord.Op) error {
	ok, err := l.Cluster.Txn(ctx, append(conds, l.fence, snap.Unchanged()), ops...)
	if err != nil {
		return err
	}
	if !ok {
		return errOutdated
	}
	_, err = l.View.Await(ctx, func(s *cut.Snapshot) bool { return s != snap })
	return err
}
