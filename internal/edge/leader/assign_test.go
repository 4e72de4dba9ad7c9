package leader

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tracefold/internal/edge/position"
	"tracefold/internal/span/record"
)

func checkCover(t *testing.T, st *position.State, live func(string) bool) {
	t.Helper()
	var owners [record.Partitions]int
	for _, tenure := range st.Assignments {
		if !live(tenure.Session) {
			t.Fatalf("tenure %d belongs to the dead session %s", tenure.ID, tenure.Session)
		}
		for _, p := range members(tenure.Partitions) {
			owners[p]++
		}
	}
	if p := slices.IndexFunc(owners[:], func(n int) bool { return n != 1 }); p >= 0 {
		t.Fatalf("partition %d has %d owners", p, owners[p])
	}
}

func TestEveryPartitionHasOneLiveOwner(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	var st position.State
	var workers []worker
	live := func(session string) bool {
		return slices.ContainsFunc(workers, func(w worker) bool { return w.session == session })
	}
	byID := map[uint64]position.Assignment{}
	for step := range 300 {
		workers = slices.DeleteFunc(workers, func(worker) bool { return rng.IntN(20) == 0 })
		for i := range 1 + rng.IntN(1+step/10) {
			workers = append(workers, worker{session: fmt.Sprint(step, "/", i), threads: 1 + rng.IntN(2)})
		}
		survivors := slices.DeleteFunc(slices.Clone(st.Assignments), func(t position.Assignment) bool { return !live(t.Session) })
		adopt(&st, live, workers)
		checkCover(t, &st, live)
		if !slices.Equal(st.Assignments[:len(survivors)], survivors) {
			t.Fatal("a death disturbed the tenure of a live node")
		}
		if rng.IntN(2) == 0 {
			balance(&st, workers)
			checkCover(t, &st, live)
			bySize := func(a, b position.Assignment) int { return a.Partitions.Len() - b.Partitions.Len() }
			if bySize(slices.MaxFunc(st.Assignments, bySize), slices.MinFunc(st.Assignments, bySize)) > 1 {
				t.Fatal("tenures are uneven after balance")
			}
			issued := st.Issued
			if balance(&st, workers); st.Issued != issued {
				t.Fatal("a balanced region was changed again")
			}
		}
		for _, tenure := range st.Assignments {
			if old, ok := byID[tenure.ID]; ok && old != tenure {
				t.Fatalf("tenure %d changed", tenure.ID)
			}
			byID[tenure.ID] = tenure
		}
	}
}

func TestOneClockCannotMoveTheRegionsTime(t *testing.T) {
	for _, c := range []struct {
		clocks         []int64
		voters         int
		expected, want int64
	}{
		{[]int64{100, 101, 900}, 3, 100, 101},
		{[]int64{100, 101, 5}, 3, 100, 100},
		{[]int64{100, 900}, 3, 101, 101},
		{[]int64{100, 5}, 3, 101, 100},
		{[]int64{100, 900}, 3, 0, 100},
		{[]int64{900, 901}, 3, 100, 900}, // a majority can
		{[]int64{900}, 3, 100, 0},
		{[]int64{900}, 1, 100, 900},
	} {
		var told []Testimony
		for _, clock := range c.clocks {
			told = append(told, Testimony{Clock: clock})
		}
		if got, _, _ := clockTime(told, c.voters, c.expected); got != c.want {
			t.Errorf("clockTime(%v, %d, %d) = %d, want %d", c.clocks, c.voters, c.expected, got, c.want)
		}
	}
}

func TestAnIdleNodeDoesNotReplayAlone(t *testing.T) {
	var workers []worker
	for i := range 6 {
		workers = append(workers, worker{session: fmt.Sprint(i), threads: 1})
	}
	var st position.State
	adopt(&st, nil, workers[1:])
	adopt(&st, func(session string) bool { return session != "5" }, workers[:5])
	if added := st.Assignments[4:]; len(added) != 2 || !slices.ContainsFunc(added, func(t position.Assignment) bool { return t.Session == "0" }) {
		t.Errorf("the idle node and one other must replay: %+v", added)
	}
	for _, tenure := range st.Assignments[4:] {
		if n := tenure.Partitions.Len(); n > 26 {
			t.Errorf("node %s replays %d of 51 partitions", tenure.Session, n)
		}
	}
}

func TestTheFastestNodesReplay(t *testing.T) {
	var workers []worker
	for i, busy := range []float64{0.4, 0.7, 0.3, 0.6, 0.35, 0.5, 0.6, 0.7, 0.5} {
		workers = append(workers, worker{session: fmt.Sprint(i), threads: 1, busy: busy})
	}
	var st position.State
	adopt(&st, nil, workers)
	adopt(&st, among(workers[:8]), workers[:8])
	if added := st.Assignments[8:]; len(added) != 2 || added[0].Session != "2" || added[1].Session != "4" {
		t.Errorf("%+v", added)
	}
}

// D701: two of four replayed while the others waited, and two commits later all four started again.
func TestInASmallRegionAllShareAReplayAndKeepIt(t *testing.T) {
	for size := 3; size <= 12; size++ {
		all, st := someWorkers(size), new(position.State)
		adopt(st, nil, all)
		balance(st, all)
		left, small := all[1:], size <= sharedReplaysUpTo+1
		adopt(st, among(left), left)
		added := st.Assignments[len(left):]
		if lasts := canStayLong(st, left, size); (len(added) == len(left)) != small || lasts != (small && size >= 5) {
			t.Errorf("of %d nodes, %d replay, and that lasts: %v", size, len(added), lasts)
		}
		if slices.ContainsFunc(added, func(a position.Assignment) bool { return a.Partitions.Len() > record.Partitions/size/len(added)+1 }) {
			t.Errorf("of %d nodes, some replay more than others: %+v", size, added)
		}
		if canStayLong(st, all, size) || canStayLong(st, all, size+1) {
			t.Errorf("of %d nodes, the one that returns stays idle", size)
		}
		issued := st.Issued
		if adopt(st, among(left[1:]), left[1:]); st.Issued > issued+3 {
			t.Errorf("of %d nodes, %d replay after a second death", size, st.Issued-issued)
		}
	}
}

func TestARestartKeepsEachTenuresPartitionsTogether(t *testing.T) {
	workers := func(life string) (list []worker) {
		for i := range 6 {
			list = append(list, worker{session: fmt.Sprint(life, i), threads: 1})
		}
		return list
	}
	var st position.State
	adopt(&st, nil, workers("first")[:1])
	balance(&st, workers("first"))
	before := st.Assignments
	adopt(&st, func(string) bool { return false }, workers("second"))
	if !slices.EqualFunc(before, st.Assignments, func(a, b position.Assignment) bool { return a.Partitions == b.Partitions }) {
		t.Errorf("%+v became %+v", before, st.Assignments)
	}
}
