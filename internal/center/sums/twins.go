package sums

import (
	"slices"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// Where a server has its client's id, as in Zipkin, a piece with only one of them may have linked its spans wrongly.

// pairTwins puts right what it can of that, and marks the rest. servers is the ends that have a server's own key.
func (s *settling) pairTwins(servers []*end) {
	for _, server := range servers {
		for _, client := range s.callersFor(server, toPair) {
			paired := func(e *end) bool { return e.Role == model.Placed && e.samePiece(client) }
			if client.Span.Kind != span.KindClient || !holds(client, server) || slices.ContainsFunc(inPiece(s.callers[server.key], client), paired) ||
				server.Role == model.Placed && slices.ContainsFunc(inPiece(s.callers[server.key], server), func(e *end) bool { return e.Span.Kind == span.KindClient && e.samePiece(server) }) {
				continue
			}
			strays := !client.Open && client.target.name != ""
			if server.Role == model.Placed && !s.adopt(client, server) || strays {
				s.correct(correction{what: misplaced, span: client})
				s.correct(correction{what: misplaced, span: server})
			}
			if strays && (client.target.name == server.name || client.target.name == client.name) { // one may be nested in the server
				s.correct(correction{what: exposed, span: client})
				s.correct(correction{what: exposed, span: server})
			}
			if !call.Crosses(&client.Span, &server.Span) && client.Span.Own.Sends() { // its piece may have taken the server's calls for nested in it
				s.correct(correction{what: labelUnsure, span: client, label: call.Sent})
			}
			s.markStrays(client, server)
		}
	}
}

// markStrays marks a client's children that end in other windows than it does, as each counts in its own.
func (s *settling) markStrays(client, server *end) {
	for _, stray := range inPiece(s.strays[client.key], client) {
		if stray.id() != client.id() {
			continue
		}
		if s.correct(correction{what: misplaced, span: stray}); stray.name == server.name {
			s.correct(correction{what: exposed, span: stray})
		}
	}
}

// adopt moves a server from its client's parent to the client, and reports whether that leaves its call as it really was.
func (s *settling) adopt(client, server *end) bool {
	if server.target.name != client.name || server.party.Region != client.party.Region {
		return false
	}
	exact := !server.Led && call.Crosses(&client.Span, &server.Span)
	if f := s.fragments[client.id()]; f != nil && f.parent != nil && s.making(f.parent).Span != nil {
		exact = false
	}
	m := s.making(client)
	if s.answer(m, server, !exact); exact {
		s.correct(correction{what: led, span: server, other: client, failed: m.Failed})
	} else if !call.Crosses(&client.Span, &server.Span) {
		s.correct(correction{what: unsure, span: server})
	}
	return exact
}
