package record

import (
	"fmt"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"
)

// D1573: every shard of a large region was sent, and kept, each operation and shape that any writer had seen twice.
func TestManyReadersGetNoDefinitionsOfWhatIsRare(t *testing.T) {
	const rare, seconds = 20, 5 * sightingPeriod
	for readers, want := range map[int32]int{fewReaders: 1 + rare, 64: 1} {
		x, b := NewExpander(nil), new(builder)
		e := x.encoder
		e.Readers.Store(readers)
		// Each rare operation comes six times in a period, and so thirty times in all.
		for second := range seconds {
			traces := b.traces("s", 2, func(i int, s ptrace.Span) {
				s.SetName([]string{"usual", fmt.Sprint("rare ", second%rare)}[i%2])
				s.Attributes().PutInt("n", 7)
			})
			x.now = 1e10 + int64(second) // later than any span
			compare(t, expand(t, x, marshal(traces)), oracle(traces))
		}
		if ops, shapes := len(e.entries.starts[kindOp]), len(e.entries.starts[kindShape]); ops != want || shapes != want {
			t.Errorf("%d readers are sent %d operations and %d shapes, want %d of each", readers, ops, shapes, want)
		}
	}
}
