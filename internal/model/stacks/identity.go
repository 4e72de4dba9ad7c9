package stacks

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
)

// Fingerprint is equal for a profile and its duplicates. It adds the end and the stacks of a Compacted's Body
// to the identity from intake, as some senders give every profile the same push id.
// Bodies of version 1 have other bytes than a resend would, so those keep their identity.
func Fingerprint(identity uint64, end int64, body []byte) uint64 {
	r, err := entriesOf(body)
	if err != nil || codec.VersionOf(body) == 1 {
		return identity
	}
	sum := xxh3.HashSeed(nil, identity) + uint64(end)
	for r.Len() > 0 && r.Err() == nil {
		_, _, draft := readEntry(r) // not the key, whose version only some edges may drop
		sum = xxh3.HashSeed(draft, sum)
	}
	return sum
}

// versionLabels are the labels that give a profile's version. The first that it has counts.
var versionLabels = []string{"version", "service_version", "service.version"}

func (m Meta) version() string {
	for _, label := range versionLabels {
		if value := m.Labels[label]; value != "" {
			return value
		}
	}
	return ""
}

// Without returns m without the version labels that are among some dropped keys. The key of the
// attribute, service.version, stands for all of them. No other label is stored, but for the service's name.
func (m Meta) Without(dropped []string) Meta {
	for _, label := range versionLabels {
		if slices.Contains(dropped, label) || slices.Contains(dropped, "service.version") {
			m.Labels = maps.Clone(m.Labels)
			delete(m.Labels, label)
		}
	}
	return m
}
