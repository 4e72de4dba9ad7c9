package record_test

import (
	"fmt"
	"slices"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

func TestSamplesHaveTheFingerprintsThatShardsTake(t *testing.T) {
	traces := ptrace.NewTraces()
	for i := range byte(4) {
		resource := traces.ResourceSpans().AppendEmpty()
		s := resource.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		s.SetTraceID(pcommon.TraceID{i})
		s.SetStartTimestamp(1e18)
		s.SetEndTimestamp(1e18 + 5)
		s.SetKind(ptrace.SpanKindServer)
		if i > 0 {
			resource.Resource().Attributes().PutStr("service.name", fmt.Sprint("shop", i))
			s.SetName("GET")
			s.Attributes().PutInt("http.response.status_code", 500)
		}
		if i > 1 {
			s.SetSpanID(pcommon.SpanID{i})
		}
	}
	request, _ := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	b, err := record.NewParser(nil).Traces(request)
	if err != nil {
		t.Fatal(err)
	}
	frame := record.NewEncoder().Append(nil, b, true)
	b.Detach(func(span.TraceID) bool { return false })
	if len(b.Samples()) != 4 {
		t.Fatalf("%d samples", len(b.Samples()))
	}
	for i, sample := range b.Samples() {
		var partition record.PartitionSet
		partition.Add(sample.Partition)
		slice, err := record.AppendSlice(nil, func(yield func([]byte, error) bool) { yield(frame, nil) }, partition, nil)
		if err != nil {
			t.Fatal(err)
		}
		found := false
		err = record.NewDecoder().Runs(slice, func(dict *record.Dict, runs []record.Run) {
			for _, run := range runs {
				var u record.Unpacker
				spans := span.NewBatch(1 << 20)
				u.Add(spans, dict, run.Data)
				u.Finish(spans)
				found = found || slices.Contains(sample.Fingerprints, spans.Spans[0].Fingerprint(run.Trace, spans.Content(0))) && sample.End == spans.Spans[0].End
			}
		}, nil)
		if err != nil || !found {
			t.Errorf("span %d is not found by %+v: %v", i, sample, err)
		}
	}
}
