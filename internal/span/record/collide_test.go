package record

import (
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"
)

func TestAWriterTellsApartValuesWithOneHash(t *testing.T) {
	td := ptrace.NewTraces()
	spans := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for i, tenant := range []string{"acme", "acme", "acme", "other"} {
		s := spans.AppendEmpty()
		s.SetTraceID([16]byte{1 + 40*byte(i)})
		s.Attributes().PutStr("tenant", tenant)
	}
	request, _ := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	b, err := NewParser(nil).Traces(request)
	if err != nil {
		t.Fatal(err)
	}
	b.attrs[3].hash = b.attrs[0].hash
	e := NewEncoder()
	if err := e.Encode(b); err != nil || e.words[2]&isUncoded != 0 || e.words[3] == e.words[2] {
		t.Errorf("the words are %x; error: %v", e.words[:4], err)
	}
}
