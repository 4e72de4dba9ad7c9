package stacks

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
)

// Fingerprint is equal for a profile and its duplicates. It adds the end, the samples and each stack's time in a Compacted's Body
// to the identity from intake, as some senders give every profile the same push id. It leaves out the version and the operations, which only some
// edges may drop, and the files and parts, which bodies of version 2 lack.
func Fingerprint(identity uint64, end int64, body []byte) uint64 {
	b, err := bodyFormat.Unwrap(body)
	if err != nil || codec.VersionOf(body) < firstWithSum {
		return fingerprintOfDrafts(identity, end, body, (*builder).sumAsSent)
	}
	return withSum(identity, end, codec.NewReader(b).Uint64())
}

func withSum(identity uint64, end int64, sum uint64) uint64 {
	return xxh3.HashSeed(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(end)), sum), identity)
}

// Outline is a Fingerprint without the content.
func Outline(identity uint64, end int64) uint64 {
	return xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, uint64(end)), identity)
}

// sum adds up the builder's samples and times, each multiplied by a hash of what it belongs to. So the order of
// the stacks does not matter. Intake puts it in the record, since it has the tree at hand. It must never change.
func (b *builder) sum(key Key) uint64 {
	b.hashes = reuse.Resize(b.hashes, len(b.names)+len(b.vertices))
	names, paths := b.hashes[:len(b.names)], b.hashes[len(b.names):]
	paths[0] = xxh3.HashString(key.Type)
	sum := b.samples * (paths[0]>>1 | 1)
	if key.Part == SamplesOnly {
		return sum
	}
	for fn, symbol := range b.names {
		name := nameOf(symbol)
		if names[fn] = xxh3.HashString(name) | 1; isOperation(name) {
			names[fn] = 0
		}
	}
	for i := range b.vertices {
		v := &b.vertices[i]
		if i > 0 {
			high, low := bits.Mul64(paths[v.parent]^0x9e3779b97f4a7c15, names[v.fn])
			if paths[i] = high ^ low; names[v.fn] == 0 {
				paths[i] = paths[v.parent]
			}
		}
		sum += (v.self + v.pruned) * (paths[i] | 1)
	}
	return sum
}

// versionLabels are the labels that give a profile's version. The first that it has counts.
var versionLabels = []string{"version", "service_version", "service.version"}

// GivesVersion reports whether a profile's version may have come from a label.
func GivesVersion(label string) bool { return slices.Contains(versionLabels, label) }

func (m Meta) version() string {
	for _, label := range versionLabels {
		if value := m.Labels[label]; value != "" {
			return value
		}
	}
	return ""
}

// Without returns m without the version labels that are among some dropped keys. The key of the
// attribute, service.version, stands for all of them. Any of OperationLabels stands for all of those.
// No other label is stored, but for the service's name.
func (m Meta) Without(dropped []string) Meta {
	m.dropOperations = slices.ContainsFunc(dropped, func(key string) bool { return slices.Contains(OperationLabels, key) })
	for _, label := range versionLabels {
		if slices.Contains(dropped, label) || slices.Contains(dropped, "service.version") {
			m.Labels = maps.Clone(m.Labels)
			delete(m.Labels, label)
		}
	}
	return m
}
