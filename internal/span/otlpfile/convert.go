package otlpfile

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tracefold/internal/base/codec"
)

// maxDepth limits the nesting of messages, and in files that of objects and
// arrays. It leaves room for the deepest attribute value that intake takes.
const maxDepth = 200

var errTooDeep error = cause{fmt.Errorf("the request is nested more than %d deep", maxDepth)}

// PastLimit reports whether an error of AppendProto is for a request that is past a limit, and not known to be malformed.
func PastLimit(err error) bool {
	return errors.Is(err, errTooDeep) || errors.Is(err, errTooManyExtremes)
}

// AppendProto converts the body of an OTLP/HTTP JSON request to protobuf, which
// is never longer. Several requests in one body, or an array of them, become one.
func AppendProto(dst, body []byte) ([]byte, error) { return AppendProtoInSteps(dst, body, nil) }

// stepBytes is how much JSON is read in one step.
const stepBytes = 256 << 10

// AppendProtoInSteps is AppendProto, and calls between after each step, if that is not nil. It fails once that does.
func AppendProtoInSteps(dst, body []byte, between func() error) ([]byte, error) {
	c := converter{in: tokens{text: bytes.TrimPrefix(body, []byte("\ufeff"))}, out: dst, lenient: true}
	c.in.between = between
	for !c.in.ended() {
		var err error
		switch c.in.peek() {
		case '{':
			err = c.request()
		case '[':
			c.lenient = false // Zipkin's form
			err = c.in.list('[', ']', c.request)
		default:
			err = errors.New("expected an OTLP/JSON object")
		}
		if err != nil {
			return nil, explain(err)
		}
	}
	return c.out, nil
}

// toProto converts one object of a file, which begins on a line. An error names the line on which reading stopped.
func toProto(object []byte, line int) ([]byte, error) {
	c := converter{in: tokens{text: object}, out: make([]byte, 0, len(object)/2), skipSignals: true}
	if err := c.request(); err != nil {
		return nil, fmt.Errorf("line %d: %w", line+bytes.Count(object[:c.in.pos], []byte("\n")), explain(err))
	}
	return c.out, nil
}

// explain leaves out the levels that the JSON library adds to an error.
func explain(err error) error {
	if inner, ok := errors.AsType[cause](err); ok {
		err = inner
	}
	if PastLimit(err) {
		return err
	}
	return fmt.Errorf("not an OTLP/JSON trace request: %.400s", strings.ToValidUTF8(err.Error(), "?")) // it may quote the input
}

// converter writes protobuf as it reads JSON, field by field, and builds no objects.
type converter struct {
	in    tokens
	out   []byte
	depth int
	// lenient takes an object with nothing but unknown fields for an empty request,
	// as OTLP demands of a server, unless one holds an array, as another signal's does.
	lenient bool
	// skipSignals passes over metrics, logs and profiles, which the Collector may write to the same file.
	skipSignals bool
	// extremes has the numbers that count for maxExtremes, so that each is read once.
	extremes map[string]double
}

// request converts one request. It tells an empty one from JSON of another kind,
// which would otherwise pass for one because unknown fields are ignored.
func (c *converter) request() error {
	if c.depth++; c.depth > maxDepth {
		return errTooDeep
	}
	defer func() { c.depth-- }()
	var foreign error
	known := false
	err := c.in.list('{', '}', func() error {
		name, err := c.in.name()
		switch key := string(name); {
		case err != nil:
			return err
		case (key == "result" || key == "trace") && c.in.peek() == '{': // the wrappers of Jaeger and Tempo
			known = true
			return c.request()
		case c.skipSignals && (key == "resourceMetrics" || key == "resourceLogs" || key == "resourceProfiles" || key == "dictionary"): // the last is that of profiles
			known = true
			_, err = c.in.raw()
			return err
		case requestMessage.field(name) != nil:
			known = true
		case foreign == nil && (!c.lenient || c.in.peek() == '['):
			foreign = cause{fmt.Errorf("it has %.100q and no \"resourceSpans\"", name)}
		}
		return c.member(requestMessage, name)
	})
	if err == nil && !known {
		return foreign
	}
	return err
}

