package record

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

// Or else fit would make another model of the same files on each run, with other trace ids.
func TestTwoExpandersKeepTheSameValues(t *testing.T) {
	kept := func() map[string]int {
		r := rand.New(rand.NewPCG(1, 2))
		var user string
		return values(send(t, NewExpander(nil), new(builder), "s", 20_000, func(i int, s ptrace.Span) {
			if i%5 == 0 {
				user = fmt.Sprint("user", r.IntN(2000))
			}
			s.SetTraceID(pcommon.TraceID{1, byte(i / 5)})
			s.Attributes().PutStr("k", user)
			for key := range 10 {
				s.Attributes().PutInt(fmt.Sprint("other", key), r.Int64N(100))
			}
		}))
	}
	if first, second := kept(), kept(); !maps.Equal(first, second) {
		t.Errorf("one made %d values opaque, and the other %d", first[""], second[""])
	}
}
