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

// miss is the place in the batch of an attribute that a probe missed, with its span's tag in the top byte.
type miss uint32

func (m miss) attr() uint32 { return uint32(m) & (1<<24 - 1) }

// repeat is a miss whose text an earlier one of its trace had.
type repeat struct{ miss, earlier miss }

type sighting struct {
	hash uint64 // of a text, its group and its trace
	miss miss
}

// findWords gives each attribute of the group's spans its word, and each span its tag.
func (e *Encoder) findWords() {
	b, first := e.batch, e.firstAttr()
	spans := b.spans[e.group.spans.from:e.group.spans.to]
	attrs := int(spans[len(spans)-1].attrs.to - first)
	e.words, e.spans, e.missed = reuse.Resize(e.words, attrs+1), reuse.Resize(e.spans, len(spans)), reuse.Resize(e.missed, attrs+1)
	e.uncoded, e.digests = append(e.uncoded[:0], 0), append(e.digests[:0], 0)
	var trace, run uint64
	n := 0
	for i := range spans {
		// The tag tells most traces apart. A long trace changes it as it goes, so that its own values get codes.
		const spansPerTag = 64
		hash, own := traceHash(&spans[i].trace), spans[i].attrs
		trace, run = hash, (run+1)&-one(hash == trace)
		tag := uint8(trace>>56 + run/spansPerTag)
		e.spans[i].tag, e.spans[i].words = tag, extent{own.from - first, own.to - first}
		n += e.service.table.probe(b.attrs[own.from:own.to], &e.words[own.from-first], &e.missed[n], miss(tag)<<24|miss(own.from))
	}
	missed, repeats := e.withoutRepeats(e.missed[:n])
	for _, m := range missed { // the request may have left the cache, and here the waits overlap
		if x := b.attrs[m.attr()].extent(); x.len() > 0 {
			e.touched += b.buf[x.from] + b.buf[x.to-1]
		}
	}
	owner := -1
	for _, m := range missed {
		for ; owner < 0 || m.attr() >= spans[owner].attrs.to; owner++ {
			e.window = uint32(spans[owner+1].end / uint64(e.Window))
		}
		e.words[m.attr()-first] = e.findWord(m.attr(), uint8(m>>24))
	}
	for _, r := range repeats {
		e.words[r.miss.attr()-first] = e.words[r.earlier.attr()-first]
	}
}

// withoutRepeats takes the repeats out of a list, without a branch. A user's id, for one, is in each span of its trace.
func (e *Encoder) withoutRepeats(missed []miss) ([]miss, []repeat) {
	e.repeats = reuse.Resize(e.repeats, len(missed))
	attrs, repeats, mark, n := unsafe.SliceData(e.batch.attrs), unsafe.SliceData(e.repeats), e.groups*odd, 0
	for i, m := range missed {
		hash := at(attrs, m.attr()).hash + uint64(m>>24)
		last := &e.recent[uint8(hash)]
		*at(repeats, i-n), *at(unsafe.SliceData(missed), n) = repeat{m, last.miss}, m
		n += int(one(last.hash != hash+mark))
		*last = sighting{hash + mark, m}
	}
	return missed[:n], e.repeats[:len(missed)-n]
}

// findWord returns the word of an attribute that the probe missed.
func (e *Encoder) findWord(i uint32, trace uint8) word {
	b, t := e.batch, &e.batch.attrs[i]
	if w := e.service.table.bringHome(t.ident); w != 0 {
		return w
	}
	a := b.readInto(new(attr), t)
	keyHash := xxh3.Hash(b.key(a))
	key := e.findKey(a, keyHash, trace)
	facts, k := key.facts(), &e.service.keys[key.code()]
	if a.value.len() == 0 {
		facts &^= 3 << givesShift
	}
	hash, closed := t.hash, k.frequent != nil
	if !closed { // a value counts once, however it is written
		hash = e.pairHash(a, keyHash, key&isAsSent != 0)
	}
	v := e.judge(a, k, hash, trace)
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
		if choice = choiceDigest; closed {
			hash = e.pairHash(a, keyHash, key&isAsSent != 0)
		}
	}
	w := facts&^isConstant | isUncoded | choice<<choiceShift | word(len(e.uncoded))
	e.uncoded, e.digests = append(e.uncoded, i), append(e.digests, span.Digest(hash))
	return w
}

