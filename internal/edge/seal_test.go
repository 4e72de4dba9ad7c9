package edge

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/node/coord"
)

// followRegion runs a test with an edge named a, whose view follows kv.
func followRegion(t *testing.T, test func(ctx context.Context, t *testing.T, e *Edge, kv *coord.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute) // lets the last timers fire
		defer stop()
		kv := coord.NewMem(1).Join(ctx, coord.Member{Name: "a", ID: "a", Voter: true})
		e := &Edge{view: position.NewView(), schedule: position.Schedule{Window: time.Minute, Grace: 20 * time.Second}}
		e.env.Config.Name = "a"
		go func() { _ = e.view.Follow(ctx, kv) }()
		test(ctx, t, e, kv)
	})
}

func TestAStoppingNodeWaitsForTheCommitOfASealedWindow(t *testing.T) {
	followRegion(t, func(ctx context.Context, t *testing.T, e *Edge, kv *coord.Cluster) {
		commit := func(next time.Duration) {
			if _, err := kv.Txn(ctx, nil, (&position.State{Next: int64(next), Replay: 1}).Put(), (&position.Position{Seq: 1, Time: int64(81 * time.Second)}).Put()); err != nil {
				t.Error(err)
			}
		}
		waits := func(want time.Duration) {
			t.Helper()
			synctest.Wait()
			began := time.Now()
			if e.finishSeal(ctx); time.Since(began).Round(time.Second) != want {
				t.Errorf("it waited %v, not %v", time.Since(began), want)
			}
		}
		commit(0)
		waits(sealWait)
		time.AfterFunc(3*time.Second, func() { commit(time.Minute) })
		waits(3 * time.Second)
		waits(0)
	})
}

// D1576.
func TestAStoppingNodeOfALargeRegionStaysForASealThatIsNear(t *testing.T) {
	followRegion(t, func(ctx context.Context, t *testing.T, e *Edge, kv *coord.Cluster) {
		write := func(op coord.Op) {
			if _, err := kv.Txn(ctx, nil, op); err != nil {
				t.Error(err)
			}
		}
		waits := func(want time.Duration) {
			t.Helper()
			synctest.Wait()
			began := time.Now()
			if e.stayForSeal(ctx, began.Add(-defaultStopDelay)); time.Since(began).Round(time.Second) != want {
				t.Errorf("it waited %v, not %v", time.Since(began), want)
			}
		}
		write((&position.Position{Seq: 1, Time: int64(77 * time.Second)}).Put())
		write((&position.State{Replay: 1, Assignments: slices.Repeat([]position.Assignment{{Node: "a"}}, 64)}).Put())
		waits(6 * time.Second) // as no log position comes
		time.AfterFunc(3*time.Second, func() { write((&position.Position{Seq: 2, Time: int64(80 * time.Second)}).Put()) })
		waits(3 * time.Second)
	})
}
