package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"tracefold/internal/span"
)

// drawn is a span of a story.
type drawn struct {
	span.Span
	parent        *drawn
	children      []*drawn
	attrs         map[string]string
	region, level int
	client        *drawn // the one whose id it shares
	late          int    // in windows
}

// story draws traces. Service n calls only later ones.
type story struct {
	*rand.Rand
	spans []*drawn
}

const storyServices = 5

var receiving = []string{span.DimMessaging, "receive", span.DimTopic}

func (s *story) span(parent *drawn, service string, kind span.Kind, attrs ...string) *drawn {
	d := &drawn{Span: span.Span{ID: s.Uint64() | 1, Resource: span.NewResource(nil), Op: span.NewOp(service, fmt.Sprint(kind, attrs), kind)}, parent: parent, attrs: map[string]string{}}
	d.Start, d.End = at(1).UnixNano(), at(1).UnixNano()+int64(1+s.IntN(1000))*1e6
	if d.Status = span.StatusOK; s.sometimes(4) {
		d.Status = span.StatusError
	}
	for pair := range slices.Chunk(attrs, 2) {
		d.Attrs, d.attrs[pair[0]] = append(d.Attrs, span.Attr{Pair: span.NewPair(pair[0], span.TypeString, pair[1])}), pair[1]
	}
	if d.ID>>1%4 > 0 { // most senders say whether a parent is remote
		d.Flags = map[bool]span.Flags{false: span.LocalParent, true: span.RemoteParent}[d.crosses()]
	}
	if d.Derive(); parent != nil {
		d.Parent, d.region, d.level, parent.children = parent.ID, parent.region, parent.level, append(parent.children, d)
	}
	s.spans = append(s.spans, d)
	return d
}

// under adds a span to its parent's service.
func (s *story) under(parent *drawn, kind span.Kind, attrs ...string) *drawn {
	return s.span(parent, parent.Op.Service, kind, attrs...)
}

// perhapsInternal returns a span, or an internal one that it adds under it.
func (s *story) perhapsInternal(d *drawn) *drawn {
	for s.sometimes(3) {
		d = s.under(d, span.KindInternal)
	}
	return d
}

func (s *story) sometimes(n int) bool { return s.IntN(n) == 0 }

func pick[T any](s *story, among ...T) T { return among[s.IntN(len(among))] }

// history adds what the center has seen before: each service answers at its address, and consumes "jobs" in each region.
// It consumes "polled" only in staging, and has never consumed "new". The service "down" has been alive.
func (s *story) history(end func()) {
	s.span(nil, "down", span.KindInternal)
	for n := range storyServices * storyServices {
		caller, callee := fmt.Sprint("s", n/storyServices), fmt.Sprint("s", n%storyServices)
		for i := 0; caller < callee && i < 100; i++ {
			s.span(s.span(nil, caller, span.KindClient, span.DimPeer, callee+".internal"), callee, span.KindServer).region = n % 3
			end()
		}
		s.span(nil, caller, span.KindConsumer, span.DimTopic, "jobs").region = n % 3
		s.span(nil, caller, span.KindConsumer, span.DimTopic, "polled", span.DimEnvironment, "staging").region = n % 3
		end()
	}
}

// gatewayHistory has two more services answer at each address, so that no failed call to it counts for one.
func (s *story) gatewayHistory(end func()) {
	for n := range storyServices * storyServices {
		caller, host := fmt.Sprint("s", n/storyServices), []string{span.DimPeer, fmt.Sprint("s", n%storyServices, ".internal")}
		for _, callee := range []string{"blue", "green"} {
			for _, attrs := range [][]string{host, append(host, span.DimMethod, "GET")} {
				s.span(s.span(nil, caller, span.KindClient, attrs...), callee, span.KindServer)
				end()
			}
		}
	}
}

// sharedHistory has each region see each service share its client's id.
func (s *story) sharedHistory(end func()) {
	for n := range 3 * (storyServices - 1) {
		callee := fmt.Sprint("s", 1+n/3)
		client := s.span(nil, "s0", span.KindClient, span.DimPeer, callee+".internal")
		server := s.span(client, callee, span.KindServer)
		server.ID, server.Parent, client.region, server.region = client.ID, 0, n%3, n%3
		end()
	}
}

// rootCall starts a trace with a client whose server has its id.
func (s *story) rootCall() {
	d := s.span(nil, "s0", span.KindClient, span.DimPeer, "s1.internal")
	d.region = s.IntN(3)
	s.answer(d, 1, true)
}

