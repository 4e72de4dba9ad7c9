package record

import (
	"encoding/binary"
	"slices"
	"strings"

	"tracefold/internal/span"
	"tracefold/internal/span/redact"
)

// attrInfo is what the encoder and the search index need of a usual attribute, which is read once for both. That of any other is zero.
type attrInfo struct {
	keyID uint64 // see idOfKey
	attr
	term    Term
	hasTerm bool  // term is its only one, and it tells of no failure
	simple  bool  // it is no string, or a short one of ASCII
	numeral bool  // it is no string, or a simple one of redact.Numerals alone
	listed  uint8 // for termFinder
}

// An attrInfo says less of an attribute whose key, or whose AnyValue, has more bytes than this.
const infoBytes = 64

// idOfKey is a quick hash of a key, which is never stored.
func idOfKey(key []byte) uint64 {
	if len(key) > mostShort {
		return identOf(key).hash
	}
	texts := [1]text{{sized: uint32(len(key))}}
	hashShort(key, texts[:])
	return texts[0].hash
}

// describe gives an attrInfo to each text that lacks one. To bound their memory, it leaves out those past maxTerms.
func (b *Batch) describe() {
	done, all := len(b.infos), min(len(b.texts), maxTerms)
	b.infos = slices.Grow(b.infos, min(cap(b.texts), maxTerms)-done)[:all]
	describe(b.buf, b.texts[done:all], b.infos[done:])
}

// readAt returns the attribute at a place in texts, and the id of its key. It reads into spare if there is no attrInfo that has those.
func (b *Batch) readAt(i uint32, spare *attr) (_ *attr, keyID uint64) {
	if int(i) < len(b.infos) && b.infos[i].usual {
		return &b.infos[i].attr, b.infos[i].keyID
	}
	return b.readInto(spare, &b.texts[i]), idOfKey(b.key(spare))
}

// notNumeral has its top bit set for each ASCII character that is not among redact.Numerals.
var notNumeral = func() (table [128]byte) {
	for c := range table {
		table[c] = 0x80 * byte(one(!strings.ContainsRune(redact.Numerals, rune(c))))
	}
	return table
}()

// describeGo sets the infos of some texts.
func describeGo(buf []byte, texts []text, infos []attrInfo) {
	for i := range texts {
		g, x := &infos[i], texts[i].extent()
		if *g = (attrInfo{}); texts[i].note() != plain || !usualAttribute(&g.attr, buf[:x.to], int(x.from)) {
			continue
		}
		key, value := buf[g.key:][:g.keyLen], buf[g.value.from:g.value.to]
		if len(key) > infoBytes || g.typ != span.TypeString && len(value) == binary.MaxVarintLen64 {
			*g = attrInfo{}
			continue
		}
		if g.keyID, g.simple, g.numeral = idOfKey(key), true, true; g.typ == span.TypeString {
			g.simple, g.numeral = classify(value)
		}
		if g.typ == span.TypeString && len(value)+2 <= blockBytes && !mayTellFailure(len(key), borrow(value)) {
			g.term, g.hasTerm = term(borrow(key), hashText(borrow(value))), true
		} else if g.typ == span.TypeInt && (len(value) == 1 || value[len(value)-1] != 0) && !mayTellFailure(len(key), "") {
			n, _ := binary.Uvarint(value)
			g.term, g.hasTerm = term(borrow(key), hashNumber(n)), true
		}
	}
}

// classify says what an attrInfo does of a string.
func classify(text []byte) (simple, numeral bool) {
	var all, others byte
	for _, c := range text {
		all, others = all|c, others|notNumeral[c&0x7f]
	}
	simple = all < 0x80 && len(text)+2 <= infoBytes
	return simple, simple && others == 0
}
