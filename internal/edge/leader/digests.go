package leader

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// stageDigests stores the digests of the requests that the commit's shards have read, and returns the operations that name their file.
func (l *leader) stageDigests(ctx context.Context, c *commit) ([]coord.Op, error) {
	var lists []dedup.Digests
	for _, r := range c.results {
		if r.Digests.Len() > 0 {
			lists = append(lists, r.Digests)
		}
	}
	if lists == nil {
		return nil, nil
	}
	d, name := &position.Digests{Window: c.window, Accepting: c.seal.Accepting}, fmt.Sprintf("%s%d-%s", position.DigestsDir, c.window/1e9, rand.Text()[:8])
	var data []byte
	if err := background.With(ctx, background.Due, func() { data, d.File = dedup.EncodeDigests(name, lists...) }); err != nil {
		return nil, err
	}
	ref, err := l.Store.StageOnVoter(ctx, name, data, d.File.Label())
	if err != nil {
		return nil, fmt.Errorf("store the digests of a window's requests: %w", err)
	}
	d.LabelBytes = ref.LabelSize
	return []coord.Op{ref.Op(), d.Put()}, nil
}

// digestsOf returns the record of a nameless file of digests, without its Accepting, or nil for any other file.
func digestsOf(o store.Orphan) *position.Digests {
	file, err := dedup.FileOf(o.Name, o.DataSize(), o.Label)
	window, named := windowOfDigests(o.Name)
	if !named || err != nil {
		return nil
	}
	return &position.Digests{Window: window, File: file, LabelBytes: o.LabelSize}
}

func windowOfDigests(name string) (window int64, ok bool) {
	n, _ := fmt.Sscanf(name, position.DigestsDir+"%d-", &window)
	return window * 1e9, n == 1
}

// AdoptDigests lists files that only the center has, so that intake looks in them. Any node may call it.
func AdoptDigests(ctx context.Context, r Region, snap *position.Snapshot, files []dedup.File) error {
	var records []*position.Digests
	for _, f := range files {
		if window, ok := windowOfDigests(f.Name); ok && time.Duration(snap.State.Next-window) < position.LongestMemory {
			records = append(records, &position.Digests{Window: window, File: f, AtCenter: true})
		}
	}
	h := &heritage{remains: &remains{schedule: r.Schedule, snap: snap}, state: *snap.State}
	h.placeDigests(records, snap.State.Next)
	for some := range slices.Chunk(records, adoptAtOnce) {
		var conds []coord.Cond
		var ops []coord.Op
		for _, d := range some {
			conds, ops = append(conds, d.Absent()), append(ops, d.Put())
		}
		if ok, err := r.Cluster.Txn(ctx, conds, ops...); !ok {
			return cmp.Or(err, errOutdated)
		}
	}
	return nil
}

// adoptAtOnce records of digests fit one transaction, even if each lists many ticks.
const adoptAtOnce = 128

// forgetDigests returns the removal of the digests that go with this commit. They stay for two days, however full the disks are,
// as long as they fit in their own room. Beyond that they give way after all old fingerprints, so that they never stop intake,
// and the region relies on the center's copy.
func (c *commit) forgetDigests(room int64) (ops []coord.Op) {
	const mostAtOnce = 16
	crowded := c.snap.Last().Crowded
	for _, f := range c.forget {
		crowded -= f.Bytes()
	}
	all, bytes := c.snap.Digests, min(crowded, c.snap.DigestBytes()-room)
	for i, d := range all {
		switch {
		case len(ops) >= 2*mostAtOnce:
			return ops
		case len(all)-i > mostFiles || c.replay[0].Accepting-d.Accepting > position.LongestMemory:
			ops = append(ops, d.Delete())
		case bytes > 0 && !d.AtCenter:
			left := *d
			left.AtCenter = true
			ops = append(ops, left.Put())
		default:
			continue
		}
		if !d.AtCenter {
			ops, bytes = append(ops, store.DeleteOp(d.File.Name)), bytes-d.Bytes()
		}
	}
	return ops
}
