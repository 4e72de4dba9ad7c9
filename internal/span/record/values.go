package record

import (
	"encoding/binary"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
	"tracefold/internal/span/redact"
)

// findWords gives each text of some groups' spans its word. It reports whether it could, which it cannot once one holds a credential.
func (e *Encoder) findWords(groups []group) bool {
	b, firstSpan, lastGroup := e.batch, groups[0].spans.from, &groups[len(groups)-1]
	oneWindow := e.tagSpans(b.spans[firstSpan:lastGroup.spans.to])
	e.missed = reuse.Resize(e.missed, int(lastGroup.texts.to-groups[0].texts.from)+1)
	missed := 0
	for i := range groups {
		own := groups[i].texts
		missed += e.service.table.probe(b.texts[own.from:own.to], &e.words[own.from], &e.missed[missed], own.from)
	}
	unknown := e.findLiterals(e.service.table.bringHome(e.missed[:missed], b.texts, e.words))
	var left extent // of the spans that judgeRepeats has yet to see
	for n, i := range unknown {
		const ahead = 6 // the request may have left the cache
		prefetch.At(b.buf, int(b.texts[unknown[min(n+ahead, len(unknown)-1)]].extent().to)-16)
		first, last := b.texts[i].firstSpan-firstSpan, b.texts[i].lastSpan-firstSpan
		if left.from < min(left.to, first+1) { // the policy sees all uses in their order
			e.judgeRepeats(extent{left.from, min(left.to, first+1)})
		}
		w := e.findWord(i, e.words[i], &e.allSpans[first])
		if e.words[i], left.from = w, first+1; w == 0 {
			return false
		}
		// Most are in a few spans of one trace, like a user's id.
		mayRepeat := one(e.allSpans[first].tag != e.allSpans[last].tag) | one(last-first >= spansPerTag) | one(!oneWindow)&one(first != last)
		if mayRepeat&one(w&isUncoded != 0) != 0 {
			e.lastUses[i], left.to = first+1, max(left.to, last+1)
		}
	}
	if left.from < left.to {
		e.judgeRepeats(left)
	}
	return true
}

// findLiterals gives their words to those of some texts that are short literals, and returns the others. In place of its word, each of those gets what findKey
// would return, or 0. It has no branch on which a text is, since they come in no order.
func (e *Encoder) findLiterals(unknown []uint32) (others []uint32) {
	b, n := e.batch, 0
	for _, i := range unknown {
		var w word
		if int(i) < len(b.infos) && b.infos[i].usual {
			g := &b.infos[i]
			w = e.service.table.find(keyIdent(&g.attr, g.keyID).ofFacts()).word
			size := uint(g.value.len())
			v := binary.LittleEndian.Uint32(b.buf[g.value.to-4:]) >> (8 * (4 - size) & 31) // a KeyValue is longer than that
			v = v&0x7f | v>>1&(0x7f<<7) | v>>2&(0x7f<<14) | v>>3&(0x7f<<21)
			isLiteral := one(w&takesLiterals != 0) & one(size <= 4) & one(v < inlineCode-literalCode)
			w ^= (w ^ literalWord(w, uint64(v))) & -word(isLiteral)
			unknown[n], n = i, n+1-int(isLiteral)
		} else {
			unknown[n], n = i, n+1
		}
		e.words[i] = w
	}
	return unknown[:n]
}

func literalWord(key word, v uint64) word {
	return key.facts() | choiceLong<<choiceShift | literalCode | word(v)
}

// A span's tag tells most traces apart. A long trace changes it after so many spans, so that its own values get codes.
const spansPerTag = 64

// tagSpans gives each of allSpans its tag and its window, and reports whether all have one window.
func (e *Encoder) tagSpans(spans []parsedSpan) (oneWindow bool) {
	e.allSpans = reuse.Resize(e.allSpans, len(spans))
	var trace, run uint64
	length := uint64(e.Window)
	window, oneWindow := spans[0].end/length, true
	for i := range spans {
		p, s := &spans[i], &e.allSpans[i]
		hash := traceHash(&p.trace)
		if trace, run = hash, (run+1)&-one(hash == trace); p.end-window*length >= length {
			window, oneWindow = p.end/length, false
		}
		s.tag, s.window, s.attrs = uint8(trace>>56+run/spansPerTag), uint32(window), p.attrs
	}
	return oneWindow
}

