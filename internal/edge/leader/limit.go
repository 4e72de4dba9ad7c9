package leader

import (
	"maps"
	"slices"
	"time"

	"tracefold/internal/edge/position"
)

// nodeLimits divides the lowest of the nodes' limits for the region among them, and returns a cut's Limit and Slow.
//
// Every shard has a part of all the data, so the slowest sets the region's rate. While the region is at that rate and refuses anyway,
// each node takes requests by the speed of its shards, down to half of the fastest's, which leaves the slowest more time.
func nodeLimits(snap *position.Snapshot, limits map[string]int64, nodes int) (limit int64, slow map[string]int64) {
	if len(limits) == 0 {
		return 0, nil
	}
	lowest, percents := slices.Min(slices.Collect(maps.Values(limits))), int64(100*max(nodes, len(limits)))
	rate, busiest := written(snap)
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

// written returns the bytes a second of the latest cuts, and the largest share that one writer has of them. Senders may favour some nodes.
func written(snap *position.Snapshot) (rate, busiest float64) {
	const latest = 5
	var all, most, nanos int64
	byWriter := map[string]int64{}
	for _, c := range snap.Positions[max(len(snap.Positions)-latest, 0):] {
		nanos += c.Time - c.Since
		for _, r := range c.Ranges {
			byWriter[r.Writer] += r.To - r.From
			all, most = all+r.To-r.From, max(most, byWriter[r.Writer])
		}
	}
	return float64(all) / time.Duration(max(nanos, 1)).Seconds(), float64(most) / float64(max(all, 1))
}
