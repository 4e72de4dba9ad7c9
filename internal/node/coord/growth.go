package coord

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"
)

// A group with one voter hangs on that one disk. So when nodes come whose lists name
// more voters, it takes that list on, without waiting for its own configuration to change.

const (
	growWithin     = time.Minute // the new voters must join, or the group goes back to one
	growAgainAfter = 10 * time.Minute
)

// growth is a list of voters that stands in for the configured one, until that changes.
type growth struct {
	From []string
	To   []Voter
}

// names is what must be the same in every node's list of voters.
func names(voters []Voter) (list []string) {
	for _, v := range voters {
		list = append(list, v.Name)
	}
	slices.Sort(list)
	return list
}

// voters returns the list that holds for a node with the given configuration.
func (d *disk) voters(configured []Voter) ([]Voter, error) {
	switch g := d.get().Grown; {
	case g == nil:
		return configured, nil
	case slices.Equal(g.From, names(configured)):
		slog.Warn("the group has more voters than this node's configuration lists; copy the one that `tracefold init` wrote", "voters", names(g.To))
		return g.To, nil
	}
	return configured, d.update(func(s *state) { s.Grown = nil })
}

// growIfAsked is for a running voter. Every new voter must be there, so that the group can start again at once.
func (n *node) growIfAsked() {
	if len(n.Voters) > 1 || time.Now().Before(n.disk.get().GrowAfter) {
		return
	}
	// Those that have served as voters bring a list, and data, from before the group shrank or was rebuilt.
	askers := slices.DeleteFunc(n.askers(), func(h hello) bool { return h.Alien || h.Self != nil && h.Self.Served })
	for _, h := range askers {
		want := names(h.Voters)
		missing := slices.DeleteFunc(slices.Clone(want), func(name string) bool {
			return slices.ContainsFunc(n.cluster.Live(), func(m Member) bool { return m.Name == name }) ||
				slices.ContainsFunc(askers, func(other hello) bool { return other.Name == name && slices.Equal(names(other.Voters), want) })
		})
		if len(want) > 1 && len(missing) == 0 && slices.Contains(want, n.Name) {
			n.grow(h.Voters)
			return
		}
	}
}

// grow has the node join again with a longer list. If the disk fails, it is asked again.
func (n *node) grow(to []Voter) {
	if n.disk.update(func(s *state) { s.Grown = &growth{names(n.Voters), to} }) == nil {
		n.cluster.end(fmt.Errorf("%w: the group's voters are now %v", ErrRejoin, names(to)))
	}
}

// followGrowth has a node take on the list of a voter that has grown, or has given that up.
func (n *node) followGrowth(r report) {
	s := n.disk.get()
	if slices.Equal(r.Outgrew, names(n.Voters)) {
		if !n.report().tookBack(r.Voters) {
			n.grow(r.Voters)
		}
	} else if s.Grown != nil && slices.Equal(s.Grown.From, names(r.Voters)) && r.Serving && r.Group == s.Group && n.cluster.Epoch() == 0 &&
		n.report().yieldsTo(r) && n.disk.update(func(s *state) { s.Grown = nil }) == nil {
		n.cluster.end(fmt.Errorf("%w: the group's voters are %v again", ErrRejoin, names(r.Voters)))
	}
}

// checkGrowth takes a voter back to its own list if the new voters do not join. a is its present step.
func (n *node) checkGrowth(a action) error {
	self := n.report()
	if !slices.Equal(self.Outgrew, []string{n.Name}) || !self.usable() || self.Serving || self.Served && self.Former == nil || self.Phase == voting ||
		a.verb != leave && time.Since(n.began) < growWithin {
		return nil
	}
	// If its first opening with them has given none a vote, its log is still all that there is.
	alone := self.Phase == opening && self.Log.Opening == self.Seated && n.hold() == nil && n.report().Members == 1
	why := fmt.Errorf("%w: the new voters did not join; check that they run, and reach each other's raft ports", ErrRejoin)
	err := n.disk.update(func(s *state) {
		if s.Grown, s.GrowAfter = nil, time.Now().Add(growAgainAfter); alone {
			s.Seat = fmt.Sprint(n.Voters[n.index].RaftAddr, self.Outgrew)
		}
	})
	n.cluster.end(why)
	return cmp.Or(err, why)
}

// tookBack reports whether r has voted under the grown list, and has since been configured not to vote.
func (r report) tookBack(grown []Voter) bool {
	return r.Served && slices.Equal(r.Former, names(grown)) && !slices.Contains(names(r.Voters), r.Name)
}

// shrinkIfAsked is for a held voter whose configuration lists only itself, and so cannot change
// when the operator shrinks the group again. The former voters' do.
func (n *node) shrinkIfAsked(s survey) error {
	asks := func(h hello) bool {
		return h.Self != nil && h.Self.tookBack(n.Voters) && slices.Equal(names(h.Voters), n.report().Outgrew)
	}
	if len(s) > 1 || !slices.ContainsFunc(n.askers(), asks) {
		return nil
	}
	why := fmt.Errorf("%w: the other voters have gone back to this node's own list", ErrRejoin)
	if err := n.disk.update(func(s *state) { s.Grown = nil }); err != nil {
		return err
	}
	n.cluster.end(why)
	return why
}

// noteLone remembers which voter would forget the group's list with its disk.
func (n *node) noteLone(s survey) error {
	lone := n.disk.get().Lone
	for _, r := range s {
		if slices.Equal(r.Outgrew, []string{r.Name}) {
			lone = r.Name
		} else if r.Name == lone {
			lone = ""
		}
	}
	if lone == n.disk.get().Lone {
		return nil
	}
	return n.disk.update(func(s *state) { s.Lone = lone })
}

// outgrownBy reports whether r is a lone voter whose group has grown to a rival's list.
func (r report) outgrownBy(rival report) bool { return len(r.Voters) == 1 && rival.Lone == r.Name }

// Voters returns the group's voters. Mem has none.
func (c *Cluster) Voters() []Voter {
	if c.node == nil {
		return nil
	}
	return c.node.Voters
}
