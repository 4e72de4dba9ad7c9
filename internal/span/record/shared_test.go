package record

import (
	"errors"
	"runtime"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
)

// These tests are of text that a request has once and its spans share.

func TestALongServiceNameIsReadOnceForAllItsOperations(t *testing.T) {
	name := strings.Repeat("s", 1<<20)
	request := marshal(new(builder).traces(name, 500, func(i int, s ptrace.Span) { s.SetName(strings.Repeat("o", 1+i)) }))
	x := NewExpander(nil)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	spans := spansOf(t, x, request)
	runtime.ReadMemStats(&after)
	if copied := (after.TotalAlloc - before.TotalAlloc) >> 20; copied > 100 {
		t.Errorf("%d MiB were allocated", copied)
	}
	if len(spans) != 500 || spans[499].Op.Service != ServiceName(name) {
		t.Errorf("got %d spans", len(spans))
	}
}

func TestAScopeCountsOnceForEachOfItsSpans(t *testing.T) {
	for _, c := range []struct {
		spans, name, value int
		refused            bool
	}{{8192, 100, 8000, false}, {100, 1 << 20, 0, false}, {200, 1 << 20, 0, false}, {200, 10, 1 << 20, false}, {10_000, 16_000, 0, true}, {10_000, 10, 16_000, true}} {
		td := new(builder).traces("s", c.spans, func(int, ptrace.Span) {})
		scope := td.ResourceSpans().At(0).ScopeSpans().At(0).Scope()
		scope.SetName(strings.Repeat("n", c.name))
		scope.Attributes().PutStr("key", strings.Repeat("v", c.value))
		if _, err := NewParser(nil).Traces(marshal(td)); errors.Is(err, ErrLimit) != c.refused || !c.refused && err != nil {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestExtractStopsCopyingALargeResourceAndStillNamesEachTrace(t *testing.T) {
	td := new(builder).traces("s", 600, func(int, ptrace.Span) {})
	resourceOf(td).PutStr("large", strings.Repeat("r", 1<<20))
	var whole, cut int
	must(NewParser(nil).Traces(marshal(td))).Extract(func(span.TraceID) bool { return true }, func(_ span.TraceID, request []byte) {
		if request == nil {
			cut++
		} else {
			whole++
		}
	})
	if whole != 256 || whole+cut != 600 {
		t.Errorf("%d pieces were copied, and %d cut", whole, cut)
	}
}
