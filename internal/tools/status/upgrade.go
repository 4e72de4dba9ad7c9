package status

import (
	"cmp"
	"fmt"
	"io"
	"text/tabwriter"

	"tracefold/internal/node/coord"
)

// Upgrade prints a group's version, and the build of each of its nodes.
func Upgrade(w io.Writer, u coord.Upgrade) error {
	fmt.Fprintf(w, "The group is %s.\n", cmp.Or(u.Unfinished(), fmt.Sprintf("at version %d, and has nothing to finish", u.Version)))
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, n := range u.Nodes {
		state := "up"
		if n.Away {
			state = "away"
		}
		fmt.Fprintf(table, "  %s\t%s\tsupports %v\t%s\n", n.Name, state, n.Supports, cmp.Or(n.Build, "unknown build"))
	}
	return table.Flush()
}
