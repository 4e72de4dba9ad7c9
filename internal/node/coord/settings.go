package coord

import (
	"context"
	"fmt"
	"slices"
)

// All members must have the same Config.Settings, and those of most voters count. A voter
// with others still runs etcd, so the rest can start, but it does not become a member.

// settings returns those that most voters have, or "". One that does not answer counts as when it last joined.
func (s survey) settings(voters []Voter, known []Member) string {
	votes := map[string]int{}
	for _, v := range voters {
		r, answered := s.find(v.Name)
		if i := slices.IndexFunc(known, func(m Member) bool { return m.Name == v.Name }); !answered && i >= 0 {
			r.Settings = known[i].Settings
		}
		if votes[r.Settings]++; votes[r.Settings] > len(voters)/2 {
			return r.Settings
		}
	}
	return ""
}

func (n *node) outnumbered(agreed string) error {
	return fmt.Errorf("it has %s, but most voters have %s; these must be the same on every node", n.Settings, agreed)
}

// checkSettings returns nil once this node may become a member.
func (n *node) checkSettings(ctx context.Context) error {
	if n.Settings == "" {
		return nil
	}
	known, err := n.cluster.Members(ctx)
	if err != nil {
		return err
	}
	switch agreed := n.survey(ctx).settings(n.list().Voters, known); agreed {
	case n.Settings:
	case "":
		return fmt.Errorf("it has %s, which too few of the voters have; these must be the same on every node", n.Settings)
	default:
		return n.outnumbered(agreed)
	}
	for _, m := range known {
		if m.Session != "" && m.Name != n.Name && m.Settings != n.Settings {
			return fmt.Errorf("%s has yet to stop working with %s", m.Name, m.Settings)
		}
	}
	return nil
}

// keepSettings ends the membership once most voters have started with other settings.
func (n *node) keepSettings(s survey) {
	if agreed := s.settings(n.list().Voters, n.cluster.Known()); agreed != "" && agreed != n.Settings && n.cluster.Self().Session != "" {
		n.cluster.end(fmt.Errorf("%w: %w", ErrRejoin, n.outnumbered(agreed)))
	}
}
