package ledger

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"tracefold/internal/node/coord"
)

// D141
func TestTheRegionsOfAbsentNodesGoToThoseWithTheFewest(t *testing.T) {
	const regions = 12
	for nodes := 1; nodes <= 7; nodes++ {
		for live := 1; live < 1<<nodes; live++ {
			members, homes := make([]coord.Member, nodes), map[string]int{}
			for i := range members {
				if members[i].ID = fmt.Sprint(i); live>>i&1 == 1 {
					members[i].Session, homes[members[i].ID] = "live", 0
				}
			}
			for region, home := range dealRegions(regions, members) {
				if usual := members[region%nodes]; home.Session == "" || usual.Session != "" && home.ID != usual.ID {
					t.Errorf("nodes %0*b: region %d is at node %s", nodes, live, region, home.ID)
				}
				homes[home.ID]++
			}
			if counts := slices.Collect(maps.Values(homes)); slices.Max(counts)-slices.Min(counts) > 1 {
				t.Errorf("nodes %0*b have %v regions", nodes, live, homes)
			}
		}
	}
}
