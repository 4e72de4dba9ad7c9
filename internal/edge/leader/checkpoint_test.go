package leader

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tracefold/internal/edge/position"
)

// Checking a large model takes seconds, and a death in that time used to cost a replay and a merge.
func TestADeathDoesNotUndoAModelThatIsMade(t *testing.T) {
	workers := []worker{{node: "a", session: "a", threads: 1}, {node: "b", session: "b", threads: 1}}
	st := new(position.State)
	adopt(st, nil, workers)
	obs := observation{schedule: position.Schedule{Window: time.Minute}, snap: &position.Snapshot{State: st}, census: census{workers: workers[:1], usable: []string{"a"}}}
	sealing := &position.Position{Time: int64(time.Minute)}
	if next := owners(obs, sealing); next == nil || !next.Interrupted {
		t.Errorf("before the model is made, the dead node's partitions must be replayed, with checkpoints: %+v", next)
	}
	obs.finishing = true
	if next := owners(obs, sealing); next != nil {
		t.Errorf("the commit's transaction would fail on %+v", next)
	}
}

// The names in capitals are the counterexamples of test/models/commit.pml.
func TestAnAttemptOutlastsOnlyCheckpointsThatStandIn(t *testing.T) {
	workers := []worker{{node: "a", session: "a", threads: 1}, {node: "b", session: "b", threads: 1}}
	began := &position.Snapshot{State: &position.State{Interrupted: true}, StateRev: 1, Checkpoints: []*position.Checkpoint{{Assignment: 2}}}
	adopt(began.State, nil, workers)
	after := func(change func(*position.State)) *position.Snapshot {
		st := *began.State
		change(&st)
		return &position.Snapshot{State: &st, StateRev: 2}
	}
	onlyA := func(session string) bool { return session == "a" }
	for name, change := range map[string]func(*position.State){ // SAME
		"new owners":           func(st *position.State) { adopt(st, onlyA, workers[:1]) },
		"a shard starts again": func(st *position.State) { reissue(st, func(t position.Assignment) bool { return t.ID == 2 }) },
		"a commit":             func(st *position.State) { st.Next++ },
		"any other change":     func(st *position.State) { st.Contested++ },
	} {
		if sameWork(began, after(change)) {
			t.Errorf("it outlasts %s", name)
		}
	}
	latest := after(func(st *position.State) { standIn(st, began, onlyA) })
	if !sameWork(began, latest) || sameWork(latest, began) {
		t.Fatal("it must outlast a checkpoint's standing in, and not the reverse")
	}

	// LATEST and RETIRE: b was only cut off. It has ended its worker, so it must not get the same tenure again.
	c := &commit{snap: began, state: *began.State}
	c.assign(latest.State, workers, true)
	for _, a := range c.state.Assignments {
		if a.ID == 2 || a.Session == position.FromCheckpoint {
			t.Errorf("%+v outlasts the commit", a)
		}
	}
	if !c.state.Interrupted {
		t.Error("the next window gets no checkpoints")
	}
	if c.assign(began.State, workers, true); c.state.Interrupted {
		t.Error("checkpoints go on though none was needed")
	}
}

func someWorkers(n int) (workers []worker) {
	for i := range n {
		workers = append(workers, worker{session: fmt.Sprint(i), threads: 1})
	}
	return workers
}

// among returns whether a session is one of some workers'.
func among(workers []worker) func(string) bool {
	return func(session string) bool {
		return slices.ContainsFunc(workers, func(w worker) bool { return w.session == session })
	}
}

func TestLargeCheckpointsWaitForASecondDeath(t *testing.T) {
	const small, large = 1 << 20, 100 << 20
	workers, st := someWorkers(5), new(position.State)
	adopt(st, nil, workers)
	dies := func(at time.Duration) {
		workers = workers[1:]
		obs := observation{schedule: position.Schedule{Window: time.Minute}, snap: &position.Snapshot{State: st}, census: census{workers: workers}}
		for _, w := range workers {
			obs.usable = append(obs.usable, w.session)
		}
		st = owners(obs, &position.Position{Time: int64(at)})
	}
	for _, c := range []struct {
		at           time.Duration
		small, large bool
	}{{59 * time.Second, false, false}, {61 * time.Second, true, false}, {62 * time.Second, true, true}, {63 * time.Second, true, true}} {
		if dies(c.at); st.WantsCheckpoint(small) != c.small || st.WantsCheckpoint(large) != c.large {
			t.Errorf("after a death at %v: %+v", c.at, st)
		}
	}
}

