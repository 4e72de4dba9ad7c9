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
	bytes       int // of the line so far
	send        func(line []byte) error

	resources []jsonResource
	scopes    []jsonScope
	resource  map[resourceID]int
	scope     map[scopeID]int

	parts parts
	set   pairSet
	line  []byte

	unpaired bool
}

type jsonResource struct {
	head   []byte
	scopes []int
}

type jsonScope struct{ text []byte } // all but its closing brackets

const (
	// A line ends with the trace that takes it past fullBytes, or with the span that takes it past mostBytes.
	fullBytes, mostBytes = 1 << 20, 3 << 20
	// spareBytes bounds the buffers that are kept for the next line. Each of them may have held most of some line.
	spareBytes = 2 * mostBytes
)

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
		if b.spans == b.size || b.bytes > mostBytes || i == 0 && (b.spans+len(t.Spans) > b.size || b.bytes > fullBytes) {
			if err := b.Flush(); err != nil {
				return err
			}
		}
		s := &t.Spans[i]
		b.unpaired = b.unpaired || t.Unpaired || s.Unpaired
		b.parts.split(s, randomness)
		scope := b.scopeOf(s)
		before := len(scope.text)
		scope.text = b.parts.appendJSON(scope.text, id[:], s)
		b.spans, b.bytes = b.spans+1, b.bytes+len(scope.text)-before
	}
	return nil
}

// Unpaired reports whether UnpairedWarning holds for the traces that were added.
func (b *Batcher) Unpaired() bool { return b.unpaired }

// scopeOf returns the scope of the span in b.parts, ready for one more span.
func (b *Batcher) scopeOf(s *Span) *jsonScope {
	id := b.parts.scope
	if i, ok := b.scope[id]; ok {
		b.scopes[i].text = append(b.scopes[i].text, ',')
		return &b.scopes[i]
	}
	r, ok := b.resource[id.resourceID]
	if !ok {
		r = len(b.resources)
		b.resource[id.resourceID], b.resources = r, reuse.Resize(b.resources, r+1)
		head := appendPairs(append(b.resources[r].head[:0], `{"resource":{"attributes":`...), resourceOf(s, &b.set))
		b.resources[r] = jsonResource{append(head, `},"scopeSpans":[`...), b.resources[r].scopes[:0]}
		b.bytes += len(head)
	}
	i := len(b.scopes)
	b.scope[id], b.scopes, b.resources[r].scopes = i, reuse.Resize(b.scopes, i+1), append(b.resources[r].scopes, i)
	text := appendText(append(b.scopes[i].text[:0], `{"scope":{`...), `"name":`, id.name)
	b.scopes[i].text = append(closed(appendAttributes(text, b.parts.ofScope), '}'), `,"spans":[`...)
	b.bytes += len(b.scopes[i].text)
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
		line = append(line, r.head...)
		for _, i := range r.scopes {
			line = append(append(line, b.scopes[i].text...), "]},"...)
		}
		line = append(closed(line, ']'), "},"...)
	}
	b.line, b.spans, b.bytes, b.resources, b.scopes = append(closed(line, ']'), "}\n"...), 0, 0, b.resources[:0], b.scopes[:0]
	if b.spare() > spareBytes {
		b.resources, b.scopes = nil, nil
	}
	clear(b.resource)
	clear(b.scope)
	return b.send(b.line)
}

// spare returns the size of the buffers of resources and scopes.
func (b *Batcher) spare() (bytes int) {
	for _, r := range b.resources[:cap(b.resources)] {
		bytes += cap(r.head)
	}
	for _, s := range b.scopes[:cap(b.scopes)] {
		bytes += cap(s.text)
	}
	return bytes
}

// appendJSON appends a span. Like OTLP's other writers, it leaves out the fields that are zero.
func (p *parts) appendJSON(dst, traceID []byte, s *Span) []byte {
	dst = append(append(append(dst, `{"traceId":"`...), traceID...), `",`...)
	dst = appendID(dst, `"spanId":"`, s.ID)
	dst = appendText(dst, `"traceState":`, p.state)
	dst = appendID(dst, `"parentSpanId":"`, s.Parent)
	dst = appendNumber(dst, `"flags":`, int64(p.flags), ",")
	dst = appendText(dst, `"name":`, s.Op.Name)
	dst = appendNumber(dst, `"kind":`, int64(s.Op.Kind), ",")
	dst = appendNumber(dst, `"startTimeUnixNano":"`, s.Start, `",`)
	dst = appendNumber(dst, `"endTimeUnixNano":"`, s.End, `",`)
	dst = appendAttributes(dst, p.attributes.list)
	if len(p.events) > 0 {
		dst = append(dst, `"events":[`...)
		for _, e := range p.events {
			dst = appendNumber(append(dst, '{'), `"timeUnixNano":"`, s.End, `",`)
			dst = append(closed(appendAttributes(appendText(dst, `"name":`, e.name), e.attributes), '}'), ',')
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

func appendAttributes(dst []byte, pairs []*span.Pair) []byte {
	if len(pairs) == 0 {
		return dst
	}
	return append(appendPairs(append(dst, `"attributes":`...), pairs), ',')
}

func appendPairs(dst []byte, pairs []*span.Pair) []byte {
	dst = append(dst, '[')
	for _, p := range pairs {
		dst = append(appendText(append(dst, '{'), `"key":`, p.Key), `"value":`...)
		switch {
		case p.Opaque || p.Type == span.TypeString:
			dst = append(appendQuoted(append(dst, `{"stringValue":`...), values.Text(p)), '}')
		case p.Type == span.TypeInt:
			dst = appendInt(dst, int64(binary.LittleEndian.Uint64([]byte(p.Value))))
		default:
			dst = appendValue(dst, values.Value(p))
		}
		dst = append(dst, "},"...)
	}
	return closed(dst, ']')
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
