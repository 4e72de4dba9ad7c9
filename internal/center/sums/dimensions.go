package sums

import (
	"iter"
	"slices"
	"strings"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// DefaultDimensions is the keys that every region splits its operations by.
var DefaultDimensions = []string{
	span.DimNamespace, span.DimEnvironment, span.DimVersion, span.DimMethod, span.DimRoute, span.DimHTTPStatus,
	span.DimRPCStatus, span.DimError, span.DimPeer, span.DimDatabase, span.DimTopic, span.DimSampling, span.DimDBSystem, span.DimMessaging,
}

// knownKeys are stored by their place here, so new ones go at the end.
var knownKeys = slices.Concat(CallDimensions, DefaultDimensions)

// Dimensions is some keys and their values, encoded, so that sets which were made in the same order compare as strings.
type Dimensions string

// ownKey starts a key that is not one of knownKeys.
const ownKey = 255

// With returns d and one more value. An empty value is left out.
func (d Dimensions) With(key, value string) Dimensions {
	if value == "" {
		return d
	}
	return Dimensions(appendDimension(append(make([]byte, 0, 128), d...), key, value))
}

func appendDimension(dst []byte, key, value string) []byte {
	if i := slices.Index(knownKeys, key); i >= 0 {
		return codec.AppendBytes(append(dst, byte(i)), value)
	}
	return codec.AppendBytes(codec.AppendBytes(append(dst, ownKey), key), value)
}

// dimensionsOf returns a row's values of some keys, or without keys, of all.
func dimensionsOf(row *span.Row, keys ...string) Dimensions {
	b := make([]byte, 0, 128)
	for _, p := range row.Dimensions {
		if keys == nil && !span.IsInternal(p.Key) || slices.Contains(keys, p.Key) {
			b = appendDimension(b, p.Key, p.Value)
		}
	}
	return Dimensions(b)
}

// All yields the keys and values.
func (d Dimensions) All() iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		for left := d; len(left) > 0; {
			key, value, rest, ok := left.cut()
			if left = rest; !ok || !yield(key, value) {
				return
			}
		}
	}
}

// cut returns the first key and its value, which are parts of d or constants, and what follows them. d must not be empty.
func (d Dimensions) cut() (key, value string, rest Dimensions, ok bool) {
	if i := int(d[0]); i < len(knownKeys) {
		key, rest = knownKeys[i], d[1:]
	} else if key, rest, ok = d[1:].cutText(); !ok {
		return "", "", "", false
	}
	value, rest, ok = rest.cutText()
	return key, value, rest, ok
}

func (d Dimensions) cutText() (text string, rest Dimensions, ok bool) {
	if from, to := bytesAt(d, 0); to <= len(d) {
		return string(d[from:to]), d[to:], true
	}
	return "", "", false
}

// Value returns the value of a key, or "".
func (d Dimensions) Value(key string) string {
	for k, value := range d.All() {
		if k == key {
			return value
		}
	}
	return ""
}

// SplitBy reports whether a row with some value of span.DimAdded was split by a key, so that it has the key if its spans did.
func SplitBy(added, key string) bool {
	return slices.Contains(DefaultDimensions, key) || span.ListHas(added, key)
}

// Implied returns what to append to the Dimensions in a file's table Rows. A file from before
// span.DimAdded is taken to have split all its rows by the keys that any of them has.
func (x *Index) Implied() Dimensions {
	if slices.Contains(x.Dimensions, span.DimAdded) {
		return ""
	}
	return Dimensions("").With(span.DimAdded, span.AddedList(x.Dimensions))
}

// Weight returns how many spans each of a row's stands for, by the sampling threshold that they state.
func (d Dimensions) Weight() float64 { return span.Weight(d.Value(span.DimSampling)) }

// refused reports whether a row's requests were turned away: by HTTP's 4xx, or gRPC's RESOURCE_EXHAUSTED.
func refused(row *span.Row) bool {
	return strings.HasPrefix(row.Value(span.DimHTTPStatus), "4") || row.Value(span.DimRPCStatus) == "RESOURCE_EXHAUSTED"
}
