package test

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
	"tracefold/internal/span/exact/exacttest"
)

// spoilsIndexes is the release whose center stored a query index that it could not read, if one operation had over 16,384 routes (Y1090).
const spoilsIndexes = "0ab53f81"

// spoilWindow has that release store such a window, with a small service beside the one that spoils it. The small one's traces are only in the rings.
// The function that it returns is for after the upgrade. It requires the window's counts as they were, and all of its traces.
func (s *system) spoilWindow() (requireMended func()) {
	const routes, small = 20_000, 50
	began := time.Now()
	s.ingest(oneSpanForEachRoute(routes, began))
	s.ingestUniform()
	p := period{began.Unix(), time.Now().Unix() + 1}
	s.awaitApplied(p)
	counts := func() string { return s.rows("operations", p, "service", "operation", "count", "p50_ns", "p99_ns") }
	trees := func(service string) string {
		return fetch(s.t, s.center+"/ui/api/trees?service="+service+"&"+p.query())
	}
	before := counts()
	if answer := trees("gateway"); !strings.Contains(answer, "corrupt data") {
		s.t.Fatalf("the released center can read the window: %.300s", answer)
	}

	return func() {
		if after := counts(); after != before {
			s.t.Errorf("the spoiled window had\n%sand has\n%s", before, after)
		}
		for service, name := range map[string]string{"gateway": `"GET"`, "batch": `"tick"`} {
			found := fetch(s.t, fmt.Sprintf("%s/api/traces?service=%s&start=%d&end=%d", s.center, service, p.From*1e6, p.To*1e6))
			if tree := trees(service); !strings.Contains(tree, name) || !strings.Contains(found, `"operationName":`+name) {
				s.t.Errorf("%s has the call trees %.300s\nand the traces %.300s", service, tree, found)
			}
		}
		if exported := bytes.Count(s.export(p.From, p.To), []byte(`"spanId"`)); exported != routes+small {
			s.t.Errorf("the export of the spoiled window has %d of %d spans", exported, routes+small)
		}
		s.awaitRecall(inRing)
	}
}

// oneSpanForEachRoute returns a request of the service gateway. Its routes are of letters, so that none is taken for an id.
func oneSpanForEachRoute(routes int, end time.Time) []byte {
	spans := make([]exacttest.Span, routes)
	for i := range spans {
		spans[i] = exacttest.Span{Trace: span.TraceID{4, byte(i >> 8), byte(i)}, ID: 1, Name: "GET", End: end, Duration: time.Millisecond}
	}
	traces, _ := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(exacttest.Request("gateway", spans...)) // neither this nor MarshalTraces can fail
	for i, one := range traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans().All() {
		one.SetKind(ptrace.SpanKindServer)
		one.Attributes().PutStr("http.route", fmt.Sprintf("/%c%c%c%c", 'a'+i%26, 'a'+i/26%26, 'a'+i/(26*26)%26, 'a'+i/(26*26*26)))
	}
	request, _ := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	return request
}
