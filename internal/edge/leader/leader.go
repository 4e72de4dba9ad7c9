// Package leader is the work that one node does for its region: it makes the
// cuts, gives partitions to live nodes, and commits each sealed window.
//
// Every write is fenced and conditional on the records it was computed from, so
// a leader that was paused, or whose view lags, can only fail.
package leader

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/merge"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
)

// Role is the leader's role among the members.
const Role = "leader"

// Region is what a leader works with.
type Region struct {
	Schedule position.Schedule
	// Budget returns the bytes that the next window's model may take.
	Budget func() model.Budget
	// Voters returns how many the region has now.
	Voters func() int
	// SpoolFull says why the spool has no room for more data, or returns "".
	SpoolFull func() string
	// SpoolLimit returns the bound on one copy of the spool.
	SpoolLimit func() int64
	// DiskShort reports whether segments should go as soon as they can.
	DiskShort func() bool
	// DigestRoom returns the bytes, counted once, that the digests of requests may keep however full the disks are.
	DigestRoom func() int64

	Cluster  *coord.Cluster
	Peer     *peer.Node
	Paths    *Paths
	View     *position.View
	Segments *segment.Node
	Merge    *merge.Node
	Spool    *spool.Spool
	Store    *store.Store
}

// leader is one term of office.
type leader struct {
	Region
	fence    coord.Cond
	repairer *segment.Repairer
	roster   *roster
	link     model.Link
	began    time.Time

	publishing, committing chore
	first                  firstMerge
	uneven                 bool        // the last commit left the assignments so, in case a node returns
	tookOver               uint64      // the last cut for which takeOver is done
	waitingSince           time.Time   // see awaitsAnswer
	doubtsLogged           time.Time   // see logDoubts
	found                  atomic.Bool // takeOver has work to do
	term                   int64       // see cut.Cut
	quarantined            atomic.Bool // see roster.quarantine
	finishing              atomic.Bool // see observation
	noRoom                 atomic.Bool // a window waits for room in the spool

	centerHeard atomic.Pointer[time.Time] // see census
}

// Run stands for election, and leads whenever it wins, until ctx ends.
func Run(ctx context.Context, r Region) {
	r.Store.KeepOrder()
	var inOffice atomic.Pointer[leader]
	peer.HandleJSON(r.Peer, declareLostPath, func(ctx context.Context, _ struct{}) (Lost, error) {
		if l := inOffice.Load(); l != nil {
			return l.declareLost(ctx)
		}
		return Lost{}, errors.New("this node does not lead the region")
	})
	var tasks sync.WaitGroup // a term does not wait for its own, which may hang, and can write nothing once it is over
	defer tasks.Wait()
	tasks.Go(func() { r.depose(ctx) })
	tasks.Go(func() { r.tendOrphans(ctx) })
	for ctx.Err() == nil {
		standing, resign := context.WithCancel(ctx)
		r.Cluster.Lead(standing, Role, func(ctx context.Context, fence coord.Cond) {
			defer resign()
			l := &leader{Region: r, fence: fence, repairer: r.Segments.Repairer(fence), began: time.Now()}
			l.roster = &roster{cluster: r.Cluster, peer: r.Peer, starts: map[string][]time.Time{}}
			inOffice.Store(l)
			defer inOffice.Store(nil)
			l.run(ctx, &tasks)
		})
		resign()
		clock.Sleep(ctx, position.Every) // leaves the role to others
	}
}

// run leads until ctx ends, or the leader resigns or is stuck.
func (l *leader) run(ctx context.Context, tasks *sync.WaitGroup) {
	slog.Info("Leading the region")
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	l.roster.refresh()
	tasks.Go(func() { l.commitWindows(ctx) })
	tasks.Go(func() { l.searchRemains(ctx) })
	tasks.Go(func() { l.spareSlowNodes(ctx) })
	tasks.Go(func() {
		for wait := time.Duration(0); clock.Sleep(ctx, wait) && l.Spool.StoreInline(ctx) != nil; {
			wait = position.Every
		}
	})
	tasks.Go(func() {
		defer stop()
		l.makePositions(ctx)
	})
	if err := l.watch(ctx); err != nil {
		slog.Error("The leader is "+string(resigned), "error", err)
	}
}

