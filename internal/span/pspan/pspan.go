// Package pspan gives a span that is held as the Collector's pdata the row and status that an edge gives it.
package pspan

import (
	"encoding/binary"
	"math"
	"slices"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/protobuf/encoding/protowire"

	"tracefold/internal/span"
)

// Row returns the row of a span of op, and the status that it counts under.
// added is the keys that the operator made dimensions.
func Row(op *span.Op, resource pcommon.Resource, s ptrace.Span, added []string) (*span.Row, span.Status) {
	return RowInScope(op, resource, noScope, s, added)
}

// RowInScope is Row for added keys that may be the scope's.
func RowInScope(op *span.Op, resource pcommon.Resource, scope pcommon.InstrumentationScope, s ptrace.Span, added []string) (*span.Row, span.Status) {
	out := span.Span{Op: op}
	if code := s.Status().Code(); code > 0 && code <= ptrace.StatusCodeError {
		out.Status = span.Status(code)
	}
	// They are listed so that the last of each key counts.
	add := func(key string, v pcommon.Value) {
		if isAdded := slices.Contains(added, key); isAdded || span.IsSource(key) {
			p := pair(key, v)
			p.Added = isAdded
			out.Attrs = append(out.Attrs, span.Attr{Pair: p})
		}
	}
	addAll := func(attrs pcommon.Map) {
		first := len(out.Attrs)
		for key, v := range attrs.All() {
			add(key, v)
		}
		slices.Reverse(out.Attrs[first:])
	}
	addAll(resource.Attributes())
	made := func(key, text string) {
		if text != "" && slices.Contains(added, key) {
			add(key, pcommon.NewValueStr(text))
		}
	}
	made(span.KeyScopeName, span.Shorten(scope.Name(), span.MaxKeyBytes))
	made(span.KeyStatusMessage, s.Status().Message())
	left := span.MaxScopeAttrs
	for key, v := range scope.Attributes().All() {
		if left--; left >= 0 {
			add(span.ScopePrefix+key, v)
		}
	}
	for _, e := range s.Events().All() {
		made(span.KeyEventName, e.Name())
		if v, ok := e.Attributes().Get(span.KeyExceptionType); ok && v.Str() != "" && e.Name() == "exception" {
			add(span.KeyExceptionType, v)
		}
	}
	state := s.TraceState().AsRaw()
	if from, to := span.Threshold(state); from < to {
		add(span.DimSampling, pcommon.NewValueStr(state[from:to]))
	}
	addAll(s.Attributes())
	if p := span.AddedPair(added); p != nil {
		out.Attrs = append(out.Attrs, span.Attr{Pair: p})
	}
	out.Derive()
	return out.Row, out.Status
}

// Times returns a span's start and its duration as an edge counts them. See span.Skeleton.MendStart.
func Times(s ptrace.Span) (start, duration int64) {
	k := span.Skeleton{Start: int64(s.StartTimestamp()), End: int64(s.EndTimestamp())}
	k.MendStart()
	return k.Start, k.Duration()
}

// Failed reports whether a span counts as an error.
func Failed(s ptrace.Span) bool {
	if code := s.Status().Code(); code == ptrace.StatusCodeOk || code == ptrace.StatusCodeError {
		return code == ptrace.StatusCodeError
	}
	_, status := Row(noOp, noResource, s, nil)
	return status == span.StatusError
}

var noOp, noResource, noScope = span.NewOp("", "", span.KindInternal), pcommon.NewResource(), pcommon.NewInstrumentationScope()

// pair converts a value, of which only scalars and arrays of them are kept.
func pair(key string, v pcommon.Value) *span.Pair {
	switch v.Type() {
	case pcommon.ValueTypeStr:
		return span.NewPair(key, span.TypeString, v.Str())
	case pcommon.ValueTypeInt:
		return span.NewPair(key, span.TypeInt, string(binary.LittleEndian.AppendUint64(nil, uint64(v.Int()))))
	case pcommon.ValueTypeDouble:
		return span.NewPair(key, span.TypeDouble, string(binary.LittleEndian.AppendUint64(nil, math.Float64bits(v.Double()))))
	case pcommon.ValueTypeBool:
		return span.NewPair(key, span.TypeBool, string([]byte{byte(protowire.EncodeBool(v.Bool()))}))
	case pcommon.ValueTypeSlice:
		var array []byte
		for _, element := range v.Slice().All() {
			if p := pair(key, element); p.Type != span.TypeOther {
				array = field(array, 1, field(nil, 1, []byte(p.Text())))
			}
		}
		return span.NewPair(key, span.TypeOther, string(field(nil, 5, array)))
	}
	return span.NewPair(key, span.TypeOther, "")
}

func field(dst []byte, number protowire.Number, payload []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, number, protowire.BytesType), payload)
}
