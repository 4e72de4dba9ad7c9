package coord

import (
	"fmt"
	"log/slog"
	"slices"
)

// A group with one voter hangs on that one disk. So when nodes come whose lists name
// more voters, it takes that list on, without waiting for its own configuration to change.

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
	if len(n.Voters) > 1 {
		return
	}
	group := n.disk.get().Group
	// Those that voted in this group have a list from before it shrank.
	askers := slices.DeleteFunc(n.askers(), func(h hello) bool { return h.Alien || h.Voted && h.Group == group })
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

// Voters returns the group's voters. Mem has none.
func (c *Cluster) Voters() []Voter {
	if c.node == nil {
		return nil
	}
	return c.node.Voters
}
