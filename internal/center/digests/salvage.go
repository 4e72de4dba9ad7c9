package digests

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// Each file has its record for a label, so that it can be named again if the center loses etcd's data.

const salvageEvery = 30 * time.Second

// lost reports whether a nameless file is still needed. It is not if it has expired, or if another copy has its name.
// Nor is it if etcd has lost nothing since it was stored: it was then deleted, or never named.
func (k *Keeper) lost(o store.Orphan) bool {
	var r record
	return format.UnwrapJSON(o.Label, &r) == nil && r.Epoch != k.kv.Epoch() && k.ledger.Now().Sub(r.Kept) <= keepFor && !k.store.Named(o.Name)
}

// Run deals with the nameless files on this node, until ctx ends. Another node may hand one over at any time.
func (k *Keeper) Run(ctx context.Context) {
	for wait := time.Duration(0); clock.Sleep(ctx, wait); wait = salvageEvery {
		orphans, _ := k.store.OwnOrphans(ctx, Prefix) // it fails only as ctx ends
		lost := false
		for _, o := range orphans {
			if k.lost(o) {
				lost = true
			} else {
				k.store.Abandon(o)
			}
		}
		if !lost {
			continue
		}
		if err := k.salvage(ctx, Prefix); err != nil && ctx.Err() == nil {
			slog.Warn("Digests of requests that had lost their records cannot be named again yet", "error", err)
		}
	}
}

// salvage names the lost files that all nodes have under a prefix. Other nodes may be at it too.
func (k *Keeper) salvage(ctx context.Context, prefix string) error {
	if _, err := k.ledger.View(ctx); err != nil {
		return err
	}
	orphans, err := k.store.Orphans(ctx, prefix)
	if err != nil || len(orphans) == 0 {
		return err
	}
	var pieces [][]coord.Op
	seen := map[string]bool{}
	for _, o := range orphans {
		if !seen[o.Name] && k.lost(o) {
			seen[o.Name], pieces = true, append(pieces, []coord.Op{coord.Put(o.Name, o.Label), o.Op()})
		}
	}
	done, err := coord.Split(ctx, k.kv, nil, pieces)
	if !done && err == nil {
		err = errors.New("the files were found too long ago to be named")
	}
	return err
}
