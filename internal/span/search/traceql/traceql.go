// Package traceql parses TraceQL, the query language of Grafana's Tempo data source, into the queries of package search.
// docs/reference/traceql.md lists what it takes. It was written from the language's public description.
//
// Some of TraceQL's fields are not in a span: its region, whether it is regenerated, and those of its whole trace.
// A parsed query has them as further kinds of search.Field, and Bind replaces them before the query is compiled.
package traceql

import (
	"strings"

	"tracefold/internal/span"
	"tracefold/internal/span/search"
)

// Query is a parsed query.
type Query struct {
	Spans *search.Query
	// Shown is the fields that its conditions and its select name, each once. A search's answer has their values.
	Shown []Field
	// Aggregates are further tests, of all the spans that a trace has in Spans.
	Aggregates []Aggregate
	Metric     *Metric // nil for a search
}

// Aggregate is a stage such as "| avg(duration) > 1s".
type Aggregate struct {
	Function string // count, avg, min, max or sum
	Of       Field  // zero for count
	// Passes tests the result, which is written in decimal. Durations are in nanoseconds.
	Passes func(number string) bool
	// Monotonic is whether spans that pass still do with any others added, as for "count() > 2".
	Monotonic bool
}

// Metric is a last stage such as "| rate() by (name)". A function that takes a field takes the duration.
type Metric struct {
	Function  Function
	Quantiles []float64 // rising
	By        []Field
	Compare   *Comparison // for the function Compare

	// These are hints, which matter only to a count of real spans. Sample is the largest share to read, and Bounds asks for each estimate's.
	Sample float64
	Bounds bool
}

// Comparison is the arguments of compare.
type Comparison struct {
	Selection search.Sought
	Top       int // how many values of each attribute are shown
}

// Function is what a Metric computes for each step.
type Function string

// The functions.
const (
	Rate      Function = "rate"
	Count     Function = "count_over_time"
	Quantile  Function = "quantile_over_time"
	Histogram Function = "histogram_over_time"
	Min       Function = "min_over_time"
	Max       Function = "max_over_time"
	Avg       Function = "avg_over_time"
	Sum       Function = "sum_over_time"
	Compare   Function = "compare"
)

// Field is an attribute, or what TraceQL calls an intrinsic: a part of a span that is no attribute.
type Field struct {
	Field search.Field
	Key   string // of an attribute
	Label string // as answers name it, with its scope and without quotes
}

// The fields that package search lacks.
const (
	Unscoped      search.Field = "unscoped" // an attribute of the span or of its resource
	Region        search.Field = "region"   // the one that received the span
	Synthetic     search.Field = "synthetic"
	TraceID       search.Field = "trace:id"
	TraceDuration search.Field = "traceDuration" // its Value is a number of nanoseconds
	RootName      search.Field = "rootName"
	RootService   search.Field = "rootServiceName"
)

// The keys of a resource that have a meaning of their own.
const (
	KeyService   = "service.name"
	KeyRegion    = "tracefold.region"
	KeySynthetic = "tracefold.synthetic"
	// KeyCloudRegion stands for the attribute, and also for the region that received the span, as it does in regenerated spans.
	KeyCloudRegion = "cloud.region"
)

// The numbers of a search.Nesting, which select can show. A condition can only ask for the sign of NestedParent, which tells roots from other spans.
const (
	NestedLeft   search.Field = "nestedSetLeft"
	NestedRight  search.Field = "nestedSetRight"
	NestedParent search.Field = "nestedSetParent"
)

var scopes = map[string]search.Field{
	"": Unscoped, "span": search.OfSpan, "resource": search.OfProcess, "instrumentation": search.OfLibrary, "event": search.OfEvent, "link": search.OfLink,
}

// Intrinsics has each intrinsic by each of its names.
var Intrinsics = func() map[string]Field {
	all := map[string]Field{}
	for names, f := range map[string]Field{
		"name span:name":                    {Field: search.Name},
		"kind span:kind":                    {Field: search.Kind},
		"status span:status":                {Field: search.Status},
		"duration span:duration":            {Field: search.Duration},
		"statusMessage span:statusMessage":  {Field: search.OfSpan, Key: span.KeyStatusMessage},
		"span:id":                           {Field: search.SpanID},
		"span:parentID":                     {Field: search.ParentID},
		"event:name":                        {Field: search.OfEvent, Key: span.KeyEventName},
		"instrumentation:name":              {Field: search.OfLibrary, Key: span.KeyScopeName},
		"trace:id":                          {Field: TraceID},
		"traceDuration trace:duration":      {Field: TraceDuration},
		"rootName trace:rootName":           {Field: RootName},
		"rootServiceName trace:rootService": {Field: RootService},
	} {
		for _, name := range strings.Fields(names) {
			f.Label = strings.Fields(names)[0]
			all[name] = f
		}
	}
	return all
}()

// Attribute returns the field of an attribute, and whether there is such a scope. The scope of an unscoped attribute is empty.
func Attribute(scope, key string) (Field, bool) {
	f := Field{scopes[scope], key, scope + "." + key}
	if own, ok := map[string]search.Field{KeyService: search.Service, KeyRegion: Region, KeySynthetic: Synthetic}[key]; ok && f.OfResource() {
		f.Field, f.Key = own, ""
	}
	return f, f.Field != ""
}

// OfResource reports whether the field is an attribute that may be a resource's.
func (f Field) OfResource() bool { return f.Field == search.OfProcess || f.Field == Unscoped }

// FieldOf returns the field that a comparison tests.
func FieldOf(c search.Condition) Field {
	for scope, field := range scopes {
		if field == c.Field {
			return Field{c.Field, c.Key, scope + "." + c.Key}
		}
	}
	return Field{Field: c.Field, Label: string(c.Field)}
}
