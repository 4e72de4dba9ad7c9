package stacks

import (
	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
)

// Records of releases up to 732badbd have no sum, so their fingerprints are worked out from their drafts. That builds each call tree again.

// OldFingerprint is the fingerprint under which 732badbd stored a profile.
func OldFingerprint(identity uint64, end int64, body []byte) uint64 {
	return fingerprintOfDrafts(identity, end, body, (*builder).oldSum)
}

// fingerprintOfDrafts gives a record of version 1 only its Outline, as that has other stacks than a resend might.
func fingerprintOfDrafts(identity uint64, end int64, body []byte, sumOf func(b *builder, key Key, draft []byte) uint64) uint64 {
	r, err := entriesOf(body)
	if err != nil || codec.VersionOf(body) == 1 {
		return Outline(identity, end)
	}
	var sum uint64
	for r.Len() > 0 && r.Err() == nil {
		key, _, draft := readEntry(r)
		b := newBuilder()
		sum += sumOf(b, key, draft)
		b.release()
	}
	return withSum(identity, end, sum)
}

// sumAsSent returns the sum that intake now takes of the profile that a draft was made from.
func (b *builder) sumAsSent(key Key, draft []byte) uint64 {
	if b.raw = true; b.addDraft(draft) != nil {
		return 0
	}
	return b.sum(key)
}

// oldSum differs from sum in that it normalizes the names, and hashes one anew for each node.
func (b *builder) oldSum(key Key, draft []byte) uint64 {
	if b.addDraft(draft) != nil {
		return 0
	}
	paths := append(make([]uint64, 0, len(b.vertices)), xxh3.HashString(key.Type))
	sum := b.samples * (paths[0]>>1 | 1)
	for i := 0; i < len(b.vertices) && key.Part != SamplesOnly; i++ {
		v := &b.vertices[i]
		if i > 0 && isOperation(b.names[v.fn]) {
			paths = append(paths, paths[v.parent])
		} else if i > 0 {
			paths = append(paths, xxh3.HashStringSeed(sourceOf(b.names[v.fn]).name, paths[v.parent]))
		}
		sum += (v.self + v.pruned) * (paths[i] | 1)
	}
	return sum
}
