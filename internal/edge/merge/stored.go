package merge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/edge/position"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/peer"
)

// A merge worker stores the bulk of its slots itself, and reports to the leader only where that is.
// test/models/slots.pml has the rules for these files, and the names in capitals are its clauses.

const (
	// leastFile is the fewest bytes that are worth a file of their own, with its syncs and its name in etcd. Fewer go to the leader.
	leastFile = 32 << 10
	// storedSlots is how many slots may have files, so that one transaction can name them all. Only a region with more nodes than partitions has more slots.
	storedSlots = 256
	// reuseFor is well inside the time for which the store keeps a file without a name.
	reuseFor = 2 * time.Minute
)

var (
	errNotStored = peer.Sentinel("merge/not-stored", "a slot cannot be stored")
	// ErrNoRoom means that the region's disks are too full for a slot.
	ErrNoRoom = peer.Sentinel("merge/no-room", "the disks have no room for a slot")
)

// parts is where a slot's parts are, by kind.
type parts [model.PartKinds]spool.Content

// fileID says what a stored file holds, and of which assignments (CONTENT).
type fileID struct {
	slotID
	assignments string
	sums        [model.PartKinds]xxh3.Uint128
}

// storedFile is a slot's trees, its service range, or its part of the span index.
type storedFile struct {
	id      fileID
	sources []source
	ofModel bool
	began   time.Time // zero if it is too small to be stored

	done  chan struct{} // closed once the next two are set
	parts parts
	err   error

	reported bool // to a leader; under Node.mu
}

// fileKinds has the first kind of part in each of a slot's files, and then the end of the last. The service range is made
// a round later than the others.
var fileKinds = [...]model.PartKind{model.TreesPart, model.ServiceRangePart, model.ModelKinds, model.PartKinds}

// holds reports whether a file has the same bytes as a slot's parts of its kinds.
func (f *storedFile) holds(bulk [model.PartKinds][]byte) bool {
	for kind, sum := range f.id.sums {
		if sum != (xxh3.Uint128{}) && sum != xxh3.Hash128(bulk[kind]) {
			return false
		}
	}
	return true
}

// stale reports whether some file of a slot's offer will not do for another attempt at the commit.
func (n *Node) stale(s *slot) bool {
	return slices.ContainsFunc(s.offered, func(f *storedFile) bool { return !f.began.IsZero() && n.reusable(f.id) != f })
}

// store begins to stage a slot's parts, unless the same bytes are already staged for the same assignments.
func (n *Node) store(ctx context.Context, j job, bulk [model.PartKinds][]byte) (files []*storedFile, _ error) {
	for i, first := range fileKinds[:len(fileKinds)-1] {
		f, size := &storedFile{id: fileID{slotID: j.slotID, assignments: j.assignments()}, sources: j.Sources, ofModel: first < model.ModelKinds, done: make(chan struct{})}, 0
		var some [model.PartKinds][]byte
		for kind := first; kind < fileKinds[i+1]; kind++ {
			some[kind], f.id.sums[kind], size = bulk[kind], xxh3.Hash128(bulk[kind]), size+len(bulk[kind])
		}
		if size == 0 {
			continue
		}
		if size < n.leastFile || j.Slot >= storedSlots {
			for kind, b := range some {
				f.parts[kind].Main = b
			}
			close(f.done)
		} else if earlier := n.reusable(f.id); earlier != nil {
			f = earlier
		} else if err := n.writes.Acquire(ctx, n.writeWeight(some)); err != nil {
			return nil, err
		} else {
			n.mu.Lock()
			n.files, f.began = append(n.files, f), time.Now()
			n.mu.Unlock()
			go n.write(context.WithoutCancel(ctx), j.Target, f, some) // the store has its own time limits
		}
		files = append(files, f)
	}
	return files, nil
}

