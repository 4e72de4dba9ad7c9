package coord

import (
	"context"
	"log/slog"

	"tracefold/internal/base/clock"
)

// mostRetakes is how often a holder may begin its term again, while another node never doubts its own lease, before that
// node takes the role. A holder with a slow network keeps its lease, but its terms are too short for any work.
// If it is etcd that is slow, all nodes doubt alike, and the role stays.
const mostRetakes = 2

// Lead runs fn whenever this node holds role, until ctx ends. fn's context ends when
// the role may be lost, but a paused node learns that late: only transactions
// conditioned on fence are safe. Every run of fn has a fence of its own. If fn
// returns, the role is given up and any node may take it. A node gives its roles up when it is spared or becomes
// Dedicated, and then takes only those that no other node does.
func (c *Cluster) Lead(ctx context.Context, role string, fn func(ctx context.Context, fence Cond)) {
	ctx, cancel := within(ctx, c.life)
	defer cancel()
	key := rolePrefix + role
	var (
		me      presence
		sure    context.Context
		seen    viewEntry
		excused int // the holder's retakes from before this node was last in doubt
	)
	free := func() bool {
		if now := c.view[key]; sure != c.session.sure || now.holder != seen.holder || now.retakes < excused {
			excused = now.retakes
		}
		me, sure, seen = c.session.presence, c.session.sure, c.view[key]
		return sure.Err() == nil && (seen.rev == 0 || seen.holder == me || seen.retakes-excused > mostRetakes)
	}
	for c.await(ctx, free) {
		self := c.Self()
		if self.Dedicated || self.Spared != "" {
			clock.Sleep(ctx, othersFirst)
		}
		if rev, _ := c.backend.txn(ctx, []Cond{Unchanged(key, seen.rev)}, []Op{me.put(key)}); rev != 0 {
			slog.Info("Took a role", "role", role)
			term, end := within(ctx, sure)
			go func() {
				defer end()
				c.await(term, func() bool {
					return c.view[key].rev > rev || self.Spared == "" && c.self.Spared != "" || !self.Dedicated && c.self.Dedicated
				})
			}()
			fn(term, Unchanged(key, rev))
			end()
			c.resign(sure, key, rev)
		}
		clock.Sleep(ctx, retryEvery)
	}
}

// resign frees a role, trying for as long as the lease that holds it is sure.
func (c *Cluster) resign(sure context.Context, key string, rev int64) {
	ctx, cancel := within(c.life, sure)
	defer cancel()
	for ctx.Err() == nil {
		if _, err := c.Txn(ctx, []Cond{Unchanged(key, rev)}, Delete(key)); err == nil {
			return
		}
		clock.Sleep(ctx, retryEvery)
	}
}

// Depose frees a role, if that member still holds it. Its fence then fails, though it is not told.
func (c *Cluster) Depose(ctx context.Context, role string, holder Member) bool {
	c.mu.Lock()
	seen := c.view[rolePrefix+role]
	c.mu.Unlock()
	if seen.holder.Name != holder.Name {
		return false
	}
	done, _ := c.Txn(ctx, []Cond{Unchanged(rolePrefix+role, seen.rev)}, Delete(rolePrefix+role)) // an error is a no
	return done
}

// Holder returns the member that holds role, from a cache.
func (c *Cluster) Holder(role string) (Member, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	holder := c.view[rolePrefix+role].holder
	for _, m := range c.known {
		if m.Name == holder.Name {
			return m, true
		}
	}
	return Member{}, false
}
