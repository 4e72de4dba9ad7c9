package record

import (
	"cmp"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
	"tracefold/internal/span/redact"
)

// Credentials must reach no dictionary, hash or file. So the walk looks for them in every attribute, name and
// message, and notes an edit for each. If there are any, Parser.Traces writes the request anew and parses that.
// Nearly all texts have been seen before, and the walk has hashed them already, so it skips those that it found clean.

// edit replaces the payload of a string or of bytes.
type edit struct {
	extent
	text string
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
	var a attr
	x, before := t.extent(), len(w.edits)
	if !usualAttribute(&a, w.buf[:x.to], int(x.from)) {
		w.screenKeyValue(int(x.from), int(x.to), redact.Ordinary, 0)
	} else if a.typ == span.TypeString {
		w.screenString(int(a.value.from), int(a.value.to), redact.KindOf(w.string(int(a.key), int(a.key)+int(a.keyLen))))
	}
	if len(w.edits) == before && w.err == nil {
		*w.clean.slot(t.ident) = t.check
	}
}

// screenAttribute is screenAttributes for a KeyValue that the batch does not keep as one of a span's own.
func (w *walk) screenAttribute(from, to int) {
	if w.clean != nil && to-from > maxTextBytes {
		w.screenKeyValue(from, to, redact.Ordinary, 0)
	} else if w.clean != nil {
		w.screenAttributes([]text{w.text(between(from, to), plain)})
	}
}

// screenText notes the edit for a name or a message.
func (w *walk) screenText(x extent, id ident) {
	if w.clean == nil || *w.clean.slot(id) == ^id.check { // the complement tells it from a KeyValue of the same bytes
		return
	}
	before := len(w.edits)
	if w.screenString(int(x.from), int(x.to), redact.Ordinary); len(w.edits) == before {
		*w.clean.slot(id) = ^id.check
	}
}

func (w *walk) screenMessage(x extent) {
	if x.len() > 0 {
		w.screenText(x, w.text(x, plain).ident)
	}
}

// screenKeyValue reads a KeyValue of any form. kind comes from the keys within whose values it lies.
func (w *walk) screenKeyValue(start, end int, kind redact.Kind, depth int) {
	for pos := start; pos < end && w.err == nil; { // the key may come last
		var num, from int
		if num, from, pos = w.next(msgKeyValue, pos, end); num == 1 {
			kind = max(kind, redact.KindOf(w.string(from, pos)))
		}
	}
	for pos := start; pos < end && w.err == nil; {
		var num, from int
		if num, from, pos = w.next(msgKeyValue, pos, end); num == 2 {
			w.screenValue(from, pos, kind, depth)
		}
	}
}

// screenValue reads an AnyValue, and returns it if it is a string. Numbers and booleans are never credentials.
func (w *walk) screenValue(pos, end int, kind redact.Kind, depth int) (text string) {
	for pos < end && w.err == nil {
		var num, from int
		switch num, from, pos = w.next(msgAnyValue, pos, end); {
		case num == 1:
			text = w.string(from, pos)
			w.screenString(from, pos, kind)
		case num == 7 && kind == redact.Credential:
			w.screenString(from, pos, kind)
		case (num == 5 || num == 6) && depth < MaxNesting: // Scrub empties a deeper one
			w.screenList(num == 6, from, pos, kind, depth+1)
		}
	}
	return text
}

func (w *walk) screenList(isMap bool, pos, end int, kind redact.Kind, depth int) {
	var previous string
	for pos < end && w.err == nil {
		var num, from int
		if num, from, pos = w.next(msgList, pos, end); num == 1 && isMap {
			w.screenKeyValue(from, pos, kind, depth)
		} else if num == 1 && redact.Flag(previous) { // as in process.command_args
			previous = w.screenValue(from, pos, redact.Credential, depth)
		} else if num == 1 {
			previous = w.screenValue(from, pos, kind, depth)
		}
	}
}

func (w *walk) screenString(from, to int, kind redact.Kind) {
	sent := w.string(from, to)
	text := kind.Redact(sent)
	if text == sent {
		return
	}
	if w.edits = append(w.edits, edit{between(from, to), text}); len(w.edits) > MaxAttributes {
		w.tooManyAttributes()
	}
}

// edited returns a copy of the request with its edits made.
func (w *walk) edited() []byte {
	slices.SortFunc(w.edits, func(a, b edit) int { return cmp.Compare(a.from, b.from) })
	size := len(w.buf)
	for _, e := range w.edits {
		size += max(len(e.text)-e.len(), 0)
	}
	return w.appendEdited(make([]byte, 0, size+size/64), msgRequest, 0, len(w.buf))
}

// appendEdited copies a message, and takes the edits within it off the list. It looks only into the fields that hold one.
func (w *walk) appendEdited(dst []byte, m *message, pos, end int) []byte {
	copied := pos
	for pos < end && len(w.edits) > 0 && int(w.edits[0].from) < end {
		num, from, to := w.next(m, pos, end)
		if int(w.edits[0].from) < to {
			_, _, tagBytes := protowire.ConsumeTag(w.buf[pos:end])
			dst = append(dst, w.buf[copied:pos+tagBytes]...)
			if _, inner := m.field(num); inner != nil {
				start := len(dst) + 1
				dst = codec.EndSized(w.appendEdited(codec.BeginSized(dst), inner, from, to), start)
			} else {
				dst, w.edits = codec.AppendBytes(dst, w.edits[0].text), w.edits[1:]
			}
			copied = to
		}
		pos = to
	}
	return append(dst, w.buf[copied:end]...)
}

// Request returns the request that the batch points into, until Detach. It is the one that
// was parsed, or else a copy without its credentials, in which case rewritten is set.
func (b *Batch) Request() (request []byte, rewritten bool) { return b.buf, b.rewritten }
