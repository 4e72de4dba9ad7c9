package otlpfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// number converts a number, a string that holds one, or the name of an enum's value.
func (c *converter) number(f *field) error {
	text, err := c.numberText()
	if err != nil {
		return err
	}
	v, ok := c.parseNumber(f, text)
	switch {
	case !ok:
		return fmt.Errorf("%.64q is not a valid %v", text, f.kind)
	case f.kind == protoreflect.Fixed32Kind:
		c.out = binary.LittleEndian.AppendUint32(c.out, uint32(v))
	case f.kind == protoreflect.Fixed64Kind || f.kind == protoreflect.DoubleKind:
		c.out = binary.LittleEndian.AppendUint64(c.out, v)
	default:
		c.out = binary.AppendUvarint(c.out, v)
	}
	return nil
}

func (c *converter) numberText() ([]byte, error) {
	if c.in.peek() == '"' {
		return c.in.str()
	}
	if first := c.in.peek(); first != '-' && first-'0' > 9 {
		return nil, c.in.expected("a number")
	}
	return c.in.raw()
}

// parseNumber returns the bits of a field's value.
func (c *converter) parseNumber(f *field, text []byte) (bits uint64, ok bool) {
	least, most := int64(math.MinInt32), uint64(math.MaxInt32)
	switch f.kind {
	case protoreflect.DoubleKind:
		return c.double(text)
	case protoreflect.Int64Kind:
		least, most = math.MinInt64, math.MaxInt64
	case protoreflect.Fixed64Kind:
		least, most = 0, math.MaxUint64
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		least, most = 0, math.MaxUint32
	case protoreflect.EnumKind:
		if len(text) > 0 && text[0] >= 'A' {
			return enumNumber(f.enum.Values(), string(text)), true
		}
	}
	digits, negative := bytes.CutPrefix(text, []byte("-"))
	size, ok := parseWhole(digits)
	if negative {
		return -size, ok && size <= -uint64(least)
	}
	return size, ok && size <= most
}

// enumNumber goes by a name's last word, in any case. Early OTLP had gRPC's codes as statuses, which are errors
// but for OK. Any other name is zero, as an undefined number becomes.
func enumNumber(values protoreflect.EnumValueDescriptors, name string) uint64 {
	lastWord := func(name string) string { return name[strings.LastIndexAny(name, "_. ")+1:] }
	name = strings.ToUpper(name)
	var code codes.Code
	isStatus := values.ByName("STATUS_CODE_ERROR") != nil
	if isStatus && code.UnmarshalJSON([]byte(strconv.Quote(strings.TrimPrefix(name, "STATUS_CODE_")))) == nil && code != codes.OK {
		name = "ERROR"
	}
	for i := range values.Len() {
		if lastWord(name) == lastWord(string(values.Get(i).Name())) {
			return uint64(values.Get(i).Number())
		}
	}
	return 0
}

// parseDigits takes 1 to 19 digits, which cannot overflow.
func parseDigits(text []byte) (v uint64, ok bool) {
	for _, c := range text {
		if c-'0' > 9 {
			return 0, false
		}
		v = 10*v + uint64(c-'0')
	}
	return v, len(text) > 0 && len(text) < 20
}

// parseWhole also takes a whole number that is written with a fraction or an exponent.
func parseWhole(text []byte) (uint64, bool) {
	if v, ok := parseDigits(text); ok {
		return v, true
	}
	mantissa, exponent := cutExponent(text)
	power, err := strconv.ParseInt(exponent, 10, 32)
	whole, fraction, _ := bytes.Cut(bytes.TrimPrefix(mantissa, []byte("+")), []byte("."))
	if err != nil || len(whole)+len(fraction) == 0 {
		return 0, false
	}
	digits := strings.TrimRight(string(whole)+string(fraction), "0")
	zeros := power + int64(len(whole)-len(digits))
	if digits == "" || zeros < 0 || zeros >= 20 {
		return 0, digits == ""
	}
	v, err := strconv.ParseUint(digits+strings.Repeat("0", int(zeros)), 10, 64)
	return v, err == nil
}

// cutExponent splits a number at its "e". The exponent of one that has none is "0".
func cutExponent(text []byte) (mantissa []byte, exponent string) {
	if i := bytes.IndexAny(text, "eE"); i >= 0 {
		return text[:i], string(text[i+1:])
	}
	return text, "0"
}

// maxExtremes limits a request's distinct numbers with an exponent past 99. One can take as long to read as 20 kB of other JSON.
const maxExtremes = 50_000

var errTooManyExtremes error = cause{fmt.Errorf("the request has over %d different numbers with an exponent past 99; send smaller batches", maxExtremes)}

// isExtreme reports whether text begins with such a number, which ParseFloat works out before it looks at what follows.
func isExtreme(text []byte) bool {
	const digits = "0123456789_"
	mantissa, exponent := cutExponent(text)
	exponent = strings.TrimLeft(exponent, "+-0_")
	return len(exponent)-len(strings.TrimLeft(exponent, digits)) > 2 && len(bytes.TrimLeft(mantissa, "+-."+digits)) == 0 && len(mantissa) > 0
}

type double struct {
	bits  uint64
	valid bool
}

// double returns the bits of a number, NaN or Infinity.
func (c *converter) double(text []byte) (bits uint64, ok bool) {
	d, known := c.extremes[string(text)]
	if known {
		return d.bits, d.valid
	}
	v, err := strconv.ParseFloat(string(text), 64)
	d = double{math.Float64bits(v), err == nil}
	if isExtreme(text) {
		if c.extremes == nil {
			c.extremes = map[string]double{}
		}
		c.extremes[string(text)] = d
	}
	return d.bits, d.valid
}
