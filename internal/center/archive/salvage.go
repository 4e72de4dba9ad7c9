package archive

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// Each file has its entry for a label, so that it can be named again if the center loses etcd's data.

const salvageEvery = 30 * time.Second

// lostEntry returns the entry of a nameless file. It is nil if etcd has lost nothing since the file was stored, which was then deleted or never named.
func (a *Archive) lostEntry(o store.Orphan) (*entry, error) {
	e := &entry{name: strings.TrimPrefix(o.Name, prefix)}
	if err := entryFormat.UnwrapJSON(o.Label, e); err != nil || e.Epoch == a.cluster.Epoch() {
		return nil, err
	}
	if e.Salvaged = true; e.Bundle != nil {
		e.Bundle.Completed = 0 // which was a revision of the lost data
	}
	return e, nil
}

// tendOrphans deals with the nameless files on this node. Another node may hand one over at any time.
func (a *Archive) tendOrphans(ctx context.Context) {
	for wait := time.Duration(0); clock.Sleep(ctx, wait); wait = salvageEvery {
		orphans, _ := a.files.OwnOrphans(ctx, prefix) // it fails only as ctx ends
		lost := false
		for _, o := range orphans {
			e, err := a.lostEntry(o)
			if lost = lost || e != nil; e == nil && err == nil {
				a.files.Abandon(o)
			}
		}
		if !lost {
			continue
		}
		if err := a.salvage(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("Real traces that had lost their entries cannot be named again yet", "error", err)
		}
	}
}

// salvage names the files that all nodes have of lost entries. Other nodes may be at it too.
func (a *Archive) salvage(ctx context.Context) error {
	orphans, err := a.files.Orphans(ctx, prefix)
	slices.SortFunc(orphans, func(x, y store.Orphan) int { return cmp.Compare(x.Name, y.Name) })
	for len(orphans) > 0 && err == nil {
		var absent []coord.Cond
		ops := []coord.Op{coord.Put(tickKey, []byte{1})}
		for ; len(orphans) > 0 && coord.Fits(ops); orphans = orphans[1:] {
			if e, _ := a.lostEntry(orphans[0]); e != nil {
				absent = append(absent, coord.Unchanged(entryKey+e.name, 0))
				ops = append(ops, coord.Put(entryKey+e.name, entryFormat.WrapJSON(e)), orphans[0].Op())
			}
		}
		_, err = a.cluster.Txn(ctx, absent, ops...)
	}
	return err
}

// insert puts salvaged entries in their places by time, in new lists. Each takes the revision of the one before it.
func (v *view) insert(found []*entry) {
	if len(found) == 0 {
		return
	}
	slices.SortFunc(found, func(x, y *entry) int { return cmp.Compare(x.At, y.At) })
	old, rev := v.entries, int64(0)
	v.entries, v.bundles = nil, map[string][]*entry{}
	for len(old)+len(found) > 0 {
		if len(found) == 0 || len(old) > 0 && old[0].At <= found[0].At {
			v.add(old[0])
			old, rev = old[1:], old[0].rev
		} else {
			found[0].rev = rev
			v.add(found[0])
			found = found[1:]
		}
	}
}
