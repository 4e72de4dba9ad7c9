package leader

import (
	"cmp"
	"slices"

	"tracefold/internal/edge/cut"
	"tracefold/internal/edge/shard"
	"tracefold/internal/span/record"
)

// worker is a live node that can own partitions.
type worker struct {
	node, session, addr string
	cores               int
	lanes               int     // how many tenures it wants, as each runs on one core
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

func issue(st *cut.State, w worker, partitions []int) {
	if len(partitions) == 0 {
		return
	}
	st.Issued++
	t := cut.Tenure{ID: st.Issued, Node: w.node, Session: w.session}
	for _, p := range partitions {
		t.Partitions.Add(p)
	}
	st.Tenures = append(st.Tenures, t)
}

// adopt gives the partitions that have no live owner to some of workers, which is
// not empty, as new tenures. Other tenures stay. It reports whether st changed.
func adopt(st *cut.State, live func(session string) bool, workers []worker) bool {
	var orphans, ends []int // by the tenure that they had, and where each tenure's end
	owned := map[string]int{}
	if len(st.Tenures) == 0 {
		orphans = members(record.AllPartitions())
	}
	st.Tenures = slices.DeleteFunc(slices.Clone(st.Tenures), func(t cut.Tenure) bool {
		if live(t.Session) {
			owned[t.Session] += t.Partitions.Len()
			return false
		}
		orphans = append(orphans, members(t.Partitions)...)
		ends = append(ends, len(orphans))
		return true
	})
	// The commit waits for the longest replay. But each tenure learns all the dictionaries anew, so only two
	// nodes replay for each that is gone: those with the fewest partitions, and the most time to spare.
	n := len(orphans)
	burden := func(w worker) float64 { return float64(owned[w.session]) * (w.busy + 0.1) / float64(w.lanes) }
	gone := float64(n*len(workers)) / record.Partitions
	workers = steady(workers)
	slices.SortStableFunc(workers, func(a, b worker) int { return cmp.Compare(burden(a), burden(b)) })
	workers = workers[:min(max(int(2*gone+0.75), 1), len(workers))]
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

// steady returns the workers that can be expected to live through a replay. A node that keeps crashing has no partitions
// after each start, and would else always get the next. When nodes restart in turn, none is two restarts ahead of most.
func steady(workers []worker) []worker {
	sorted := slices.SortedFunc(slices.Values(workers), func(a, b worker) int { return cmp.Compare(a.restarts, b.restarts) })
	usual := sorted[(len(sorted)-1)/2].restarts
	return slices.DeleteFunc(slices.Clone(workers), func(w worker) bool { return w.restarts >= usual+2 })
}

// reissue gives the chosen tenures new ids, so that their workers start again. It reports whether there were any.
func reissue(st *cut.State, chosen func(cut.Tenure) bool) bool {
	st.Tenures = slices.Clone(st.Tenures)
	issued := st.Issued
	for i, t := range st.Tenures {
		if chosen(t) {
			st.Issued++
			st.Tenures[i].ID = st.Issued
		}
	}
	return st.Issued > issued
}

// replaceFailed reissues the tenures whose workers have failed, with more services plain if their data was to blame.
// It reports whether there were any.
func replaceFailed(st *cut.State, failed []shard.Failure) bool {
	ofDisks := reissue(st, func(t cut.Tenure) bool {
		return slices.ContainsFunc(failed, func(f shard.Failure) bool { return f.Tenure == t.ID && f.Disk })
	})
	p := *cmp.Or(st.Plain, new(cut.Plain))
	// Each round costs a replay. So a failure that names no service, or follows too many, makes all plain.
	const mostRounds = 3
	all := st.Plain != nil && len(p.Services) == 0 || p.Round >= mostRounds
	replaced := reissue(st, func(t cut.Tenure) bool {
		i := slices.IndexFunc(failed, func(f shard.Failure) bool { return f.Tenure == t.ID })
		if i >= 0 {
			f := failed[i].Plain
			p.Whole = p.Whole && f.Window <= p.Window
			p.Window, p.Services, all = max(p.Window, f.Window), slices.Concat(p.Services, f.Services), all || len(f.Services) == 0
		}
		return i >= 0
	})
	if all {
		p.Services = nil
	}
	if p.Round++; replaced {
		st.Plain = &p
	}
	return replaced || ofDisks
}

// balance gives each lane of workers one tenure, of sizes that differ by one at
// most. A new tenure costs a replay, so those that already fit are kept, and
// partitions stay near their fingerprints where they can.
func balance(st *cut.State, workers []worker) {
	var lanes []worker
	for _, w := range workers {
		lanes = append(lanes, slices.Repeat([]worker{w}, w.lanes)...)
	}
	if len(lanes) == 0 {
		return
	}
	least, larger := record.Partitions/len(lanes), record.Partitions%len(lanes)
	wanted := map[int]int{least: len(lanes) - larger, least + 1: larger} // tenures of each size

	old, spare := st.Tenures, map[string][]int{}
	st.Tenures = nil
	for _, t := range old {
		lane := slices.IndexFunc(lanes, func(w worker) bool { return w.session == t.Session })
		if n := t.Partitions.Len(); lane >= 0 && wanted[n] > 0 {
			wanted[n]--
			lanes, st.Tenures = slices.Delete(lanes, lane, lane+1), append(st.Tenures, t)
		} else {
			spare[t.Session] = append(spare[t.Session], members(t.Partitions)...)
		}
	}

	sizes := append(slices.Repeat([]int{least + 1}, wanted[least+1]), slices.Repeat([]int{least}, wanted[least])...)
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
