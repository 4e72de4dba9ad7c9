package record

import (
	"encoding/binary"
	"unicode/utf8"
	"unsafe"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// firstAttr is where the attributes of the group's spans start in the batch.
func (e *Encoder) firstAttr() uint32 { return e.group.attrs.to }

// findWords gives each attribute of the group's spans its word, and each span its tag.
func (e *Encoder) findWords() {
	b, first := e.batch, e.firstAttr()
	spans := b.spans[e.group.spans.from:e.group.spans.to]
	attrs := b.attrs[first:spans[len(spans)-1].attrs.to]
	e.words, e.spans = reuse.Resize(e.words, len(attrs)), reuse.Resize(e.spans, len(spans))
	e.missed, e.uncoded, e.digests = reuse.Resize(e.missed, len(attrs)), append(e.uncoded[:0], 0), append(e.digests[:0], 0)
	missed := e.missed[:e.service.table.probe(attrs, unsafe.SliceData(e.words), unsafe.SliceData(e.missed))]
	var trace, run uint64
	for i := range spans {
		// The tag tells most traces apart. A long trace changes it as it goes, so that its own values get codes.
		const spansPerTag = 64
		hash := traceHash(&spans[i].trace)
		trace, run = hash, (run+1)&-one(hash == trace)
		tag := uint8(trace>>56 + run/spansPerTag)
		for e.spans[i].tag = tag; len(missed) > 0 && first+missed[0] < spans[i].attrs.to; missed = missed[1:] {
			e.words[missed[0]] = e.findWord(first+missed[0], tag)
		}
	}
}

// findWord returns the word of an attribute that the probe missed.
func (e *Encoder) findWord(i uint32, trace uint8) word {
	b, t := e.batch, &e.batch.attrs[i]
	recent, again := &e.recent[uint8(t.hash)], t.hash+(e.groups<<8+uint64(trace))*odd
	if recent.hash == again {
		return recent.word
	}
	if table := &e.service.table; table.home(t.hash).word != 0 {
		if known := table.find(t.hash); known.word != 0 {
			home := table.home(t.hash)
			*home, *known = *known, *home // so that the next probe finds it
			return home.word
		}
	}
	a := b.readInto(new(attr), t)
	keyHash := xxh3.Hash(b.key(a))
	key := e.findKey(a, keyHash, trace)
	facts, k := key.facts(), &e.service.keys[key.code()]
	if a.value.len() == 0 {
		facts &^= 3 << givesShift
	}
	hash := e.pairHash(a, t, keyHash, key&isAsSent != 0)
	v := e.judge(a, k, hash, trace)
	// Another service may have given it a code. Ids never have one, and the look is a wait for memory.
	if v == inline && k.values <= fewValues {
		if w := e.findShared(t.hash); w != 0 {
			return w
		}
	}
	if v == admit {
		e.content = b.appendPair(e.content[:0], a, false)
		if w := e.definePair(t.hash, facts); w != 0 {
			return w
		}
	}
	choice := word(choiceLong)
	if v == omit {
		choice = choiceDigest
	}
	*recent = slot{again, facts&^isConstant | isUncoded | choice<<choiceShift | word(len(e.uncoded))}
	e.uncoded, e.digests = append(e.uncoded, i), append(e.digests, span.Digest(hash)^uint64(recent.word))
	return recent.word
}

// definePair defines e.content, and returns its word or 0.
func (e *Encoder) definePair(hash uint64, facts word) word {
	if facts&isKeyless != 0 {
		return 0
	}
	return e.define(kindPair, hash, facts)
}

// isAsSent marks a key that is neither too long nor bad UTF-8.
const isAsSent = isUncoded

// findKey returns the facts that all values of a's key and type have, with the place of the key's state as the code.
func (e *Encoder) findKey(a *attr, keyHash uint64, trace uint8) word {
	hash := keyHash + (uint64(a.typ)+uint64(max(a.note, unkeepable))<<8)*odd // a made key has a code of its own
	if w := e.service.table.find(^hash).word; w != 0 {
		return w
	}
	place, w := e.policy.key(keyHash), e.all.find(hash).word
	// Keys past the cap may each be used once, so they must earn their codes.
	if w == 0 && (place != restOfKeys || e.policy.judge(&e.service.keys[place], hash, 0, trace) == admit) {
		e.content = e.batch.appendPair(e.content[:0], a, true)
		w = e.define(kindOpaque, hash, 0)
	}
	key, r := e.batch.key(a), e.batch.roles[keyHash]
	facts := place | r.facts() | word(r.source.Gives(a.typ, 1)&(span.UseRoute|span.UsePeer))<<givesShift | word(w.code())<<keyShift
	if len(key) <= MaxKeyBytes && utf8.Valid(key) {
		facts |= isAsSent
	} else {
		keyHash = xxh3.HashString(span.Shorten(string(key), MaxKeyBytes))
	}
	if facts |= word(keyTagOf(keyHash)) << tagShift; w == 0 {
		return facts | isKeyless
	}
	e.policy.remember(^hash, facts)
	return facts
}

// pairHash returns the Hash that a's pair has, or would have if it were kept.
func (e *Encoder) pairHash(a *attr, t *text, keyHash uint64, keyAsSent bool) uint64 {
	value := e.batch.bytes(a.value)
	if a.typ == span.TypeInt {
		v, _ := binary.Uvarint(value)
		value = binary.LittleEndian.AppendUint64(make([]byte, 0, 8), v)
	}
	if !a.keepable() || keyAsSent && a.note != madeScope && a.typ != span.TypeBool && (a.typ != span.TypeString || isShortASCII(e.batch.bytes(t.extent())) || utf8.Valid(value)) {
		return span.PairHash(keyHash, a.typ, value)
	}
	e.content = e.batch.appendPair(e.content[:0], a, false)
	return readPair(e.content).Hash
}

// judge is the policy's verdict on a value, except that a very long one, or a long
// one that is merely frequent, is kept only while it can have a code.
func (e *Encoder) judge(a *attr, k *keyState, hash uint64, trace uint8) verdict {
	const long, veryLong = 128, 4096
	if !a.keepable() {
		return omit
	}
	size := a.value.len()
	v := e.policy.judge(k, hash, size, trace)
	if (size > veryLong || k.frequent != nil && size > long) && size+MaxKeyBytes+entryOverhead > min(e.free, e.service.quota) {
		return omit
	}
	return v
}
