package record

import (
	"unsafe"

	"tracefold/internal/span"
)

// word is all that writing a span needs to know of one attribute. Of other entries it has only the code.
type word uint64

const (
	codeBits = 24 // or with isUncoded, of a place in the batch's texts

	// A variable's shape has these.
	keyShift        = 24      // its key's code, or 0
	useShift        = 44      // its key's span.Use
	givesShift      = 49      // whether it gives a route, and a peer
	isKeyless  word = 1 << 51 // its key has no code
	ofKey           = isKeyless<<1 - 1<<keyShift

	isUncoded   word = 1 << 52
	isConstant  word = 1 << 53 // its key usually has one value for each operation
	tagShift         = 54      // see keyTagOf
	choiceShift      = 62      // how a run spells the value out

	allUses = word(span.UseAlways<<1-1) << useShift
	inlined = isUncoded | choiceLong<<choiceShift
)

func (w word) code() uint32    { return uint32(w) & (1<<codeBits - 1) }
func (w word) choice() uint    { return uint(w >> choiceShift) }
func (w word) key() uint32     { return uint32(w>>keyShift) & (1<<(useShift-keyShift) - 1) }
func (w word) gives() span.Use { return span.Use(w>>givesShift) & (span.UseRoute | span.UsePeer) }

// facts is a pair's word without what depends on its value.
func (w word) facts() word { return w &^ (1<<codeBits - 1 | inlined) }

// slot is what the writer knows of one dictionary entry.
type slot struct {
	ident
	word word // 0 in an empty slot
}

// table maps the ident of an entry to its slot, by open addressing.
type table struct {
	slots   []slot
	crowded []uint8 // for each slot, the crowdBit of each entry that has its home there and may be elsewhere
	used    int
	scatter uint64 // odd; it decides the homes
}

func newTable(slots int, scatter uint64) table {
	return table{slots: make([]slot, slots), crowded: make([]uint8, slots), scatter: scatter}
}

// home is the first slot that may hold hash.
func (t *table) home(hash uint64) uint64 { return hash * t.scatter >> 36 & uint64(len(t.slots)-1) }

func (id ident) crowdBit() uint8 { return 1 << (id.check & 7) }

// find returns the slot of id, or the empty one where it belongs.
func (t *table) find(id ident) *slot {
	for i := t.home(id.hash); ; i = (i + 1) & uint64(len(t.slots)-1) {
		if s := &t.slots[i]; s.ident == id || s.word == 0 {
			return s
		}
	}
}

// bringHome sets the words of the texts at some places that probe missed, so that the next probe will find them. It returns the places of those that it lacks.
func (t *table) bringHome(missed []uint32, texts []text, words []word) (unknown []uint32) {
	n := 0
	for _, place := range missed {
		id := texts[place].ident
		if i := t.home(id.hash); t.crowded[i]&id.crowdBit() != 0 {
			if s := t.find(id); s.word != 0 {
				t.crowded[i] |= t.slots[i].crowdBit()
				words[place], t.slots[i], *s = s.word, *s, t.slots[i]
				continue
			}
		}
		missed[n] = place
		n++
	}
	return missed[:n]
}

// probe sets the words of attributes, and lists in missed each that is not at home, as a number that counts from next. It returns
// how many those are. words and missed must be as long as attrs. It has no branch, so its waits for memory overlap.
//
//go:noinline
func (t *table) probe(attrs []text, words *word, missed *uint32, next uint32) (n int) {
	slots, mask, multiplier := unsafe.SliceData(t.slots), uint32(len(t.slots)-1), t.scatter
	for i := range attrs {
		id := attrs[i].ident
		s := at(slots, uint32(id.hash*multiplier>>36)&mask)
		*at(words, i), *at(missed, n) = s.word, next+uint32(i)
		n += int(one((s.hash^id.hash)|(s.check^id.check) != 0))
	}
	return n
}

// at leaves the bounds to its caller.
func at[T any, I int | uint32 | word](first *T, i I) *T {
	return (*T)(unsafe.Add(unsafe.Pointer(first), uintptr(i)*unsafe.Sizeof(*first)))
}

// add stores a new slot. It invalidates the pointers that find has returned.
func (t *table) add(s slot) {
	if 5*t.used >= 3*len(t.slots) {
		old := t.slots
		*t = newTable(2*len(old), t.scatter)
		for _, s := range old {
			if s.word != 0 {
				t.add(s)
			}
		}
	}
	i := t.home(s.hash)
	t.crowded[i] |= s.crowdBit() * uint8(one(t.slots[i].word != 0))
	*t.find(s.ident), t.used = s, t.used+1
}
