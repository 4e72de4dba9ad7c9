package prom_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tracefold/internal/center/prom"
	"tracefold/internal/center/query"
)

// Each graph is one series, which takes minutes: 11,000 steps, each of which sorts 86,400 samples.
func TestHeavyGraphsEndWithTheirClientAndHoldUpNoRule(t *testing.T) {
	c := newCenter(t, prom.Config{})
	server := prom.New(c.Engine, prom.Config{Window: time.Minute})
	heavy := prom.Query{Text: "quantile_over_time(0.95, sin(vector(time()))[60d:1m])", Start: c.at(0), End: c.at(11_000), Step: time.Minute}
	client, leave := context.WithCancel(t.Context())
	ended := make(chan error, 8)
	for range cap(ended) {
		go func() {
			_, err := server.Run(client, heavy)
			ended <- err
		}()
	}
	for range 10 { // the later rules come when every graph has begun
		time.Sleep(50 * time.Millisecond)
		if _, err := server.Run(t.Context(), prom.Query{Text: "1", Start: c.at(0)}); err != nil || len(ended) > 0 {
			t.Fatalf("a rule ended with %v, after %d graphs", err, len(ended))
		}
	}
	leave()
	limit := time.After(30 * time.Second)
	for range cap(ended) {
		select {
		case err := <-ended:
			if !errors.Is(err, context.Canceled) || errors.Is(err, query.ErrLimit) {
				t.Errorf("a graph ended with %v", err)
			}
		case <-limit:
			t.Fatal("a graph outlasts its client and the limit of a query")
		}
	}
}
