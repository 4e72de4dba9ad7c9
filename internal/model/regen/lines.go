package regen

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"math"
	"strconv"

	jsoniter "github.com/json-iterator/go"
	"go.opentelemetry.io/collector/pdata/pcommon"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// Batcher gathers traces into lines of OTLP/JSON, in which each resource comes once. The bytes are
// those that pdata makes of OTLP's result, which takes several times as long.
type Batcher struct {
	size, spans int
	send        func(line []byte) error

	text      []byte // of the line so far, in the order in which it came
	scraps    []scrap
	resources []jsonResource
	scopes    []scraps
	resource  map[resourceID]int
	scope     map[scopeID]int

	parts parts
	set   pairSet
	line  []byte
	texts pairTexts

	unpaired bool
}

// A scrap is a stretch of Batcher.text: the head of a resource or a scope, or a span. Those of one resource or scope make a list.
type scrap struct{ from, to, next int }

// scraps is the first and the last of such a list.
type scraps struct{ first, last int }

type jsonResource struct {
	head   int // a scrap
	scopes []int
}

// A line ends with the trace that takes it past fullBytes, or with the span that takes it past mostBytes.
const fullBytes, mostBytes = 1 << 20, 3 << 20

// NewBatcher returns a Batcher that calls send with lines of at most size spans, each valid
// only during the call. A trace is split only if it has more spans than that, or over 2 MiB.
func NewBatcher(size int, send func(line []byte) error) *Batcher {
	return &Batcher{size: size, send: send, resource: map[resourceID]int{}, scope: map[scopeID]int{}}
}

// Add adds a trace, and keeps nothing of it.
func (b *Batcher) Add(t *Trace) error {
	var id [2 * len(t.ID)]byte
	hex.Encode(id[:], t.ID[:])
	randomness := t.randomness()
	for i := range t.Spans {
		if b.spans == b.size || len(b.text) > mostBytes || i == 0 && (b.spans+len(t.Spans) > b.size || len(b.text) > fullBytes) {
			if err := b.Flush(); err != nil {
				return err
			}
		}
		s := &t.Spans[i]
		b.unpaired = b.unpaired || t.Unpaired || s.Unpaired
		b.parts.split(s, randomness)
		scope := b.scopeOf(s)
		added := b.keep(append(b.parts.appendJSON(b.text, id[:], s, &b.texts), ','))
		b.scraps[scope.last].next, scope.last, b.spans = added, added, b.spans+1
	}
	return nil
}

// Unpaired reports whether UnpairedWarning holds for the traces that were added.
func (b *Batcher) Unpaired() bool { return b.unpaired }

// keep takes b.text with something appended, and returns the scrap of that.
func (b *Batcher) keep(text []byte) int {
	b.scraps, b.text = append(b.scraps, scrap{from: len(b.text), to: len(text)}), text
	return len(b.scraps) - 1
}

// scopeOf returns the scope of the span in b.parts.
func (b *Batcher) scopeOf(s *Span) *scraps {
	id := b.parts.scope
	if i, ok := b.scope[id]; ok {
		return &b.scopes[i]
	}
	r, ok := b.resource[id.resourceID]
	if !ok {
		r = len(b.resources)
		b.resource[id.resourceID], b.resources = r, reuse.Resize(b.resources, r+1)
		text := b.texts.appendPairs(append(b.text, `{"resource":{"attributes":`...), resourceOf(s, &b.set))
		b.resources[r] = jsonResource{b.keep(append(text, `},"scopeSpans":[`...)), b.resources[r].scopes[:0]}
	}
	text := appendText(append(b.text, `{"scope":{`...), `"name":`, id.name)
	i, head := len(b.scopes), b.keep(append(closed(b.texts.appendAttributes(text, b.parts.ofScope), '}'), `,"spans":[`...))
	b.scope[id], b.scopes, b.resources[r].scopes = i, append(b.scopes, scraps{head, head}), append(b.resources[r].scopes, i)
	return &b.scopes[i]
}

