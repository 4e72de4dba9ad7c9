package center_test

import (
	"context"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/testenv"
)

func TestAServiceThatDropsItsConsumerSpansKeepsItsEdge(t *testing.T) {
	withSite(t, func(s *site) {
		const full = receive + " messaging.batch.message_count=1"
		s.send(1, full, process)
		s.deliver("r1")
		for range 2 {
			s.send(10, full)
			s.deliver("r1")
		}
		s.promQL(allCalls, "orders mail 21")
	})
}

func TestEachQueryUnderAMapperIsACall(t *testing.T) {
	const driver = "shop SELECT client 2ms db.name=o otel.scope.name=pg"
	withSite(t, func(s *site) {
		s.send(10, "shop find client 9ms db.name=o otel.scope.name=orm", driver, driver, driver)
		for _, trace := range s.pending["r1"] {
			for i := range int64(3) { // one after another
				q := &trace.Spans[1+i]
				q.Parent, q.Start, q.End = 1, q.Start+i*3e6, q.End+i*3e6
			}
		}
		s.deliver("r1")
		s.promQL(allCalls, "shop o 30")
	})
}

func TestRabbitMQsProducersAndConsumersMeetAtOneNode(t *testing.T) {
	withSite(t, func(s *site) {
		const to = " messaging.system=rabbitmq messaging.rabbitmq.destination.routing_key=created messaging.destination.name=orders:created"
		s.send(10, "shop publish producer 1ms messaging.operation.type=send"+to)
		s.send(10, "billing process consumer 5ms messaging.operation.type=process"+to+":billing")
		s.deliver("r1")
		var answer struct {
			Edges []struct{ Caller, Callee string }
		}
		s.get("/tracefold/v1/edges?peers=true", http.StatusOK, &answer)
		callees, callers := map[string]string{}, map[string]string{}
		for _, e := range answer.Edges {
			callees[e.Caller], callers[e.Callee] = e.Callee, e.Caller
		}
		if callees["shop"] == "" || callees["shop"] != callers["billing"] {
			t.Errorf("producers send to %q, and consumers read from %q", callees["shop"], callers["billing"])
		}
	})
}

// A stalledClient reads nothing until it goes away.
type stalledClient struct {
	http.ResponseWriter
	gone <-chan struct{}
}

func (c stalledClient) Write([]byte) (int, error) {
	<-c.gone
	return 0, io.ErrClosedPipe
}

func TestClientsThatStopReadingBlockNoOtherExport(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(2000, "shop GET server 5ms")
		s.deliver("r1")
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
		defer cancel()
		export := func(w http.ResponseWriter) {
			r := httptest.NewRequestWithContext(s.t.Context(), http.MethodGet, "/tracefold/v1/export", nil)
			r.Header.Set("TE", "trailers")
			s.mux.ServeHTTP(w, r)
		}
		var stalled sync.WaitGroup
		defer stalled.Wait()
		for range 4 {
			stalled.Go(func() { export(stalledClient{httptest.NewRecorder(), ctx.Done()}) })
		}
		synctest.Wait()
		began, w := time.Now(), httptest.NewRecorder()
		if export(w); time.Since(began) > 30*time.Second || w.Code != http.StatusOK {
			t.Errorf("a fifth export took %v, and got status %d", time.Since(began), w.Code)
		}
	})
}

func TestPollsCountFromTheMomentThatConsumerSpansCease(t *testing.T) {
	withSite(t, func(s *site) {
		const full = receive + " messaging.batch.message_count=1"
		s.send(20, full, process)
		s.send(10, full)
		s.deliver("r1")
		s.send(7, full)
		s.deliver("r1")
		s.promQL(allCalls, "orders mail 37")
	})
}

func TestClientsThatEndLongAfterTheirServersRaiseNoDoubt(t *testing.T) {
	testenv.KnownBug(t, "W355", "the doubts are .*page>bank")
	withSite(t, func(s *site) {
		first := s.window
		s.send(11, "page GET client 150s peer.service=bank", "bank serve server 20ms")
		s.send(1, "page GET client 30ms peer.service=bank", "bank serve server 20ms")
		for range 4 {
			s.deliver("r1")
		}
		s.requireDoubts(first, "")
	})
}

// The callers of the slow requests come late, and those of the quick ones never.
func TestReceivedDurationsThatAJoinLeavesAreRightOrFlagged(t *testing.T) {
	testenv.KnownBug(t, "W355", "have no flag")
	withSite(t, func(s *site) {
		first := s.window
		for range 10 {
			s.send(1, "page GET client 59s @late", "bank accept internal 2s", "bank serve server 1s")
			s.send(1, "page GET client 59s @never", "bank accept internal 2s", "bank serve server 10ms")
		}
		s.deliverApart(model.Config{CrossRegion: true})
		for _, e := range s.edgesIn(first).Edges {
			if got := e.Received; e.Caller != "page" && !got.Coarsened && math.Abs(float64(got.P99)/10e6-1) > 0.012 {
				t.Errorf("the requests of 10 ms from %s have no flag, and are %+v", e.Caller, got.Spans)
			}
		}
	})
}
