package record

import (
	"fmt"
	"slices"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
)

func TestIntakeNotesAKeyThatItOmits(t *testing.T) {
	pad := func(m pcommon.Map, n, length int) {
		for k := range n {
			m.PutInt(fmt.Sprintf("%0*d", length, k), 1)
		}
	}
	for _, c := range []struct {
		event, key             string
		own, resource, keyLong int
		noted                  bool
	}{
		{event: "exception", key: "order.state", noted: true},
		{event: "exception", key: "exception.message"},
		{event: "message", key: "message.id"},
		{event: "changed", key: "order.state"}, // its name says so
		{own: MaxSpanAttributes + 50, noted: true},
		{own: MaxSpanAttributes - 5},
		{resource: MaxSpanAttributes + 50, noted: true},
		{resource: 900, keyLong: 60, noted: true},
		{resource: 400, keyLong: 60},
	} {
		x, b := NewExpander(nil), new(builder)
		for range 3 { // the later rounds have codes
			td := b.traces("s", 1, func(_ int, s ptrace.Span) {
				if pad(s.Attributes(), c.own, 0); c.event != "" {
					event := s.Events().AppendEmpty()
					event.SetName(c.event)
					event.Attributes().PutStr(c.key, "v")
				}
			})
			pad(resourceOf(td), c.resource, c.keyLong)
			s := spansOf(t, x, marshal(td))[0]
			noted := slices.ContainsFunc(s.Attrs, func(a span.Attr) bool { return a.Key == span.KeyOmitted }) ||
				slices.ContainsFunc(s.Resource.Attrs, func(p *span.Pair) bool { return p.Key == span.KeyOmitted })
			if noted != c.noted {
				t.Errorf("%+v is not so", c)
			}
		}
	}
}
