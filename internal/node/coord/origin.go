package coord

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
)

// Every installation has the same names for its nodes, and bootstraps are numbered by the clock.
// So a directory also records where it comes from, and one from elsewhere has no say.

// origin is where a node's directory comes from.
type origin struct {
	Group  int64 // see state
	Latest int64 // the last bootstrap that it knows of
	Alien  bool  // it was last used under another authority than the node's present one
}

func (n *node) origin() origin {
	s := n.disk.get()
	return origin{s.Group, max(s.Bootstrap, s.Saw.Bootstrap), s.Authority != "" && s.Authority != n.Peer.Credentials().Issuer()}
}

// outside reports whether the directory is known not to come from group. One of an
// earlier release names no group, but cannot have seen a bootstrap after this group's first.
func (o origin) outside(group int64) bool {
	return group != 0 && o.Group != group && (o.Group != 0 || o.Latest > group)
}

// strange reports whether the directory has no say among voters that agree on group, which is 0 if they do not.
func (o origin) strange(group int64) bool { return o.outside(group) || group == 0 && o.Alien }

// group returns the group that serves, or else the one whose data a majority of voters hold, or else 0.
func (s survey) group(majority int) (group int64) {
	holders := map[int64]int{}
	for _, r := range s {
		if r.Serving {
			return r.Group
		}
		if r.Trust != useless && r.Group != 0 {
			if holders[r.Group]++; holders[r.Group] >= majority {
				group = r.Group
			}
		}
	}
	return group
}

// nameGroup returns the group that a bootstrap from self's log continues. The log of an earlier release
// names none, but a bootstrap that was cut short may have given one to those who promised.
func (s survey) nameGroup(self report, number int64) int64 {
	group := self.Group
	for _, r := range s {
		if r.usable() && !self.outside(r.Group) {
			group = cmp.Or(group, r.Group)
		}
	}
	return cmp.Or(group, number)
}

// mixed reports whether the logs come from more than one group, and so cannot be compared.
func (s survey) mixed() bool {
	usable := s.where(report.usable)
	return usable.any(func(r report) bool { return usable.any(func(other report) bool { return other.outside(r.Group) }) })
}

// checkOrigin returns nil once this node's directory may be used with the voters of a survey.
func (n *node) checkOrigin(s survey) error {
	switch group := s.group(n.list().majority()); {
	case !n.origin().strange(group):
		return nil
	case group == 0:
		return fmt.Errorf("%s was last used under another authority, and counts only once most voters have data from the same group; if it is the wrong directory, empty it", n.Dir)
	default:
		return cmp.Or(n.enrol(group), errors.New("its directory was from before the group started anew"))
	}
}

// enrol makes the directory one of group. It may come from before the group was rebuilt,
// and then keeps its etcd data where nothing deletes it. Another installation's is refused.
func (n *node) enrol(group int64) error {
	o := n.origin()
	if !o.outside(group) {
		return n.disk.update(func(s *state) { s.Group = group })
	}
	if o.Alien || o.Group == 0 {
		return fmt.Errorf("%w: %s holds the data of another installation than the other voters'; give this node its own directory, or an empty one", errFatal, n.Dir)
	}
	if to := filepath.Join(n.Dir, KeptDir, fmt.Sprint(o.Group)); n.disk.get().Trust != useless && wal.Exist(datadir.ToWALDir(n.disk.etcdDir())) && !exists(to) {
		slog.Error("the group has started anew without this node's etcd data, which is kept", "node", n.Name, "in", to)
		if err := linkAll(n.Dir, []string{"coord/etcd"}, to); err != nil {
			return err
		}
	}
	err := n.disk.update(func(s *state) {
		s.renew()
		*s = state{Name: s.Name, ID: s.ID, Former: s.Former, Beat: s.Beat, List: s.List, Group: group}
	})
	if err == nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		clear(n.self.Seen)
		n.committed, n.self.Saw, n.self.Log = position{}, position{}, position{}
	}
	return err
}
