package leader

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// When etcd loses data, the region reads the segments on its disks again. Some of their spans are in models already,
// and only those models' fingerprints can tell which. The files are still on the disks, but they have lost their names.
// So before its next commit, the leader takes over each forgotten commit that it finds: the model with its fingerprints.

const (
	// searchEvery is how often the nodes are asked for nameless files, since a node that returns may bring some.
	searchEvery = 10 * time.Second
	// takeOverTime is how long after its start a node keeps the files that the leader may yet take over.
	takeOverTime = 10 * time.Minute
	// awaitMissing is how long a new leader expects nodes to bring the fingerprints that are missing. It commits meanwhile.
	awaitMissing = takeOverTime / 2
)

// recovered returns the cuts of snap that have a segment from before etcd lost data.
// The region's first cut counts as one, since a region that has lost all of etcd's data may have no segments.
func recovered(snap *position.Snapshot) []*position.Position {
	return slices.DeleteFunc(slices.Clone(snap.Positions), func(c *position.Position) bool { return c.Seq != 1 && !hasRecovered(c) })
}

func hasRecovered(c *position.Position) bool {
	return slices.ContainsFunc(c.Ranges, func(r position.Range) bool { return r.Recovered })
}

// oldestUncommitted returns the earliest that any data arrived which later models may hold, and of which only fingerprints can tell whether a forgotten one does.
func oldestUncommitted(snap *position.Snapshot, former *position.Former) int64 {
	known, st, last := former.Register().Knows, *snap.State, *snap.Last()
	st.Skipped = maps.Clone(st.Skipped)
	maps.DeleteFunc(st.Skipped, func(id segment.ID, _ position.UnreadRange) bool { return known(id) })
	last.UnknownLength = slices.DeleteFunc(slices.Clone(last.UnknownLength), func(u position.UnknownLength) bool { return known(u.Segment) })
	since := append(waits(&st, &last, nil), last.Time)
	for i, whole := range snap.Positions {
		c := *whole
		c.Ranges = slices.DeleteFunc(slices.Clone(c.Ranges), func(r position.Range) bool { return known(r.Segment) })
		if since = append(since, waited([]*position.Position{&c})...); len(c.Ranges) > 0 && (i > 0 || c.Seq > snap.State.Sealed) { // the first was begun in the last window, whose model has it
			since = append(since, c.Since)
		}
	}
	return slices.Min(since)
}

// takeOver does what must precede a commit if the region has forgotten others. It returns errOutdated if that changes the State.
func (l *leader) takeOver(ctx context.Context, snap *position.Snapshot) error {
	own, err := l.search(ctx, snap, l.Store.OwnOrphans)
	if err != nil {
		return err
	}
	cuts := recovered(snap)
	if l.found.Swap(false) || own.showBreak() || len(cuts) > 0 && cuts[len(cuts)-1].Seq > l.tookOver {
		l.beginCommit(snap)
		changed, err := l.adoptRemains(ctx, snap)
		if err != nil {
			l.found.Store(true)
			return err
		}
		l.committing.end()
		if l.tookOver = snap.Seq(); changed {
			return errOutdated
		}
	}
	st := *snap.State
	if st.Inherited.Sealers == nil || oldestUncommitted(snap, snap.Former) < st.Inherited.Since {
		return nil
	}
	remember, err := l.Spool.Inherit(ctx, st.Inherited.Sealers)
	if err != nil {
		return err
	}
	st.Inherited = position.Inherited{}
	return errors.Join(errOutdated, l.write(ctx, snap, nil, []coord.Op{remember, st.Put()}))
}