func (n *Node) reusable(id fileID) *storedFile {
	n.mu.Lock()
	defer n.mu.Unlock()
	if i := slices.IndexFunc(n.files, func(f *storedFile) bool { return f.id == id && time.Since(f.began) < reuseFor }); i >= 0 {
		return n.files[i]
	}
	return nil
}

// mostWriting is the bytes that a node stages at a time. Past that a merge waits, so a slow disk costs time and not memory.
func (n *Node) mostWriting() int64 { return max(n.workingBytes/4, 1) }

func (n *Node) writeWeight(bulk [model.PartKinds][]byte) (bytes int64) {
	for _, part := range bulk {
		bytes += int64(len(part))
	}
	return min(bytes, n.mostWriting())
}

func (n *Node) write(ctx context.Context, to spool.Target, f *storedFile, bulk [model.PartKinds][]byte) {
	defer n.writes.Release(n.writeWeight(bulk))
	defer close(f.done)
	each, err := to.Stage(ctx, n.Store, f.ofModel, bulk[:])
	switch {
	case errors.Is(err, syscall.ENOSPC):
		f.err = fmt.Errorf("%w: %s", ErrNoRoom, err.Error())
	case err != nil:
		f.err = fmt.Errorf("%w: %s", errNotStored, err.Error())
	}
	if err != nil {
		n.forgetFiles(func(other *storedFile) bool { return other == f })
	}
	for kind, c := range each {
		if len(bulk[kind]) > 0 {
			f.parts[kind] = c
		}
	}
	if trees := f.parts[model.TreesPart]; trees.Staged != nil && n.OnTrees != nil {
		go n.OnTrees(ctx, to, trees)
	}
}

// report waits until some files are synced on two nodes (SYNCED), and returns where their parts are.
func (n *Node) report(ctx context.Context, files []*storedFile) (all parts, _ error) {
	for _, f := range files {
		select {
		case <-f.done:
		case <-ctx.Done():
			return all, ctx.Err()
		}
		if f.err != nil {
			return all, f.err
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, f := range files {
		f.reported = true
		for kind, c := range f.parts {
			if c.Staged != nil && !slices.Contains(n.files, f) {
				return all, fmt.Errorf("%w: its commit has been overtaken", errNotStored)
			} else if c.Bytes() > 0 {
				all[kind] = c
			}
		}
	}
	return all, nil
}

// forgetFiles takes some files off the node's list, and returns them.
func (n *Node) forgetFiles(which func(*storedFile) bool) (gone []*storedFile) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.files = slices.DeleteFunc(n.files, func(f *storedFile) bool {
		if !which(f) {
			return false
		}
		gone = append(gone, f)
		return true
	})
	return gone
}

// settleFiles frees the room of the files that no commit can name any more, as their window or one of their assignments is over (SETTLED).
// Otherwise each death in a merge would leave a window's worth on the disks for a quarter of an hour.
func (n *Node) settleFiles(ctx context.Context, st *position.State) {
	ended := func(s source) bool { // st may be older than the assignment
		return s.Assignment <= st.Issued && !slices.ContainsFunc(st.Assignments, func(t position.Assignment) bool { return t.ID == s.Assignment })
	}
	if settled := n.forgetFiles(func(f *storedFile) bool { return f.id.Window < st.Next || slices.ContainsFunc(f.sources, ended) }); len(settled) > 0 {
		go n.discard(ctx, settled)
	}
}

// discard deletes files that are off the list, unless a commit has named them (LOOKUP). A model's file that was reported
// is left to its ticket, since a receipt may vouch for it (REPORTED).
func (n *Node) discard(ctx context.Context, files []*storedFile) {
	for _, f := range files {
		<-f.done
		i := slices.IndexFunc(f.parts[:], func(c spool.Content) bool { return c.Staged != nil })
		if i >= 0 && (!f.ofModel || !f.reported) {
			n.Store.DiscardUnnamed(ctx, f.parts[i].Staged[0])
		}
	}
}
