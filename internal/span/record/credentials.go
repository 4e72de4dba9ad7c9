package record

import (
	"cmp"
	"errors"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
	"tracefold/internal/span/redact"
	"tracefold/internal/span/redact/former"
)

// Credentials must reach no dictionary or file. So the walk looks for them in every attribute, name and
// message, and notes an edit for each. If there are any, Parser.Traces writes the request anew and parses that.
// Nearly all texts have been seen before, and the walk has hashed them already, so it skips those that it found clean.
//
// At intake it leaves the attributes and names of spans to the encoder, which looks each up anyway. What has a code is clean, so the encoder screens
// only the others, before it takes any note of them. At the first credential it gives up, and the parser starts again with screenEach.

// errNeedsCare ends a quick walk, or its encoding. The request is then walked with screenEach.
var errNeedsCare = errors.New("the request may hold a credential, or has a scope in several parts")

// holdsCredential screens an attribute that has been read into a, given the kind of its key.
func (e *Encoder) holdsCredential(t *text, a *attr, kind redact.Kind) bool {
	b := e.batch
	if t.note() >= ofScope || b.longScreened && t.extent().len() >= longText { // the walk or screenLong has screened it
		return false
	}
	if a.usual {
		if a.typ != span.TypeString {
			return false
		}
		sent := borrow(b.bytes(a.value))
		return kind.Redact(sent) != sent
	}
	w, x := walk{Batch: b}, t.extent()
	w.screenKeyValue(int(x.from), int(x.to), redact.Ordinary, false, 0)
	return len(w.edits) > 0 || b.err != nil
}

// longText is the size of an attribute that takes longer to screen than several spans take to encode. Few that long have a code.
const longText = 2048

// screenLong reports whether a batch's long attributes hold no credential. An encoder takes one batch at a time, so they must not wait for their turn.
func (b *Batch) screenLong() bool {
	w := walk{Batch: b}
	for i := 0; i < len(b.texts) && len(w.edits) == 0; i++ {
		if b.texts[i].extent().len() < longText {
			continue
		}
		if w.clean == nil {
			w.clean = cleanTextsPool.Get()
			defer cleanTextsPool.Put(w.clean)
		}
		w.screenAttributes(b.texts[i : i+1])
	}
	b.longScreened = len(w.edits) == 0 && b.err == nil
	return b.longScreened
}

// edit is a part of a string, or of bytes, that Blank replaces. By the former rules it is a whole text of some kind, which they blank.
type edit struct {
	extent
	kind redact.Kind
}

// cleanTexts remembers some texts that hold no credential, by their idents. Only one walk uses it at a time.
type cleanTexts [1 << 13]uint64

var cleanTextsPool reuse.Pool[cleanTexts]

func (c *cleanTexts) slot(id ident) *uint64 { return &c[id.hash%uint64(len(c))] }

func (w *walk) string(from, to int) string {
	return unsafe.String(unsafe.SliceData(w.buf[from:to]), to-from)
}

// screenAttributes notes the edits for some KeyValues.
func (w *walk) screenAttributes(attrs []text) {
	if w.clean == nil {
		return
	}
	for clean := w.clean; len(attrs) > 0; {
		var unknown [32]uint8 // picked out without a branch, which would often be guessed wrong
		some, n := attrs[:min(len(attrs), len(unknown))], 0
		for i := range some {
			unknown[n&31] = uint8(i)
			n += int(one(*clean.slot(some[i].ident) != some[i].check))
		}
		for _, i := range unknown[:n] {
			w.screenNew(&some[i])
		}
		attrs = attrs[len(some):]
	}
}

func (w *walk) screenNew(t *text) {
	if t.note() >= ofScope { // it was screened where it was found
		return
	}
	var a attr
	x, before := t.extent(), len(w.edits)
	if !usualAttribute(&a, w.buf[:x.to], int(x.from)) {
		w.screenKeyValue(int(x.from), int(x.to), redact.Ordinary, false, 0)
	} else if a.typ == span.TypeString {
		w.screenString(int(a.value.from), int(a.value.to), w.under(redact.Ordinary, w.string(int(a.key), int(a.key)+int(a.keyLen))), new(siblings))
	}
	if len(w.edits) == before && w.err == nil {
		*w.clean.slot(t.ident) = t.check
	}
}

