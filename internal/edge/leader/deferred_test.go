package leader

import (
	"reflect"
	"testing"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/span/record"
)

func TestAFileSetAsideGoesOnceEveryPartitionIsCounted(t *testing.T) {
	st := &position.State{
		Assignments: []position.Assignment{{Partitions: record.PartitionSet{1}}, {Partitions: record.PartitionSet{2}}},
		Deferred:    []position.Deferred{{Name: "old", Partitions: record.PartitionSet{3}, Arrivals: []int64{5}}},
	}
	seal := &position.Position{Time: 100}
	commit := func(results ...shard.Result) (c *commit, lost []int64) {
		c = &commit{snap: &position.Snapshot{State: st}, state: *st, results: results, seal: seal}
		lost = c.updateDeferred()
		st = &c.state
		return c, lost
	}
	if c, _ := commit(shard.Result{Resumed: []string{"old"}}, shard.Result{}); c.added.Reach != 95 || !reflect.DeepEqual(waits(st, seal, nil), []int64{5}) {
		t.Errorf("with one partition left: %+v, and a reach of %d", st.Deferred, c.added.Reach)
	}
	added := &position.Deferred{Name: "new", Partitions: record.PartitionSet{1}, Arrivals: []int64{90}}
	if c, lost := commit(shard.Result{Deferred: added}, shard.Result{Lost: []string{"old"}}); len(c.deferredOps) != 2 ||
		!reflect.DeepEqual(st.Deferred, []position.Deferred{*added}) || !reflect.DeepEqual(lost, []int64{5}) {
		t.Errorf("%+v, with %d writes, and %v lost", st.Deferred, len(c.deferredOps), lost)
	}
}

func TestFailedTenuresAreReplacedUntilAllIsPlain(t *testing.T) {
	st := position.State{Assignments: []position.Assignment{{ID: 1}, {ID: 2}}, Issued: 2}
	if replaceFailed(&st, []shard.Failure{{Assignment: 9}}) || st.CountsOnly != nil {
		t.Errorf("a tenure that has ended changes %+v", st)
	}
	for round, want := range [][]uint64{{0}, {0, 1}, {0, 1, 2}, nil, nil} {
		failed := shard.Failure{Assignment: st.Assignments[1].ID, CountsOnly: position.CountsOnly{Window: 60, Services: []uint64{uint64(round)}}}
		if !replaceFailed(&st, []shard.Failure{failed}) || st.Assignments[0].ID != 1 || st.Assignments[1].ID == failed.Assignment ||
			st.CountsOnly.Window != 60 || !reflect.DeepEqual(st.CountsOnly.Services, want) {
			t.Fatalf("round %d: %+v, with %+v", round, st.Assignments, st.CountsOnly)
		}
	}
}
