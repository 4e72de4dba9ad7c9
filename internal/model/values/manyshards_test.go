package values_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// gaveUp returns what some services give up in an Owner with so many bytes for words. Each has so many spans on each of some shards.
func gaveUp(t *testing.T, wordBytes int64, shards, services, spans int, attrs func(serial int) []*span.Pair) (all []string) {
	o, rng, serial := values.NewOwner(wordBytes), rand.New(rand.NewPCG(1, 2)), 0
	for range shards {
		l, b := values.NewLog(1, 1<<30), span.NewBatch(1<<30)
		var nodes []values.Node
		for i := range services * spans {
			serial++
			b.AddTrace(span.TraceID{}, trace{made(rng, fmt.Sprint(i%services), "op", 1, attrs(serial)...)})
			nodes = append(nodes, values.Node{Service: uint64(i % services)})
		}
		l.Begin(b, nodes)
		l.Add(b, 1, b.Spans, nodes)
		l.Flush()
		check(t, o.Add([][]byte{slices.Concat(l.Take(0)...)}))
	}
	op := span.NewOp("s", "op", span.KindServer)
	for service := range uint64(services) {
		all = append(all, o.Count(service, 0, values.Services{}, func(uint64) values.Place { return values.Place{Op: op} }).GaveUp...)
	}
	return all
}

// D1574. The ids take one and a half times what a small region's slot has for words.
func TestTheIdsThatManyWritersSpellOutCostNoServiceItsAttributes(t *testing.T) {
	const wordBytes, ids = 8 << 20, 10 * 8320
	id := func(serial int) []*span.Pair { return []*span.Pair{str("id", serial)} }
	if lost := gaveUp(t, wordBytes, 64, 10, ids/10/64, id); len(lost) > 0 {
		t.Errorf("on 64 shards they give up %q", lost)
	}
	if len(gaveUp(t, wordBytes, 3, 10, ids/10/3, id)) == 0 || len(gaveUp(t, wordBytes, 64, 10, 2*ids/10/64, id)) == 0 {
		t.Error("the words have no bound")
	}
}

// D1574. A span takes 52 bytes for its cells, and 40 more while its service is counted.
func TestOnlyOneServiceAtATimeIsChargedForBeingCounted(t *testing.T) {
	const wordBytes, room = 1 << 18, 4 << 18
	ten := func(int) (pairs []*span.Pair) {
		for key := range 10 {
			pairs = append(pairs, str(fmt.Sprint(key), "value"))
		}
		return pairs
	}
	if lost := gaveUp(t, wordBytes, 1, 10, room/70/10, ten); len(lost) > 0 {
		t.Errorf("ten services give up %q", lost)
	}
	if len(gaveUp(t, wordBytes, 1, 1, room/70, ten)) == 0 || len(gaveUp(t, wordBytes, 1, 10, room/50/10, ten)) == 0 {
		t.Error("the spans have no bound")
	}
}