// judgeRepeats shows the policy each text in some spans that has no code yet, if another trace or window had it last.
// All spans with that text get the best word that any of them did.
func (e *Encoder) judgeRepeats(spans extent) {
	attrs, owner := e.batch.attrs[:e.allSpans[spans.to-1].attrs.to], spans.from
	for at := int(e.allSpans[owner].attrs.from); at < len(attrs); at++ {
		if at += firstMarked(attrs[at:], e.lastUses); at == len(attrs) {
			break
		}
		for at >= int(e.allSpans[owner].attrs.to) {
			owner++
		}
		i := attrs[at]
		if s, before := &e.allSpans[owner], &e.allSpans[e.lastUses[i]-1]; s.tag != before.tag || s.window != before.window {
			if e.words[i].choice() == choiceDigest { // other values may have cost it the vote for its last use, which counts only once
				e.findWord(i, 0, before)
			}
			w := e.findWord(i, 0, s)
			if w != 0 && w.choice() != choiceDigest {
				e.words[i] = w
			}
			e.lastUses[i] = (owner + 1) * uint32(one(w&isUncoded != 0))
		}
	}
}

// firstMarked returns how many of some places come before the first whose mark is not 0.
//
//go:noinline
func firstMarked(places, marks []uint32) int {
	for n, i := range places {
		if marks[i] != 0 {
			return n
		}
	}
	return len(places)
}

// findWord returns the word of a span's text that the service's table lacks, or 0 if it holds a credential. key is what findKey returns, or 0.
func (e *Encoder) findWord(i uint32, key word, s *shapedSpan) word {
	b, t := e.batch, &e.batch.texts[i]
	var a *attr
	var simple, numeral bool
	if int(i) < len(b.infos) {
		a, simple, numeral = &b.infos[i].attr, b.infos[i].simple, b.infos[i].numeral
	}
	if key == 0 {
		var keyID uint64
		a, keyID = b.readAt(i, new(attr))
		key = e.findKey(a, keyID, s.tag)
	}
	facts, k := key.facts(), &e.service.keys[key.code()]
	if key.code() == restOfKeys {
		k.hash, k.secrecy = xxh3.Hash(b.key(a)), redact.Ordinary.Under(borrow(b.key(a)))
	}
	if b.unscreened && (!numeral || k.secrecy == redact.Credential) && e.holdsCredential(t, a, k.secrecy) {
		return 0
	}
	if key&takesLiterals != 0 {
		if v, _ := binary.Uvarint(b.bytes(a.value)); v < inlineCode-literalCode && a.keepable() {
			return literalWord(key, v)
		}
	}
	if a.value.len() == 0 {
		facts &^= 3 << givesShift
	}
	hash, closed := t.hash, k.frequent != nil
	if !closed { // a value counts once, however it is written
		hash = e.pairHash(a, k.hash, key&isAsSent != 0, simple)
	}
	v := e.judge(a, k, hash, s)
	if codes := &e.keys[facts.key()]; v == inline && codes.looks > 0 && codes.given < MaxValuesPerKey {
		if w := e.findShared(t.ident); w != 0 {
			codes.looks++
			return w
		}
		codes.looks--
	}
	if v == admit {
		e.content = b.appendPair(e.content[:0], a, false)
		if w := e.definePair(t.ident, facts); w != 0 {
			return w
		}
	}
	choice := word(choiceLong)
	if v == omit {
		if closed {
			hash = e.pairHash(a, k.hash, key&isAsSent != 0, simple)
		}
		choice, e.digests[i] = choiceDigest, span.Digest(hash)
	}
	return facts&^isConstant | isUncoded | choice<<choiceShift | word(i)
}

// definePair defines e.content, and returns its word or 0.
func (e *Encoder) definePair(id ident, facts word) word {
	if facts&isKeyless != 0 {
		return 0
	}
	return e.define(kindPair, id, facts)
}

