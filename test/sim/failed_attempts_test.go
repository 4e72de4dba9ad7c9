package sim

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/link/spool"
)

// An attempt at a commit stores a model and a receipt. If its transaction fails, they stay on the disks until their tickets expire.
// In these tests etcd loses its data meanwhile, or just as they are deleted.

// awaitState fails the test unless a state is reached within 20 minutes.
func (w *world) awaitState(what string, reached func() bool) {
	for end := time.Now().Add(20 * time.Minute); !reached(); time.Sleep(time.Second) {
		if time.Now().After(end) {
			w.t.Fatalf("waited in vain until %s", what)
		}
	}
}

// pathsOf returns the paths of the stored files on the edges whose names match.
func (w *world) pathsOf(match func(name string) bool) (paths []string) {
	for _, m := range w.edges {
		for _, path := range m.disk.Files() {
			if match(readCopy(m.disk.Peek(path)).name) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

func isSpooledModel(name string) bool { return strings.HasPrefix(name, spool.FilePrefix) }

// committedModels returns the paths of the spooled models that have had a name.
func (w *world) committedModels() []string {
	return w.pathsOf(func(name string) bool {
		w.custodian.mu.Lock()
		defer w.custodian.mu.Unlock()
		return isSpooledModel(name) && w.custodian.named[name]
	})
}

// failACommit has a span acknowledged, and fails the first transaction that would commit it, just after a call of before.
// It returns the key of the window's entry in the spool.
func (w *world) failACommit(before func()) string {
	w.untilSecond(7) // just after a seal
	w.oracle.add(spanAt(1, time.Now()))
	var entry atomic.Pointer[string]
	w.edges[0].etcd.SetFaultByKeys(func(_ string, puts []string, applied bool) error {
		i := slices.IndexFunc(puts, func(key string) bool { return strings.HasPrefix(key, "spool/entry/") })
		if applied || i < 0 || !slices.ContainsFunc(puts, receiptName.MatchString) || !entry.CompareAndSwap(nil, &puts[i]) {
			return nil
		}
		before()
		return syscall.EIO
	})
	w.awaitState("the commit has failed", func() bool { return entry.Load() != nil })
	return *entry.Load()
}

// No later attempt can store its files. The disks fail to delete the receipt, which leaves them as a power cut between the two deletions would.
func TestAFailedAttemptsReceiptHidesNoSpans(t *testing.T) {
	exactly(t, 3, nil, func(w *world) {
		w.failACommit(func() { refuseWrites("store/", w.edges...) })
		receipts := w.pathsOf(receiptName.MatchString)
		for _, m := range w.edges {
			m.disk.SetFault(func(op vfs.Op, path string) error {
				return errIf(op == vfs.OpWrite && strings.HasPrefix(path, "store/") || op == vfs.OpRemove && slices.Contains(receipts, path), syscall.EIO)
			})
		}
		time.Sleep(16 * time.Minute) // a ticket lasts for 15 at most
		w.syncDeletions()
		crashAll(w.edges...)
		mendDisks(w.edges...)
		w.loseEtcd()
	})
}

// loseTheSecondAttempt cuts the link, has a span committed at the second attempt, and destroys that model. It returns the key of its entry.
func (w *world) loseTheSecondAttempt() string {
	w.cutLink()
	entry := w.failACommit(func() {})
	w.awaitState("the model is committed", func() bool { return len(w.committedModels()) == len(w.edges) })
	path := w.committedModels()[0]
	for _, m := range w.edges {
		m.disk.OnRemoval(nil)
		w.must(m.disk.Remove(path))
		w.custodian.watch(m)
	}
	return entry
}

// awaitWithdrawal heals the link, so that the shipper misses the model, and returns once the disks have deleted its receipt.
func (w *world) awaitWithdrawal() {
	records := w.records().Fingerprints
	receipt := records[len(records)-1].Receipt
	w.center.heal()
	w.awaitState("the model is withdrawn", func() bool { return len(w.pathsOf(func(name string) bool { return name == receipt })) == 0 })
}

// The center never hears of the withdrawal, and the model that is made again is still in the spool.
func TestAFailedAttemptDoesNotCountBesideARemadeModel(t *testing.T) {
	exactly(t, 3, nil, func(w *world) {
		entry := w.loseTheSecondAttempt()
		w.edges[0].etcd.SetFaultByKeys(func(_ string, puts []string, _ bool) error {
			if slices.Contains(puts, entry) {
				w.cutLink()
			}
			return nil
		})
		w.awaitWithdrawal()
		w.awaitState("the model is made again", func() bool { return len(w.committedModels()) > 0 })
		w.syncDeletions()
		w.loseEtcd()
	})
}

// The center has the empty model that took the lost one's place, and the disks have no room to make that again.
func TestAFailedAttemptHidesNoSpansOfAWithdrawnModel(t *testing.T) {
	exactly(t, 3, nil, func(w *world) {
		entry := w.loseTheSecondAttempt()
		refuseWrites("store/", w.edges...)
		w.awaitWithdrawal()
		w.awaitState("the center confirms the window", func() bool {
			e, err := w.edges[0].member.Load().Get(w.t.Context(), entry)
			return err == nil && e.Rev == 0
		})
		w.syncDeletions()
		crashAll(w.edges...)
		mendDisks(w.edges...)
		w.loseEtcd()
	})
}
