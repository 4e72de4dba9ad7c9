package tempo

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/viewer"
	"tracefold/internal/span"
	"tracefold/internal/span/search"
	"tracefold/internal/span/search/traceql"
)

func TestAFoundTraceSaysWhatItMayLack(t *testing.T) {
	q, err := traceql.Parse(`{ name = "pay" }`)
	if err != nil {
		t.Fatal(err)
	}
	const why = "r2 did not answer"
	s := &traceSearch{limit: 2, found: map[span.TraceID]*foundTrace{}, matcher: matcher{Query: q, spansPerSet: 1, programs: map[string]*search.Program{}}}
	for id, warnings := range map[byte][]string{1: nil, 2: {why}} {
		td := ptrace.NewTraces()
		pay := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		pay.SetName("pay")
		pay.SetTraceID([16]byte{id})
		pay.SetSpanID([8]byte{1})
		s.offer(t.Context(), &viewer.Trace{ID: span.TraceID{id}, Parts: []archive.Part{{Traces: td}}, Warnings: warnings})
	}
	if _, err := s.finish(); err != nil || len(s.found) != 2 || len(s.notes) != 1 {
		t.Fatal(s.found, s.notes, err)
	}
	for id, found := range s.found {
		if text, _ := json.Marshal(found); strings.Contains(string(text), why) != (id[0] == 2) {
			t.Errorf("trace %d is shown as %s", id[0], text)
		}
	}
}

// The trace has two spans of 10 ms, and lacks their parent.
func TestAPartialTraceMatchesOnlyIfItsOtherSpansCannotMatter(t *testing.T) {
	const why = "r2 did not answer"
	for text, sure := range map[string]bool{
		`{ name = "pay" }`:                         true,
		`{ name = "pay" } ~ { name = "pay" }`:      true,
		`{ traceDuration > 5ms }`:                  true,
		`{ traceDuration >= 10ms }`:                true,
		`{ traceDuration != 5ms }`:                 true,
		`{ !(traceDuration < 10ms) }`:              true,
		`{ traceDuration < 1s || name = "pay" }`:   true,
		`{ } | count() > 1`:                        true,
		`{ } | max(duration) >= 10ms`:              true,
		`{ } | min(span.n) < 5`:                    true,
		`{ } | sum(duration) > 15ms`:               true,
		`{ traceDuration < 1s }`:                   false,
		`{ 1s > traceDuration }`:                   false,
		`{ traceDuration <= 10ms }`:                false,
		`{ traceDuration = 10ms }`:                 false,
		`{ traceDuration != 1s }`:                  false,
		`{ !(traceDuration > 10ms) }`:              false,
		`{ traceDuration < 1s } && { name != "" }`: false,
		`{ !(rootName = "GET /") }`:                false,
		`{ !(rootServiceName = "shop") }`:          false,
		`{ } | count() < 3`:                        false,
		`{ } | count() = 2`:                        false,
		`{ } | count() != 3`:                       false,
		`{ } | avg(duration) > 5ms`:                false,
		`{ } | max(duration) < 1s`:                 false,
		`{ } | min(duration) > 5ms`:                false,
		`{ } | sum(span.n) > 1`:                    false,
	} {
		q, err := traceql.Parse(text)
		if err != nil {
			t.Fatal(text, err)
		}
		began := time.Unix(100, 0)
		for through, want := range map[time.Time]bool{began: true, began.Add(-time.Second): sure} {
			s := &traceSearch{limit: 1, began: began, found: map[span.TraceID]*foundTrace{}, matcher: matcher{Query: q, spansPerSet: 1, programs: map[string]*search.Program{}}}
			td := ptrace.NewTraces()
			for id := range byte(2) {
				pay := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
				pay.SetName("pay")
				pay.SetTraceID([16]byte{1})
				pay.SetSpanID([8]byte{id + 1})
				pay.SetParentSpanID([8]byte{9})
				pay.SetStartTimestamp(1e9)
				pay.SetEndTimestamp(1e9 + 1e7)
				pay.Attributes().PutInt("n", 1)
			}
			s.offer(t.Context(), &viewer.Trace{ID: span.TraceID{1}, Parts: []archive.Part{{Traces: td}}, Warnings: []string{why}, Through: through})
			if _, err := s.finish(); (len(s.found) == 1) != want || (err == nil) != want || err != nil && !strings.Contains(err.Error(), why) {
				t.Errorf("%s, fetched through %d: found %d, want a match: %v; %v", text, through.Unix(), len(s.found), want, err)
			}
		}
	}
}