// screenAttribute is screenAttributes for a KeyValue that the batch does not keep as one of a span's own.
func (w *walk) screenAttribute(from, to int) {
	if w.clean != nil && to-from > maxTextBytes {
		w.screenKeyValue(from, to, redact.Ordinary, false, 0)
	} else if w.clean != nil {
		w.screenAttributes([]text{w.text(between(from, to), plain)})
	}
}

// maxOthers bounds the memory of a batch's others. Past it, its Contents are Partial.
const maxOthers = 1 << 18

// noteOther notes a KeyValue of a scope, an event or a link. The walk ends by hashing and screening those, which also checks them.
func (w *walk) noteOther(from, to int) {
	if len(w.others) < maxOthers && to-from <= maxTextBytes {
		w.others = w.appendText(w.others, between(from, to), plain, 0)
	} else {
		w.screenAttribute(from, to)
		w.contents.Partial = true
	}
}

// screenText notes the edits for a name or a message.
func (w *walk) screenText(x extent, id ident, kind redact.Kind) {
	known := ^id.check + uint64(kind) // which tells it from another kind, or a KeyValue, of the same bytes
	if w.clean == nil || *w.clean.slot(id) == known {
		return
	}
	before := len(w.edits)
	if w.screenString(int(x.from), int(x.to), kind, new(siblings)); len(w.edits) == before && w.err == nil {
		*w.clean.slot(id) = known
	}
}

func (w *walk) screenMessage(x extent, kind redact.Kind) {
	if x.len() > 0 {
		w.screenText(x, w.text(x, plain).ident, kind)
	}
}

func (w *walk) under(outer redact.Kind, key string) redact.Kind {
	if w.byFormer {
		return max(outer, formerKinds[former.KindOf(key)])
	}
	return outer.Under(key)
}

// siblings is what the earlier texts of an array say about the next, as in process.command_args.
type siblings struct {
	redact.List
	afterFlag bool // by the former rules
	unread    bool // the end of one was not read, so any that follows may be a credential
}

// screenKeyValue reads a KeyValue of any form. kind comes from the keys within whose values it lies, and named is namesCredential of its map.
func (w *walk) screenKeyValue(start, end int, kind redact.Kind, named bool, depth int) {
	for pos := start; pos < end && w.err == nil; { // the key may come last
		var num, from int
		if num, from, pos = w.next(msgKeyValue, pos, end); num == 1 && named {
			kind = kind.Beside(w.string(from, pos))
		} else if num == 1 {
			kind = w.under(kind, w.string(from, pos))
		}
	}
	for pos := start; pos < end && w.err == nil; {
		var num, from int
		if num, from, pos = w.next(msgKeyValue, pos, end); num == 2 {
			w.screenValue(from, pos, kind, depth, new(siblings))
		}
	}
}

// screenValue reads an AnyValue. Numbers and booleans are never credentials.
func (w *walk) screenValue(pos, end int, kind redact.Kind, depth int, list *siblings) {
	if list.afterFlag {
		kind, list.afterFlag = redact.Credential, false
	}
	for pos < end && w.err == nil {
		var num, from int
		switch num, from, pos = w.next(msgAnyValue, pos, end); {
		case num == 1:
			w.screenString(from, pos, kind, list)
			list.afterFlag = w.byFormer && former.Flag(w.string(from, pos))
		case num == 7 && kind == redact.Credential:
			w.screenString(from, pos, kind, list)
		case (num == 5 || num == 6) && depth < MaxNesting: // Scrub empties a deeper one
			w.screenList(num == 6, from, pos, kind, depth+1)
		}
	}
}

func (w *walk) screenList(isMap bool, pos, end int, kind redact.Kind, depth int) {
	var list siblings
	named := isMap && !w.byFormer && w.namesCredential(pos, end)
	for pos < end && w.err == nil {
		var num, from int
		if num, from, pos = w.next(msgList, pos, end); num == 1 && isMap {
			w.screenKeyValue(from, pos, kind, named, depth)
		} else if num == 1 {
			w.screenValue(from, pos, kind, depth, &list)
		}
	}
}

