package leader

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// afterRollingRestart runs test on the leader of a region in which a checkpoint stands in for every node's tenure.
func afterRollingRestart(t *testing.T, nodes int, test func(*testing.T, *leader, *position.Snapshot)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Hour) // lets the last timers fire
		defer stop()
		etcd, l, st := coord.NewMem(nodes), &leader{Region: Region{View: position.NewView()}}, new(position.State)
		var ops []coord.Op
		for i := range uint64(nodes) {
			name := fmt.Sprint("e", i)
			l.Cluster = etcd.Join(ctx, coord.Member{Name: name, ID: name, Addr: name})
			st.Assignments = append(st.Assignments, position.Assignment{ID: i + 1, Session: position.FromCheckpoint})
			ops = append(ops, (&position.Checkpoint{Assignment: i + 1}).Put())
		}
		if ok, err := l.Cluster.Txn(ctx, nil, append(ops, st.Put())...); !ok {
			t.Fatal(err)
		}
		go l.View.Follow(ctx, l.Cluster) //nolint:errcheck // then no checkpoint stands in
		synctest.Wait()
		l.roster = &roster{cluster: l.Cluster, starts: map[string][]time.Time{}}
		for _, n := range l.roster.refresh() {
			n.answered, n.inTouch = true, time.Now().Add(time.Hour)
		}
		test(t, l, l.View.Current())
	})
}

// D440: each leader read and stored the fingerprints of all checkpoints itself, which passed its memory and ended its term.
func TestNoNodeAnswersForManyCheckpoints(t *testing.T) {
	afterRollingRestart(t, 83, func(t *testing.T, l *leader, snap *position.Snapshot) {
		asked, err := askAssignments(t.Context(), l, snap, func(ref shard.Ref, _ context.Context, _ *peer.Node) (string, error) { return ref.Addr, nil })
		if err != nil {
			t.Fatal(err)
		}
		each := map[string]int{}
		for _, addr := range asked {
			if each[addr]++; each[addr] == 7 {
				t.Errorf("%s answers for over 6 checkpoints of 83", addr)
			}
		}
	})
}

func TestAnotherNodeAnswersForACheckpointIfOneFailsOrHangs(t *testing.T) {
	afterRollingRestart(t, 5, func(t *testing.T, l *leader, snap *position.Snapshot) {
		var mu sync.Mutex
		asked, began := map[shard.Ref]int{}, time.Now()
		answered, err := askAssignments(t.Context(), l, snap, func(ref shard.Ref, ctx context.Context, _ *peer.Node) (string, error) {
			mu.Lock()
			if asked[ref]++; asked[ref] > 1 {
				t.Errorf("%+v is asked again", ref)
			}
			mu.Unlock()
			switch ref.Addr {
			case "e0":
				return ref.Addr, nil
			case "e1":
				<-ctx.Done()
			}
			return "", errors.New("its disk fails")
		})
		if err != nil || fmt.Sprint(answered) != "[e0 e0 e0 e0 e0]" || time.Since(began) > 8*failingOwner {
			t.Errorf("%v answered after %v: %v", answered, time.Since(began), err)
		}
	})
}
