package segment

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
)

// Frames and stored files are on at least two nodes. So while two are absent after a loss of etcd's data, they may have the only
// record of a model that holds part of a recovered segment. To read the segment then would make a second model with those spans,
// and the center cannot take them out. So it stays unread until all nodes but one answer, or an operator gives up on them.

// sizeFile names an empty file, by which a node remembers how many members its region had, and how many of those were draining.
// Neither number outlives etcd's data. Releases up to 1672ed94 left out the second.
const sizeFile = "members-%d-draining-%d"

// recallSize reads the remembered size, and returns the files that give one.
func (n *Node) recallSize() (names []string, _ error) {
	files, err := n.holder.fs.List(".")
	for _, f := range files {
		var size, draining int64
		if numbers, _ := fmt.Sscanf(f.Name, sizeFile, &size, &draining); numbers > 0 {
			names = append(names, f.Name)
			n.size.Store(max(n.size.Load(), size))
			n.draining.Store(max(n.draining.Load(), draining))
		}
	}
	return names, err
}

// rememberSize follows the region's size, once that is what it was or the node has no doubted copy left. It replaces some files.
func (n *Node) rememberSize(ctx context.Context, old []string) {
	for following := false; clock.Sleep(ctx, time.Second); {
		size := int64(n.cluster.Size())
		if following = following || size >= n.size.Load() || !n.holder.hasDoubted(); !following {
			continue
		}
		draining := int64(len(slices.DeleteFunc(n.cluster.Known(), func(m coord.Member) bool { return !m.Draining })))
		n.size.Store(size)
		n.draining.Store(draining)
		name := fmt.Sprintf(sizeFile, size, draining)
		if slices.Equal(old, []string{name}) || vfs.WriteAtomic(n.holder.fs, name, nil) != nil {
			continue
		}
		old = append(slices.DeleteFunc(old, func(other string) bool { return other == name || !n.stays(other) }), name)
	}
}

// stays removes a file, and reports whether that has failed.
func (n *Node) stays(name string) bool { return unlessDamage(n.holder.fs.Remove(name)) != nil }

func (h *holder) hasDoubted() bool {
	for _, c := range h.all() {
		if c.doubted {
			return true
		}
	}
	return false
}

// witnesses returns how many nodes must answer before t is read or closed.
func (k *Repairer) witnesses(t *tracked) int {
	if t.Since == 0 || t.Closed || t.GivenUp || t.Abandoned {
		return 0
	}
	return k.formerSize() - quorum + 1
}

// formerSize returns how many members the region has, or had before it lost etcd's data.
func (k *Repairer) formerSize() int {
	size, gone := k.cluster.Size(), k.cluster.WrittenOff()
	for _, n := range k.nodes {
		if !k.silent(n) {
			size = max(size, n.Size-gone)
		}
	}
	return size
}

// waits reports whether too few do.
func (k *Repairer) waits(t *tracked) bool {
	lacking := k.witnesses(t)
	if lacking <= 0 {
		return false
	}
	for _, n := range k.nodes {
		if k.reachable(n, t) {
			lacking--
		}
	}
	return lacking > 0
}

// Waiting returns the recovered segments that stay unread until more nodes answer.
func (k *Repairer) Waiting() (ids []ID) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for id, t := range k.segments {
		if k.waits(t) {
			ids = append(ids, id)
		}
	}
	return ids
}
