package leader

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/span/record"
)

// worker is a live node that can own partitions.
type worker struct {
	node, session, addr string
	cores               int
	threads             int           // how many assignments it wants, as each runs on one core
	busy                float64       // the part of their time that its shards need
	restarts            int           // lately
	lag                 time.Duration // of its slowest shard, unless a replay made it
	stopping            bool          // within seconds
}

// In a region of more than wholeReplaysAbove nodes, a replay mostly waits for the many writers, whatever its share. To split
// it would gain no time, and give the next restart two replays to cut short. See journal/commits-through-restarts.md.
const wholeReplaysAbove = 48

// A tenure has a fixed cost, which grows with the region. While at most sharedReplaysUpTo nodes are left, that is less than
// what they save by all sharing a replay. See journal/a-death-at-full-load.md.
const sharedReplaysUpTo = 7

// isLarge reports whether a region has over wholeReplaysAbove workers, or a few less and the tenures that such a region has.
// Otherwise one absence at that size would start all tenures again, and so would the return.
func isLarge(workers []worker, tenures int) bool {
	lanes := 0
	for _, w := range workers {
		lanes += w.threads
	}
	least := tenuresFor(wholeReplaysAbove+1, 0)
	return len(workers) > wholeReplaysAbove || min(len(workers), tenures) >= least && tenuresFor(lanes, tenures) == tenures
}

// tenuresFor returns how many tenures a large region should have, given their lanes and how many it has now.
//
// Each tenure reads the dictionaries of all writers and names its values to all slots, whatever its size, and the largest sets the region's
// pace. So there are as few as that size allows, and at least one lane in sixteen has none. Those nodes merge the largest slots, and take
// over from one that stops, so that no other tenure starts again. See journal/many-small-edges.md.
func tenuresFor(lanes, now int) int {
	fewest := func(n int) int {
		largest := (record.Partitions + n - 1) / n
		return (record.Partitions + largest - 1) / largest
	}
	least := fewest(lanes - lanes/16)
	if now > least && now <= lanes && now == fewest(now) { // a change would start all tenures again
		return now
	}
	return least
}

func members(s record.PartitionSet) (list []int) {
	for p := range record.Partitions {
		if s.Has(p) {
			list = append(list, p)
		}
	}
	return list
}

func issue(st *position.State, w worker, partitions []int) {
	if len(partitions) == 0 {
		return
	}
	st.Issued++
	t := position.Assignment{ID: st.Issued, Node: w.node, Session: w.session}
	for _, p := range partitions {
		t.Partitions.Add(p)
	}
	st.Assignments = append(st.Assignments, t)
}

// adopt gives the partitions that have no live owner to some of workers, which is
// not empty, as new tenures. Other tenures stay. It reports whether st changed.
func adopt(st *position.State, live func(session string) bool, workers []worker) bool {
	var orphans, ends []int // by the tenure that they had, and where each tenure's end
	owned, tenures, before := map[string]int{}, map[string]int{}, len(st.Assignments)
	if len(st.Assignments) == 0 {
		orphans = members(record.AllPartitions())
	}
	st.Assignments = slices.DeleteFunc(slices.Clone(st.Assignments), func(t position.Assignment) bool {
		if live(t.Session) {
			owned[t.Session] += t.Partitions.Len()
			tenures[t.Session]++
			return false
		}
		orphans = append(orphans, members(t.Partitions)...)
		ends = append(ends, len(orphans))
		return true
	})
	// The commit waits for the longest replay. But each tenure learns all the dictionaries anew, so as a rule only two
	// nodes replay for each that is gone: those with the fewest partitions, and the most time to spare.
	// In a small region all do, unless some have no partitions, or have taken over others already.
	n := len(orphans)
	burden := func(w worker) float64 { return float64(owned[w.session]) * (w.busy + 0.1) / float64(w.threads) }
	gone := float64(n*len(workers)) / record.Partitions
	replays := int(2*gone + 0.75)
	if isLarge(workers, before) {
		replays = (n*tenuresFor(len(workers), before) + record.Partitions/2) / record.Partitions
	} else if len(workers) <= sharedReplaysUpTo && !slices.ContainsFunc(workers, func(w worker) bool { return tenures[w.session] != w.threads }) {
		replays = len(workers)
	}
	workers = steady(workers)
	// In a large region, the dictionaries are most of a tenure's memory. So no node gets a third while another has fewer.
	crowding := func(w worker) int { return max(tenures[w.session]/w.threads, 1) }
	slices.SortStableFunc(workers, func(a, b worker) int {
		return cmp.Or(cmp.Compare(crowding(a), crowding(b)), cmp.Compare(burden(a), burden(b)), compareRestarted(a, b))
	})
	workers = workers[:min(max(replays, 1), len(workers))]
	from := 0
	for i, w := range workers {
		to := n * (i + 1) / len(workers)
		// A shard reads the fingerprints of every tenure that it has a partition of, so those stay whole where they can.
		if near := slices.IndexFunc(ends, func(end int) bool { return max(end-to, to-end) < n/len(workers)/8 }); near >= 0 && to < n {
			to = ends[near]
		}
		issue(st, w, orphans[from:to])
		from = to
	}
	return n > 0
}

// compareRestarted puts first the workers that have lately restarted once. A rolling restart has passed them, so they will not hand their partitions on.
func compareRestarted(a, b worker) int {
	fromOnce := func(w worker) int { return max(w.restarts-1, 1-w.restarts) }
	return cmp.Compare(fromOnce(a), fromOnce(b))
}