// Flush sends what is left.
func (b *Batcher) Flush() error {
	if b.spans == 0 {
		return nil
	}
	line := b.line[:0]
	line = append(line, `{"resourceSpans":[`...)
	for _, r := range b.resources {
		line = b.appendScraps(line, r.head)
		for _, i := range r.scopes {
			line = append(closed(b.appendScraps(line, b.scopes[i].first), ']'), "},"...)
		}
		line = append(closed(line, ']'), "},"...)
	}
	b.line, b.spans = append(closed(line, ']'), "}\n"...), 0
	b.text, b.scraps, b.resources, b.scopes = b.text[:0], b.scraps[:0], b.resources[:0], b.scopes[:0]
	clear(b.resource)
	clear(b.scope)
	return b.send(b.line)
}

// appendScraps appends a list. The line's first scrap follows no other, so a next of 0 ends it.
func (b *Batcher) appendScraps(dst []byte, first int) []byte {
	for s := b.scraps[first]; ; s = b.scraps[s.next] {
		if dst = append(dst, b.text[s.from:s.to]...); s.next == 0 {
			return dst
		}
	}
}

// appendJSON appends a span. Like OTLP's other writers, it leaves out the fields that are zero.
func (p *parts) appendJSON(dst, traceID []byte, s *Span, texts *pairTexts) []byte {
	dst = append(append(append(dst, `{"traceId":"`...), traceID...), `",`...)
	dst = appendID(dst, `"spanId":"`, s.ID)
	dst = appendText(dst, `"traceState":`, p.state)
	dst = appendID(dst, `"parentSpanId":"`, s.Parent)
	dst = appendNumber(dst, `"flags":`, int64(p.flags), ",")
	dst = appendText(dst, `"name":`, s.Op.Name)
	dst = appendNumber(dst, `"kind":`, int64(s.Op.Kind), ",")
	dst = appendNumber(dst, `"startTimeUnixNano":"`, s.Start, `",`)
	dst = appendNumber(dst, `"endTimeUnixNano":"`, s.End, `",`)
	dst = texts.appendAttributes(dst, p.attributes.list)
	if len(p.events) > 0 {
		dst = append(dst, `"events":[`...)
		for _, e := range p.events {
			dst = appendNumber(append(dst, '{'), `"timeUnixNano":"`, s.End, `",`)
			dst = append(closed(texts.appendAttributes(appendText(dst, `"name":`, e.name), e.attributes), '}'), ',')
		}
		dst = append(closed(dst, ']'), ',')
	}
	dst = appendText(append(dst, `"status":{`...), `"message":`, p.message)
	return append(closed(appendNumber(dst, `"code":`, int64(s.Status), ","), '}'), '}')
}

// closed ends an object or a list, each of whose members has a comma after it.
func closed(dst []byte, bracket byte) []byte {
	if dst[len(dst)-1] == ',' {
		dst = dst[:len(dst)-1]
	}
	return append(dst, bracket)
}

func appendID(dst []byte, field string, id uint64) []byte {
	if id == 0 {
		return dst
	}
	b := spanID(id)
	return append(hex.AppendEncode(append(dst, field...), b[:]), `",`...)
}

func appendNumber(dst []byte, field string, n int64, after string) []byte {
	if n <= 0 {
		return dst
	}
	return append(strconv.AppendInt(append(dst, field...), n, 10), after...)
}

func appendText(dst []byte, field, text string) []byte {
	if text == "" {
		return dst
	}
	return append(appendQuoted(append(dst, field...), text), ',')
}

// pairTexts remembers the JSON of recent pairs, by their hashes. Most spans have the same few.
type pairTexts [1 << 12]struct {
	hash uint64
	size uint8
	text [119]byte
}

func (t *pairTexts) appendAttributes(dst []byte, pairs []*span.Pair) []byte {
	if len(pairs) == 0 {
		return dst
	}
	return append(t.appendPairs(append(dst, `"attributes":`...), pairs), ',')
}

func (t *pairTexts) appendPairs(dst []byte, pairs []*span.Pair) []byte {
	dst = append(dst, '[')
	for _, p := range pairs {
		known, from := &t[p.Hash%uint64(len(t))], len(dst)
		hashed := p.Hash != 0 && (!p.Opaque || p.Value == "") // a placeholder's text may have been filled in since
		if hashed && known.hash == p.Hash {
			dst = append(dst, known.text[:known.size]...)
		} else if dst = appendPair(dst, p); hashed && len(dst)-from <= len(known.text) {
			known.hash, known.size = p.Hash, uint8(copy(known.text[:], dst[from:]))
		}
	}
	return closed(dst, ']')
}

