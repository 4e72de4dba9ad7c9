package otlpfile

import (
	"slices"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// message is what the converter needs of an OTLP message's descriptor.
type message struct {
	fields      []field
	outsideSpan bool // it is no span, and no part of one
	isValue     bool
	isAttribute bool
}

type field struct {
	name     string // in JSON
	tag      uint64
	kind     protoreflect.Kind
	repeated bool
	loose    bool // it is a scalar, and no id
	inValue  bool // it is an attribute's value
	idBytes  int  // the size of an id, which is in hex where other bytes are in base64
	enum     protoreflect.EnumDescriptor
	message  *message
}

func (m *message) field(name []byte) *field {
	for i := range m.fields {
		if f := &m.fields[i]; f.name == string(name) {
			return f
		}
	}
	return nil
}

// requestMessage describes a request. TracesData has the same fields.
var requestMessage = func() *message {
	all := map[protoreflect.Name]*message{}
	request := describe(new(tracepb.TracesData).ProtoReflect().Descriptor(), all)
	// Old senders have other names for scopes. Their spans would be ignored, and so lost.
	alias := func(in protoreflect.Name, name, old string, number protowire.Number) {
		f := *all[in].field([]byte(name))
		f.name, f.tag = old, protowire.EncodeTag(number, protowire.BytesType)
		all[in].fields = append(all[in].fields, f)
	}
	for _, old := range []string{"instrumentationLibrarySpans", "instrumentation_library_spans", "deprecatedScopeSpans", "deprecated_scope_spans"} {
		alias("ResourceSpans", "scopeSpans", old, 1000)
	}
	for _, old := range []string{"instrumentationLibrary", "instrumentation_library"} {
		alias("ScopeSpans", "scope", old, 1)
	}
	alias("TracesData", "resourceSpans", "batches", 1) // as Tempo and Grafana save a trace
	return request
}()

var (
	idBytes   = map[protoreflect.Name]int{"trace_id": 16, "span_id": 8, "parent_span_id": 8}
	wireTypes = map[protoreflect.Kind]protowire.Type{ // those that OTLP uses, but for varints
		protoreflect.MessageKind: protowire.BytesType, protoreflect.StringKind: protowire.BytesType, protoreflect.BytesKind: protowire.BytesType,
		protoreflect.Fixed64Kind: protowire.Fixed64Type, protoreflect.DoubleKind: protowire.Fixed64Type, protoreflect.Fixed32Kind: protowire.Fixed32Type,
	}
)

// describe lists each field under its JSON name, and after those under its name in
// the .proto file, which OTLP does not allow but the Collector takes.
func describe(d protoreflect.MessageDescriptor, all map[protoreflect.Name]*message) *message {
	if m := all[d.Name()]; m != nil {
		return m
	}
	m := &message{isAttribute: d.Name() == "KeyValue", isValue: d.Name() == "AnyValue"}
	m.outsideSpan = slices.Contains([]protoreflect.Name{"TracesData", "ResourceSpans", "Resource", "ScopeSpans", "InstrumentationScope"}, d.Name())
	all[d.Name()] = m
	var others []field
	for i := range d.Fields().Len() {
		fd := d.Fields().Get(i)
		f := field{
			name: fd.JSONName(), tag: protowire.EncodeTag(fd.Number(), wireTypes[fd.Kind()]),
			kind: fd.Kind(), repeated: fd.IsList(), idBytes: idBytes[fd.Name()], enum: fd.Enum(),
			loose: fd.Message() == nil && idBytes[fd.Name()] == 0, inValue: m.isValue,
		}
		if fd.Message() != nil {
			f.message = describe(fd.Message(), all)
		}
		m.fields = append(m.fields, f)
		f.name = string(fd.Name())
		others = append(others, f)
	}
	m.fields = append(m.fields, others...)
	return m
}