// definePair defines e.content, and returns its word or 0.
func (e *Encoder) definePair(id ident, facts word) word {
	if facts&isKeyless != 0 {
		return 0
	}
	return e.define(kindPair, id, facts)
}

// isAsSent marks a key that is neither too long nor bad UTF-8.
const isAsSent = isUncoded

// findKey returns the facts that all values of a's key and type have, with the place of the key's state as the code.
func (e *Encoder) findKey(a *attr, keyHash uint64, trace uint8) word {
	hash := keyHash + (uint64(a.typ)+uint64(max(a.note, unkeepable))<<8)*odd // a made key has a code of its own
	shared, own := ident{hash, keyHash}, ident{^hash, keyHash}
	if w := e.service.table.find(own).word; w != 0 {
		return w
	}
	place, w := e.policy.key(keyHash), e.all.find(shared).word
	// Keys past the cap may each be used once, so they must earn their codes.
	if w == 0 && (place != restOfKeys || e.policy.judge(&e.service.keys[place], hash, 0, trace) == admit) {
		e.content = e.batch.appendPair(e.content[:0], a, true)
		w = e.define(kindOpaque, shared, 0)
	}
	key, r := e.batch.key(a), e.batch.roles[keyHash]
	e.service.keys[place].measures = place != restOfKeys && (a.typ == span.TypeInt || a.typ == span.TypeDouble) && span.Measures(string(key))
	facts := place | r.facts() | word(r.source.Gives(a.typ, 1)&(span.UseRoute|span.UsePeer))<<givesShift | word(w.code())<<keyShift
	if limit := span.KeyLimit(key); len(key) <= limit && utf8.Valid(key) {
		facts |= isAsSent
	} else {
		keyHash = xxh3.HashString(span.Shorten(string(key), limit))
	}
	if facts |= word(keyTagOf(keyHash)) << tagShift; w == 0 {
		return facts | isKeyless
	}
	e.policy.remember(own, facts)
	return facts
}

// pairHash returns the Hash that a's pair has, or would have if it were kept.
func (e *Encoder) pairHash(a *attr, keyHash uint64, keyAsSent bool) uint64 {
	value := e.batch.bytes(a.value)
	if a.typ == span.TypeInt {
		v, _ := binary.Uvarint(value)
		value = binary.LittleEndian.AppendUint64(make([]byte, 0, 8), v)
	}
	if !a.keepable() || keyAsSent && a.note != madeScope && a.typ != span.TypeBool && (a.typ != span.TypeString || utf8.Valid(value)) {
		return span.PairHash(keyHash, a.typ, value)
	}
	e.content = e.batch.appendPair(e.content[:0], a, false)
	return readPair(e.content).Hash
}

// judge is the policy's verdict on a value, except that a window's first values are kept, and that a very long one, or a long
// one that is merely frequent, is kept only while it can have a code.
func (e *Encoder) judge(a *attr, k *keyState, hash uint64, trace uint8) verdict {
	const long, veryLong = 128, 4096
	if !a.keepable() {
		return omit
	}
	size := a.value.len()
	before := k.values
	v := e.policy.judge(k, hash, size, trace)
	if e.policy.isAmongFirst(k, k.values != before, e.window) && v == omit && size <= longValue {
		v = inline
	}
	if (size > veryLong || k.frequent != nil && size > long) && size+MaxKeyBytes+entryOverhead > min(e.free, e.service.quota) {
		return omit
	}
	return v
}
