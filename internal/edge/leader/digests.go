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
	ref, err := l.Store.StageOnVoter(ctx, name, data, d.File.Label())
	if err != nil {
		return nil, fmt.Errorf("store the digests of a window's requests: %w", err)
	}
	d.LabelBytes = ref.LabelSize
	return []coord.Op{ref.Op(), d.Put()}, nil
}

// digestsOf returns the record of a nameless file of digests, without its Accepting, or nil for any other file.
func digestsOf(o store.Orphan) *position.Digests {
	var seconds int64
	file, err := dedup.FileOf(o.Name, o.DataSize(), o.Label)
	if n, _ := fmt.Sscanf(o.Name, position.DigestsDir+"%d-", &seconds); n == 0 || err != nil {
		return nil
	}
	return &position.Digests{Window: seconds * 1e9, File: file, LabelBytes: o.LabelSize}
}

// forgetDigests returns the removal of the digests that go with this commit. They stay for two days, however full the disks are,
// as long as they fit in their own room. Beyond that they give way after all old fingerprints, so that they never stop intake.
func (c *commit) forgetDigests(room int64) (ops []coord.Op) {
	const mostAtOnce = 16
	crowded := c.snap.Last().Crowded
	for _, f := range c.forget {
		crowded -= f.Bytes()
	}
	all, bytes := c.snap.Digests, min(crowded, c.snap.DigestBytes()-room)
	for i, d := range all[:min(len(all), mostAtOnce)] {
		if bytes > 0 || len(all)-i > mostFiles || c.replay[0].Accepting-d.Accepting > position.LongestMemory {
			ops, bytes = append(ops, d.Delete(), store.DeleteOp(d.File.Name)), bytes-d.Bytes()
		}
	}
	return ops
}
