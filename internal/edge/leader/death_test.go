package leader

import (
	"fmt"
	"slices"
	"testing"

	"tracefold/internal/edge/position"
)

func someWorkers(n int) (workers []worker, st position.State) {
	for i := range n {
		workers = append(workers, worker{session: fmt.Sprint(i), threads: 1})
	}
	adopt(&st, nil, workers)
	balance(&st, workers)
	return workers, st
}

func among(workers []worker) func(string) bool {
	return func(session string) bool {
		return slices.ContainsFunc(workers, func(w worker) bool { return w.session == session })
	}
}

func TestADeathMovesOnlyTheDeadNodesPartitionsAndOnlyOnce(t *testing.T) {
	for _, nodes := range []int{2, 3, 4, 5, 6, 12, 80} {
		workers, st := someWorkers(nodes)
		before := slices.Clone(st.Assignments)
		adopt(&st, among(workers[1:]), workers[1:])
		issued := st.Issued
		if rebalance(&st, workers[1:], nodes, nodes <= 6); st.Issued != issued {
			t.Errorf("%d nodes: partitions moved again while one was away", nodes)
		}
		workers[0].session = "back"
		rebalance(&st, workers, nodes, false)
		if back := st.Assignments[nodes-1]; !slices.Equal(st.Assignments[:nodes-1], before[1:]) || back.Session != "back" || back.Partitions != before[0].Partitions {
			t.Errorf("%d nodes: after the return, %+v became %+v", nodes, before, st.Assignments)
		}
	}
}

func TestPartitionsAreEvenedOutWhenThatCannotWait(t *testing.T) {
	for name, c := range map[string]struct {
		nodes, deaths int
		overloaded    bool
	}{"the region is overloaded": {12, 1, true}, "the node is forgotten": {11, 1, false}, "many have died": {12, 7, false}} {
		workers, st := someWorkers(12)
		for range c.deaths {
			workers = workers[1:]
			adopt(&st, among(workers), workers)
		}
		if rebalance(&st, workers, c.nodes, c.overloaded); len(st.Assignments) != len(workers) {
			t.Errorf("%s: %d nodes have %d tenures", name, len(workers), len(st.Assignments))
		}
	}
}
