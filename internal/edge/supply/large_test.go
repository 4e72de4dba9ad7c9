package supply

import (
	"bytes"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/intake"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/record"
)

func TestATraceThatIsNotCopiedIsMarkedAsCut(t *testing.T) {
	td := ptrace.NewTraces()
	resource := td.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutEmptyBytes("large").FromRaw(bytes.Repeat([]byte("r"), 2*traceBytes))
	spans := resource.ScopeSpans().AppendEmpty().Spans()
	for i := range byte(100) {
		spans.AppendEmpty().SetTraceID(pcommon.TraceID{1, i})
	}
	otlp, _ := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	b, err := record.NewParser(nil).Traces(otlp)
	if err != nil {
		t.Fatal(err)
	}
	n := New(Config{OneIn: 1}, vfs.OS(t.TempDir()), coord.NewMem(1).Join(t.Context(), coord.Member{Name: "a"}), peer.New(peer.NewMem().Host("a"), nil))
	n.OnStored(intake.Request{Body: otlp}, b)
	cut := 0
	for _, p := range n.open.pieces {
		if p.Marks&exact.Truncated != 0 {
			cut++
		}
	}
	if cut != 100 {
		t.Errorf("%d of %d pieces are marked", cut, len(n.open.pieces))
	}
}
