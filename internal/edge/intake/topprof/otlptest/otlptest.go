// Package otlptest builds OTLP profiles for tests, with the Collector's own library.
package otlptest

import (
	"slices"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pprofile"
)

// Request has one profile of ten seconds, which counts samples of 10 ms of CPU.
type Request struct {
	pprofile.Profiles
	Resource  pcommon.Map
	Profile   pprofile.Profile
	locations map[string]int32
}

// New returns a request without samples. start is in Unix nanoseconds.
func New(service string, start int64) *Request {
	r := &Request{Profiles: pprofile.NewProfiles(), locations: map[string]int32{}}
	d := r.Dictionary()
	d.StringTable().Append("")
	d.MappingTable().AppendEmpty()
	d.LocationTable().AppendEmpty()
	d.FunctionTable().AppendEmpty()
	d.AttributeTable().AppendEmpty()
	d.StackTable().AppendEmpty()
	resource := r.ResourceProfiles().AppendEmpty()
	r.Resource, r.Profile = resource.Resource().Attributes(), resource.ScopeProfiles().AppendEmpty().Profiles().AppendEmpty()
	r.Resource.PutStr("service.name", service)
	r.SetType(r.Profile.SampleType(), "samples", "count")
	r.SetType(r.Profile.PeriodType(), "cpu", "nanoseconds")
	r.Profile.SetPeriod(10e6)
	r.Profile.SetTime(pcommon.Timestamp(start))
	r.Profile.SetDurationNano(10e9)
	return r
}

func (r *Request) text(s string) int32 {
	r.Dictionary().StringTable().Append(s)
	return int32(r.Dictionary().StringTable().Len() - 1)
}

// SetType sets the type of the samples or of the period.
func (r *Request) SetType(t pprofile.ValueType, name, unit string) {
	t.SetTypeStrindex(r.text(name))
	t.SetUnitStrindex(r.text(unit))
}

// Label gives a sample an attribute.
func (r *Request) Label(s pprofile.Sample, key, value string) {
	s.AttributeIndices().Append(int32(r.Dictionary().AttributeTable().Len()))
	a := r.Dictionary().AttributeTable().AppendEmpty()
	a.SetKeyStrindex(r.text(key))
	a.Value().SetStr(value)
}

// Add adds a sample without values. Its frames start at the root, and its operation may be empty.
func (r *Request) Add(operation string, frames ...string) pprofile.Sample {
	d, s := r.Dictionary(), r.Profile.Samples().AppendEmpty()
	s.SetStackIndex(int32(d.StackTable().Len()))
	stack := d.StackTable().AppendEmpty()
	for _, name := range slices.Backward(frames) {
		if r.locations[name] == 0 {
			r.locations[name] = int32(d.LocationTable().Len())
			d.LocationTable().AppendEmpty().Lines().AppendEmpty().SetFunctionIndex(r.locations[name])
			d.FunctionTable().AppendEmpty().SetNameStrindex(r.text(name))
		}
		stack.LocationIndices().Append(r.locations[name])
	}
	if operation != "" {
		r.Label(s, "span_name", operation)
	}
	return s
}
