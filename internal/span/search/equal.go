package search

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// Value is a text that someone searches for. It decides which values of attributes equal that text, for every route and for real and
// regenerated spans alike. So a value that is copied from any page finds its span, wherever it is pasted.
//
// A text equals the string that it is, and the boolean or number that it spells in any notation. An array or a map equals
// each value inside it, and also its own JSON. Bytes equal their base64. The empty text equals the empty string.
type Value struct {
	text     string
	readings []reading
	whole    any // the array or map that the text spells in JSON, or nil
}

// ValueOf reads a text as a person typed it.
func ValueOf(text string) Value { return valueOf(text, AsTyped) }

func valueOf(text string, typ Type) Value {
	v := Value{text: text, readings: readings(text, typ)}
	if typ == AsTyped || typ == String {
		v.whole = composite(text)
	}
	return v
}

// composite returns the array or map that a text spells in JSON, or nil.
func composite(text string) (whole any) {
	if !strings.HasPrefix(text, "[") && !strings.HasPrefix(text, "{") || !json.Valid([]byte(text)) {
		return nil
	}
	in := json.NewDecoder(strings.NewReader(text))
	in.UseNumber()        // a long id would lose its last digits
	_ = in.Decode(&whole) // it is valid
	return whole
}

// Matches reports whether an attribute's value equals v.
func (v Value) Matches(a pcommon.Value) bool { return v.isWhole(a) || v.isInside(a) }

func (v Value) isWhole(a pcommon.Value) bool {
	return v.whole != nil && (a.Type() == pcommon.ValueTypeSlice || a.Type() == pcommon.ValueTypeMap) && reflect.DeepEqual(v.whole, composite(a.AsString()))
}

func (v Value) isInside(a pcommon.Value) bool {
	switch a.Type() {
	case pcommon.ValueTypeSlice:
		for _, element := range a.Slice().All() {
			if v.isInside(element) {
				return true
			}
		}
		return false
	case pcommon.ValueTypeMap:
		for _, element := range a.Map().All() {
			if v.isInside(element) {
				return true
			}
		}
		return false
	case pcommon.ValueTypeInt:
		return v.isScalar(record.Scalar{Type: span.TypeInt, Int: a.Int()})
	case pcommon.ValueTypeDouble:
		return v.isScalar(record.Scalar{Type: span.TypeDouble, Float: a.Double()})
	case pcommon.ValueTypeBool:
		return v.isScalar(record.Scalar{Type: span.TypeBool, Text: a.AsString()})
	}
	return v.isScalar(record.Scalar{Type: span.TypeString, Text: a.AsString()})
}

func (v Value) isScalar(s record.Scalar) bool {
	return slices.ContainsFunc(v.readings, func(r reading) bool {
		order, ok := r.orderOf(s)
		return ok && order == 0
	})
}

// MayBeIn reports whether an attribute can equal v, given its text as a dimension. That has an array's elements joined by commas.
func (v Value) MayBeIn(dimension string) bool {
	if v.whole != nil && !slices.ContainsFunc(scalarsIn(v.whole), func(part Value) bool { return !part.MayBeIn(dimension) }) {
		return true
	}
	return strings.Contains(dimension, v.text) ||
		slices.ContainsFunc(strings.Split(dimension, ","), func(element string) bool { return v.isScalar(scalarOf(element, Number)) })
}

// scalarsIn returns the strings, numbers and booleans in what composite returned.
func scalarsIn(whole any) (all []Value) {
	switch whole := whole.(type) {
	case nil:
	case []any:
		for _, element := range whole {
			all = append(all, scalarsIn(element)...)
		}
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(whole)) {
			all = append(all, scalarsIn(whole[key])...)
		}
	default:
		text := fmt.Sprint(whole)
		all = append(all, Value{text: text, readings: readings(text, AsTyped)})
	}
	return all
}

// plan returns what an index can tell of a scalar that equals v, under a key, or if that is empty, under any.
func (v Value) plan(key string) Plan {
	var terms []Plan
	for _, r := range v.readings {
		for _, value := range r.equals() {
			terms = append(terms, Plan{Op: PlanTerm, Term: record.TermOf(key, value), AnyKey: key == ""})
		}
	}
	return anyOf(terms...)
}
