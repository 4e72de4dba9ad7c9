package record

import (
	"fmt"
	"runtime"
	"testing"

	"tracefold/internal/span"
)

func onASmallNode(t *testing.T) {
	FitMemory(leastMemory)
	pairs := definedPairs
	definedPairs = &interner[span.Pair]{read: pairs.read, limit: pairs.limit}
	t.Cleanup(func() { FitMemory(fullMemory); definedPairs = pairs })
}

// sendStatements has some services each use 400 long values of their own twice, which is 1.2 MB a service.
func sendStatements(t *testing.T, x *Expander, b *builder, prefix string, services int) {
	for i := range services {
		service := fmt.Sprint(prefix, i)
		send(t, x, b, service, 800, withValue(func(i int) string { return fmt.Sprintf("%s %03000d", service, i%400) }))
	}
}

func TestLongValuesLeaveASmallDictionaryRoomForShortOnes(t *testing.T) {
	onASmallNode(t)
	x, b := NewExpander(nil), new(builder)
	sendStatements(t, x, b, "long", 12)
	requireCodesForTenants(t, x, b)
}

func requireCodesForTenants(t *testing.T, x *Expander, b *builder) {
	t.Helper()
	before := len(x.encoder.entries.starts[kindPair])
	got := values(send(t, x, b, "tenants", 3000, withValue(func(i int) string { return fmt.Sprint("tenant", i%300) })))
	if coded := len(x.encoder.entries.starts[kindPair]) - before; got[""] > 0 || coded != 300 {
		t.Errorf("the other service has %d opaque values and %d codes", got[""], coded)
	}
}

func TestManyWritersTogetherStayWithinTheirReadersMemory(t *testing.T) {
	onASmallNode(t)
	var writers []*Expander
	used := 0
	for i := range 8 {
		x := NewExpander(nil)
		sendStatements(t, x, new(builder), fmt.Sprint("writer", i, "-"), 5)
		writers, used = append(writers, x), used+x.encoder.room-x.encoder.free
	}
	if runtime.KeepAlive(writers); used > 2*fitted(dictionaryBytes)+serviceQuota {
		t.Errorf("their dictionaries have %d MiB", used>>20)
	}
	requireCodesForTenants(t, NewExpander(nil), new(builder))
}
