// Package apitest holds the answers of the stable API against its OpenAPI description.
package apitest

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"path"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"tracefold/internal/center/api"
)

var load = sync.OnceValues(func() (*openapi3.T, error) {
	doc, err := openapi3.NewLoader().LoadFromData([]byte(api.Description))
	if err != nil {
		return nil, err
	}
	if err := doc.Validate(context.Background()); err != nil {
		return nil, err
	}
	for _, schema := range doc.Components.Schemas {
		forbidOtherFields(schema.Value)
	}
	return doc, nil
})

// forbidOtherFields makes a schema refuse a field that it does not describe. The published description allows such
// fields, since later releases may add some, but today's answers must have none.
func forbidOtherFields(s *openapi3.Schema) {
	if s.Properties == nil {
		return
	}
	for _, base := range s.AllOf {
		forbidOtherFields(base.Value)
		maps.Copy(s.Properties, base.Value.Properties)
		s.Required = slices.Concat(s.Required, base.Value.Required)
	}
	s.AllOf, s.AdditionalProperties.Has = nil, new(false)
}

// Routes returns the described routes, by their paths.
func Routes(t testing.TB) map[string]*openapi3.PathItem {
	t.Helper()
	doc, err := load()
	if err != nil {
		t.Fatalf("openapi.yaml: %v", err)
	}
	return doc.Paths.Map()
}

// Check fails the test unless the description allows this answer to a request for a URL's path.
func Check(t testing.TB, urlPath string, status int, header http.Header, body []byte) {
	t.Helper()
	routes := Routes(t)
	route, ok := routes[urlPath]
	if !ok {
		route, ok = routes[path.Dir(urlPath)+"/{id}"]
	}
	if !ok {
		t.Errorf("%s is not described", urlPath)
		return
	}
	response := route.Get.Responses.Status(status)
	if response == nil {
		response = route.Get.Responses.Default()
	}
	content := response.Value.Content.Get(header.Get("Content-Type"))
	if content == nil {
		t.Errorf("%s: status %d with %q is not described", urlPath, status, header.Get("Content-Type"))
		return
	}
	if content.Schema == nil { // it is not JSON
		return
	}
	var answer any
	err := json.Unmarshal(body, &answer)
	if err == nil {
		err = content.Schema.Value.VisitJSON(answer)
	}
	if err != nil {
		t.Errorf("%s: the answer is not as described: %.600v", urlPath, err)
	}
}

// CheckFields fails the test unless a schema describes just the fields that an answer's type has, at every depth.
// No sample answer has them all, since many are left out unless something went wrong. unsent names those that are never sent.
func CheckFields(t testing.TB, schema string, answer any, unsent ...string) {
	t.Helper()
	doc, err := load()
	if err != nil {
		t.Fatalf("openapi.yaml: %v", err)
	}
	seen := map[*openapi3.Schema]bool{}
	var check func(where string, s *openapi3.Schema, of reflect.Type)
	check = func(where string, s *openapi3.Schema, of reflect.Type) {
		switch {
		case of.Kind() == reflect.Pointer:
			check(where, s, of.Elem())
		case len(s.AllOf) == 1: // a reference with a description of its own
			check(where, s.AllOf[0].Value, of)
		case s.Items != nil && of.Kind() == reflect.Slice:
			check(where, s.Items.Value, of.Elem())
		case s.AdditionalProperties.Schema != nil && of.Kind() == reflect.Map:
			check(where, s.AdditionalProperties.Schema.Value, of.Elem())
		case s.Properties != nil && of.Kind() == reflect.Struct && !seen[s] && !reflect.PointerTo(of).Implements(reflect.TypeFor[json.Marshaler]()):
			seen[s] = true
			fields := jsonFields(of)
			for name, field := range fields {
				if s.Properties[name] != nil {
					check(where+"."+name, s.Properties[name].Value, field)
				} else if !slices.Contains(unsent, where+"."+name) {
					t.Errorf("openapi.yaml lacks %s.%s", where, name)
				}
			}
			for name := range s.Properties {
				if fields[name] == nil {
					t.Errorf("openapi.yaml has %s.%s, which no answer does", where, name)
				}
			}
		}
	}
	check(schema, doc.Components.Schemas[schema].Value, reflect.TypeOf(answer))
}

// jsonFields returns the types of a struct's fields, by their names in JSON.
func jsonFields(of reflect.Type) map[string]reflect.Type {
	fields := map[string]reflect.Type{}
	for _, field := range reflect.VisibleFields(of) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "-" && field.IsExported() && (name != "" || !field.Anonymous) {
			fields[cmp.Or(name, field.Name)] = field.Type
		}
	}
	return fields
}
