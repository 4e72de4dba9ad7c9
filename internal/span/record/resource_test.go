package record

import (
	"fmt"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
)

// newPod returns what is kept of a resource that has so many values of 100 bytes, and then its pod's name.
func newPod(t *testing.T, x *Expander, b *builder, values int) (*span.Resource, *span.Pair) {
	td := b.traces("shop", 1, func(int, ptrace.Span) {})
	for i := range values {
		resourceOf(td).PutStr(fmt.Sprint("key", i), strings.Repeat("x", 100))
	}
	resourceOf(td).PutStr("k8s.pod.name", strings.Repeat("p", 120))
	r := spansOf(t, x, marshal(td))[0].Resource
	for _, p := range r.Attrs {
		if p.Key == "k8s.pod.name" {
			return r, p
		}
	}
	t.Fatal("the resource has no trace of its pod")
	return nil, nil
}

// W28.
func TestValuesLeaveRoomForANewPod(t *testing.T) {
	for name, fill := range map[string]func(*Expander, *builder){
		"its service's": func(x *Expander, b *builder) {
			send(t, x, b, "shop", 20_000, withValue(func(i int) string { return fmt.Sprintf("%0600d", i/5) }))
		},
		"other services'": func(x *Expander, _ *builder) { x.encoder.free = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			x, b := NewExpander(nil), new(builder)
			fill(x, b)
			if r, pod := newPod(t, x, b, 12); r.Short || pod.Opaque {
				t.Errorf("the resource is cut short, and its pod is %+v", pod)
			}
		})
	}
}

func TestAResourceThatIsCutShortKeepsItsKeys(t *testing.T) {
	if r, pod := newPod(t, NewExpander(nil), new(builder), 200); !r.Short || !pod.Opaque {
		t.Errorf("the resource is whole, and its pod is %+v", pod)
	}
}
