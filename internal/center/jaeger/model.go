package jaeger

import (
	"cmp"
	"math"
	"strconv"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/viewer"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/span/pspan"
)

// located is a span with what OTLP keeps around it.
type located viewer.Located

func (t *trace) spans(yield func(located) bool) {
	t.Spans(func(at viewer.Located) bool { return yield(located(at)) })
}

func (t *trace) top() located { return located(t.Top()) }

// service is the name that the span is counted under.
func (at located) service() string { return archive.ServiceOf(at.Resource) }

func (at located) failed() bool { return pspan.Failed(at.Span) }

func duration(s ptrace.Span) time.Duration {
	return max(s.EndTimestamp().AsTime().Sub(s.StartTimestamp().AsTime()), 0)
}

// The legacy API's JSON. Times are in microseconds.
type (
	legacyTrace struct {
		TraceID   string             `json:"traceID"`
		Spans     []legacySpan       `json:"spans"`
		Processes map[string]process `json:"processes"`
		Warnings  []string           `json:"warnings"`
	}
	legacySpan struct {
		TraceID    string      `json:"traceID"`
		SpanID     string      `json:"spanID"`
		Operation  string      `json:"operationName"`
		References []reference `json:"references"`
		Start      uint64      `json:"startTime"`
		Duration   int64       `json:"duration"`
		Tags       []tag       `json:"tags"`
		Logs       []log       `json:"logs"`
		ProcessID  string      `json:"processID"`
		Warnings   []string    `json:"warnings"`
	}
	reference struct {
		Type    string `json:"refType"`
		TraceID string `json:"traceID"`
		SpanID  string `json:"spanID"`
	}
	process struct {
		Service string `json:"serviceName"`
		Tags    []tag  `json:"tags"`
	}
	log struct {
		Time   uint64 `json:"timestamp"`
		Fields []tag  `json:"fields"`
	}
	tag struct {
		Key   string        `json:"key"`
		Type  string        `json:"type"`
		Value any           `json:"value"`
		sent  pcommon.Value // what a search compares
	}
)

func textTag(key, value string) tag { return tag{key, "string", value, pcommon.NewValueStr(value)} }

func appendTags(tags []tag, m pcommon.Map, except string) []tag {
	const exactInJavaScript = 1<<53 - 1
	for key, v := range m.All() {
		if key == except && except != "" {
			continue
		}
		t := tag{key, "string", v.AsString(), v}
		switch v.Type() {
		case pcommon.ValueTypeBool:
			t.Type, t.Value = "bool", v.Bool()
		case pcommon.ValueTypeInt:
			t.Type = "int64"
			if v.Int() >= -exactInJavaScript && v.Int() <= exactInJavaScript {
				t.Value = v.Int()
			}
		case pcommon.ValueTypeDouble:
			if !math.IsNaN(v.Double()) && !math.IsInf(v.Double(), 0) { // which JSON has no numbers for
				t.Type, t.Value = "float64", v.Double()
			}
		case pcommon.ValueTypeBytes:
			t.Type = "binary"
		}
		tags = append(tags, t)
	}
	return tags
}

// tags follows OpenTelemetry's mapping to formats that have no kind, status or scope.
func (at located) tags() []tag {
	s := at.Span
	tags := appendTags(appendTags([]tag{}, s.Attributes(), ""), at.Scope.Attributes(), "")
	status := map[ptrace.StatusCode]string{ptrace.StatusCodeOk: "OK", ptrace.StatusCodeError: "ERROR"}[s.Status().Code()]
	for _, field := range [][2]string{
		{keyKind, kindName(s.Kind())}, {keyStatus, status}, {span.KeyStatusMessage, s.Status().Message()},
		{span.KeyScopeName, at.Scope.Name()}, {keyScopeVersion, at.Scope.Version()}, {keyTraceState, s.TraceState().AsRaw()},
	} {
		if field[1] != "" {
			tags = append(tags, textTag(field[0], field[1]))
		}
	}
	if at.failed() {
		tags = append(tags, tag{keyError, "bool", true, pcommon.NewValueBool(true)})
	}
	return tags
}

func (at located) process() process {
	p := process{at.service(), appendTags([]tag{}, at.Resource.Attributes(), keyService)}
	if at.Region != "" {
		p.Tags = append(p.Tags, textTag(regen.KeyRegion, at.Region))
	}
	return p
}

func logs(s ptrace.Span) []log {
	list := []log{}
	for _, e := range s.Events().All() {
		list = append(list, log{uint64(e.Timestamp()) / 1000, appendTags([]tag{textTag("event", e.Name())}, e.Attributes(), "")})
	}
	return list
}

// hexID is String, which is empty for a zero id.
func hexID(id pcommon.SpanID) string { return cmp.Or(id.String(), "0000000000000000") }

func (t *trace) legacy() legacyTrace {
	t.SeparateIDs()
	return t.rawLegacy()
}

// rawLegacy leaves the spans' ids as they were sent.
func (t *trace) rawLegacy() legacyTrace {
	out := legacyTrace{TraceID: t.ID.String(), Processes: map[string]process{}, Warnings: t.Warnings}
	processes, top := map[pcommon.Resource]string{}, t.top()
	for at := range t.spans {
		if processes[at.Resource] == "" {
			processes[at.Resource] = "p" + strconv.Itoa(len(processes)+1)
			out.Processes[processes[at.Resource]] = at.process()
		}
		s := legacySpan{
			TraceID: out.TraceID, SpanID: hexID(at.Span.SpanID()), Operation: at.Span.Name(), References: []reference{},
			Start: uint64(at.Span.StartTimestamp()) / 1000, Duration: duration(at.Span).Microseconds(),
			Tags: at.tags(), Logs: logs(at.Span), ProcessID: processes[at.Resource],
		}
		if parent := at.Span.ParentSpanID(); !parent.IsEmpty() {
			s.References = append(s.References, reference{"CHILD_OF", out.TraceID, hexID(parent)})
		}
		for _, l := range at.Span.Links().All() {
			s.References = append(s.References, reference{"FOLLOWS_FROM", l.TraceID().String(), hexID(l.SpanID())})
		}
		if at.Span == top.Span { // Jaeger's UI and Grafana show only a span's warnings
			if s.Warnings = t.Warnings; !t.Through.IsZero() {
				s.Tags = append(s.Tags, textTag("tracefold.complete_through", t.Through.Format(time.RFC3339)))
			}
		}
		out.Spans = append(out.Spans, s)
	}
	return out
}
