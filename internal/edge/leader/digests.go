package leader

import (
	"context"
	"crypto/rand"
	"fmt"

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
	ref, err := l.Store.Stage(ctx, name, data)
	if err != nil {
		return nil, fmt.Errorf("store the digests of a window's requests: %w", err)
	}
	return []coord.Op{ref.Op(), d.Put()}, nil
}

// forgetDigests returns the deletion of the digests that expire with this commit. Digests have their own share of the
// disks, within which they stay for two days. If they outgrow it, and all old fingerprints are gone already, the region
// deletes some and relies on the center's copy. So digests never stop intake.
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
			ops, bytes = append(ops, store.DeleteOp(d.File.Name)), bytes-d.File.Size
		}
	}
	return ops
}
