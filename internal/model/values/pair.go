package values

import (
	"cmp"
	"encoding/binary"
	"math"

	"go.opentelemetry.io/collector/pdata/pcommon"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	"google.golang.org/protobuf/proto"

	"tracefold/internal/span"
)

// placeholders stand for a remainder of each type. They are strings, because
// any number would pass for a real one.
var placeholders = [...]string{
	span.TypeString: "[tracefold: other string]",
	span.TypeInt:    "[tracefold: other int]",
	span.TypeDouble: "[tracefold: other double]",
	span.TypeBool:   "[tracefold: other bool]",
	span.TypeOther:  "[tracefold: other value]",
}

// Value returns a pair's value with its type, or a placeholder if it is opaque.
func Value(p *span.Pair) pcommon.Value {
	v := pcommon.NewValueEmpty()
	SetValue(v, p)
	return v
}

// Text returns a pair's value as text, or a placeholder if it is opaque.
func Text(p *span.Pair) string {
	switch {
	case p.Opaque:
		return cmp.Or(p.Value, placeholders[p.Type]) // regeneration may know a part of it
	case p.Type == span.TypeString:
		return p.Value
	}
	return Value(p).AsString()
}

// SetValue sets an empty dst to Value(p).
func SetValue(dst pcommon.Value, p *span.Pair) {
	switch {
	case p.Opaque || p.Type == span.TypeString:
		dst.SetStr(Text(p))
	case p.Type == span.TypeInt:
		dst.SetInt(int64(binary.LittleEndian.Uint64([]byte(p.Value))))
	case p.Type == span.TypeDouble:
		dst.SetDouble(math.Float64frombits(binary.LittleEndian.Uint64([]byte(p.Value))))
	case p.Type == span.TypeBool:
		dst.SetBool(p.Value[0] != 0)
	default:
		var v commonpb.AnyValue
		if proto.Unmarshal([]byte(p.Value), &v) != nil {
			dst.SetStr(placeholders[span.TypeOther])
			return
		}
		setAny(dst, &v)
	}
}

func setAny(dst pcommon.Value, v *commonpb.AnyValue) {
	switch v := v.GetValue().(type) {
	case *commonpb.AnyValue_StringValue:
		dst.SetStr(v.StringValue)
	case *commonpb.AnyValue_IntValue:
		dst.SetInt(v.IntValue)
	case *commonpb.AnyValue_DoubleValue:
		dst.SetDouble(v.DoubleValue)
	case *commonpb.AnyValue_BoolValue:
		dst.SetBool(v.BoolValue)
	case *commonpb.AnyValue_BytesValue:
		dst.SetEmptyBytes().FromRaw(v.BytesValue)
	case *commonpb.AnyValue_ArrayValue:
		list := dst.SetEmptySlice()
		for _, item := range v.ArrayValue.GetValues() {
			setAny(list.AppendEmpty(), item)
		}
	case *commonpb.AnyValue_KvlistValue:
		m := dst.SetEmptyMap()
		for _, kv := range v.KvlistValue.GetValues() {
			setAny(m.PutEmpty(kv.GetKey()), kv.GetValue())
		}
	}
}