// makePositions observes, steps and acts, until ctx ends or the leader resigns.
func (l *leader) makePositions(ctx context.Context) {
	for s, wait := (state{phase: publishing}), time.Duration(0); s.phase != resigned && clock.Sleep(ctx, wait); {
		l.publishing.begin(stuckAfter)
		round, cancel := context.WithTimeout(ctx, resignAfter/2)
		obs := l.observe(round)
		next, act := step(s, obs)
		if err := l.act(round, obs.snap, act); err != nil {
			next, act = step(s, observation{at: obs.at, err: err})
		}
		cancel()
		l.publishing.end()
		l.logDoubts(obs)
		if next.phase != s.phase && next.phase != publishing && !errors.Is(act.why, errOutdated) && ctx.Err() == nil {
			slog.Info("The leader is "+string(next.phase), "error", act.why)
		}
		if act.position != nil && act.position.Skew != 0 && obs.snap.Last().Skew == 0 {
			slog.Error("The clocks of most voters have jumped. The region keeps its time until they come back, or the center's clock agrees with them", "by", act.position.Skew)
		}
		s, wait = next, act.next-time.Since(obs.at)
	}
}

var (
	errWait     = errors.New("waiting for other nodes")
	errOutdated = errors.New("the region's records have changed")
)

func (l *leader) observe(ctx context.Context) observation {
	obs := observation{at: time.Now(), schedule: l.Schedule, voters: l.Voters()}
	if obs.snap, obs.err = l.View.Await(ctx, func(*position.Snapshot) bool { return true }); obs.err != nil {
		return obs
	}
	// The segments are measured after this, so the cut has all that was acknowledged before its time.
	obs.at = time.Now()
	obs.leading = obs.at.Sub(l.began)
	if obs.sincePosition = obs.leading; !obs.snap.Heard.IsZero() {
		obs.sincePosition, obs.ownTime, obs.slept = obs.at.Sub(obs.snap.Heard), obs.snap.Now(), l.View.Slept(obs.snap)
	}
	if st := obs.snap.State; st != nil {
		snap := obs.snap
		horizon := st.Forgotten
		if snap.Answer != nil { // the center can tell what is counted of any later segment
			horizon = min(horizon, snap.Answer.Since)
		}
		l.repairer.SetHorizon(horizon, snap.Answer == nil, snap.Former.Register())
		l.repairer.SetUnread(func(id segment.ID) (from, since int64) { return unreadOf(snap, id) })
	}
	var wg sync.WaitGroup
	wg.Go(func() { obs.segments, obs.err = l.repairer.Poll(ctx) })
	obs.census = l.roster.poll(ctx, obs.at, obs.snap.Seq())
	l.quarantined.Store(obs.quarantined)
	l.centerHeard.Store(new(obs.centerHeard))
	wg.Wait()
	obs.unlisted = !l.repairer.HeardAll()
	if snap := l.View.Current(); snap.Last() == obs.snap.Last() { // a window may have been committed meanwhile
		obs.snap = snap
	}
	obs.size, obs.live, obs.pushback = l.Cluster.Size(), len(l.Cluster.Live()), l.pushback()
	obs.confirmed, obs.finishing = l.Spool.Confirmed(), l.finishing.Load()
	obs.allLive = obs.live == len(l.Cluster.Known())
	return obs
}

func (l *leader) act(ctx context.Context, snap *position.Snapshot, act action) error {
	var conds []coord.Cond
	var ops []coord.Op
	if act.owners != nil {
		slog.Info("Giving partitions to new owners", "tenures", len(act.owners.Assignments))
		ops = append(ops, act.owners.Put())
	}
	if act.position != nil {
		l.term = cmp.Or(l.term, act.position.Time)
		act.position.Term = l.term
		conds, ops = append(conds, act.position.Absent()), append(ops, act.position.Put())
	}
	if len(ops) == 0 {
		return nil
	}
	if err := l.write(ctx, snap, conds, ops); err != nil {
		return err
	}
	if err := l.repairer.Drop(ctx, act.drop...); err != nil {
		slog.Warn("Committed segments could not be deleted yet", "error", err)
	}
	return nil
}

// write applies ops if the records are still those of snap, and returns once
// the view has moved on.
func (l *leader) write(ctx context.Context, snap *position.Snapshot, conds []coord.Cond, ops []coord.Op) error {
	ok, err := l.Cluster.Txn(ctx, append(conds, l.fence, snap.Unchanged()), ops...)
	if err != nil {
		return err
	}
	if !ok {
		return errOutdated
	}
	_, err = l.View.Await(ctx, func(s *position.Snapshot) bool { return s != snap })
	return err
}
