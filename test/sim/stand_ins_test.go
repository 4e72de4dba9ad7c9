package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/leader"
	"tracefold/internal/edge/position"
	"tracefold/internal/node/store"
	"tracefold/internal/testenv"
)

// standInForAll restarts every edge while a merge makes no progress, and returns the records once checkpoints stand in for all
// tenures but the leader's. The caller then restarts the leader, whose successor has nothing but checkpoints.
func (w *world) standInForAll() (snap *position.Snapshot, leading *machine) {
	time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(3*time.Minute + w.cfg.Grace - time.Second)))
	w.slotTime.Store(int64(20 * time.Second))
	time.Sleep(2 * time.Second)
	leading = w.holder(leader.Role)
	for _, m := range w.edges {
		if m != leading {
			m.crash()
			m.start()
			time.Sleep(3 * time.Second)
		}
	}
	if snap = w.records(); snap.State.StandIns() < len(w.edges)-3 {
		w.t.Fatalf("only %d checkpoints stand in", snap.State.StandIns())
	}
	w.slotTime.Store(0)
	return snap, leading
}

// awaitCommit returns the records once the next window of snap is committed, and the tenures of snap that were replaced before that.
func (w *world) awaitCommit(snap *position.Snapshot, within time.Duration) (replaced []uint64) {
	view := position.NewView()
	ctx, stop := view.Until(w.t.Context(), func(s *position.Snapshot) bool {
		for _, t := range snap.State.Assignments {
			kept := slices.ContainsFunc(s.State.Assignments, func(now position.Assignment) bool { return now.ID == t.ID })
			if s.State.Next == snap.State.Next && !kept && !slices.Contains(replaced, t.ID) {
				replaced = append(replaced, t.ID)
			}
		}
		return s.State.Next > snap.State.Next
	})
	defer stop()
	go view.Follow(ctx, w.edges[0].member.Load()) //nolint:errcheck // then no commit is seen
	select {
	case <-ctx.Done():
	case <-time.After(within):
		w.t.Fatalf("no commit within %v", within)
	}
	return replaced
}

func TestANewLeaderCommitsFromCheckpointsAlone(t *testing.T) {
	testenv.Long(t)
	simulate(t, 72, 6, minuteWindows, func(w *world) {
		snap, leading := w.standInForAll()
		leading.crash()
		leading.start()
		if replaced := w.awaitCommit(snap, 30*time.Second); len(replaced) > 0 {
			w.t.Errorf("the tenures %v were replayed", replaced)
		}
		w.settle()
	})
}

// D441: one read that failed, or only took long, had all checkpoints replayed.
func TestOnlyACheckpointThatIsLostIsReplayed(t *testing.T) {
	testenv.Long(t)
	simulate(t, 73, 6, minuteWindows, func(w *world) {
		snap, leading := w.standInForAll()
		lost := snap.Checkpoints[slices.IndexFunc(snap.Checkpoints, func(c *position.Checkpoint) bool { return snap.StandsIn(c.Assignment) })]
		_, err := leading.member.Load().Txn(w.t.Context(), nil, store.DeleteOp(lost.Name))
		w.must(err)
		leading.crash()
		leading.start()
		mended := time.Now().Add(40 * time.Second)
		for _, m := range w.edges {
			m.disk.SetFault(func(op vfs.Op, name string) error {
				if op == vfs.OpRead && strings.HasPrefix(name, "store/") {
					time.Sleep(time.Until(mended))
				}
				return nil
			})
		}
		if replaced := w.awaitCommit(snap, 2*time.Minute); !slices.Equal(replaced, []uint64{lost.Assignment}) {
			w.t.Errorf("the checkpoint of tenure %d was lost, and %v were replayed", lost.Assignment, replaced)
		}
		w.settle()
	})
}
