package attrs

import (
	"fmt"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// throughIntake returns one-span traces as a shard gets them, each with a value of "k".
func throughIntake(t *testing.T, x *record.Expander, from, to int, value func(i int) string) (traces []trace) {
	t.Helper()
	td := ptrace.NewTraces()
	spans := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for i := from; i < to; i++ {
		s := spans.AppendEmpty()
		s.SetTraceID([16]byte{1, byte(i), byte(i >> 8)})
		s.Attributes().PutStr("k", value(i))
	}
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	if err == nil {
		err = x.Spans(request, func(_ span.TraceID, s *span.Span) { traces = append(traces, trace{*s}) })
	}
	if err != nil {
		t.Fatal(err)
	}
	return traces
}

func TestAKeyWithFewValuesIsKeptOrFlagged(t *testing.T) {
	few := func(values, size int) func(int) string {
		return func(i int) string { return fmt.Sprint(i%values, strings.Repeat("x", size)) }
	}
	unique := func(i int) string { return fmt.Sprint("id", i) }
	for _, c := range []struct {
		name          string
		before, value func(int) string
		spans         int
		kept, flagged bool
	}{
		{"long stack traces", nil, few(10, 20_000), 100, true, false},
		{"values past the limit", nil, few(3, record.MaxValueBytes), 30, false, true},
		{"a closed key that now has few", unique, few(50, 0), 500, false, true},
		{"a closed key in a quiet window", unique, unique, 60, false, false},
	} {
		x := record.NewExpander(nil)
		if c.before != nil {
			throughIntake(t, x, 1000, 3000, c.before)
		}
		sent := throughIntake(t, x, 0, c.spans, c.value)
		f, left := fit(t, sent, fitOptions{shards: 2}), map[string]int{}
		for i, tr := range f.deal(sent, true) {
			left[c.value(i)]++
			left[valueOf(&tr[0], "k")]--
		}
		kept := true
		for _, n := range left {
			kept = kept && n == 0
		}
		if gaveUp := f.reports[record.UnknownService].GaveUp; kept != c.kept || len(gaveUp) > 0 != c.flagged {
			t.Errorf("%s: kept is %v, and it gave up %q", c.name, kept, gaveUp)
		}
	}
}