// namesCredential reports whether a map has an entry of which redact.NamesCredential is true.
func (w *walk) namesCredential(pos, end int) bool {
	for pos < end && w.err == nil {
		var num, from int
		if num, from, pos = w.next(msgList, pos, end); num != 1 {
			continue
		}
		valueFrom, valueTo := w.lastField(msgKeyValue, 2, from, pos)
		if redact.NamesCredential(w.string(w.lastField(msgKeyValue, 1, from, pos)), w.string(w.lastField(msgAnyValue, 1, valueFrom, valueTo))) {
			return true
		}
	}
	return false
}

// lastField returns where a message's field lies, which is nowhere if it has none.
func (w *walk) lastField(m *message, number, pos, end int) (from, to int) {
	for from, to = pos, pos; pos < end && w.err == nil; {
		var num, at int
		if num, at, pos = w.next(m, pos, end); num == number {
			from, to = at, pos
		}
	}
	return from, to
}

func (w *walk) screenString(from, to int, kind redact.Kind, list *siblings) {
	sent := w.string(from, to)
	if !w.byFormer {
		if list.unread {
			kind = redact.Credential
		}
		tooMany := max(singleCredentials-len(w.edits), 1) + 1
		if w.places = list.Find(w.places[:0], kind, sent, tooMany); len(w.places) == tooMany {
			w.places, list.unread = append(w.places[:0], redact.Place{To: uint32(len(sent))}), true
		}
		w.edits = slices.Grow(w.edits, len(w.places))
		for _, p := range w.places {
			x := between(from+int(p.From), from+int(p.To))
			w.edits, w.growth = append(w.edits, edit{extent: x}), w.growth+len(redact.Blank)-x.len()
		}
	} else if text := formerText(kind, sent); text != sent && len(w.edits) < singleCredentials {
		w.edits, w.growth = append(w.edits, edit{between(from, to), kind}), w.growth+len(text)-len(sent)
	}
	if len(w.edits) > MaxCredentials {
		w.fail("%w: the request has over %d credentials; send smaller batches", ErrLimit, MaxCredentials)
	}
}

// rewrite walks a copy of the request that has its edits made. The copy's memory is charged first.
func (w *walk) rewrite() walk {
	size := len(w.buf) + w.growth
	size += size / 16 // for lengths that take another byte
	if err := w.budget.charge(size + sizeOf(w.edits)); err != nil {
		return walk{Batch: &Batch{err: err}}
	}
	slices.SortFunc(w.edits, func(a, b edit) int { return cmp.Compare(a.from, b.from) })
	w.edits = slices.Compact(w.edits) // a text may have been screened twice
	again := w.walk(w.appendEdited(make([]byte, 0, size), msgRequest, 0, len(w.buf)), screenNone, false, w.budget)
	again.rewritten = true
	return again
}

// appendEdited copies a message, and takes the edits within it off the list. It looks only into the fields that hold one.
func (w *walk) appendEdited(dst []byte, m *message, pos, end int) []byte {
	copied := pos
	for pos < end && len(w.edits) > 0 && int(w.edits[0].from) < end {
		num, from, to := w.next(m, pos, end)
		if int(w.edits[0].from) < to {
			_, _, tagBytes := protowire.ConsumeTag(w.buf[pos:end])
			dst = append(dst, w.buf[copied:pos+tagBytes]...)
			start := len(dst) + 1
			if _, inner := m.field(num); inner != nil {
				dst = w.appendEdited(codec.BeginSized(dst), inner, from, to)
			} else {
				dst = w.appendBlanked(codec.BeginSized(dst), from, to)
			}
			dst, copied = codec.EndSized(dst, start), to
		}
		pos = to
	}
	return append(dst, w.buf[copied:end]...)
}

// appendBlanked is appendEdited for a string.
func (w *walk) appendBlanked(dst []byte, from, to int) []byte {
	for ; len(w.edits) > 0 && int(w.edits[0].from) < to; w.edits = w.edits[1:] {
		e, text := w.edits[0], redact.Blank
		if w.byFormer {
			text = formerText(e.kind, w.string(from, to))
		}
		dst, from = append(append(dst, w.buf[from:e.from]...), text...), int(e.to)
	}
	return append(dst, w.buf[from:to]...)
}

// Request returns the request that the batch points into, until Detach. It is the one that
// was parsed, or else a copy without its credentials, in which case rewritten is set.
func (b *Batch) Request() (request []byte, rewritten bool) { return b.buf, b.rewritten }
