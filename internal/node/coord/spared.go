package coord

import (
	"context"
	"strings"
	"time"
)

const slowPrefix = ownPrefix + "slow/" // by name: a SlowMark

// SlowMark says that a member is spared because it is slow, or that it lately was. It outlives restarts and leaders.
type SlowMark struct {
	Why     string        // empty once it is taken back
	Session string        // in which it was found slow
	Wait    time.Duration // for which it must be well, to be taken back
}

// SlowMarks returns the marks by name, from a cache.
func (c *Cluster) SlowMarks() map[string]SlowMark {
	c.mu.Lock()
	defer c.mu.Unlock()
	marks := map[string]SlowMark{}
	for key, e := range c.view {
		if name, ok := strings.CutPrefix(key, slowPrefix); ok {
			marks[name] = e.slow
		}
	}
	return marks
}

// SetSlowMarks writes marks by name if fence holds, and returns once the cache has them. A zero mark is deleted.
func (c *Cluster) SetSlowMarks(ctx context.Context, fence Cond, marks map[string]SlowMark) bool {
	var ops []Op
	for name, mark := range marks {
		if mark == (SlowMark{}) {
			ops = append(ops, Delete(slowPrefix+name))
		} else {
			ops = append(ops, Put(slowPrefix+name, encode(mark)))
		}
	}
	done, _ := c.Txn(ctx, []Cond{fence}, ops...) // an error is a no
	if done {
		c.await(ctx, func() bool {
			for name, mark := range marks {
				if c.view[slowPrefix+name].slow != mark {
					return false
				}
			}
			return true
		})
	}
	return done
}
