package intake

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/span/redact/former"
)

// blanker returns a label's text as one release or another keeps it.
type blanker func(key, text string) string

func blanked(labels map[string]string, blank blanker) map[string]string {
	kept := make(map[string]string, len(labels))
	for key, text := range labels {
		kept[key] = blank(key, text)
	}
	return kept
}

func asSent(_, text string) string { return text }

// scopes returns upload.scopes, given the labels as they are read today and as earlier releases read them. c298602d hashed them blanked.
// Today's hash is a complement, so that no profile can pass for the former self of another.
func scopes(labels, formerly map[string]string, hash func(map[string]string, blanker) uint64) []uint64 {
	return slices.Compact([]uint64{^hash(labels, asSent), hash(formerly, asSent), hash(formerly, former.Value)})
}

// hashLabels does not depend on the order in which they were sent.
func hashLabels(labels map[string]string) uint64 {
	var b []byte
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		b = codec.AppendBytes(codec.AppendBytes(b, name), labels[name])
	}
	return xxh3.Hash(b)
}