// spanKey matches the keys that spans have in any JSON form, also within a quoted string.
var spanKey = regexp.MustCompile(`(?i)(^|")(span_?id|trace_?id|resource_?spans|start_?time_?unix_?nano)(\\*"|$)`)

// startKey matches the one of those that a span's own unknown fields, such as references to other spans, do not have.
var startKey = regexp.MustCompile(`(?i)"start_?time_?unix_?nano\\*"`)

// member converts one member of an object. An unknown one is ignored, unless spans would be lost with it.
func (c *converter) member(m *message, name []byte) error {
	if f := m.field(name); f != nil {
		return c.field(f)
	}
	raw, err := c.in.raw()
	if err != nil {
		return cause{fmt.Errorf("an unknown field is malformed or nested too deep: %w", err)}
	}
	if m.outsideSpan && (spanKey.Match(name) || spanKey.Match(raw)) || !m.outsideSpan && startKey.Match(raw) {
		return cause{fmt.Errorf("it has %.100q, and spans belong in \"resourceSpans\", \"scopeSpans\" and \"spans\"", name)}
	}
	return nil
}

// cause is an error that says where it arose.
type cause struct{ error }

// field converts the value of f. Null is as good as absent.
func (c *converter) field(f *field) (err error) {
	switch {
	case c.in.peek() == 'n' && c.in.literal("null"):
	case f.repeated:
		err = c.in.list('[', ']', func() error { return c.element(f) })
	case f.loose && (f.kind != protoreflect.StringKind || c.in.peek() != '"'):
		err = c.looseValue(f)
	default:
		err = c.value(f)
	}
	if err == nil {
		return nil
	}
	if _, named := errors.AsType[cause](err); named {
		return err
	}
	return cause{fmt.Errorf("in %q: %w", f.name, err)}
}

// element converts one of an array's. A null is left out, but keeps its place among an attribute's values.
func (c *converter) element(f *field) error {
	if c.in.peek() != 'n' || !c.in.literal("null") {
		return c.value(f)
	}
	if f.message != nil && f.message.isValue {
		c.out = append(binary.AppendUvarint(c.out, f.tag), 0)
	}
	return nil
}

// The tags of an AnyValue.
const stringTag, doubleTag = 1<<3 | 2, 4<<3 | 1

// looseValue converts a scalar. One that does not fit its type must not cost the request. An attribute's number becomes
// a double, and any other value or name its JSON text. A time loses its fraction. Any other number is as good as absent.
func (c *converter) looseValue(f *field) error {
	if len(c.extremes) > maxExtremes {
		return errTooManyExtremes
	}
	pos, start := c.in.pos, len(c.out)
	misfit := c.value(f)
	if misfit == nil {
		return nil
	}
	c.in.pos = pos
	raw, err := c.in.raw()
	if err != nil {
		return err
	}
	text := bytes.Trim(raw, "\" \t\r\n")
	c.out = c.out[:start]
	switch bits, ok := c.double(text); {
	case f.inValue && ok && f.kind == protoreflect.Int64Kind:
		c.out = binary.LittleEndian.AppendUint64(append(c.out, doubleTag), bits)
	case f.inValue:
		c.out = codec.AppendBytes(append(c.out, stringTag), text)
	case f.kind == protoreflect.StringKind:
		c.out = codec.AppendBytes(binary.AppendUvarint(c.out, f.tag), text)
	case !ok && f.kind != protoreflect.EnumKind: // such as a date, which all of the sender's spans would have
		return misfit
	case f.kind == protoreflect.Fixed64Kind && !bytes.ContainsAny(text, "eE"):
		whole, _, _ := bytes.Cut(text, []byte("."))
		if nanos, ok := parseDigits(whole); ok {
			c.out = binary.LittleEndian.AppendUint64(binary.AppendUvarint(c.out, f.tag), nanos)
		}
	}
	return nil
}

