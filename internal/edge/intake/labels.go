package intake

import (
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/span/redact"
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

// scopes returns upload.scopes, given a function that hashes what came with the profile.
// c298602d hashed it blanked, and all other releases as it was sent.
func scopes(hash func(blanker) uint64) []uint64 {
	sentBlank := false
	sent := hash(func(_, text string) string {
		sentBlank = sentBlank || strings.Contains(text, redact.Blank)
		return text
	})
	list := slices.Compact([]uint64{sent, hash(former.Value)})
	if sentBlank { // it must not pass for the former self of a profile that has a credential there
		list = slices.Insert(list, 0, ^sent)
	}
	return list
}

// hashLabels does not depend on the order in which they were sent.
func hashLabels(labels map[string]string) uint64 {
	var b []byte
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		b = codec.AppendBytes(codec.AppendBytes(b, name), labels[name])
	}
	return xxh3.Hash(b)
}
