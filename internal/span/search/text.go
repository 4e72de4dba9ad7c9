package search

import (
	"cmp"
	"strconv"

	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// TextTest returns a comparison as a test of a value that is kept as text, as in the center's sums. The text is read
// as the comparison's Type. The empty text is a value that the span lacks.
func (c Condition) TextTest() (func(text string) bool, error) {
	passes, err := c.ScalarTest()
	return func(text string) bool { return text != "" && passes(scalarOf(text, c.Type)) }, err
}

// ScalarTest returns a comparison as a test of an attribute's one value.
func (c Condition) ScalarTest() (func(record.Scalar) bool, error) {
	c.Op = cmp.Or(c.Op, Equal)
	want, err := compare(c)
	return func(s record.Scalar) bool { return want.passes(s) != want.negated }, err
}

// scalarOf reads a dimension's text as a value of a type, or else as a string. No number is written like 007 or 1.10, so those are strings.
func scalarOf(text string, typ Type) record.Scalar {
	if typ == Bool && (text == "true" || text == "false") {
		return record.Scalar{Type: span.TypeBool, Text: text}
	}
	if typ == Number {
		if n, err := strconv.ParseInt(text, 10, 64); err == nil && strconv.FormatInt(n, 10) == text {
			return record.Scalar{Type: span.TypeInt, Int: n}
		} else if f, err := strconv.ParseFloat(text, 64); err == nil && strconv.FormatFloat(f, 'f', -1, 64) == text {
			return record.Scalar{Type: span.TypeDouble, Float: f}
		}
	}
	return record.Scalar{Type: span.TypeString, Text: text}
}