func appendPair(dst []byte, p *span.Pair) []byte {
	dst = append(appendText(append(dst, '{'), `"key":`, p.Key), `"value":`...)
	switch {
	case p.Opaque || p.Type == span.TypeString:
		dst = append(appendQuoted(append(dst, `{"stringValue":`...), values.Text(p)), '}')
	case p.Type == span.TypeInt:
		dst = appendInt(dst, int64(binary.LittleEndian.Uint64([]byte(p.Value))))
	default:
		dst = appendValue(dst, values.Value(p))
	}
	return append(dst, "},"...)
}

func appendInt(dst []byte, n int64) []byte {
	return append(strconv.AppendInt(append(dst, `{"intValue":"`...), n, 10), `"}`...)
}

func appendValue(dst []byte, v pcommon.Value) []byte {
	switch v.Type() {
	case pcommon.ValueTypeStr:
		dst = appendQuoted(append(dst, `{"stringValue":`...), v.Str())
	case pcommon.ValueTypeInt:
		return appendInt(dst, v.Int())
	case pcommon.ValueTypeBool:
		dst = strconv.AppendBool(append(dst, `{"boolValue":`...), v.Bool())
	case pcommon.ValueTypeDouble:
		if dst = append(dst, `{"doubleValue":`...); math.IsNaN(v.Double()) || math.IsInf(v.Double(), 0) {
			dst = appendQuoted(dst, v.AsString())
		} else {
			dst = byLibrary(dst, func(s *jsoniter.Stream) { s.WriteFloat64(v.Double()) })
		}
	case pcommon.ValueTypeBytes:
		dst = append(base64.StdEncoding.AppendEncode(append(dst, `{"bytesValue":"`...), v.Bytes().AsRaw()), '"')
	case pcommon.ValueTypeSlice:
		dst = append(dst, `{"arrayValue":{"values":[`...)
		for _, item := range v.Slice().All() {
			dst = append(appendValue(dst, item), ',')
		}
		dst = closedValues(dst)
	case pcommon.ValueTypeMap:
		dst = append(dst, `{"kvlistValue":{"values":[`...)
		for key, item := range v.Map().All() {
			dst = append(appendValue(append(appendText(append(dst, '{'), `"key":`, key), `"value":`...), item), "},"...)
		}
		dst = closedValues(dst)
	default:
		dst = append(dst, '{')
	}
	return append(dst, '}')
}

// closedValues ends an array's or a map's field "values", or takes it back if it is empty.
func closedValues(dst []byte) []byte {
	if dst[len(dst)-1] == '[' {
		return append(dst[:len(dst)-len(`"values":[`)], '}')
	}
	return append(closed(dst, ']'), '}')
}

func appendQuoted(dst []byte, s string) []byte {
	if needsEscape(s) {
		return byLibrary(dst, func(out *jsoniter.Stream) { out.WriteString(s) })
	}
	return append(append(append(dst, '"'), s...), '"')
}

// needsEscape reports whether s has a control character, a quote or a backslash. It reads eight bytes at a time.
func needsEscape(s string) bool {
	const ones = 0x0101010101010101
	var found uint64
	check := func(word uint64) {
		quote, slash := word^ones*'"', word^ones*'\\'
		found |= (word-ones*' ')&^word | (quote-ones)&^quote | (slash-ones)&^slash // a top bit, if a byte was under the one taken from it
	}
	if len(s) < 8 {
		word := uint64(ones * ' ')
		for i := range len(s) {
			word = word<<8 | uint64(s[i])
		}
		check(word)
	}
	for at := 0; at < len(s) && len(s) >= 8; at += 8 {
		check(binary.LittleEndian.Uint64([]byte(s[min(at, len(s)-8):][:8])))
	}
	return found&(ones*0x80) != 0
}

func byLibrary(dst []byte, write func(*jsoniter.Stream)) []byte {
	s := jsoniter.ConfigFastest.BorrowStream(nil)
	defer jsoniter.ConfigFastest.ReturnStream(s)
	write(s)
	return append(dst, s.Buffer()...)
}
