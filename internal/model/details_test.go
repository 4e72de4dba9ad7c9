package model

import (
	"math/rand/v2"
	"testing"

	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// Spans of one form differ in which of their values intake has left out, and so in their signs.
func TestARememberedSignIsThatOfTheSpanAtHand(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	query := span.NewRow(span.NewOp("shop", "SELECT", span.KindClient), []*span.Pair{span.NewPair(span.DimDatabase, span.TypeString, "orders")})
	rows := []*span.Row{query}
	for _, kind := range []span.Kind{span.KindClient, span.KindConsumer, span.KindServer} {
		rows = append(rows, span.NewRow(span.NewOp("shop", "GET", kind), nil))
	}
	keys := []string{"tenant", "url.full", "url.path", "rpc.method", "messaging.system", span.KeyScopeName}
	value := func(key string) *span.Pair {
		return span.NewPair(key, span.TypeString, []string{"", "/cart", "/pay"}[random.IntN(3)])
	}
	f, signs := NewFitter(Config{CrossRegion: true}), map[uint16]bool{}
	for range 5000 {
		row := rows[random.IntN(len(rows))]
		s := span.Span{ID: 1, Start: 1, End: 2, Op: row.Op, Row: row, Resource: span.NewResource([]*span.Pair{value("host.name")})}
		for _, key := range keys {
			switch random.IntN(3) {
			case 0:
				s.Attrs = append(s.Attrs, span.Attr{Pair: value(key)})
			case 1:
				s.Attrs = append(s.Attrs, span.Attr{Pair: span.NewOpaquePair(key, span.TypeString), Digest: 1 << 60})
			}
		}
		b := f.batchOf(span.TraceID{1}, []span.Span{s})
		f.Add(b, nil)
		f.batch = b
		got, want := stitch.ShortSign(f.sign(&b.Spans[0])), stitch.ShortSign(f.layers.sign(&b.Spans[0]))
		if signs[want] = true; got != want {
			t.Fatalf("a span of %v with %v has the sign %d, want %d", row.Op, s.Attrs, got, want)
		}
	}
	if len(signs) < 5 {
		t.Errorf("the spans had only the signs %v", signs)
	}
}
