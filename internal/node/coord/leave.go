package coord

import (
	"context"
	"fmt"
)

// SetLeaving drains the member called name, and allows Release once it has stopped.
// Both end if it starts again, so a node that is wanted after all needs no command.
func (c *Cluster) SetLeaving(ctx context.Context, name string) error {
	return c.mark(ctx, name, true, true)
}

// SetDraining marks or unmarks the member called name. The mark outlives restarts.
func (c *Cluster) SetDraining(ctx context.Context, name string, draining bool) error {
	return c.mark(ctx, name, draining, false)
}

func (c *Cluster) mark(ctx context.Context, name string, draining, leaving bool) error {
	for {
		e, err := c.record(ctx, name)
		if err != nil {
			return err
		}
		m := decode[Member](e)
		if m.Draining == draining && m.Leaving == leaving {
			return nil
		}
		m.Draining, m.Leaving = draining, leaving
		if ok, err := c.Txn(ctx, []Cond{Unchanged(e.Key, e.Rev)}, Put(e.Key, encode(m))); ok || err != nil {
			return err
		}
	}
}

// Release is Forget for a member that is leaving and has stopped. Its directory may join again, with a new ID.
func (c *Cluster) Release(ctx context.Context, m Member) error {
	e, err := c.record(ctx, m.Name)
	if err != nil {
		return err
	}
	now := decode[Member](e)
	ok := now.Leaving && now.ID == m.ID
	if ok {
		ok, err = c.Txn(ctx, []Cond{Unchanged(e.Key, e.Rev), Unchanged(livePrefix+m.Name, 0)}, Delete(e.Key))
	}
	if err == nil && !ok {
		err = fmt.Errorf("node %q is running, or is no longer leaving", m.Name)
	}
	return err
}
