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

// fitMemory reports what the worker holds, and tells its parts how far they may grow. The open window is full if it
// alone is far past its room, as when the disk takes nothing: what has moved there does not count. It is crowded if it fits only once the window before is committed.
func (w *worker) fitMemory() (full, crowded bool) {
	a, fitter := &w.assembler, w.fit.fitter
	a.pending.shrink(max(a.budget/8, slabCells*cellBytes*2))
	w.accounts.traces.Set(int64(a.pending.held() + a.profileBytes + a.deferred.bytes))
	a.budget = int(w.accounts.traces.Allowed())

	a.index.Allow(w.node.cfg.Model.MemoryBytes / 3) // not by its partitions, as the files that it reads may be of a larger tenure
	recent, prints, sealed := a.index.Bytes()
	for _, s := range w.sealed { // which only this goroutine changes
		sealed += max(s.bytes-s.scratch.OnDisk(), 0)
	}
	logs, allowed := max(fitter.Bytes()-w.fit.scratch.OnDisk(), 0), w.accounts.windows.Allowed()
	open := logs + prints
	held := open + recent + sealed
	w.accounts.windows.Set(held)
	fitter.Allow(allowed/100*loggedPercent - open - recent + w.diskRoom())
	most := allowed / 2 * 3
	overflows := logs > most || fitter.Full() || a.deferred.bytes > min(a.budget/2, store.MaxSize/4) || a.index.OpenSize() > store.MaxSize/2
	w.overflows.Store(overflows)
	return open > most || overflows, held > allowed && w.accounts.windows.Short()
}

// diskRoom returns how much more of the open window its node's disk can be expected to take.
func (w *worker) diskRoom() int64 { return w.node.cfg.Scratch.Room() / 2 }

// roomForSpans returns how many spans of whole traces a window is sure to hold, in its memory and on the disk.
func (w *worker) roomForSpans() int64 {
	return min((w.accounts.windows.Sure()+w.fit.scratch.OnDisk()+w.diskRoom())/spanBytes, w.fit.cfg.Model.MemoryBytes/tableSpanBytes)
}

// memoryLimit returns the bytes a second that the region may take, or 0 for any number. The caller holds w.mu.
func (w *worker) memoryLimit() int64 {
	if w.full.Load() {
		return w.ceiling.whenFull(w.overflows.Load())
	}
	return 0
}

// awaitDisk waits while the disk is far behind with the node's scratch data. So a slow disk costs time, and not detail.
func (w *worker) awaitDisk(ctx context.Context) {
	for w.node.cfg.Scratch.Behind() && ctx.Err() == nil {
		w.offCore(ctx, func() { clock.Sleep(ctx, retryEvery/10) })
	}
}

// checkScratch calls loseWork if err says that the disk has damaged scratch data.
func (w *worker) checkScratch(err error) {
	if errors.Is(err, scratch.ErrDamaged) {
		w.loseWork(err)
	}
}

// loseWork has the assignment replaced, since only a replay can make its chunks and fingerprints again.
func (w *worker) loseWork(cause error) {
	slog.Error("A shard's work cannot be read back, so the shard will be replaced", "tenure", w.assignment.ID, "error", cause)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failure = &Failure{Assignment: w.assignment.ID, Disk: true}
}

// closeScratch gives up the chunks and fingerprints of a worker that has ended.
func (w *worker) closeScratch() {
	w.assembler.index.Close()
	w.fit.scratch.Close()
	for _, s := range w.sealed {
		s.scratch.Close()
	}
}