func TestOneDeathMovesNoOtherPartitionsForAWindow(t *testing.T) {
	for _, size := range []int{3, 5, 6, 24} {
		all, st := someWorkers(size), new(position.State)
		adopt(st, nil, all)
		balance(st, all)
		adopt(st, among(all[1:]), all[1:])
		moves := func(workers []worker, mayReturn bool) (partitions int) {
			c := &commit{state: *st}
			c.assign(st, workers, mayReturn)
			checkCover(t, &c.state, among(workers))
			for _, a := range c.state.Assignments {
				if a.ID > st.Issued {
					partitions += a.Partitions.Len()
				}
			}
			return partitions
		}
		share := 256/size + 1
		if n := moves(all[1:], true); n > 0 {
			t.Errorf("of %d nodes one is away, and %d partitions move", size, n)
		}
		if n := moves(all, true); n == 0 || n > share {
			t.Errorf("of %d nodes one has returned, and %d partitions move", size, n)
		}
		if n := moves(all[1:], false); n <= share {
			t.Errorf("of %d nodes one stays away, and only %d partitions move", size, n)
		}
		if n := moves(all[2:], true); n == 0 {
			t.Errorf("of %d nodes another has just died, and keeps its partitions", size)
		}
	}
}

func TestNoNodeGetsAThirdTenureWhileOthersHaveOne(t *testing.T) {
	workers, st := someWorkers(83), new(position.State)
	adopt(st, nil, workers)
	balance(st, workers)
	for i := range workers {
		workers[i].busy = 0.6
	}
	workers = append(workers, worker{session: "idle", threads: 1}) // it has the most time to spare for several deaths
	for range 12 {
		workers = slices.Delete(workers, 20, 21)
		adopt(st, among(workers), workers)
	}
	tenures := map[string]int{}
	for _, a := range st.Assignments {
		if tenures[a.Session]++; tenures[a.Session] > 2 {
			t.Errorf("%s has %d tenures", a.Session, tenures[a.Session])
		}
	}
}

// D1570. Each commit that found a node away started several tenures again, on nodes that had one already.
func TestARollingRestartOfALargeRegionStartsNoTenureButThatOfTheNodeThatStops(t *testing.T) {
	sizes := []int{49, 50, 64, 68, 77, 100, 140, 300}
	for round, size := range slices.Concat(sizes, sizes) {
		workers, st := someWorkers(size), new(position.State)
		adopt(st, nil, workers)
		balance(st, workers)
		first := slices.Clone(st.Assignments)
		for i := range workers {
			has := slices.ContainsFunc(st.Assignments, func(a position.Assignment) bool { return a.Session == workers[i].session })
			left, issued := slices.Delete(slices.Clone(workers), i, i+1), st.Issued
			workers[i].session, workers[i].restarts = workers[i].session+" again", 1
			if round >= len(sizes) { // it is back before the leader has seen it go
				left = workers
			}
			adopt(st, among(left), left)
			balance(st, left)
			if balance(st, workers); has && st.Issued != issued+1 || !has && st.Issued != issued {
				t.Fatalf("of %d nodes, restart %d starts %d tenures", size, i, st.Issued-issued)
			}
			checkCover(t, st, among(workers))
		}
		owners := map[string]bool{}
		for _, a := range st.Assignments {
			owners[a.Session] = true
			if !slices.ContainsFunc(first, func(f position.Assignment) bool { return f.Partitions == a.Partitions }) {
				t.Errorf("of %d nodes, a tenure has other partitions than any had at first: %+v", size, a)
			}
		}
		// Only the first node finds none that has restarted already.
		if len(owners) != len(first) || st.Issued > uint64(2*len(first)+1) {
			t.Errorf("of %d nodes, %d have the %d tenures, and %d were issued", size, len(owners), len(first), st.Issued)
		}
	}
}

func TestALargeRegionKeepsItsTenuresWhileItHasANodeForEach(t *testing.T) {
	for _, c := range []struct{ lanes, now, want int }{
		{77, 0, 64}, {77, 77, 64}, {77, 52, 64}, {64, 64, 64}, {63, 64, 52}, {64, 52, 52}, {68, 52, 64}, {49, 48, 43}, {1000, 0, 256},
	} {
		if got := tenuresFor(c.lanes, c.now); got != c.want {
			t.Errorf("%d lanes with %d tenures get %d, want %d", c.lanes, c.now, got, c.want)
		}
	}
}
