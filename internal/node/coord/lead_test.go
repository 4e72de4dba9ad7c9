package coord

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/clock"
)

// lagging delays renewals while slow is set: too little to lose the lease, and too much to stay sure of it.
type lagging struct {
	backend
	slow atomic.Bool
}

func (l *lagging) renew(ctx context.Context, lease leaseID) error {
	if l.slow.Load() {
		clock.Sleep(ctx, 1800*time.Millisecond)
	}
	return l.backend.renew(ctx, lease)
}

func joinLagging(ctx context.Context, m *Mem, name string) (*Cluster, *lagging) {
	link := &lagging{backend: &memClient{Mem: m, name: name, life: ctx}}
	c := newCluster(ctx, link, Member{Name: name, ID: name}, 2)
	c.join(true)
	return c, link
}

func TestARoleLeavesASlowNodeOnlyForASoundOne(t *testing.T) {
	for _, bothSlow := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			m := NewMem(2)
			a, linkA := joinLagging(t.Context(), m, "a")
			<-lead(t.Context(), a)
			time.Sleep(time.Second)
			b, linkB := joinLagging(t.Context(), m, "b")
			terms := lead(t.Context(), b)
			linkA.slow.Store(true)
			linkB.slow.Store(bothSlow)
			for _, wait := range []time.Duration{15 * time.Second, 3 * time.Minute} {
				time.Sleep(wait)
				if holder, _ := b.Holder("r"); (holder.Name == "a") != bothSlow || (len(terms) == 0) != bothSlow || len(terms) > 1 {
					t.Errorf("after %v, %s holds the role, and b has had %d terms; both are slow: %v", wait, holder.Name, len(terms), bothSlow)
				}
			}
		})
	}
}

func TestATermEndsWhenAnotherNodeHasTakenTheRole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMem(2)
		a, link := joinLagging(t.Context(), m, "a")
		var acts atomic.Bool
		go a.Lead(t.Context(), "r", func(ctx context.Context, _ Cond) { acts.Store(true); <-ctx.Done(); acts.Store(false) })
		synctest.Wait()
		link.slow.Store(true)
		select {
		case <-lead(t.Context(), m.Join(t.Context(), Member{Name: "b"})):
		case <-time.After(time.Minute):
		}
		link.slow.Store(false)
		if time.Sleep(time.Minute); acts.Load() {
			t.Error("the first holder still acts")
		}
	})
}
