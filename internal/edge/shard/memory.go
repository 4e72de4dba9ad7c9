package shard

import (
	"context"
	"errors"
	"log/slog"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/memory"
	"tracefold/internal/base/scratch"
	"tracefold/internal/edge/position"
	"tracefold/internal/node/store"
)

// loggedPercent is how much of a worker's room for windows the open one may fill with logs.
// The rest is for what it cannot leave out, such as fingerprints, and for the window before.
const loggedPercent = 65

// accounts are a worker's part of its node's memory.
type accounts struct{ traces, windows *memory.Account }

func openAccounts(b *memory.Budget, t position.Assignment) accounts {
	weight := int64(max(t.Partitions.Len(), 1))
	return accounts{b.OpenPart(memory.Traces, weight), b.OpenPart(memory.Windows, weight)}
}

func (a accounts) close() {
	a.traces.Close()
	a.windows.Close()
}

// tableBytes returns what sizes an assignment's tables: its share, by partitions, of what all the node's assignments have for that.
func tableBytes(all int64, t position.Assignment, st *position.State) int64 {
	partitions := 0
	for _, other := range st.Assignments {
		if other.Session == t.Session {
			partitions += other.Partitions.Len()
		}
	}
	return max(all*int64(t.Partitions.Len())/int64(max(partitions, 1)), all/4)
}

// fitMemory reports the worker's memory to the budget, and tells each of its parts how far it may grow. Data that has
// moved to the disk does not count. full means that the open window is far past its share, as when the disk accepts
// nothing. crowded means that it will fit only once the window before is committed.
func (w *worker) fitMemory() (full, crowded bool) {
	a, fitter := &w.assembler, w.fit.fitter
	a.pending.shrink(max(a.budget/8, slabCells*cellBytes*2))
	w.accounts.traces.Set(int64(a.pending.held() + a.profileBytes + a.deferred.bytes))
	a.budget = int(w.accounts.traces.Allowed())

	index, open, sealed := a.index.Bytes()
	for _, s := range w.sealed { // which only this goroutine changes
		sealed += s.scratch.InMemory()
	}
	open += max(fitter.Bytes()-w.fit.scratch.OnDisk(), 0)
	held, allowed := index+open+sealed, w.accounts.windows.Allowed()
	w.accounts.windows.Set(held)
	fitter.Allow(allowed/100*loggedPercent - open + w.node.cfg.Scratch.Room()/2)
	full = open > allowed/2*3 || fitter.Full() || a.deferred.bytes > min(a.budget/2, store.MaxSize/4) || a.index.OpenSize() > store.MaxSize/2
	return full, held > allowed && w.accounts.windows.Short()
}

// awaitDisk waits while the disk is far behind with the node's scratch data. So a slow disk costs time, and not detail.
func (w *worker) awaitDisk(ctx context.Context) {
	for w.node.cfg.Scratch.Behind() && ctx.Err() == nil {
		w.offCore(ctx, func() { clock.Sleep(ctx, retryEvery/10) })
	}
}

// checkScratch has the assignment replaced if err says that the disk has lost some of its work, since only a replay can make that again.
func (w *worker) checkScratch(err error) {
	if errors.Is(err, scratch.ErrDamaged) {
		slog.Error("A shard's work cannot be read back, so the shard will be replaced", "tenure", w.assignment.ID, "error", err)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.failure = &Failure{Assignment: w.assignment.ID, Disk: true}
	}
}

// closeScratch gives up the chunks and fingerprints of a worker that has ended.
func (w *worker) closeScratch() {
	w.assembler.index.Close()
	w.fit.scratch.Close()
	for _, s := range w.sealed {
		s.scratch.Close()
	}
}
