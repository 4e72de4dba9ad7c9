package shard

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"tracefold/internal/base/scratch"
	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
)

const (
	fingerprintsDir = position.FingerprintsDir
	// restage is the age at which a result's files are staged again. It is well inside the time for which the store keeps
	// a file without a name.
	restage = 2 * time.Minute
)

// outcome is a Result whose files are not yet named or staged, and their contents.
type outcome struct {
	result       Result
	fingerprints scratch.Content
	deferred     []byte
}

// stagedResult is a Result that a leader has asked for. Later attempts at the commit get the same.
type stagedResult struct {
	turn   *semaphore.Weighted // held while the rest is in use
	result Result
	at     time.Time
}

// filePrefix begins the names of the files that a tenure makes of a window.
func filePrefix(window int64, tenure uint64) string { return fmt.Sprintf("%d-%d-", window/1e9, tenure) }

func fileName(window int64, tenure uint64) string {
	return filePrefix(window, tenure) + rand.Text()[:8]
}

func (s *sealed) outcome() outcome {
	o := outcome{result: s.result, deferred: s.deferred}
	if s.fingerprints.Len() > 0 {
		o.result.Fingerprints = new(dedup.File)
		o.fingerprints, *o.result.Fingerprints = s.fingerprints.Encode("")
	}
	return o
}

// serveResult answers for one of the node's tenures, or from any tenure's checkpoint.
func (n *Node) serveResult(ctx context.Context, ref Ref) (Result, error) {
	n.mu.Lock()
	staged := n.staged[ref]
	if staged == nil {
		staged = &stagedResult{turn: semaphore.NewWeighted(1)}
		n.staged[ref] = staged
	}
	n.mu.Unlock()
	if err := staged.turn.Acquire(ctx, 1); err != nil {
		return Result{}, err
	}
	defer staged.turn.Release(1)
	if time.Since(staged.at) < restage {
		return staged.result, nil
	}
	if ref.FromCheckpoint { // its fingerprints are in memory until they are staged
		if err := n.standing.Acquire(ctx, 1); err != nil {
			return Result{}, err
		}
		defer n.standing.Release(1)
	}
	o, w, err := n.outcome(ctx, ref)
	if err != nil {
		return Result{}, err
	}
	staging := &w.staging
	defer staging.rest()
	r, name := o.result, fileName(ref.Window, ref.Assignment)
	if r.Fingerprints != nil {
		staging.begin()
		r.Fingerprints.Name = fingerprintsDir + name
		// Any label keeps the file if it loses its name. The leader's receipt says what it is.
		if r.Stored, err = n.store.StageContent(ctx, r.Fingerprints.Name, o.fingerprints, []byte{}); err != nil {
			w.checkScratch(err)
			return Result{}, BlameDeferred(err, r)
		}
	}
	if r.Deferred != nil {
		staging.begin()
		r.Deferred = new(*r.Deferred)
		r.Deferred.Name = position.AsideDir + name
		if r.StoredDeferred, err = n.store.StageLabelled(ctx, r.Deferred.Name, o.deferred, []byte{}); err != nil {
			return Result{}, BlameDeferred(err, r)
		}
	}
	staged.result, staged.at = r, time.Now()
	return r, nil
}

// outcome returns an assignment's work on a window, and the worker through which the leader hears that staging it has
// stalled or failed. For a checkpoint, that worker belongs to no assignment.
func (n *Node) outcome(ctx context.Context, ref Ref) (outcome, *worker, error) {
	if ref.FromCheckpoint {
		o, err := n.storedOutcome(ctx, ref)
		return o, new(worker), err
	}
	w, s, err := n.sealed(ctx, ref.Assignment, ref.Window)
	if err != nil {
		return outcome{}, nil, err
	}
	return s.outcome(), w, nil
}

// void reports whether no commit can ever use r, because its assignment has ended. st may be out of date.
func (r Ref) void(st *position.State) bool {
	return r.Window == st.Next && r.Assignment <= st.Issued && !slices.ContainsFunc(st.Assignments, func(t position.Assignment) bool { return t.ID == r.Assignment })
}

// discard frees the room of what a void result deferred, which the next attempt at the commit may need.
func (n *Node) discard(ctx context.Context, staged *stagedResult) {
	if staged.turn.Acquire(ctx, 1) != nil {
		return
	}
	defer staged.turn.Release(1)
	if r := staged.result; r.Deferred != nil {
		n.store.Discard(r.StoredDeferred)
	}
}
