package spool

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"

	"tracefold/internal/base/scratch"
	"tracefold/internal/node/store"
)

// A span index is five times as large as its model. If the leader stored all of it, the commit would wait for that one
// node's disk and network. So the owner of a large slot stores the slot's keys, and the main file has only the rest.

// SlotKeys is a stretch of a span index that has a file of its own.
type SlotKeys struct {
	At    int64 // in the whole span index
	Bytes int64
	File  string
}

// StagedKeys is a slot's keys that a commit has yet to name.
type StagedKeys struct {
	At int64 // in the whole span index
	store.Ref
	Bytes int64
}

// StageKeys stores one slot's keys, and returns once two nodes have synced them. They have a label, so they outlive a loss of etcd's data.
func (t Target) StageKeys(ctx context.Context, files *store.Store, keys scratch.Content) (StagedKeys, error) {
	name := fmt.Sprintf("%s%s-%d-%s", ReserveFilePrefix, t.Region, t.Start.Unix(), rand.Text()[:12])
	ref, err := files.StageContent(ctx, name, keys, format.WrapJSON(SpanIndex{Start: t.Start, Sealer: t.Sealer}))
	return StagedKeys{Ref: ref, Bytes: keys.Len()}, err
}

// stretch is where some bytes of a span index are stored.
type stretch struct {
	file          string
	offset, bytes int64
}

// mainFiles returns the names of the main file's parts, and the size of each but the last. It can be more than one file of the store holds.
func (r SpanIndex) mainFiles() (names []string, size int64) {
	main := r.Bytes
	for _, s := range r.Slots {
		main -= s.Bytes
	}
	names, size = []string{r.File}, cmp.Or(r.PartBytes, main)
	for at := size; at < main; at += size {
		names = append(names, fmt.Sprintf("%s-%d", r.File, len(names)))
	}
	return names, size
}

// files returns the names of all its files.
func (r SpanIndex) files() []string {
	names, _ := r.mainFiles()
	for _, s := range r.Slots {
		names = append(names, s.File)
	}
	return names
}

// stretches lists all of its bytes, in order.
func (r SpanIndex) stretches() (all []stretch) {
	names, size := r.mainFiles()
	var at, inMain int64
	mainUpTo := func(end int64) {
		for at < end {
			n := min(end-at, size-inMain%size)
			all, at, inMain = append(all, stretch{names[inMain/size], inMain % size, n}), at+n, inMain+n
		}
	}
	for _, s := range r.Slots {
		mainUpTo(s.At)
		all, at = append(all, stretch{s.File, 0, s.Bytes}), at+s.Bytes
	}
	mainUpTo(r.Bytes)
	return all
}