func (c *converter) value(f *field) error {
	c.out = binary.AppendUvarint(c.out, f.tag)
	switch f.kind {
	case protoreflect.MessageKind:
		return c.message(f.message)
	case protoreflect.StringKind:
		text, err := c.in.str()
		c.out = codec.AppendBytes(c.out, text)
		return err
	case protoreflect.BytesKind:
		return c.bytes(f.idBytes)
	case protoreflect.BoolKind:
		v := c.in.literal("true")
		if c.out = append(c.out, byte(protowire.EncodeBool(v))); !v && !c.in.literal("false") {
			return c.in.expected("true or false")
		}
		return nil
	}
	return c.number(f)
}

// usualAttribute converts a KeyValue if it is a short string or a natural number, written as nearly all senders do.
func (c *converter) usualAttribute() bool {
	const keyTag, valueTag, intTag = 1<<3 | 2, 2<<3 | 2, 3 << 3
	in, start := &c.in, c.in.pos
	if !in.literal(`{"key":"`) {
		return false
	}
	key, ok := in.plain()
	isString := ok && in.literal(`,"value":{"stringValue":"`)
	if isString || ok && in.literal(`,"value":{"intValue":"`) {
		if value, ok := in.plain(); ok && len(key)+len(value)+6 < 0x80 && in.literal("}}") {
			out := append(append(c.out, byte(len(key)+len(value)+6), keyTag, byte(len(key))), key...)
			if isString {
				c.out = append(append(out, valueTag, byte(len(value)+2), stringTag, byte(len(value))), value...)
				return true
			}
			if n, ok := parseDigits(value); ok && n <= math.MaxInt64 {
				size := protowire.SizeVarint(n)
				out[len(c.out)] = byte(len(key) + size + 5)
				c.out = binary.AppendUvarint(append(out, valueTag, byte(1+size), intTag), n)
				return true
			}
		}
	}
	in.pos = start
	return false
}

func (c *converter) message(m *message) error {
	if m.isAttribute && c.usualAttribute() {
		return nil
	}
	if c.depth++; c.depth > maxDepth {
		return errTooDeep
	}
	c.out = codec.BeginSized(c.out)
	start := len(c.out)
	err := c.in.list('{', '}', func() error {
		name, err := c.in.name()
		if err != nil {
			return err
		}
		return c.member(m, name)
	})
	if err != nil {
		return err
	}
	c.out, c.depth = codec.EndSized(c.out, start), c.depth-1
	return nil
}

// bytes converts an id of idBytes from hex or base64, or other bytes from any form of base64.
func (c *converter) bytes(idBytes int) error {
	text, err := c.in.str()
	c.out = codec.BeginSized(c.out)
	start := len(c.out)
	switch {
	case err != nil || len(text) == 0:
	case idBytes == 0:
		c.out, err = AppendBase64(c.out, text)
	case len(text) == base64.StdEncoding.EncodedLen(idBytes) && text[len(text)-1] == '=': // as Tempo writes ids
		if c.out, err = base64.StdEncoding.AppendDecode(c.out, text); err == nil && len(c.out)-start != idBytes {
			err = fmt.Errorf("%q is not %d bytes", text, idBytes)
		}
	default:
		if c.out, err = hex.AppendDecode(c.out, text); err != nil || len(text) != 2*idBytes {
			err = fmt.Errorf("%.64q is not %d hex digits", text, 2*idBytes)
		}
	}
	c.out = codec.EndSized(c.out, start)
	return err
}

// AppendBase64 decodes the bytes of protobuf's JSON form, which allows either alphabet, padded or not.
func AppendBase64(dst, text []byte) ([]byte, error) {
	alphabet := base64.RawStdEncoding
	if bytes.ContainsAny(text, "-_") {
		alphabet = base64.RawURLEncoding
	}
	return alphabet.AppendDecode(dst, bytes.TrimRight(text, "=\r\n"))
}
