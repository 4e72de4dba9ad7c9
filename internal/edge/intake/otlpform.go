package intake

import (
	"fmt"
	"slices"
	"strings"

	"github.com/go-faster/jx"
)

// OTLP has a receiver ignore the members that it does not know. But the signal of profiles has renamed its members from
// release to release, and a sender can also wrap its request, or send spans. Any of those would pass for a request without
// samples. So an object that lacks the member with its data may have no unknown list or object, which the data could be in.

// objectForm is what is known of one kind of JSON object. Its names are in camel case.
type objectForm struct {
	data    string
	members map[string]*objectForm // those that are lists or objects, with the form of any that leads to more data
}

var profilesRequest = &objectForm{"resourceProfiles", map[string]*objectForm{
	"resourceProfiles": {"scopeProfiles", map[string]*objectForm{
		"resource": nil,
		"scopeProfiles": {"profiles", map[string]*objectForm{
			"scope":    nil,
			"profiles": {"samples", map[string]*objectForm{"samples": nil, "sampleType": nil, "periodType": nil, "attributeIndices": nil}},
		}},
	}},
	"dictionary": {"locationTable", map[string]*objectForm{
		"locationTable": {"lines", map[string]*objectForm{"lines": nil, "attributeIndices": nil}},
		"stackTable":    {"locationIndices", map[string]*objectForm{"locationIndices": nil}},
		"mappingTable":  nil, "functionTable": nil, "linkTable": nil, "stringTable": nil, "attributeTable": nil,
	}},
}}

// check reads an object of this form, or a list of them. The Collector's decoder must have taken it, which bounds the depth of lists.
func (f *objectForm) check(d *jx.Decoder) error {
	switch next := d.Next(); {
	case f != nil && next == jx.Array:
		return d.Arr(f.check)
	case f == nil || next != jx.Object:
		return d.Skip()
	}
	hasData, unknown := false, ""
	err := d.ObjBytes(func(d *jx.Decoder, key []byte) error {
		name, next := camelCase(string(key)), d.Next()
		member, known := f.members[name]
		if known || next != jx.Array && next != jx.Object {
			hasData = hasData || name == f.data && next == jx.Array
			return member.check(d)
		}
		if value, err := d.Raw(); err != nil || isEmptyJSON(value) {
			return err
		}
		unknown = name
		return nil
	})
	if err == nil && !hasData && unknown != "" {
		return fmt.Errorf("it has %.40q and no %q", unknown, f.data)
	}
	return err
}

func isEmptyJSON(value []byte) bool {
	return !slices.ContainsFunc(value, func(c byte) bool { return !strings.ContainsRune("[]{} \t\r\n", rune(c)) })
}

// camelCase returns the usual form of a name of two words, which protobuf's JSON also allows with underscores.
func camelCase(name string) string {
	first, rest, found := strings.Cut(name, "_")
	if !found || rest == "" {
		return name
	}
	return first + strings.ToUpper(rest[:1]) + rest[1:]
}
