package coord

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tracefold/internal/base/version"
)

// Upgrade is how far a group has come in moving from one build to the next.
type Upgrade struct {
	Version version.Number
	Nodes   []NodeBuild

	unchanged []Cond // hold until the version changes or a node registers
}

// NodeBuild is what a member runs. For one that is away, it is what it last ran.
type NodeBuild struct {
	Name     string
	Build    string
	Supports version.Range // zero if it has not joined since 0ab53f81, or since etcd lost its data
	Away     bool
}

func (v view) upgrade() Upgrade {
	u := Upgrade{Version: v[versionKey].version, unchanged: []Cond{Unchanged(versionKey, v[versionKey].rev), Unchanged(joinsKey, v[joinsKey].rev)}}
	for _, m := range v.members() {
		u.Nodes = append(u.Nodes, NodeBuild{m.Name, m.Build, m.Supports, m.Session == ""})
	}
	for _, voter := range v[votersKey].list.Voters {
		if v[knownPrefix+voter.Name].rev == 0 {
			u.Nodes = append(u.Nodes, NodeBuild{Name: voter.Name, Away: true})
		}
	}
	return u
}

// Upgrade reads the group's version and its members' builds, linearizably.
func (c *Cluster) Upgrade(ctx context.Context) (Upgrade, error) {
	list, err := c.List(ctx, ownPrefix)
	v := view{}
	v.update(list)
	return v.upgrade(), err
}

// CachedUpgrade is Upgrade from a cache. Mem has no version.
func (c *Cluster) CachedUpgrade() Upgrade {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.view.upgrade()
}

// begun reports whether some member could write the next version.
func (u Upgrade) begun() bool {
	return slices.ContainsFunc(u.Nodes, func(n NodeBuild) bool { return n.Supports.Newest > u.Version })
}

// lacking names the members that do not support a version, or returns nil.
func (u Upgrade) lacking(at version.Number) error {
	var names []string
	for _, n := range u.Nodes {
		if n.Supports.Has(at) {
			continue
		}
		if n.Away {
			n.Name += ", which is away,"
		}
		names = append(names, fmt.Sprint(n.Name, " supports ", n.Supports))
	}
	if names == nil {
		return nil
	}
	return errors.New(strings.Join(names, "; "))
}

// Unfinished says in a few words what is left of an upgrade, or returns "".
func (u Upgrade) Unfinished() string {
	builds, ready := map[string]bool{}, 0
	for _, n := range u.Nodes {
		if n.Build != "" {
			builds[n.Build] = true
		}
		if n.Supports.Has(u.Version + 1) {
			ready++
		}
	}
	switch {
	case ready > 0 && ready == len(u.Nodes):
		return fmt.Sprintf("at version %d, and every node supports %d: run `tracefold upgrade finish`", u.Version, u.Version+1)
	case ready > 0:
		return fmt.Sprintf("at version %d, and %d of %d nodes support %d", u.Version, ready, len(u.Nodes), u.Version+1)
	case len(builds) > 1:
		return fmt.Sprintf("at version %d, with %d different builds", u.Version, len(builds))
	}
	return ""
}

// FinishUpgrade raises the group's version by one, if every member supports that and allow, if any, returns nil. It does nothing if
// no member supports a later version. It returns the versions before and after.
func (c *Cluster) FinishUpgrade(ctx context.Context, allow func(context.Context, version.Number) error) (from, to version.Number, _ error) {
	for {
		u, err := c.Upgrade(ctx)
		if err != nil || !u.begun() {
			return u.Version, u.Version, err
		}
		next := u.Version + 1
		if lacking := u.lacking(next); lacking != nil {
			return 0, 0, fmt.Errorf("every node must support version %d, but %w. Start those with the new build, or forget any that are gone for good", next, lacking)
		}
		if allow != nil {
			if err := allow(ctx, next); err != nil {
				return 0, 0, err
			}
		}
		if ok, err := c.raise(ctx, u, next); ok || err != nil {
			return u.Version, next, err
		}
	}
}

// raise sets the version, unless the group has changed since u was read.
func (c *Cluster) raise(ctx context.Context, u Upgrade, to version.Number) (bool, error) {
	return c.Txn(ctx, u.unchanged, Put(versionKey, encode(to)))
}
