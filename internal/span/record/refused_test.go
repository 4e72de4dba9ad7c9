package record

import (
	"strings"
	"testing"

	"tracefold/internal/span"
)

// A request adds to the dictionary while it is checked, and a Collector's has the resources of many senders.
func TestARefusedRequestDoesNotSpoilLaterOnes(t *testing.T) {
	deep := []byte{stringTag, 9}
	for range 8 {
		deep = field(5, field(1, deep))
	}
	resource := field(1, stringAttr(1, "service.name", "good"), stringAttr(1, "process.command_line", strings.Repeat("java ", 40)))
	good := field(1, resource, field(2, field(2, textField(5, "op"))))
	for name, value := range map[string][]byte{"cut short": {stringTag, 9}, "cut short within lists": deep} {
		t.Run(name, func(t *testing.T) {
			x, bad := NewExpander(nil), spanRequest(field(9, textField(1, "key"), field(2, value)))
			if x.Spans(append(bad, good...), func(span.TraceID, *span.Span) {}) == nil {
				t.Fatal("the request was taken")
			}
			compare(t, expand(t, x, good), oracle(must(unmarshal(good))))
		})
	}
}
