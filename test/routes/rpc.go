package routes

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"
)

const grpcType = "application/grpc+proto"

// serviceOf returns the RPC service that a pattern such as "POST /package.Service/" mounts, or nil.
func serviceOf(pattern string) protoreflect.ServiceDescriptor {
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.Trim(strings.TrimPrefix(pattern, "POST "), "/")))
	service, _ := found.(protoreflect.ServiceDescriptor)
	return service
}

// calls returns requests for every method of a pattern's RPC service, if it has one. Each is sent in Connect's JSON and in gRPC.
func (s Subject) calls(pattern string) (all []Request) {
	service := serviceOf(pattern)
	for i := 0; service != nil && i < service.Methods().Len(); i++ {
		method := service.Methods().Get(i)
		path := fmt.Sprintf("/%s/%s", service.FullName(), method.Name())
		for _, label := range []string{"service_name", "version", "span_name"} {
			message := dynamicpb.NewMessage(method.Input())
			s.fillMessage(message, label)
			text, _ := protojson.Marshal(message) // it has only valid text
			wire, _ := proto.Marshal(message)
			all = append(all,
				Request{path, http.MethodPost, path, "application/json", string(text)},
				Request{path, http.MethodPost, path, grpcType, string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(wire)))) + string(wire)})
		}
	}
	return all
}

// fillMessage sets the fields that it knows by their names, so that a request is about the subject and asks for a label.
func (s Subject) fillMessage(m protoreflect.Message, label string) {
	selector := fmt.Sprintf("{service_name=%q}", s.Service)
	values := map[string]any{
		"profileTypeID": "process_cpu:cpu:nanoseconds:cpu:nanoseconds", "labelSelector": selector, "matchers": selector,
		"start": s.From * 1e3, "end": s.To * 1e3, "step": 1.0, "name": label, "labelNames": label, "groupBy": label,
	}
	for i := range m.Descriptor().Fields().Len() {
		field := m.Descriptor().Fields().Get(i)
		switch value, known := values[field.JSONName()]; {
		case known && field.IsList():
			m.Mutable(field).List().Append(protoreflect.ValueOf(value))
		case known:
			m.Set(field, protoreflect.ValueOf(value))
		case field.Name() == "left" || field.Name() == "right":
			s.fillMessage(m.Mutable(field).Message(), label)
		}
	}
}
