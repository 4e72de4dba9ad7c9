package values

import (
	"fmt"
	"slices"
	"strings"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// Intake leaves out the text of a value that is too long, or whose key has had too many, and keeps only its digest.
// If a key has few such strings, each is counted by itself, under a placeholder that shows its digest. A search finds
// it by hashing the text that was asked for. Arrays and maps get no such placeholder, because the digest of one may
// cover a key that the operator has dropped.

const unnamedPrefix = "[tracefold: other string "

// unnamedText returns the placeholder for the string that has a digest.
func unnamedText(digest uint64) string { return fmt.Sprintf("%s%016x]", unnamedPrefix, digest) }

// placeholderOf returns the one that a key's text would have.
func placeholderOf(key, text string) string {
	return unnamedText(span.Digest(span.NewPair(key, span.TypeString, text).Hash))
}

// isRemainder reports whether a pair stands for all values of its key and type that were not counted by themselves.
func isRemainder(p *span.Pair) bool { return p.Opaque && p.Value == "" }

// standsFor reports whether an opaque pair is the placeholder of a text. A user may also ask for the placeholder as it is shown.
func standsFor(p *span.Pair, text string) bool {
	return !isRemainder(p) && (p.Value == text || p.Value == placeholderOf(p.Key, text))
}

// resolve gives each cell that has a digest its value: the one that some edge has named, or else a placeholder of its own if its key has few.
func (b *builder) resolve(s *logged) {
	var unnamed []*digested
	for _, page := range s.digests {
		// Few digests are of a value that is named. Those that may be are listed first, so that their cache misses overlap.
		b.bySpan = reuse.Resize(b.bySpan, len(page)+1)
		maybe, n := b.bySpan, 0
		for i := range page {
			word, mask := b.maybeOf(span.ShortDigest(page[i].digest))
			maybe[n] = uint32(i)
			n += bit(*word&mask != 0)
		}
		for _, i := range maybe[:n] {
			b.byDigest.Prefetch(span.ShortDigest(page[i].digest))
		}
		maybe[n] = uint32(len(page))
		for i := range page {
			d, named := &page[i], uint32(0)
			if maybe[0] == uint32(i) {
				named, maybe = b.named(d.digest), maybe[1:]
			}
			if k := b.values[d.opaque].key; named != 0 && b.values[named].key == k {
				*d.cell, b.list(k).digested = named, true
			} else if b.list(k).note(d); k.hasFewDigests() {
				unnamed = append(unnamed, d)
			}
		}
	}
	places := map[uint64]uint32{}
	for _, d := range unnamed {
		k := b.values[d.opaque].key
		if !k.hasFewDigests() || b.values[d.opaque].typ != span.TypeString || d.digest == span.ShortDigest(d.digest) {
			continue
		}
		id := places[d.digest]
		if b.values[id].key != k {
			if b.words.left(s.words) < 0 { // the service now keeps no values
				return
			}
			before := b.interned
			id = b.intern(appendWord(nil, &span.Pair{Key: k.name, Value: unnamedText(d.digest), Opaque: true}), false)
			b.words.take(&s.words, b.interned-before)
			places[d.digest] = id
		}
		*d.cell, k.lumped = id, k.lumped-1
	}
}

// HiddenIn reports whether a regenerated value, as it is shown, has the placeholder of the tag's value.
func (t Tag) HiddenIn(shown string) bool {
	return strings.Contains(shown, unnamedPrefix) && slices.ContainsFunc(t.Keys(), func(key string) bool {
		return strings.Contains(shown, placeholderOf(key, t.Value)) || strings.Contains(shown, placeholderOf(span.ScopePrefix+key, t.Value))
	})
}
