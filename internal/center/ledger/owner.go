package ledger

import (
	"cmp"
	"context"
	"log/slog"
	"net/url"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
)

// Each region has one owner: the center node that joins its split calls, makes its blocks and expires its windows.
// That is the region's home, where it also delivers, unless that node is away or makes no progress. Then another stands in.
// An owner changes only its own region's keys, under the fence of its role, and waits for no other region's owner.

const (
	// keepInterval is the longest that a job rests.
	keepInterval = 10 * time.Second
	// giveWayAfter is how long a job may keep failing before another node tries. The fault may be this one's, such as its network.
	giveWayAfter = 30 * time.Second
	// standInAfter is how long a region's home has to take its vacant role, before any node may.
	standInAfter = 3 * time.Second
	// standInFor is how long a node keeps a region whose home is live, but had given way.
	standInFor = 10 * time.Minute
	// turnLength is the longest that a step keeps other regions' steps from starting on its node.
	turnLength = 10 * time.Second
)

func ownerRole(region string) string { return "ledger/" + url.PathEscape(region) }

func (l *Ledger) home(region string) coord.Member {
	i := slices.IndexFunc(l.Cached().Regions, func(r *Region) bool { return r.Name == region })
	if homes := dealRegions(len(l.Cached().Regions), l.cluster.Known()); 0 <= i && i < len(homes) {
		return homes[i]
	}
	return l.cluster.Self()
}

// dealRegions returns each region's home, or nothing if no node is live. It deals the regions out to the
// nodes in order, and those of a node that is away to the live ones that have the fewest.
func dealRegions(regions int, nodes []coord.Member) []coord.Member {
	live := slices.DeleteFunc(slices.Clone(nodes), func(m coord.Member) bool { return m.Session == "" })
	if len(live) == 0 {
		return nil
	}
	homes, dealt := make([]coord.Member, regions), map[string]int{}
	for i := range homes {
		homes[i] = nodes[i%len(nodes)]
		dealt[homes[i].ID]++
	}
	for i := range homes {
		if homes[i].Session == "" {
			homes[i] = slices.MinFunc(live, func(a, b coord.Member) int { return dealt[a.ID] - dealt[b.ID] })
			dealt[homes[i].ID]++
		}
	}
	return homes
}

// Elsewhere reports whether another node is a region's home.
func (l *Ledger) Elsewhere(region string) bool { return l.home(region).ID != l.cluster.Self().ID }

// ownRegions competes for each region's role from the time that the region is known, until ctx ends.
func (l *Ledger) ownRegions(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	for seen := map[string]bool{}; ctx.Err() == nil; {
		v := l.Cached()
		for _, r := range v.Regions {
			if !seen[r.Name] {
				seen[r.Name] = true
				all.Go(func() { l.compete(ctx, r.Name) })
			}
		}
		select {
		case <-v.replaced:
		case <-ctx.Done():
		}
	}
}

// compete takes a region's role whenever it is vacant, and this node is its home or the home has not taken it.
func (l *Ledger) compete(ctx context.Context, region string) {
	for held := time.Now(); ctx.Err() == nil; clock.Sleep(ctx, time.Second) {
		if holder, ok := l.cluster.Holder(ownerRole(region)); ok && holder.Name != l.cluster.Self().Name {
			held = time.Now()
		} else if !l.Elsewhere(region) || time.Since(held) >= standInAfter {
			if failed := l.serveTerm(ctx, region); failed {
				clock.Sleep(ctx, 3*standInAfter)
			}
			held = time.Now()
		}
	}
}

// serveTerm owns a region once, unless another node is quicker. It reports whether it gave way for lack of progress.
func (l *Ledger) serveTerm(ctx context.Context, region string) (failed bool) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	waiting := time.AfterFunc(keepInterval, stop)
	defer waiting.Stop()
	l.cluster.Lead(ctx, ownerRole(region), func(ctx context.Context, fence coord.Cond) {
		if waiting.Stop() {
			failed = l.own(ctx, region, fence)
		}
		stop()
	})
	return failed
}

// job is one kind of an owner's work. It takes a step for a region as this node last saw it, and reports whether there may be more to do at once.
type job func(ctx context.Context, r *Region, fence coord.Cond) (more bool, err error)

func (l *Ledger) jobs() map[string]job {
	return map[string]job{
		"make blocks": l.compact, "make models lean": l.cutModels(),
		"expire windows": l.expire, "deal with lost files": l.findLosses, "join cut calls": l.join,
		"look for dropped keys": l.searchUnlisted, "note what rules have seen": l.saveSightings, "drop old parts of joins": l.dropOldParts,
	}
}

// own runs a region's jobs until another node should. To give way it lets each step finish, or a slow one might never.
func (l *Ledger) own(ctx context.Context, region string, fence coord.Cond) (failed bool) {
	var jobs sync.WaitGroup
	term, giveWay := context.WithCancel(ctx)
	defer giveWay()
	fail := sync.OnceFunc(func() { failed = true; giveWay() })
	for name, step := range l.jobs() {
		jobs.Go(func() {
			for worked := time.Now(); term.Err() == nil; {
				v := l.Cached()
				rev := v.rev
				more, err := step(ctx, cmp.Or(v.Region(region), newRegion(region, l.cfg)), fence)
				if err != nil && ctx.Err() == nil {
					slog.Warn("cannot "+name, "region", region, "err", err)
				}
				if err == nil {
					worked = time.Now()
				} else if term.Err() == nil && time.Since(worked) >= giveWayAfter && len(l.cluster.Live()) > 1 {
					slog.Warn("A region's owner makes no progress, and gives way to another node", "region", region, "cannot", name)
					fail()
				}
				if err != nil || !more || !l.movedPast(term, rev) {
					l.rest(term, rev)
				}
			}
		})
	}
	l.awaitHome(term, region)
	giveWay()
	jobs.Wait()
	return failed
}

// awaitHome returns when a region should go back to its home: that has changed or restarted, or has had time to mend.
func (l *Ledger) awaitHome(ctx context.Context, region string) {
	for began, first := time.Now(), l.home(region); clock.Sleep(ctx, time.Second); {
		if home := l.home(region); l.Elsewhere(region) && (home.ID != first.ID || home.Session != first.Session || time.Since(began) >= standInFor) {
			return
		}
	}
}

// takeTurn waits until this node has memory for another large step, and returns what ends the turn.
// A turn also ends by itself, so that a step which hangs holds up no other region.
func (l *Ledger) takeTurn(ctx context.Context) (end func()) {
	select {
	case l.turns <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	leave := sync.OnceFunc(func() { <-l.turns })
	timer := time.AfterFunc(turnLength, leave)
	return func() { timer.Stop(); leave() }
}

// movedPast reports whether the ledger has changed since rev. A step that changed nothing would do the same again at once.
func (l *Ledger) movedPast(ctx context.Context, rev int64) bool {
	v, err := l.View(ctx)
	return err == nil && v.rev > rev
}

// rest waits a moment, and then until the ledger has moved past rev, up to keepInterval.
func (l *Ledger) rest(ctx context.Context, rev int64) {
	ctx, cancel := context.WithTimeout(ctx, keepInterval)
	defer cancel()
	clock.Sleep(ctx, keepInterval/10)
	for v := l.Cached(); v.rev == rev && ctx.Err() == nil; v = l.Cached() {
		select {
		case <-v.replaced:
		case <-ctx.Done():
		}
	}
}
