package redact

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"sync"
)

// The scanner takes about 5 ns a byte, and nearly all texts have nothing for it to find. A first look tells those apart.

// formStarts start the credentials that need no name.
var formStarts = append([]string{"eyJ", "bot"}, tokenPrefixes...)

// notable has the first three letters of each of those, and the last three of each known word if the word ends there.
var notable triples

// triples is a set of values of hashOf, each with whether the word goes on. It has a bit for each, so that it stays in the nearest cache while intake walks a request.
type triples [1 << 16 / 64]uint64

func (t *triples) word(hash uint, goesOn bool) *uint64 {
	if hash = hash / 64 % 512 * 2; goesOn {
		hash++
	}
	return &t[hash]
}

func (t *triples) has(hash uint, goesOn bool) bool { return *t.word(hash, goesOn)>>(hash%64)&1 != 0 }

// notablePairs finds the same in long texts, and a few more, with less work. It deals the triples into eight groups. For two bytes, of which the first
// is cut as hashOf does, it has three bytes: the groups in which they cannot be the last letter and what follows it, the last two letters, and the first two.
var notablePairs = [32 << 8]uint32(slices.Repeat([]uint32{1<<24 - 1}, 32<<8))

func makeNotable(three string, mayGoOn bool) {
	hash := hashOf(three)
	*notable.word(hash, false) |= 1 << (hash % 64)
	*notable.word(hash, mayGoOn) |= 1 << (hash % 64)
	group := uint32(1) << 7
	if !mayGoOn {
		group = 1 << (hash * 0x9e3779b1 >> 16 % 7)
	}
	for c := range 256 {
		for i, fits := range [...]bool{byte(c)&31 == three[1]&31, byte(c)&31 == three[2]&31, mayGoOn || !inWord[c]} {
			if fits {
				notablePairs[int(three[i]&31)<<8|c] &^= group << (16 - 8*i)
			}
		}
	}
}

// mayHaveCredential spares most texts the scanner. It passes those that have a word that may lead to one, the start of a token, or an "@".
func mayHaveCredential(text string) bool {
	if isNumeral(text) {
		return false
	}
	has := func(c byte) bool { return strings.IndexByte(text, c) >= 0 }
	return hasLead(text) || has('@') || (has('%') || has('\\')) && strings.Contains(text, "40")
}

// longText is the size from which a text is worth the wait for a larger table to come into the cache.
const longText = 64

// hasLead reports whether a text leads at any place.
func hasLead(text string) bool {
	if canSift && len(text) >= longText {
		return hasSiftedLead(text)
	}
	for end := 3; end <= len(text); end++ {
		if len(text) >= longText {
			end = skipPlain(text, end)
		}
		if notable.has(hashOf(text[end-3:]), end < len(text) && inWord[text[end]]) && mayLead(text, end) {
			return true
		}
	}
	return false
}

var wordSieve = sync.OnceValue(func() *sieve {
	leads := slices.DeleteFunc(slices.Concat(known...), func(word string) bool { return slices.Contains(sqlWords, word) })
	return newSieve(slices.Compact(slices.Sorted(slices.Values(leads))), formStarts)
})

func hasSiftedLead(text string) bool {
	var room [64]uint64
	for from := 0; from <= len(text); from += 64 * len(room) {
		passed := room[:min(len(room), (len(text)-from)/64+1)]
		sift(wordSieve(), text, from, passed)
		var some uint64 // a bit for each word of passed that is not 0
		for i, places := range passed {
			some |= (places | -places) >> 63 << i
		}
		for ; some != 0; some &= some - 1 {
			i := bits.TrailingZeros64(some)
			for places := passed[i]; places != 0; places &= places - 1 {
				if end := from + 64*i + bits.TrailingZeros64(places); end <= len(text) && mayLead(text, end) {
					return true
				}
			}
		}
	}
	return false
}

// skipPlain returns the first place, from end on, before which three bytes may be notable. It gives up near the end of the text.
func skipPlain(text string, end int) int {
	const cut = uint64(len(notablePairs) - 1)
	pairs, at := &notablePairs, end-3
	// Each byte of lacks stands for a pair's place, and has the groups that cannot end with that pair. The first two pairs come too early.
	for lacks := uint64(1<<16 - 1); at+8 <= len(text); at += 7 {
		w := binary.BigEndian.Uint64([]byte(text[at:][:8]))
		sixth, seventh := uint64(pairs[w>>8&cut]), uint64(pairs[w&cut])
		lacks |= uint64(pairs[w>>48&cut]) | uint64(pairs[w>>40&cut])<<8 | uint64(pairs[w>>32&cut])<<16 | uint64(pairs[w>>24&cut])<<24 |
			uint64(pairs[w>>16&cut])<<32 | sixth<<40 | seventh<<48
		if found := ^lacks << 8; found != 0 {
			return at + bits.TrailingZeros64(found)/8
		}
		lacks = sixth>>16 | seventh>>8
	}
	return max(end, at+1)
}

// Numerals are characters of which no credential is made, unless its key says that all of a text is one.
const Numerals = "0123456789abcdefABCDEF-./"

// isNumeral reports whether a text has at least eight bytes, and only Numerals. Such ids are most of the texts that are new to intake.
// No known word is spelled with those alone, but digits have the hashOf letters, so mayLead would be asked at places that no CPU can guess.
func isNumeral(text string) bool {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	within := func(word, least, most uint64) uint64 { return (word + (0x80-least)*ones) &^ (word + (0x7f-most)*ones) }
	for at := 0; at < len(text) && len(text) >= 8; at += 8 {
		word := binary.LittleEndian.Uint64([]byte(text[min(at, len(text)-8):][:8]))
		if (within(word, '-', '9')|within(word|0x20*ones, 'a', 'f'))&^word&highs != highs {
			return false
		}
	}
	return len(text) >= 8
}

// mayLead looks closer at the three letters before a place.
func mayLead(text string, end int) bool {
	before, after := text[:end], text[end:]
	switch {
	case end < 3 || *markOf(before) == 0 || after != "" && inWord[after[0]]:
		return end >= 3 && notable.has(hashOf(before[end-3:]), true) && slices.ContainsFunc(formStarts, func(start string) bool { return strings.HasPrefix(text[end-3:], start) })
	case !mayMatter(before) || hasEnding(before, sqlWords):
		return false
	case hasEnding(before, parameterEndings): // they are also words of a sentence, and then have no "=" after them
		rest := strings.TrimLeft(after[:min(len(after), reach)], quotes+digits+"[] \t+")
		return rest == "" || rest[0] == '=' || startsEscape(rest[0])
	}
	return !hasEnding(before, commonNames) || isSecretName(before) || after != "" && (after[0] == '=' || startsEscape(after[0]))
}