// adoptRemains takes over what all nodes have of forgotten commits, and reports whether the shards must then start again.
func (l *leader) adoptRemains(ctx context.Context, snap *position.Snapshot) (changed bool, _ error) {
	m, err := l.search(ctx, snap, l.Store.Orphans)
	if err != nil {
		return false, err
	}
	h, conds := &heritage{state: *snap.State}, []coord.Cond{l.fence, snap.Unchanged()}
	var models []*spool.Orphan
	if m != nil {
		receipts := m.forgotten()
		models = m.wanted(receipts)
		// The receipts must be safe before their models are shipped, and so deleted.
		if err := l.completeCommits(ctx, m, receipts); err != nil {
			return false, err
		}
		if h = m.inherit(receipts, time.Since(l.began) < awaitMissing || len(l.repairer.Waiting()) > 0); h.partial {
			l.found.Store(true)
		}
		// The models come first. Fingerprints whose model is neither spooled nor at the center are deleted.
		if err := l.Spool.TakeOver(ctx, models, conds); err != nil {
			return false, err
		}
		if err := l.Spool.RecoverSpanIndexes(ctx, func(window time.Time) bool { return m.due(window.UnixNano()) }); err != nil {
			return false, err
		}
		if ok, err := coord.Split(ctx, l.Cluster, conds, h.records); !ok {
			return false, cmp.Or(err, errOutdated)
		}
	}
	if !h.final && len(h.ops)+len(h.records)+len(models) == 0 {
		return false, nil
	}
	h.state.TookOver, h.state.Cleared, l.waitingSince = true, nil, time.Time{}
	reissue(&h.state, func(position.Assignment) bool { return true })
	if err := l.write(ctx, snap, nil, append(h.ops, h.state.Put())); err != nil {
		return false, err
	}
	l.awaitChange(ctx, snap)
	var names [][]coord.Op // the receipts get theirs last, so that another leader can do it all again
	for _, r := range h.whole {
		names = append(names, []coord.Op{m.files[r.Record.Receipt].Op()})
	}
	if ok, err := coord.Split(ctx, l.Cluster, []coord.Cond{l.fence}, names); !ok {
		return false, cmp.Or(err, errOutdated)
	}
	if len(names) > 0 {
		slog.Warn("Took over fingerprints that had lost their records", "windows", len(names))
	}
	return true, nil
}

// completeCommits stores those of some receipts that only their models have.
func (l *leader) completeCommits(ctx context.Context, m *remains, receipts []*receipt) error {
	for _, r := range receipts {
		if name := r.Record.Receipt; m.files[name].Name == "" {
			ref, err := l.stageReceipt(ctx, name, r.encode(), nil)
			if err != nil {
				return err
			}
			m.files[name] = store.Orphan{Ref: ref}
		}
	}
	return nil
}

// searchRemains tells takeOver when any node has files of a forgotten commit, until ctx ends. So no other commit waits for a node that hangs.
func (l *leader) searchRemains(ctx context.Context) {
	for wait := time.Duration(0); clock.Sleep(ctx, wait); wait = searchEvery {
		snap, err := l.View.Await(ctx, func(s *position.Snapshot) bool { return s.State != nil })
		if err != nil {
			return
		}
		if m, err := l.search(ctx, snap, l.Store.Orphans); err == nil && m.showBreak() {
			l.found.Store(true)
		}
	}
}

// tendOrphans deletes those of this node's nameless files that nothing needs, until ctx ends.
func (r Region) tendOrphans(ctx context.Context) {
	var offered int64 // the region's time when this node had run for takeOverTime
	for began, wait := time.Now(), time.Duration(0); clock.Sleep(ctx, wait); wait = time.Minute {
		snap, err := r.View.Await(ctx, func(s *position.Snapshot) bool { return !s.Heard.IsZero() })
		if err != nil {
			return
		}
		m, err := r.search(ctx, snap, r.Store.OwnOrphans)
		if err != nil || m == nil {
			continue
		}
		if len(snap.Awaited()) > 0 { // the nodes that are away may have the rest of a commit
			began, offered = time.Now(), 0
		}
		if offered == 0 && time.Since(began) >= takeOverTime {
			offered = snap.Now()
		}
		for _, o := range m.spent(offered != 0 && snap.State.Next > offered) {
			r.Store.Abandon(o)
		}
	}
}
