package supply

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/edge/leader"
	"tracefold/internal/node/coord"
	"tracefold/internal/span/exact"
)

const rosterKey = "real/roster"

var rosterFormat = codec.Format{Name: "roster of recall rings", Magic: "TFXR", Version: 1}

// roster says since when members are away, and that some have left, which
// bounds the time of the requests that only they have.
type roster struct {
	Away map[string]int64 // by Member.ID; 0 while it is live
	Left int64            // the last time at which a former member can have taken a request
}

// with returns the roster of a group that now has these members.
func (r *roster) with(members []coord.Member) *roster {
	next := &roster{Away: map[string]int64{}, Left: r.Left}
	for _, m := range members {
		next.Away[m.ID] = 0
		if m.Session == "" {
			next.Away[m.ID] = cmp.Or(r.Away[m.ID], time.Now().UnixNano())
		}
	}
	for id, since := range r.Away {
		if _, ok := next.Away[id]; !ok {
			next.Left = max(next.Left, lastTook(since))
		}
	}
	return next
}

func lastTook(awaySince int64) int64 {
	now := time.Now().UnixNano()
	return min(cmp.Or(awaySince, now)+int64(leader.Silence), now)
}

// roll keeps the roster in etcd, since the rings outlast every node's memory.
type roll struct {
	cluster *coord.Cluster
	stored  atomic.Pointer[roster] // nil until it is read
}

func (r *roll) run(ctx context.Context) {
	for ctx.Err() == nil {
		changed := r.cluster.Changed()
		switch done, err := r.update(ctx); {
		case err != nil:
			slog.Debug("The roster of recall rings was not updated", "error", err)
			clock.Sleep(ctx, time.Second)
		case done:
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}
}

// update brings the stored roster up to date, unless another node writes it first.
func (r *roll) update(ctx context.Context) (done bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	e, err := r.cluster.Get(ctx, rosterKey)
	if err != nil {
		return false, err
	}
	old := new(roster)
	if e.Value != nil {
		if err := rosterFormat.UnwrapJSON(e.Value, old); err != nil {
			return false, err
		}
	}
	members, err := r.cluster.Members(ctx)
	if err != nil {
		return false, err
	}
	next := old.with(members)
	if done = maps.Equal(next.Away, old.Away); !done {
		done, err = r.cluster.Txn(ctx, []coord.Cond{coord.Unchanged(rosterKey, e.Rev)}, coord.Put(rosterKey, rosterFormat.WrapJSON(next)))
	}
	if done {
		r.stored.Store(next)
	}
	return done, err
}

// silent returns the gap of a member that does not answer.
func (r *roll) silent(m coord.Member) exact.Gap {
	var since int64
	if s := r.stored.Load(); s != nil && m.Session == "" {
		since = s.Away[m.ID]
	}
	return exact.Gap{From: 1, To: lastTook(since), Why: "node " + m.Name + " did not answer"}
}

// departed returns the gap of the former members, if they took requests after since.
func (r *roll) departed(since int64) []exact.Gap {
	s := r.stored.Load()
	if s == nil {
		return []exact.Gap{{From: since, To: time.Now().UnixNano(), Why: "it does not know yet whether a node has left"}}
	}
	left := s.with(r.cluster.Known()).Left
	if left <= since {
		return nil
	}
	return []exact.Gap{{From: since, To: left, Why: "a node left with what it had taken until " + exact.Clock(left)}}
}
