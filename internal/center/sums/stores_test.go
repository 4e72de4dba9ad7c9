package sums

import (
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/span"
)

// Kafka has the topic in the first window only, and RabbitMQ in all. Each window's sums are all that the next one's node can learn from.
func TestASharedNamesHistoryStaysApartAfterOneSystemHasGone(t *testing.T) {
	start, known := time.Unix(1_800_000_000, 0), new(Known)
	for day := range 4 {
		at, f := start.Add(time.Duration(day)*24*time.Hour), model.NewFitter(model.Config{})
		for i, system := range []string{"kafka", "rabbitmq"}[min(day, 1):] {
			send := span.Span{ID: 1, Start: at.UnixNano(), End: at.UnixNano() + 9, Op: span.NewOp("shop", "send", span.KindProducer), Attrs: []span.Attr{
				{Pair: span.NewPair(span.DimTopic, span.TypeString, "orders")}, {Pair: span.NewPair("messaging.system", span.TypeString, system)}}}
			send.Derive()
			f.AddTrace(span.TraceID{1, byte(i)}, []span.Span{send})
		}
		known = learnOnly(t, f, at, known)
		known.Forget(at.Add(-time.Hour))
	}
	for after, want := range map[time.Duration]string{0: "orders (rabbitmq)", 24 * time.Hour: "orders (rabbitmq)", 48 * time.Hour: "orders"} {
		x, got := &Index{base: start}, ""
		row := appendRow(nil, after, Key{Name: "orders", Kind: ToTopic, Dimensions: Dimensions("").With(AtCallee+bySystem, "rabbitmq")}, &Value{Count: 1})
		blocks, err := known.Names().Apart(x, Calls, Block{"shop", row})
		if err == nil {
			err = x.Scan(blocks[0].Rows, new(Row), func(time.Time) bool { return true }, func(r *Row) { got = string(r.Name) })
		}
		if err != nil || got != want {
			t.Errorf("%v after Kafka's last message, the topic is %q, and not %q: %v", after, got, want, err)
		}
	}
}
