package center_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/mark"
	"tracefold/internal/model"
)

const statesOne = " messaging.batch.message_count=1"

// minutes delivers a window for each function, and returns the first's start.
func (s *site) minutes(each ...func()) time.Time {
	first := s.window
	for _, send := range each {
		send()
		s.deliver("r1")
	}
	return first
}

func (s *site) sending(n int, chain ...string) func() { return func() { s.send(n, chain...) } }

// requireMessages checks the messages to mail in some windows, and the reasons why they are marked.
func (s *site) requireMessages(from time.Time, windows int, want uint64, reasons ...string) {
	s.t.Helper()
	for _, form := range []string{"", "&callers=true&service=mail"} {
		var answer api.Edges
		body := s.get(fmt.Sprintf("/tracefold/v1/edges?peers=true&from=%d&to=%d%s", from.Unix(), from.Unix()+60*int64(windows), form), http.StatusOK, &answer)
		var got uint64
		var marks []string
		for _, e := range answer.Edges {
			if e.Callee == "mail" {
				got += e.Calls
			}
		}
		for _, run := range answer.Incomplete {
			marks = append(marks, run.Reason.String())
		}
		if got != want || !slices.Equal(marks, reasons) {
			s.t.Errorf("want %d messages, marked %q: %s", want, reasons, body)
		}
	}
}

// eachReceive runs a test with receive spans of both kinds.
func eachReceive(t *testing.T, test func(s *site, receive string)) {
	for _, kind := range []string{"client", "consumer"} {
		t.Run(kind, func(t *testing.T) {
			withSite(t, func(s *site) { test(s, strings.Replace(receive, "client", kind, 1)) })
		})
	}
}

// The consumer span starts its own trace here, as one does that only links to its producer.
func TestFirstMessagesAreMarkedIfTheirConsumersAreElsewhereAndLater(t *testing.T) {
	for _, states := range []string{"", statesOne} {
		eachReceive(t, func(s *site, receive string) {
			first := s.minutes(s.sending(10, receive+states))
			s.requireMessages(first, 1, 10)
			second := s.minutes(s.sending(10, process))
			s.requireMessages(first, 1, 10, mark.ReceivesCounted.Sentence())
			s.requireMessages(second, 1, 10)
			if body := s.promQL(allCalls, "orders mail 20"); !strings.Contains(body, mark.ReceivesCounted.Sentence()) {
				t.Error(body)
			}
			for _, unaffected := range []string{"", "&peers=true&callers=true&service=bank"} {
				if body := s.get("/tracefold/v1/edges?from=0"+unaffected, http.StatusOK, nil); strings.Contains(body, mark.ReceivesCounted.Sentence()) {
					t.Error(body)
				}
			}
		})
	}
}

func TestOtherDeploymentsConsumersMarkNoReceiveSpans(t *testing.T) {
	for _, other := range []string{process + " service.version=2", process + " deployment.environment.name=staging", process + "2"} {
		eachReceive(t, func(s *site, receive string) {
			s.requireMessages(s.minutes(s.sending(10, receive), s.sending(1, other)), 2, 11)
		})
	}
}

func TestAReceiveSpanThatAJoinWithdrawsIsNotMarked(t *testing.T) {
	for _, states := range []string{"", statesOne} {
		withSite(t, func(s *site) {
			first := s.window
			s.send(10, receive+states, process+" @late")
			s.deliverApart(model.Config{CrossRegion: true})
			s.requireMessages(first, 2, 10)
		})
	}
}

func TestAMessageWhoseConsumerSpanFollowsInALaterWindowIsNotMarked(t *testing.T) {
	eachReceive(t, func(s *site, receive string) {
		both := func() { s.send(1, receive+statesOne); s.send(1, process) }
		poll, work := s.sending(1, receive+statesOne), s.sending(1, process)
		s.requireMessages(s.minutes(both, poll, work, poll, s.sending(1, receive), work, both), 7, 4)
	})
}

func TestAServiceThatDropsItsUntiedConsumerSpansIsMarkedUntilItsEdgeReturns(t *testing.T) {
	eachReceive(t, func(s *site, receive string) {
		first := s.minutes(func() { s.send(1, receive+statesOne); s.send(1, process) })
		dropped := s.minutes(slices.Repeat([]func(){s.sending(10, receive+statesOne)}, 16)...)
		back := s.minutes(slices.Repeat([]func(){s.sending(10, receive+statesOne)}, 3)...)
		s.requireMessages(first, 1, 1)
		s.requireMessages(dropped, 16, 0, mark.ReceivesLeftOut.Sentence())
		s.requireMessages(dropped.Add(15*time.Minute), 1, 0, mark.ReceivesLeftOut.Sentence())
		s.requireMessages(back, 3, 30)
	})
}

func TestMessagesCountOrAreMarkedThoughOnlyAFewHaveConsumerSpans(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(1, process)
		s.deliver("r1")
		s.minutes(s.sending(10, receive+statesOne), s.sending(1, process))
		s.requireExactTotals("received", "orders mail 2")
		s.requireExactTotals("polls", "orders mail 10")
		s.requireDoubt("orders>mail", mark.PolledMore)
	})
}
