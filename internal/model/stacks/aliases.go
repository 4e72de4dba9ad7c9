package stacks

import (
	"encoding/binary"

	"tracefold/internal/base/codec"
)

// The same samples can come in more than one form: an OTLP profile whole or as its separate sample types, and a
// chunk of a JFR recording alone or within a longer one. Those have different Fingerprints, so each form names the others.

// Alias is a further fingerprint of a profile, with the end and the identity that a shard files it under.
type Alias struct {
	End                   int64
	Identity, Fingerprint uint64
	Use                   Use
}

// Use says what a shard does with an Alias.
type Use uint8

// The uses.
const (
	// Sought makes the profile a duplicate if the alias is recorded.
	Sought Use = 1 << iota
	// Left has the alias recorded if the profile counts.
	Left
	// Former is the fingerprint that release 0ab53f81 gave the same samples. It stands alone.
	Former
)

// WithAliases returns a Compacted's Body with some aliases.
func WithAliases(body []byte, aliases []Alias) ([]byte, error) {
	h, entries, err := openBody(body)
	h.content, h.aliases = ContentOf(body).sum, appendAliases(nil, aliases)
	return h.join(entries), err
}

// OneType is WithAliases for only one type of time, of a profile whose identity covers all its samples.
// The Fingerprint of the result depends on that identity and the end alone.
func OneType(body []byte, typ string, aliases []Alias) ([]byte, error) {
	h, entries, err := openBody(body)
	var kept []byte
	for r := codec.NewReader(entries); r.Len() > 0 && r.Err() == nil; {
		if key, nanos, draft := readEntry(r); key.Type == typ {
			kept = appendEntry(kept, key, nanos, draft)
		}
	}
	h.content, h.aliases = 0, appendAliases(nil, aliases)
	return h.join(kept), err
}

func appendAliases(dst []byte, aliases []Alias) []byte {
	for _, a := range aliases {
		dst = append(dst, byte(a.Use))
		for _, word := range [...]uint64{uint64(a.End), a.Identity, a.Fingerprint} {
			dst = binary.LittleEndian.AppendUint64(dst, word)
		}
	}
	return dst
}

// AliasesOf returns those of a Compacted's Body.
func AliasesOf(body []byte) (aliases []Alias) {
	h, _, _ := openBody(body)
	for r := codec.NewReader(h.aliases); r.Len() > 0 && r.Err() == nil; {
		aliases = append(aliases, Alias{Use: Use(r.Byte()), End: int64(r.Uint64()), Identity: r.Uint64(), Fingerprint: r.Uint64()})
	}
	return aliases
}
