package leader

import (
	"cmp"
	"slices"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/node/coord"
	"tracefold/internal/span/record"
)

// worker is a live node that can own partitions.
type worker struct {
	node, session, addr string
	cores               int
	threads             int     // how many assignments it wants, as each runs on one core
	busy                float64 // the part of their time that its shards need
	restarts            int     // lately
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
// not empty, as new assignments. Other assignments stay. It reports whether st changed.
func adopt(st *position.State, live func(session string) bool, workers []worker) bool {
	var orphans, ends []int // by the assignment that they had, and where each assignment's end
	owned := map[string]int{}
	if len(st.Assignments) == 0 {
		orphans = members(record.AllPartitions())
	}
	st.Assignments = slices.DeleteFunc(slices.Clone(st.Assignments), func(t position.Assignment) bool {
		if live(t.Session) {
			owned[t.Session] += t.Partitions.Len()
			return false
		}
		orphans = append(orphans, members(t.Partitions)...)
		ends = append(ends, len(orphans))
		return true
	})
	// A node that adopts partitions must replay them. So choose the nodes with the fewest partitions, which have the most
	// time to spare.
	n := len(orphans)
	burden := func(w worker) float64 { return float64(owned[w.session]) * (w.busy + 0.1) / float64(w.threads) }
	gone := float64(n*len(workers)) / record.Partitions
	calm := !nodesFail(st, workers)
	workers = steady(workers)
	slices.SortStableFunc(workers, func(a, b worker) int { return cmp.Compare(burden(a), burden(b)) })
	workers = workers[:helpers(gone, len(workers), calm)]
	from := 0
	for i, w := range workers {
		to := n * (i + 1) / len(workers)
		// A shard that takes any partition of an assignment must read all of that assignment's fingerprints. So keep each
		// old assignment's partitions together where possible.
		if near := slices.IndexFunc(ends, func(end int) bool { return max(end-to, to-end) < n/len(workers)/8 }); near >= 0 && to < n {
			to = ends[near]
		}
		issue(st, w, orphans[from:to])
		from = to
	}
	return n > 0
}

// nodesFail reports whether a node has died since the last commit, or has restarted lately.
func nodesFail(st *position.State, workers []worker) bool {
	return st.AssignmentLost || st.Interrupted || slices.ContainsFunc(workers, func(w worker) bool { return w.restarts > 0 })
}

// helpers returns how many of the live nodes replay for so many that are gone. The commit waits for the longest replay, but each
// assignment learns all the dictionaries anew, so that is four for each. If nodes have been failing it is two, as the next death undoes the replay of any.
// In a large region it is one: the dictionaries are then more to read than the spans.
func helpers(gone float64, live int, calm bool) int {
	each := 2
	if live > coord.LargeGroup {
		each = 1
	} else if calm {
		each = 4
	}
	if live <= each+1 { // if all help they stay even, and the partitions need not move again
		return live
	}
	return min(max(int(float64(each)*gone+0.75), 1), live)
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

// rebalance evens out the assignments at a commit. It puts that off while a node is away, if it can: that node's
// partitions have moved once already, and will go back to it. To even out meanwhile would make every shard replay now,
// and again when the node returns.
func rebalance(st *position.State, workers []worker, nodes int, overloaded bool) {
	if len(workers) >= nodes || !evenEnough(st, workers, overloaded) {
		balance(st, workers)
	}
}

// evenEnough reports whether workers have all the partitions, each thread has some, and no node has much more than its share.
// One death leaves some nodes with a quarter or a half more, which only an overloaded region minds.
func evenEnough(st *position.State, workers []worker, overloaded bool) bool {
	most, threads, owned := 1.5, 0, 0
	if overloaded {
		most = 1.1
	}
	assignments, partitions := map[string]int{}, map[string]int{}
	for _, t := range st.Assignments {
		assignments[t.Session]++
		partitions[t.Session] += t.Partitions.Len()
	}
	for _, w := range workers {
		threads, owned = threads+w.threads, owned+partitions[w.session]
	}
	return owned == record.Partitions && !slices.ContainsFunc(workers, func(w worker) bool {
		share := float64(w.threads * (record.Partitions/threads + 1))
		// Each assignment has its own dictionaries, so many small ones cost more than one large one.
		return assignments[w.session] < w.threads || assignments[w.session] > w.threads+1 || float64(partitions[w.session]) > most*share
	})
}

// balance gives each thread of workers one assignment, of sizes that differ by one at
// most. A new assignment costs a replay, so those that already fit are kept, and
// partitions stay near their fingerprints where they can.
func balance(st *position.State, workers []worker) {
	var threads []worker
	for _, w := range workers {
		threads = append(threads, slices.Repeat([]worker{w}, w.threads)...)
	}
	if len(threads) == 0 {
		return
	}
	least, larger := record.Partitions/len(threads), record.Partitions%len(threads)
	wanted := map[int]int{least: len(threads) - larger, least + 1: larger} // assignments of each size

	old, spare := st.Assignments, map[string][]int{}
	st.Assignments = nil
	for _, t := range old {
		thread := slices.IndexFunc(threads, func(w worker) bool { return w.session == t.Session })
		if n := t.Partitions.Len(); thread >= 0 && wanted[n] > 0 {
			wanted[n]--
			threads, st.Assignments = slices.Delete(threads, thread, thread+1), append(st.Assignments, t)
		} else {
			spare[t.Session] = append(spare[t.Session], members(t.Partitions)...)
		}
	}

	sizes := append(slices.Repeat([]int{least + 1}, wanted[least+1]), slices.Repeat([]int{least}, wanted[least])...)
	given := make([][]int, len(threads))
	for i, w := range threads {
		own := spare[w.session]
		n := min(sizes[i], len(own))
		given[i], spare[w.session] = own[:n:n], own[n:]
	}
	var pool []int
	for _, partitions := range spare {
		pool = append(pool, partitions...)
	}
	slices.Sort(pool)
	for i, w := range threads {
		n := sizes[i] - len(given[i])
		issue(st, w, append(given[i], pool[:n]...))
		pool = pool[n:]
	}
}
