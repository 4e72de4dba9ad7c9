package leader

import (
	"reflect"
	"testing"

	"tracefold/internal/edge/cut"
	"tracefold/internal/edge/shard"
	"tracefold/internal/span/record"
)

func TestAFileSetAsideGoesOnceEveryPartitionIsCounted(t *testing.T) {
	st := &cut.State{
		Tenures: []cut.Tenure{{Partitions: record.PartitionSet{1}}, {Partitions: record.PartitionSet{2}}},
		Aside:   []cut.Aside{{Name: "old", Partitions: record.PartitionSet{3}, Arrivals: []int64{5}}},
	}
	seal := &cut.Cut{Time: 100}
	commit := func(results ...shard.Result) (c *commit, lost []int64) {
		c = &commit{snap: &cut.Snapshot{State: st}, state: *st, results: results, seal: seal}
		lost = c.updateAside()
		st = &c.state
		return c, lost
	}
	if c, _ := commit(shard.Result{Resumed: []string{"old"}}, shard.Result{}); c.added.Reach != 95 || !reflect.DeepEqual(waits(st, seal, nil), []int64{5}) {
		t.Errorf("with one partition left: %+v, and a reach of %d", st.Aside, c.added.Reach)
	}
	added := &cut.Aside{Name: "new", Partitions: record.PartitionSet{1}, Arrivals: []int64{90}}
	if c, lost := commit(shard.Result{Aside: added}, shard.Result{Lost: []string{"old"}}); len(c.asideOps) != 2 ||
		!reflect.DeepEqual(st.Aside, []cut.Aside{*added}) || !reflect.DeepEqual(lost, []int64{5}) {
		t.Errorf("%+v, with %d writes, and %v lost", st.Aside, len(c.asideOps), lost)
	}
}

func TestFailedTenuresAreReplacedUntilAllIsPlain(t *testing.T) {
	st := cut.State{Tenures: []cut.Tenure{{ID: 1}, {ID: 2}}, Issued: 2}
	if replaceFailed(&st, []shard.Failure{{Tenure: 9}}) || st.Plain != nil {
		t.Errorf("a tenure that has ended changes %+v", st)
	}
	for round, want := range [][]uint64{{0}, {0, 1}, {0, 1, 2}, nil, nil} {
		failed := shard.Failure{Tenure: st.Tenures[1].ID, Plain: cut.Plain{Window: 60, Services: []uint64{uint64(round)}}}
		if !replaceFailed(&st, []shard.Failure{failed}) || st.Tenures[0].ID != 1 || st.Tenures[1].ID == failed.Tenure ||
			st.Plain.Window != 60 || !reflect.DeepEqual(st.Plain.Services, want) {
			t.Fatalf("round %d: %+v, with %+v", round, st.Tenures, st.Plain)
		}
	}
}
