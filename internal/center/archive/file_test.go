package archive

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/span/record"
)

func someFile() ([]byte, layout) {
	var pieces []exact.Piece
	for i := range 40 {
		s := exacttest.Span{Trace: span.TraceID{byte(i % 20), 1}, ID: uint64(i + 1), End: time.Unix(int64(100+i), 0), Payload: make([]byte, 20<<10)}
		pieces = append(pieces, exact.Piece{Trace: s.Trace, Kinds: exact.Sample, OTLP: exacttest.Request("s", s)})
	}
	return encodeFile([]regionPieces{{"r1", pieces}})
}

func TestEachTraceIsInOneBlock(t *testing.T) {
	data, l := someFile()
	ix, err := decodeIndex(data[l.Index:l.Directory])
	d, err2 := decodeDirectory(data[l.Directory:])
	if err != nil || err2 != nil || len(ix.rows) != 20 || l.FirstEnd != 100e9 || l.LastEnd != 139e9 || ix.rows[19].offset == 0 {
		t.Fatalf("%v, %v, %+v", err, err2, l)
	}
	for _, r := range ix.rows {
		pieces, err := exact.Unpack(data[r.offset:r.offset+r.bytes], new(any))
		b := newBuilder(r.trace, nil)
		if b.add(r.region, pieces, interval{}); err != nil || b.trace().Spans != 2 || len(r.spans) != 2 || !d.mayHave(r.trace) {
			t.Errorf("trace %s: %v", r.trace, err)
		}
	}
}

func TestBadParametersAreRefused(t *testing.T) {
	mux := http.NewServeMux()
	new(Archive).Mount(mux, nil, nil)
	for _, rest := range []string{"?kind=fast", "?limit=x", "?limit=1001", "?from=2&to=1", "/xyz", "/1?recall=maybe", "/1?format=xml"} {
		w := httptest.NewRecorder()
		if mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, Path+rest, nil)); w.Code != http.StatusBadRequest {
			t.Errorf("%s: %d %s", rest, w.Code, w.Body)
		}
	}
}

func FuzzIndexAndDirectory(f *testing.F) {
	data, l := someFile()
	index, _ := indexFormat.Unwrap(data[l.Index:l.Directory])
	directory, _ := directoryFormat.Unwrap(data[l.Directory:])
	f.Add(index)
	f.Add(directory)
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = decodeDirectory(directoryFormat.Wrap(nil, body))
		if ix, err := decodeIndex(indexFormat.Wrap(nil, body)); err == nil {
			new(Query).matches(ix)
			if again, err := decodeIndex(indexFormat.Wrap(nil, ix.encode())); err != nil || len(again.rows) != len(ix.rows) {
				t.Errorf("it does not survive being written again: %v", err)
			}
		}
	})
}

// Dashboards link to a search by the names that they show, which are the models'.
func TestLongNamesAreFoundAsTheyAreCounted(t *testing.T) {
	td := ptrace.NewTraces()
	rs := td.ResourceSpans().AppendEmpty()
	rs.Resource().Attributes().PutStr("service.name", strings.Repeat("service", 100))
	rs.ScopeSpans().AppendEmpty().Spans().AppendEmpty().SetName(strings.Repeat("SELECT ", 200))
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	if err != nil {
		t.Fatal(err)
	}
	var q Query
	err = record.NewExpander(nil).Spans(request, func(_ span.TraceID, s *span.Span) { q.Service, q.Operation = s.Op.Service, s.Op.Name })
	if err != nil || q.Operation == "" {
		t.Fatalf("counted as %q: %v", q.Operation, err)
	}
	data, l := encodeFile([]regionPieces{{"r1", []exact.Piece{{Kinds: exact.Sample, OTLP: request}}}})
	ix, err := decodeIndex(data[l.Index:l.Directory])
	if err != nil || len(q.matches(ix)) != 1 {
		t.Errorf("the trace was not found: %v", err)
	}
}
