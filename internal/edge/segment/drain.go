package segment

import (
	"context"
	"slices"

	"tracefold/internal/node/coord"
)

// Needs counts the segments that a draining member holds, and that have too few copies on the live nodes that stay.
// staying is how many members are not draining.
func (n *Node) Needs(ctx context.Context, id string, staying int) (segments int, _ error) {
	records, members, err := n.survey(ctx)
	return count(records, func(r record) bool {
		others := count(members, func(m coord.Member) bool { return m.Session != "" && !m.Draining && slices.Contains(r.Holders, m.ID) })
		return !r.Spent && slices.Contains(r.Holders, id) && others < min(copies, staying)
	}), err
}