// steady returns the workers that can be expected to live through a replay. A node that keeps crashing has no partitions
// after each start, so it would otherwise be the first to get more. It is known by having restarted twice more than most
// nodes, which never happens in a rolling restart.
func steady(workers []worker) []worker {
	sorted := slices.SortedFunc(slices.Values(workers), func(a, b worker) int { return cmp.Compare(a.restarts, b.restarts) })
	usual := sorted[(len(sorted)-1)/2].restarts
	return slices.DeleteFunc(slices.Clone(workers), func(w worker) bool { return w.restarts >= usual+2 })
}

// reissue gives the chosen assignments new ids, so that their workers start again. It reports whether there were any.
func reissue(st *position.State, chosen func(position.Assignment) bool) bool {
	st.Assignments = slices.Clone(st.Assignments)
	issued := st.Issued
	for i, t := range st.Assignments {
		if chosen(t) {
			st.Issued++
			st.Assignments[i].ID = st.Issued
		}
	}
	return st.Issued > issued
}

// replaceFailed reissues the assignments whose workers have failed. If a service's data caused the failure, that service
// becomes counts-only. It reports whether it reissued any.
func replaceFailed(st *position.State, failed []shard.Failure) bool {
	ofDisks := reissue(st, func(t position.Assignment) bool {
		return slices.ContainsFunc(failed, func(f shard.Failure) bool { return f.Assignment == t.ID && f.Disk })
	})
	p := *cmp.Or(st.CountsOnly, new(position.CountsOnly))
	// Each round costs a replay. So if a failure names no service, or there have been too many rounds, all services
	// become counts-only.
	const mostRounds = 3
	all := st.CountsOnly != nil && len(p.Services) == 0 || p.Round >= mostRounds
	replaced := reissue(st, func(t position.Assignment) bool {
		i := slices.IndexFunc(failed, func(f shard.Failure) bool { return f.Assignment == t.ID })
		if i >= 0 {
			f := failed[i].CountsOnly
			p.Whole = p.Whole && f.Window <= p.Window
			p.Window, p.Services, all = max(p.Window, f.Window), slices.Concat(p.Services, f.Services), all || len(f.Services) == 0
		}
		return i >= 0
	})
	if all {
		p.Services = nil
	}
	if p.Round++; replaced {
		st.CountsOnly = &p
	}
	return replaced || ofDisks
}

// canStay reports whether some workers have taken over partitions, but few enough to keep them for a window. To even those out
// would start most tenures again while the region makes up for a replay, and once more if the node that had them returns.
func canStay(st *position.State, workers []worker) bool { return takenOverWithin(0.5, st, workers) }

// canStayLong reports whether four or more workers have shared one node's partitions evenly, in a region of some size. To start
// all tenures again would then cost each of them more than the death did, and only rid it of a small tenure.
func canStayLong(st *position.State, workers []worker, size int) bool {
	return len(workers) >= 4 && len(workers) == size-1 && takenOverWithin(0.1, st, workers)
}

// takenOverWithin reports whether workers have all partitions, in more tenures than they want, and each is within some part of an even share.
func takenOverWithin(part float64, st *position.State, workers []worker) bool {
	owned, lanes, all := map[string]int{}, 0, 0
	for _, t := range st.Assignments {
		owned[t.Session] += t.Partitions.Len()
	}
	for _, w := range workers {
		lanes, all = lanes+w.threads, all+owned[w.session]
	}
	return all == record.Partitions && len(st.Assignments) > lanes && !slices.ContainsFunc(workers, func(w worker) bool {
		load := float64(owned[w.session]*lanes) / float64(record.Partitions*w.threads) // 1 is an even share
		return load < 1-part || load > 1+part
	})
}

// balance gives each lane of workers one tenure, or in a large region most lanes, of sizes that differ by one at
// most. A new tenure costs a replay, so those that already fit are kept, and
// partitions stay near their fingerprints where they can.
func balance(st *position.State, workers []worker) {
	var lanes []worker
	for _, w := range workers {
		lanes = append(lanes, slices.Repeat([]worker{w}, w.threads)...)
	}
	if len(lanes) == 0 {
		return
	}
	tenures := len(lanes)
	if isLarge(workers, len(st.Assignments)) {
		tenures = tenuresFor(len(lanes), len(st.Assignments))
	}
	least, larger := record.Partitions/tenures, record.Partitions%tenures
	wanted := map[int]int{least: tenures - larger, least + 1: larger} // tenures of each size

	old, spare := st.Assignments, map[string][]int{}
	st.Assignments = nil
	for _, t := range old {
		lane := slices.IndexFunc(lanes, func(w worker) bool { return w.session == t.Session })
		if n := t.Partitions.Len(); lane >= 0 && wanted[n] > 0 {
			wanted[n]--
			lanes, st.Assignments = slices.Delete(lanes, lane, lane+1), append(st.Assignments, t)
		} else {
			spare[t.Session] = append(spare[t.Session], members(t.Partitions)...)
		}
	}

	sizes := append(slices.Repeat([]int{least + 1}, wanted[least+1]), slices.Repeat([]int{least}, wanted[least])...)
	if len(sizes) < len(lanes) {
		slices.SortStableFunc(lanes, func(a, b worker) int {
			return cmp.Or(cmp.Compare(len(spare[b.session]), len(spare[a.session])), compareRestarted(a, b))
		})
		lanes = lanes[:len(sizes)]
	}
	given := make([][]int, len(lanes))
	for i, w := range lanes {
		own := spare[w.session]
		n := min(sizes[i], len(own))
		given[i], spare[w.session] = own[:n:n], own[n:]
	}
	var pool []int
	for _, partitions := range spare {
		pool = append(pool, partitions...)
	}
	slices.Sort(pool)
	for i, w := range lanes {
		n := sizes[i] - len(given[i])
		issue(st, w, append(given[i], pool[:n]...))
		pool = pool[n:]
	}
}
