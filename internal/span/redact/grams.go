package redact

import (
	"math/bits"
	"slices"
	"strings"
	"unsafe"
)

// A long text, such as a payload in JSON, would be searched once for each kind of credential, and has hundreds of colons.
// With AVX2, one pass tells which searches can find nothing, and another finds the few colons that can matter.
// The result is the same without it.

// grams recognises eight classes of sequences of four bytes. For each of their places and each byte's low seven bits, it has a bit for
// each class that allows that byte there. So it also matches a few sequences that nobody added.
type grams [4][128]uint8

// add adds to some classes the sequences with one of some characters in each place. Where it has none, any byte will do.
func (g *grams) add(classes uint8, places ...string) {
	for i := range g {
		for c := range g[i] {
			if i >= len(places) || strings.IndexByte(places[i], byte(c)) >= 0 {
				g[i][c] |= classes
			}
		}
	}
}

// match reports whether s, which must have four bytes, begins with a sequence of any class.
func (g *grams) match(s string) bool {
	return g[0][s[0]&127]&g[1][s[1]&127]&g[2][s[2]&127]&g[3][s[3]&127] != 0
}

// hasCapitals takes the place of hasColon in markGrams, as colons have their own.
const hasCapitals = hasColon

// markGrams has a part of all that the searches look for, each in the class of its mark.
var markGrams = func() (g grams) {
	for mark, parts := range map[uint8][]string{hasEquals: {"="}, hasCapitals: {" BY ", "SSWO"}, hasAt: {"@"}, hasJ: {"eyJ"}, hasLess: {"</"},
		hasSpace: {"Bear", "Basi"}, hasDashes: {"--"}, hasEscapedEquals: {"%3D"}} {
		for _, part := range parts {
			g.add(mark, strings.Split(part, "")...)
		}
	}
	return g
}()

// colonGrams has "://", and the last three letters of each of secretEndings with a byte that may follow a name.
var colonGrams = func() (g grams) {
	var ends []string
	for _, word := range slices.Concat(secretEndings.words...) {
		ends = append(ends, word[len(word)-3:])
	}
	slices.Sort(ends)
	for i, end := range slices.Compact(ends) {
		upper := strings.ToUpper(end)
		g.add(1<<(i/2%7), end[:1]+upper[:1], end[1:2]+upper[1:2], end[2:]+upper[2:], `:"'\ `)
	}
	g.add(1<<7, ":", "/", "/")
	return g
}()

// gramHalves is some grams by each byte's low four bits and by its high ones. It matches all that they do, and a few more.
type gramHalves [4][2][16]uint8

var markHalves, colonHalves = markGrams.halves(), colonGrams.halves()

func (g *grams) halves() *gramHalves {
	h := new(gramHalves)
	for i := range g {
		for c := range 256 {
			h[i][0][c&15] |= g[i][c&127]
			h[i][1][c>>4] |= g[i][c&127]
		}
	}
	return h
}

const scanBytes = 32

// scan looks for grams in each block of scanBytes, as if zeros followed s, and returns the classes that it saw.
// With first it stops at the first block in which some start, and returns its place and a bit for each of those.
func scan(s string, halves *gramHalves, first bool) (block int, starts uint32, classes uint8) {
	if block, starts, classes = scanWhole(s, halves, first); starts != 0 {
		return block, starts, classes
	}
	var rest [2*scanBytes + 3]byte
	copy(rest[:], s[block:])
	more, starts, others := scanWhole(unsafe.String(&rest[0], len(rest)), halves, first)
	return block + more, starts, classes | others
}

// likelyColons calls afterColon for each colon that is at most six bytes after the start of one of colonGrams.
func (f *finder) likelyColons() {
	f.next = 0
	for block := 0; block < len(f.s); block += scanBytes {
		skipped, starts, _ := scan(f.s[block:], colonHalves, true)
		for block += skipped; starts != 0; starts &= starts - 1 {
			start := block + bits.TrailingZeros32(starts)
			for at := max(start, f.next); at < min(start+7, len(f.s)); at = max(at+1, f.next) {
				if f.s[at] == ':' {
					f.next = at + 1
					f.afterColon(at)
				}
			}
		}
	}
}
