package stacks

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
)

// Fingerprint is equal for a profile and its duplicates. It adds the end, the samples and each stack's time in a Compacted's Body
// to the identity from intake, as some senders give every profile the same push id. It leaves out the version, which only some
// edges may drop, and the files and parts, which bodies of version 2 lack. Those of version 1 have other stacks than a resend might, so they have only an Outline.
func Fingerprint(identity uint64, end int64, body []byte) uint64 {
	return ContentOf(body).Fingerprint(identity, end)
}

// Content is the costly part of a Fingerprint. A profile with several identities needs it only once.
type Content struct {
	sum   uint64
	known bool
}

// ContentOf reads a Compacted's Body.
func ContentOf(body []byte) Content {
	h, entries, err := openBody(body)
	if err != nil || codec.VersionOf(body) == 1 {
		return Content{}
	}
	c, r := Content{h.content, true}, codec.NewReader(entries)
	if codec.VersionOf(body) == bodyFormat.Version {
		return c
	}
	for r.Len() > 0 && r.Err() == nil {
		key, _, draft := readEntry(r)
		c.sum += sumOf(key, draft)
	}
	return c
}

// Plus returns the Content of a profile that has the samples of two, unless it is so large that it is pruned.
func (c Content) Plus(other Content) Content { return Content{c.sum + other.sum, other.known} }

// Fingerprint returns that of the body which c is of.
func (c Content) Fingerprint(identity uint64, end int64) uint64 {
	if !c.known {
		return Outline(identity, end)
	}
	return xxh3.HashSeed(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(end)), c.sum), identity)
}

// Outline is a Fingerprint without the content.
func Outline(identity uint64, end int64) uint64 {
	return xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, uint64(end)), identity)
}

// sumOf adds up a draft's samples and times, each multiplied by a hash of what it belongs to.
// The sum is the same whether or not equal stacks were merged, so the draft is read without looking up any name or node.
func sumOf(key Key, draft []byte) uint64 {
	b := newBuilder()
	defer b.release()
	b.unmerged = true
	if b.addDraft(draft) != nil {
		return 0
	}
	return b.sum(key, b.names)
}

// bareNames returns the builder's names as addBareNames would read them from its draft.
func (b *builder) bareNames() []string {
	b.bare = reuse.Resize(b.bare, len(b.names))
	for i, name := range b.names {
		b.bare[i] = bareName(name, b.raw)
	}
	return b.bare
}

func bareName(name string, raw bool) string {
	if name = nameOf(name); raw {
		return normalize(name)
	}
	return name
}

// sum is sumOf for the builder's own stacks, under some names.
func (b *builder) sum(key Key, names []string) uint64 {
	b.hashes = reuse.Resize(b.hashes, len(b.vertices))
	paths := b.hashes
	paths[0] = xxh3.HashString(key.Type)
	sum := b.samples * (paths[0]>>1 | 1)
	for i := 0; i < len(b.vertices) && key.Part != SamplesOnly; i++ {
		v := &b.vertices[i]
		if i > 0 && isOperation(names[v.fn]) {
			paths[i] = paths[v.parent]
		} else if i > 0 {
			paths[i] = xxh3.HashStringSeed(startOf(names[v.fn]), paths[v.parent])
		}
		sum += (v.self + v.pruned) * (paths[i] | 1)
	}
	return sum
}

// addBareNames is addNames for sumOf's empty builder. It leaves out the files, and keeps the text, which lasts until the builder's release.
func (b *builder) addBareNames(text string, ends []uint32, raw bool) []uint32 {
	b.rank = reuse.Resize(b.rank, len(ends)-1)
	for i := range b.rank {
		b.names, b.rank[i] = append(b.names, bareName(text[ends[i]:ends[i+1]], raw)), uint32(i)
	}
	return b.rank
}

// startOf returns as much of a name as the bodies of every release have.
func startOf(name string) string {
	if len(name) <= nameStart {
		return name
	}
	return strings.ToValidUTF8(name[:nameStart], "")
}

// versionLabels are the labels that give a profile's version. The first that it has counts.
var versionLabels = [...]string{"version", "service_version", "service.version"}

// GivesVersion reports whether a profile's version may have come from a label.
func GivesVersion(label string) bool { return slices.Contains(versionLabels[:], label) }

// VersionLabels is a set of the labels that can give a version, with a bit for each.
type VersionLabels uint8

// AnyVersionLabel stands for the labels of profiles that were stored without them.
const AnyVersionLabel VersionLabels = 1<<len(versionLabels) - 1

// Dropped reports whether any of the labels is among some dropped keys. The key of the attribute, service.version, stands for all of them.
func (l VersionLabels) Dropped(keys []string) bool {
	for i, label := range versionLabels {
		if l>>i&1 == 1 && (slices.Contains(keys, label) || slices.Contains(keys, "service.version")) {
			return true
		}
	}
	return false
}

// HasVersion reports whether a Compacted's Body has one.
func HasVersion(body []byte) bool {
	r, err := entriesOf(body)
	return err == nil && r.Len() > 0 && readKey(r).Version != ""
}

// VersionLabel returns the label that gives the profile its version, or none.
func (m Meta) VersionLabel() VersionLabels {
	label, _ := m.labelledVersion()
	return label
}

func (m Meta) version() string {
	_, version := m.labelledVersion()
	return version
}

func (m Meta) labelledVersion() (VersionLabels, string) {
	for i, label := range versionLabels {
		if value := m.Labels[label]; value != "" {
			return 1 << i, value
		}
	}
	return 0, ""
}

// Without returns m without the version labels that are among some dropped keys.
// Any label that names an operation stands for all that do.
func (m Meta) Without(dropped []string) Meta {
	m.dropOperations = slices.ContainsFunc(dropped, NamesOperation)
	for i, label := range versionLabels {
		if VersionLabels(1 << i).Dropped(dropped) {
			m.Labels = maps.Clone(m.Labels)
			delete(m.Labels, label)
		}
	}
	return m
}
