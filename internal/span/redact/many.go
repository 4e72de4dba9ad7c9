package redact

import (
	"math/bits"
	"slices"
	"strings"
	"unsafe"
)

// Texts gathers many short texts, such as a profile's names, and takes the first look at all of them in one pass.
// That is about ten times as fast as a look at each. The zero value is empty.
type Texts struct {
	joined []byte   // each text, and then a byte that is no part of a word
	starts []uint32 // of each text
	passed []uint64
	found  []uint32
}

// Reset empties t, and keeps its memory.
func (t *Texts) Reset() { t.joined, t.starts = t.joined[:0], t.starts[:0] }

// Bytes is the size of the texts.
func (t *Texts) Bytes() int { return len(t.joined) }

// Add adds a copy of a text.
func (t *Texts) Add(text string) {
	t.starts, t.joined = append(t.starts, uint32(len(t.joined))), append(append(t.joined, text...), 0)
}

// Any reports whether fn is true for one of the texts. It spares fn most of those that no Kind but Credential would change.
func (t *Texts) Any(fn func(text string) bool) bool {
	joined := unsafe.String(unsafe.SliceData(t.joined), len(t.joined))
	t.found = t.appendLeads(t.found[:0], joined)
	for _, sign := range []byte(`@%\`) {
		for at := 0; ; at++ {
			n := strings.IndexByte(joined[at:], sign)
			if n < 0 {
				break
			}
			at += n
			t.found = append(t.found, uint32(at))
		}
	}
	slices.Sort(t.found)
	i, done := 0, uint32(0)
	for _, at := range t.found {
		if at < done {
			continue
		}
		for i < len(t.starts) && t.starts[i] <= at {
			i++
		}
		if done = uint32(len(joined)); i < len(t.starts) {
			done = t.starts[i]
		}
		if fn(joined[t.starts[i-1] : done-1]) {
			return true
		}
	}
	return false
}

// appendLeads appends the last byte before each place at which a text leads, as hasLead would find them.
func (t *Texts) appendLeads(leads []uint32, joined string) []uint32 {
	if !canSift {
		for end := 3; end < len(joined); end++ {
			if end = skipPlain(joined, end); end < len(joined) && notable.has(hashOf(joined[end-3:]), inWord[joined[end]]) && mayLead(joined, end) {
				leads = append(leads, uint32(end-1))
			}
		}
		return leads
	}
	t.passed = slices.Grow(t.passed[:0], len(joined)/64+1)[:len(joined)/64+1]
	sift(wordSieve(), joined, 0, t.passed)
	for i, places := range t.passed {
		for ; places != 0; places &= places - 1 {
			if end := 64*i + bits.TrailingZeros64(places); end < len(joined) && mayLead(joined, end) {
				leads = append(leads, uint32(end-1))
			}
		}
	}
	return leads
}