// A key's word has these where a pair's says how it is spelled out.
const (
	isAsSent           = isUncoded        // it is neither too long nor bad UTF-8
	takesLiterals word = 1 << choiceShift // its values are sizes or times that no row needs: see literalCode
)

// findKey returns the facts that all values of a's key and type have, with the place of the key's state as the code.
func (e *Encoder) findKey(a *attr, keyID uint64, trace uint8) word {
	id := keyIdent(a, keyID)
	if w := e.service.table.find(id.ofFacts()).word; w != 0 {
		return w
	}
	return e.addKey(a, id, trace)
}

// keyIdent returns the ident of the entry for a's key and type. A made key has one of its own.
func keyIdent(a *attr, keyID uint64) ident {
	return ident{keyID + (uint64(a.typ)+uint64(max(a.note, unkeepable))<<8)*odd, keyID}
}

// ofFacts returns the ident under which a service's table has the facts of a key.
func (id ident) ofFacts() ident { return ident{^id.hash, id.check} }

// addKey is findKey for a key that is new to the service.
func (e *Encoder) addKey(a *attr, id ident, trace uint8) word {
	key := e.batch.key(a)
	keyHash := xxh3.Hash(key)
	place, w := e.policy.key(keyHash), e.all.find(id).word
	k, r := &e.service.keys[place], e.batch.roles[keyHash]
	// Keys past the cap may each be used once, so they must earn their codes.
	if w == 0 && (place != restOfKeys || e.policy.judge(k, id.hash, 0, trace) == admit) {
		e.content = e.batch.appendPair(e.content[:0], a, true)
		w = e.define(kindOpaque, id, 0)
	}
	k.secrecy = redact.Ordinary.Under(borrow(key))
	k.measures = place != restOfKeys && (a.typ == span.TypeInt || a.typ == span.TypeDouble) && span.Measures(borrow(key))
	facts := place | r.facts() | word(r.source.Gives(a.typ, 1)&(span.UseRoute|span.UsePeer))<<givesShift | word(w.code())<<keyShift
	if k.measures && a.typ == span.TypeInt && r == (role{}) && w != 0 {
		facts |= takesLiterals
	}
	if limit := span.KeyLimit(key); len(key) <= limit && utf8.Valid(key) {
		facts |= isAsSent
	} else {
		keyHash = xxh3.HashString(span.Shorten(string(key), limit))
	}
	if facts |= word(keyTagOf(keyHash)) << tagShift; w == 0 {
		return facts | isKeyless
	}
	e.policy.remember(id.ofFacts(), facts)
	return facts
}

// pairHash returns the Hash that a's pair has, or would have if it were kept. simple is as in an attrInfo.
func (e *Encoder) pairHash(a *attr, keyHash uint64, keyAsSent, simple bool) uint64 {
	value := e.batch.bytes(a.value)
	if a.typ == span.TypeInt {
		v, _ := binary.Uvarint(value)
		value = binary.LittleEndian.AppendUint64(make([]byte, 0, 8), v)
	}
	if !a.keepable() || keyAsSent && a.note != madeScope && a.typ != span.TypeBool && (simple || a.typ != span.TypeString || utf8.Valid(value)) {
		return span.PairHash(keyHash, a.typ, value)
	}
	e.content = e.batch.appendPair(e.content[:0], a, false)
	return readPair(e.content).Hash
}

// judge is the policy's verdict on a value, except that a window's first values are kept, and that a very long one, or a long
// one that is merely frequent, is kept only while it can have a code.
func (e *Encoder) judge(a *attr, k *keyState, hash uint64, s *shapedSpan) verdict {
	const long, veryLong = 128, 4096
	if !a.keepable() {
		return omit
	}
	size := a.value.len()
	before := k.values
	v := e.policy.judge(k, hash, size, s.tag)
	if e.policy.isAmongFirst(k, k.values != before, s.window) && v == omit && size <= longValue {
		v = inline
	}
	if (size > veryLong || k.frequent != nil && size > long) && size+MaxKeyBytes+entryOverhead > min(e.free, e.service.quota) {
		return omit
	}
	return v
}
