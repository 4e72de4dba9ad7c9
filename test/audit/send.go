package audit

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

const (
	tick           = 100 * time.Millisecond
	attemptTimeout = 2 * time.Second
	// longestResend is inside the duplicate horizon of 15 minutes.
	longestResend = 13 * time.Minute
)

// span is an Item with what it takes to send it again.
type span struct {
	*Item
	trace      pcommon.TraceID
	id, parent pcommon.SpanID
	due        time.Time
	skew       time.Duration // of the times that are sent
}

// sender is the clients of one region.
type sender struct {
	*Audit
	region  string
	clients []*client
	queue   []span // each goes into the first batch after it is due
}

func (s *sender) run(making, retrying context.Context) {
	for n := 0; sleep(making, tick); n++ {
		for range 4 {
			s.makeTrace()
		}
		// Past the copies, nothing tells which window's mark would excuse the loss of a skewed span.
		if n%5 == 0 && !s.cfg.MayLose && now().Sub(s.began) > clockSlack {
			sp := s.newSpan(skewed, "op", now(), time.Millisecond)
			sp.skew = []time.Duration{-48 * time.Hour, 3 * time.Hour}[rand.IntN(2)]
			s.enqueue(sp)
		}
		s.flush(retrying)
		if n%3 == 0 {
			s.sendProfile(making, retrying, n)
		}
		if n%5 == 0 && s.cfg.Collector == "" {
			s.sendAndHangUp(retrying)
		}
	}
}

// endTime is mostly now, but sometimes late or early.
func (s *sender) endTime() time.Time {
	switch roll := rand.IntN(100); {
	case roll < 6:
		return now().Add(-rand.N(min(now().Sub(s.began), 2*s.cfg.Window+s.cfg.Grace)))
	case roll < 8:
		return now().Add(rand.N(s.cfg.Window))
	case roll < 9:
		return now().Add(-rand.N(now().Sub(s.began)))
	}
	return now()
}

// resendDelay is how long a client that lost an acknowledgement takes to send again: mostly until after the seal.
func (s *sender) resendDelay() time.Duration {
	if rand.IntN(4) == 0 {
		return rand.N(longestResend)
	}
	return rand.N(4*s.cfg.Window + 2*s.cfg.Grace)
}

// makeTrace queues a call chain through the services. Its spans leave in different batches, and some leave twice.
func (s *sender) makeTrace() {
	var parent span
	end, duration := s.endTime(), time.Duration(float64(20*time.Millisecond)*math.Exp(rand.NormFloat64()))
	environment := "production"
	if rand.IntN(4) == 0 {
		environment, duration = "staging", 3*duration
	}
	for depth, service := range services {
		sp := s.newSpan(service, fmt.Sprint("op-", rand.IntN(3)), end, duration)
		if depth > 0 {
			sp.trace, sp.parent, sp.Caller = parent.trace, parent.id, parent.Service
		}
		sp.Dimensions = dimensions{environment, drawStatus()}
		if s.enqueue(sp); sp.Dimensions.Status == throttled {
			return
		}
		parent, duration = sp, duration/4+rand.N(duration/2+1)
	}
}

func (s *sender) enqueue(sp span) {
	alone := ptrace.NewTraces()
	sp.appendTo(alone)
	sp.Trace, sp.Digest, sp.due = sp.trace.String(), digests(alone)[0], now().Add(rand.N(5*tick))
	s.queue = append(s.queue, sp)
	if rand.IntN(5) == 0 {
		sp.due = now().Add(s.resendDelay())
		s.queue = append(s.queue, sp)
	}
}

// appendTo gives a span parts that no model keeps, too, since a real trace must have them.
func (sp span) appendTo(traces ptrace.Traces) {
	resource := traces.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", sp.Service)
	scope := resource.ScopeSpans().AppendEmpty()
	scope.Scope().SetVersion("1.0")
	out, end := scope.Spans().AppendEmpty(), sp.End.Add(sp.skew)
	out.SetTraceID(sp.trace)
	out.SetSpanID(sp.id)
	out.SetParentSpanID(sp.parent)
	out.SetName(sp.Operation)
	out.SetKind(ptrace.SpanKindServer)
	out.SetStartTimestamp(pcommon.NewTimestampFromTime(end.Add(-sp.Duration)))
	out.SetEndTimestamp(pcommon.NewTimestampFromTime(end))
	out.Attributes().PutStr("order", "№ "+sp.id.String())
	sp.Dimensions.put(resource.Resource(), out)
	out.Events().AppendEmpty().SetTimestamp(out.StartTimestamp())
	if sp.Failed {
		out.Status().SetCode(ptrace.StatusCodeError)
	}
}