// serve goes on from a span that serves a request: perhaps through middleware and other spans that serve, and then to some calls.
func (s *story) serve(d *drawn) {
	for s.sometimes(3) {
		if d = s.perhapsInternal(d); s.sometimes(2) {
			d = s.under(d, span.KindServer)
		} else {
			d = s.under(d, span.KindConsumer, span.DimTopic, "jobs")
		}
	}
	for range s.IntN(3) {
		switch n := s.IntN(16); {
		case d.level == storyServices-1 || n < 3:
			s.query(d)
		case n < 6:
			s.publish(d)
		case n < 8:
			s.receive(d)
		case n < 9: // a caller without client spans
			s.answer(s.perhapsInternal(d), d.level+1, false)
		default:
			s.call(d)
		}
	}
}

func (s *story) query(parent *drawn) {
	d := s.under(parent, span.KindClient, span.DimDatabase, "orders")
	if s.sometimes(2) { // the driver's span, under the mapper's
		d = s.under(s.perhapsInternal(d), span.KindClient, span.DimDatabase, "orders")
	}
	if s.sometimes(4) { // its transport, or under an internal span, a callback's request
		s.under(s.perhapsInternal(d), span.KindClient, span.DimPeer, "db.example", span.DimMethod, "POST")
	}
	if s.sometimes(4) { // the database's own
		s.span(s.perhapsInternal(d), "orders", span.KindServer)
	}
}

func (s *story) publish(parent *drawn) {
	topic := []string{span.DimTopic, "jobs"}
	d := s.under(parent, span.KindProducer, topic...)
	if s.sometimes(3) {
		s.under(d, span.KindClient, topic...)
	}
	for range s.IntN(3) {
		c := s.span(d, pick(s, d.Op.Service, fmt.Sprint("s", d.level+1)), span.KindConsumer, topic...)
		c.level, c.region = d.level+1, s.IntN(3)
		s.serve(c)
	}
}

// receive polls a topic. Only "jobs" has both empty polls and consumer spans.
func (s *story) receive(parent *drawn) {
	topic := pick(s, "jobs", "polled", "new")
	d := s.under(parent, span.KindClient, append(receiving, topic)...)
	if s.sometimes(4) {
		s.under(d, span.KindClient, span.DimPeer, "broker.example", span.DimMethod, "POST")
	}
	for n := map[string]int{"jobs": s.IntN(3), "new": 1 + s.IntN(2)}[topic]; n > 0; n-- {
		c := s.under(s.perhapsInternal(d), span.KindConsumer, span.DimTopic, topic)
		c.level++
		s.serve(c)
	}
}

// call makes a call that gets no answer, one, or several, as when a proxy retries or mirrors it.
func (s *story) call(parent *drawn) {
	level, answers := parent.level+1+s.IntN(storyServices-1-parent.level), pick(s, 0, 1, 1, 1, 2)
	peer := fmt.Sprint("s", level, pick(s, "", ".internal"))
	if answers == 0 {
		peer = pick(s, peer, peer, "down", "bank.example", "")
	}
	host, request := []string{span.DimPeer, peer}, []string{span.DimPeer, peer, span.DimMethod, "GET"}
	d := s.under(parent, span.KindClient, pick(s, host, request)...)
	for setUp := d; s.sometimes(3); {
		if s.sometimes(3) {
			setUp = s.under(setUp, span.KindInternal)
		} else {
			setUp = s.under(setUp, span.KindClient, pick(s, nil, host)...)
		}
	}
	if answers == 1 && len(d.children) == 0 && s.sometimes(3) {
		s.answer(d, level, true)
		return
	}
	for range answers {
		caller := s.perhapsInternal(d)
		if s.sometimes(5) {
			caller = s.perhapsInternal(s.under(caller, span.KindClient, pick(s, nil, request)...))
		}
		s.answer(caller, level, false)
	}
	for s.sometimes(8) { // a try that never arrives
		s.under(s.perhapsInternal(d), span.KindClient, request...)
	}
}

// answer adds a callee. If shared is set, its span has its caller's id, as in Zipkin.
func (s *story) answer(caller *drawn, level int, shared bool) {
	server := s.span(caller, fmt.Sprint("s", level), span.KindServer)
	if server.level, server.region = level, s.IntN(3); shared {
		server.ID, server.Parent, server.client = caller.ID, caller.Parent, caller
		server.Flags, caller.Flags = 0, 0
	}
	s.serve(server)
}
