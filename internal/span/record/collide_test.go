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
	acme, other := b.attrs[2], b.attrs[3]
	b.texts[other].hash = b.texts[acme].hash
	e := NewEncoder()
	if err := e.Encode(b); err != nil || e.words[acme]&isUncoded != 0 || e.words[other] == e.words[acme] {
		t.Errorf("the words are %x; error: %v", e.words, err)
	}
}
