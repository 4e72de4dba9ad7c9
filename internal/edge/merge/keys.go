package merge

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/scratch"
	"tracefold/internal/edge/position"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
)

// A slot's owner begins to store the slot's keys as soon as it has merged them, while it merges the next slot. Most plans
// leave them as they are, so the leader then only has to name their file. journal/keys-at-their-owners.md has the figures.

const (
	// storedSlots is how many slots may have a file, so that one transaction can name them all.
	storedSlots = 256
	// reuseFor is well inside the time for which the store keeps a file without a name.
	reuseFor = 2 * time.Minute
)

// keysID says which keys a file holds, and of which assignments.
type keysID struct {
	slotID
	assignments     string
	prefixes, pages xxh3.Uint128
}

// keyFile is one slot's keys, in the store or on their way there.
type keyFile struct {
	id      keysID
	sources []source
	began   time.Time

	done   chan struct{} // closed once staged is set
	staged *spool.StagedKeys

	reported bool // to a leader; under Node.mu
}

// storeKeys begins to stage a slot's keys, unless the same bytes are already staged for the same assignments. It returns nil
// if they are to go to the leader. It first deletes the slot's other files that no leader knows of, since a disk may need their room.
func (n *Node) storeKeys(ctx context.Context, j job, parts [model.PartKinds][]byte) *keyFile {
	prefixes, pages := parts[model.KeyPrefixesPart], parts[model.KeyPagesPart]
	keys := scratch.Content{scratch.Of(prefixes), scratch.Of(pages)}
	f := &keyFile{id: keysID{j.slotID, "", xxh3.Hash128(prefixes), xxh3.Hash128(pages)}, sources: j.Sources, done: make(chan struct{})}
	for _, s := range j.Sources {
		f.id.assignments += fmt.Sprint(s.Assignment, " ")
	}
	fits := func(other *keyFile) bool { return other.id == f.id && time.Since(other.began) < reuseFor }
	n.discard(ctx, n.forgetKeys(func(other *keyFile) bool { return other.id.slotID == j.slotID && !other.reported && !fits(other) }))
	n.mu.Lock()
	earlier := slices.Clone(n.keyFiles)
	n.mu.Unlock()
	if i := slices.IndexFunc(earlier, fits); i >= 0 {
		return earlier[i]
	}
	// The merge waits while too much is on its way, so a slow disk costs time and not memory.
	weight := min(keys.Len(), n.mostWriting())
	if n.Store == nil || keys.Len() < int64(n.largeKeys) || j.Slot >= storedSlots || n.writing.Acquire(ctx, weight) != nil {
		return nil
	}
	n.mu.Lock()
	n.keyFiles, f.began = append(n.keyFiles, f), time.Now()
	n.mu.Unlock()
	go func() {
		defer n.writing.Release(weight)
		defer close(f.done)
		staged, err := j.Target.StageKeys(context.WithoutCancel(ctx), n.Store, keys) // the store has its own time limits
		if err != nil {
			slog.Debug("A slot's keys go to the leader, as its owner cannot store them", "slot", j.Slot, "error", err)
			n.forgetKeys(func(other *keyFile) bool { return other == f })
			return
		}
		f.staged = &staged
	}()
	return f
}

func (n *Node) mostWriting() int64 { return max(n.workingBytes/4, 1) }

// reportKeys waits until two nodes have synced a file. It returns nil if they have not, or if the file is being deleted.
func (n *Node) reportKeys(ctx context.Context, f *keyFile) *spool.StagedKeys {
	if f == nil {
		return nil
	}
	select {
	case <-f.done:
	case <-ctx.Done():
		return nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if f.reported = slices.Contains(n.keyFiles, f); !f.reported {
		return nil
	}
	return f.staged
}

// forgetKeys takes some files off the node's list, and returns them.
func (n *Node) forgetKeys(which func(*keyFile) bool) (gone []*keyFile) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.keyFiles = slices.DeleteFunc(n.keyFiles, func(f *keyFile) bool {
		if !which(f) {
			return false
		}
		gone = append(gone, f)
		return true
	})
	return gone
}

// settleKeys frees the room of the files that no commit can name any more, as their window or one of their assignments is over.
// Otherwise each death in a merge would leave a window's keys on the disks for a quarter of an hour.
func (n *Node) settleKeys(ctx context.Context, st *position.State) {
	ended := func(s source) bool { // st may be older than the assignment
		return s.Assignment <= st.Issued && !slices.ContainsFunc(st.Assignments, func(t position.Assignment) bool { return t.ID == s.Assignment })
	}
	if settled := n.forgetKeys(func(f *keyFile) bool { return f.id.Window < st.Next || slices.ContainsFunc(f.sources, ended) }); len(settled) > 0 {
		go n.discard(ctx, settled)
	}
}

// discard deletes files that are off the list, unless a commit has named them.
func (n *Node) discard(ctx context.Context, files []*keyFile) {
	for _, f := range files {
		if <-f.done; f.staged != nil {
			n.Store.DiscardUnnamed(ctx, f.staged.Ref)
		}
	}
}
