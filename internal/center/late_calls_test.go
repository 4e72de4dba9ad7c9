package center_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// deliverApart delivers two windows. The spans that were sent to the region "late" come with the second.
func (s *site) deliverApart(cfg model.Config) {
	f := model.NewFitter(cfg)
	for _, part := range []string{"r1", "late"} {
		for _, trace := range s.pending[part] {
			f.AddTrace(trace.ID, trace.Spans)
		}
		next := f.Next()
		file, err := model.Finish(cfg, model.Budget{}, f.Seal())
		if err != nil {
			s.t.Fatal(err)
		}
		time.Sleep(time.Until(s.window.Add(85 * time.Second)))
		s.Deliver("r1", spool.Window{Start: s.window, Model: file})
		f, s.window = next, s.window.Add(time.Minute)
	}
	time.Sleep(10 * time.Second)
}

// connect gives the last n traces' first span a child that sets up its connection.
func (s *site) connect(n int) {
	traces := s.pending["r1"]
	for i := len(traces) - n; i < len(traces); i++ {
		call := traces[i].Spans[0]
		child := span.Span{ID: 99, Parent: call.ID, Start: call.Start, End: call.Start + 1000, Resource: call.Resource,
			Op: span.NewOp(call.Op.Service, "tcp.connect", span.KindInternal)}
		child.Derive()
		traces[i].Spans = append(slices.Clip(traces[i].Spans), child)
	}
}

func TestACallThatOpensAConnectionCountsOnce(t *testing.T) {
	const call = "shop pay client 30ms server.address=bank"
	withSite(t, func(s *site) {
		s.send(5, call, "bank charge server 20ms")
		s.send(10, call, "bank charge server 20ms @late")
		s.connect(10)
		s.deliverApart(model.Config{CrossRegion: true})
		s.rows("edges?peers=true", "shop bank: 0/15 20-20ms, calls 0/15, client 0/15 30-30ms")
	})
	withSite(t, func(s *site) {
		s.send(10, call, "bank charge server 20ms @r2")
		s.connect(10)
		s.deliver("r1", "r2")
		s.rows("edges?peers=true", "shop bank: 0/10 20-20ms from r1 to r2, calls 0/10, client 0/10 30-30ms")
	})
}

func TestALateCallCountsThoughFoldingHidItsCallersRow(t *testing.T) {
	withSite(t, func(s *site) {
		for n := range 12 {
			s.send(1, fmt.Sprint("wild GET/", n, " server 30ms"), fmt.Sprint("shop work internal 20ms service.version=", n%2), "bank charge server 9ms @late")
		}
		s.deliverApart(model.Config{CrossRegion: true, MaxOperations: 8})
		s.rows("edges?service=shop", "shop bank: 0/12 9-9ms")
	})
}

func TestEachConsumerOfAMessageCountsOnce(t *testing.T) {
	const topic = " messaging.destination.name=orders"
	withSite(t, func(s *site) {
		s.send(10, "shop send producer 2ms"+topic, "mail process consumer 5ms"+topic)
		for _, trace := range s.pending["r1"] {
			lagging := trace.Spans[1]
			lagging.ID, lagging.Op = 99, span.NewOp("audit", "process", span.KindConsumer)
			lagging.Derive()
			trace.Spans = []span.Span{lagging}
			s.pending["late"] = append(s.pending["late"], trace)
		}
		s.deliverApart(model.Config{CrossRegion: true})
		s.promQL(`sum by (client, server) (increase(traces_service_graph_request_total[2m]))`, "shop audit 10", "shop mail 10", "shop orders 10")
	})
}

// Each callee's model is joined in a step of its own, and only the first may withdraw the open call.
func TestAMirroredCallHidesNoOtherCall(t *testing.T) {
	const call = "shop pay client 30ms server.address=bank"
	withSite(t, func(s *site) {
		s.send(30, call, "bank charge server 20ms")
		s.send(10, call, "bank charge server 20ms @r2")
		s.send(5, call) // these never arrive
		var mirrored []querytest.Trace
		for _, trace := range s.pending["r2"] {
			copied := trace.Spans[0]
			copied.ID, copied.Op = 99, span.NewOp("shadow", "charge", span.KindServer)
			copied.Derive()
			mirrored = append(mirrored, querytest.Trace{ID: trace.ID, Spans: []span.Span{copied}})
		}
		window := s.window
		s.deliver("r1", "r2")
		s.window, s.pending["r3"] = window, mirrored
		s.deliver("r3")
		s.promQL(`sum by (client, server) (increase(traces_service_graph_request_total[1m]))`, "shop bank 45", "shop shadow 10")
	})
}
