package leader

import (
	"maps"
	"slices"

	"tracefold/internal/edge/position"
)

// nodeLimits returns a log position's Limit and Slow, given the rate that each node asks for the region.
//
// Every shard reads a part of all the data, so the slowest node sets the region's rate, which is divided among the nodes.
// If the region refuses requests even at that rate, a node with slower shards gets a smaller part, down to half of the
// fastest's. That leaves it more time for its shards.
func nodeLimits(snap *position.Snapshot, limits map[string]int64, nodes int) (limit int64, slow map[string]int64) {
	if len(limits) == 0 {
		return 0, nil
	}
	lowest, percents := slices.Min(slices.Collect(maps.Values(limits))), int64(100*max(nodes, len(limits)))
	rate, busiest := snap.Written()
	if rate > 0.8*float64(lowest) && snap.Last().Refusal() == position.Behind {
		slow = map[string]int64{}
		for node, own := range limits {
			if own < 2*lowest {
				slow[node] = 50 * own / lowest
				percents -= 100 - slow[node]
			}
		}
	}
	return max(int64(float64(lowest)*max(100/float64(percents), busiest)), 1), slow
}
