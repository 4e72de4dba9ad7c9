package leader

import (
	"maps"
	"slices"

	"tracefold/internal/edge/cut"
)

// nodeLimits divides the lowest of the nodes' limits for the region among them, and returns a cut's Limit and Slow.
//
// Every shard has a part of all the data, so the slowest sets the region's rate. Once senders are refused anyway,
// each node takes requests by the speed of its shards, down to half of the fastest's, which leaves the slowest more time.
func nodeLimits(snap *cut.Snapshot, limits map[string]int64, nodes int) (limit int64, slow map[string]int64) {
	if len(limits) == 0 {
		return 0, nil
	}
	lowest, percents := slices.Min(slices.Collect(maps.Values(limits))), int64(100*max(nodes, len(limits)))
	if last := snap.Last(); last != nil && last.Refusal() == cut.Behind {
		slow = map[string]int64{}
		for node, own := range limits {
			if own < 2*lowest {
				slow[node] = 50 * own / lowest
				percents -= 100 - slow[node]
			}
		}
	}
	return max(int64(float64(lowest)*max(100/float64(percents), busiest(snap))), 1), slow
}

// busiest returns the largest share that one writer has of the latest cuts. Senders may favour some nodes.
func busiest(snap *cut.Snapshot) float64 {
	const latest = 5
	var all, most int64
	written := map[string]int64{}
	for _, c := range snap.Cuts[max(len(snap.Cuts)-latest, 0):] {
		for _, r := range c.Ranges {
			written[r.Writer] += r.To - r.From
			all, most = all+r.To-r.From, max(most, written[r.Writer])
		}
	}
	return float64(most) / float64(max(all, 1))
}
