package status

import (
	"strings"
	"testing"

	"tracefold/internal/edge"
	"tracefold/internal/link"
)

func TestAStrandedVoterIsNoSpare(t *testing.T) {
	for _, stranded := range []bool{false, true} {
		var out strings.Builder
		printRegion(&out, edge.Status{Nodes: []link.Node{
			{Name: "a", Up: true, Voter: true}, {Name: "b", Up: true, Voter: true}, {Name: "c", Up: true, Voter: true, Leaderless: stranded},
		}})
		if strings.Contains(out.String(), "depends on a and b") != stranded {
			t.Errorf("c is stranded: %v, and status says %q", stranded, out.String())
		}
	}
}