func (s *sender) newSpan(service, operation string, end time.Time, duration time.Duration) span {
	sp := span{Item: &Item{Region: s.region, Service: service, Operation: operation,
		End: end, Duration: duration, Failed: rand.IntN(10) == 0, Count: 1}}
	binary.BigEndian.PutUint64(sp.trace[:], rand.Uint64())
	binary.BigEndian.PutUint64(sp.trace[8:], rand.Uint64())
	binary.BigEndian.PutUint64(sp.id[:], rand.Uint64()|1)
	return sp
}

// flush sends the spans that are due, new and resent alike, as one batch.
func (s *sender) flush(ctx context.Context) {
	var batch []span
	at := now()
	s.queue = slices.DeleteFunc(s.queue, func(sp span) bool {
		if sp.due.After(at) {
			return false
		}
		batch = append(batch, sp)
		return true
	})
	if len(batch) == 0 {
		return
	}
	clients := s.clients
	if s.cfg.Collector != "" {
		clients = []*client{{Edge: Edge{HTTP: s.cfg.Collector}, web: newWeb(nil)}}
	}
	req, items := s.encode(batch)
	s.sending.Go(func() { s.deliver(ctx, clients, req, items) })
}

// encode makes a request in one of the three protocols.
func (s *sender) encode(batch []span) (request, []*Item) {
	var items []*Item
	traces := ptrace.NewTraces()
	for _, sp := range batch {
		items = append(items, sp.Item)
		sp.appendTo(traces)
	}
	roll := rand.IntN(5)
	if roll < 2 && s.cfg.Collector == "" {
		return overGRPC(traces), items
	}
	marshaler, contentType := ptrace.Marshaler(&ptrace.ProtoMarshaler{}), "application/x-protobuf"
	if roll == 4 {
		marshaler, contentType = &ptrace.JSONMarshaler{}, "application/json"
	}
	body, err := marshaler.MarshalTraces(traces)
	if err != nil {
		s.problem("encoding spans: %v", err)
	}
	return overHTTP("/v1/traces", contentType, body), items
}

// sendProfile sends folded stacks, and sometimes the same again later.
func (s *sender) sendProfile(making, retrying context.Context, serial int) {
	work, idle := 1+rand.Int64N(500), 1+rand.Int64N(500)
	item := &Item{Region: s.region, Service: services[rand.IntN(len(services))], Operation: samples, End: s.endTime(), Count: work + idle}
	query := url.Values{"name": {fmt.Sprintf("%s{instance=i%d}", item.Service, serial)}, "format": {"folded"},
		"until": {fmt.Sprint(item.End.UnixNano())}}
	req := overHTTP("/ingest?"+query.Encode(), "text/plain", fmt.Appendf(nil, "main;work %d\nmain;idle %d\n", work, idle))
	s.sending.Go(func() {
		s.deliver(retrying, s.clients, req, []*Item{item})
		if rand.IntN(4) == 0 && sleep(making, s.resendDelay()) {
			s.deliver(retrying, s.clients, req, []*Item{item})
		}
	})
}

// sendAndHangUp is a client that dies before its answer. Its span may count once, or not at all.
func (s *sender) sendAndHangUp(ctx context.Context) {
	req, items := s.encode([]span{s.newSpan(services[0], "hung-up", now(), time.Millisecond)})
	s.sending.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, rand.N(10*time.Millisecond))
		defer cancel()
		s.markSent(items)
		if outcome, _ := req(ctx, s.clients[rand.IntN(len(s.clients))]); outcome == Acked {
			s.markAcked(items)
		}
	})
}

// deliver tries one edge after another until one acknowledges, and waits a second after each round.
func (s *sender) deliver(ctx context.Context, clients []*client, req request, items []*Item) {
	s.markSent(items)
	first, offset := now(), rand.IntN(len(clients))
	for n := 0; n == 0 || n%len(clients) != 0 || sleep(ctx, time.Second); n++ {
		c := clients[(offset+n)%len(clients)]
		try := Attempt{Region: s.region, Edge: c.HTTP, First: first, Start: now()}
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		try.Outcome, try.Detail = req(attempt, c)
		cancel()
		try.End = now()
		s.update(func(r *Record) { r.Attempts = append(r.Attempts, try) })
		if try.Outcome == Acked {
			s.markAcked(items)
		}
		if try.Outcome == Acked || try.Outcome == Rejected {
			return
		}
	}
	s.problem("%s never took a request first sent at %s", s.region, clock(first))
}

func (s *sender) markSent(items []*Item) {
	s.update(func(r *Record) {
		for _, item := range items {
			if item.Sent.IsZero() {
				item.Sent = now()
				r.Items = append(r.Items, item)
			}
		}
	})
}

func (s *sender) markAcked(items []*Item) {
	s.update(func(*Record) {
		for _, item := range items {
			if item.Acked.IsZero() {
				item.Acked = now()
			}
		}
	})
}
