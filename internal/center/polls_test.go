package center_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/mark"
	"tracefold/internal/model"
)

func TestANewVersionsEmptyPollsAreNoMessages(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(1, receive+" service.version=1", process+" service.version=1")
		s.deliver("r1")
		for range 2 {
			s.send(10, receive+" service.version=2")
			s.deliver("r1")
			s.promQL(allCalls, "orders mail 1")
		}
	})
}

func TestAVersionWithOnlyReceiveSpansStillCountsBesideANewOneWithBoth(t *testing.T) {
	withSite(t, func(s *site) {
		for i := range 3 {
			s.send(10, receive+" service.version=1")
			s.send(i, receive+" service.version=2", process+" service.version=2")
			s.deliver("r1")
		}
		s.promQL(allCalls, "orders mail 33")
	})
}

func TestTheFirstConsumerSpanVoidsThePollsOfAnHourAgo(t *testing.T) {
	withSite(t, func(s *site) {
		first := fmt.Sprintf("edges?peers=true&from=%d&to=%d", s.window.Truncate(time.Hour).Unix(), s.window.Truncate(time.Hour).Add(time.Hour).Unix())
		s.send(10, receive+" service.version=2")
		s.send(3, receive+" service.version=1")
		s.send(4, receive+" service.version=0")
		for range 75 {
			s.deliver("r1")
		}
		if body := s.rows(first, "topic orders mail: 0/17 1-1ms"); !strings.Contains(body, `"code":"polls"`) {
			t.Errorf("it does not say that it counts polls: %s", body)
		}
		s.send(1, process+" service.version=2")
		s.deliver("r1")
		s.rows(first, "topic orders mail: 0/7 1-1ms")
		s.rows(first+"&service=mail&callers=true", "topic orders mail: 0/7 1-1ms")
	})
}

func TestAServiceThatDropsItsConsumerSpansKeepsItsEdge(t *testing.T) {
	for _, full := range []string{receive + " messaging.batch.message_count=1", receive + " messaging.message.id=m"} {
		for _, version := range []string{"", " service.version=2"} {
			withSite(t, func(s *site) {
				all := fmt.Sprintf("edges?peers=true&from=%d&to=%d", s.window.Truncate(time.Hour).Unix(), s.window.Truncate(time.Hour).Add(2*time.Hour).Unix())
				s.send(1, full, "mail process consumer 1ms messaging.destination.name=orders")
				s.deliver("r1")
				for range 2 {
					s.send(10, full+version)
					s.send(7, receive+" messaging.batch.message_count=0"+version)
					s.deliver("r1")
				}
				s.promQL(allCalls, "orders mail 21")
				s.requireNote(mark.PollsUncounted, false)
				for range 75 { // until those windows are compacted
					s.deliver("r1")
				}
				s.rows(all, "topic orders mail: 0/21 1-1ms")
			})
		}
	}
}

func TestAFullPollCountsOnceWheneverItsConsumerSpanComes(t *testing.T) {
	const full = receive + " messaging.message.id=m"
	everyCut(t, []string{full, process}, func(s *site, chain []string) {
		s.send(1, full, process)
		s.deliver("r1")
		s.send(10, chain...)
		s.deliverApart(model.Config{CrossRegion: true})
		s.promQL(allCalls, "orders mail 11")
	})
}

func TestPollsThatMayHaveBroughtMessagesAreNoted(t *testing.T) {
	for _, version := range []string{"", " service.version=2"} {
		withSite(t, func(s *site) {
			s.send(1, receive, process)
			s.deliver("r1")
			s.requireNote(mark.PollsUncounted, false)
			s.send(10, receive+version)
			s.deliver("r1")
			s.requireNote(mark.PollsUncounted, true)
			if body := s.promQL(allCalls, "orders mail 1"); !strings.Contains(body, "messages from its topic are missing") {
				t.Errorf("PromQL has no note: %s", body)
			}
		})
	}
}

// consumerReceive is a receive span as the semantic conventions had it up to 1.27.
const consumerReceive = "mail poll consumer 1ms messaging.operation=receive messaging.destination.name=orders"

func TestAnEmptyPollOfTheKindConsumerIsNoMessage(t *testing.T) {
	for _, above := range [][]string{nil, {"mail loop internal 9ms"}} {
		everyCut(t, append(above, consumerReceive), func(s *site, chain []string) {
			last := chain[len(chain)-1]
			for count, polls := range []int{7, 10} {
				chain[len(chain)-1] = fmt.Sprint(last, " messaging.batch.message_count=", count)
				s.send(polls, chain...)
			}
			s.deliverApart(model.Config{CrossRegion: true})
			s.promQL(allCalls+" > 0", "orders mail 10")
		})
	}
}

func TestAMessageCountsOnceThoughItsReceiveSpanIsAConsumerToo(t *testing.T) {
	for _, poll := range []string{consumerReceive, consumerReceive + " messaging.message.id=m"} {
		for _, chain := range [][]string{{poll}, {poll, process}, {poll, "mail batch internal 6ms", process}, {poll, process, process}} {
			everyCut(t, chain, func(s *site, chain []string) {
				s.send(10, chain...)
				s.deliverApart(model.Config{CrossRegion: true})
				s.promQL(allCalls+" > 0", "orders mail 10")
			})
		}
		everyCut(t, []string{poll, process}, func(s *site, apart []string) {
			s.send(10, apart[0])
			s.send(10, apart[1])
			s.deliverApart(model.Config{CrossRegion: true})
			s.promQL(allCalls+" > 0", "orders mail 10")
		})
		everyCut(t, []string{"shop send producer 2ms", poll}, func(s *site, chain []string) {
			s.send(10, chain...)
			s.send(3, poll)
			s.deliverApart(model.Config{CrossRegion: true})
			s.promQL(allCalls+" > 0", "orders mail 3", "shop mail 10")
		})
	}
}

func TestFullPollsThatOutnumberTheConsumerSpansAreNoted(t *testing.T) {
	for _, poll := range []string{receive, consumerReceive} {
		withSite(t, func(s *site) {
			s.send(20, poll+" messaging.message.id=m", process)
			s.send(10, poll+" messaging.message.id=m")
			s.deliver("r1")
			s.promQL(allCalls, "orders mail 20")
			s.requireNote(mark.PollsUncounted, true)
		})
	}
}

// edgesOf returns the path for the calls of so many windows.
func edgesOf(first time.Time, windows time.Duration) string {
	return fmt.Sprintf("edges?peers=true&from=%d&to=%d", first.Unix(), first.Add(windows*time.Minute).Unix())
}

const quickProcess = "mail process consumer 1ms messaging.destination.name=orders"

func TestPollsCountFromTheMomentThatConsumerSpansCease(t *testing.T) {
	for _, poll := range []string{receive + " messaging.message.id=m", consumerReceive + " messaging.batch.message_count=1"} {
		for _, c := range []struct{ inFlight, later int }{{0, 0}, {0, 7}, {3, 7}, {15, 7}} {
			withSite(t, func(s *site) {
				first := s.window
				s.send(5, poll, quickProcess)
				s.send(c.inFlight, poll)
				s.deliver("r1")
				s.send(c.inFlight, quickProcess)
				s.send(20, poll)
				s.send(20, quickProcess)
				s.send(10, poll)
				s.deliver("r1")
				s.send(c.later, poll)
				s.deliver("r1")
				all := 35 + c.inFlight + c.later
				s.promQL(allCalls, fmt.Sprint("orders mail ", all))
				for _, wait := range []int{0, c.inFlight * 5} { // the longest, until those windows are compacted
					for range wait {
						s.deliver("r1")
					}
					s.rows(edgesOf(first.Truncate(time.Hour), 120), fmt.Sprintf("topic orders mail: 0/%d 1-1ms", all))
					s.rows(edgesOf(first, 1), "topic orders mail: 0/5 1-1ms")
					body := s.rows(edgesOf(first.Add(time.Minute), 1)+"&service=mail&callers=true", fmt.Sprintf("topic orders mail: 0/%d 1-1ms", 30+c.inFlight))
					if !strings.Contains(body, `"code":"polls"`) || strings.Contains(body, string(mark.PollsUncounted)) {
						t.Errorf("it should say that it counts polls, and leave none out: %s", body)
					}
				}
			})
		}
	}
}

func TestMessagesInFlightAtEachSealCountOnce(t *testing.T) {
	withSite(t, func(s *site) {
		first, consumed := s.window, 0
		for _, n := range [][2]int{{15, 10}, {12, 10}, {4, 0}, {6, 14}, {10, 9}, {0, 4}, {0, 0}} {
			s.send(n[0], receive+" messaging.message.id=m")
			s.send(n[1], quickProcess)
			s.deliver("r1")
			if consumed += n[1]; n[0] == 0 || n[1] > 0 {
				s.rows(edgesOf(first, 10), fmt.Sprintf("topic orders mail: 0/%d 1-1ms", consumed))
			} else { // for all that is known, consumer spans have ceased
				s.rows(edgesOf(first, 10), "topic orders mail: 0/31 1-1ms")
			}
		}
	})
}

func TestTheWindowInWhichBatchesLoseTheirConsumerSpansIsNoted(t *testing.T) {
	const batch = receive + " messaging.batch.message_count=10"
	withSite(t, func(s *site) {
		first := s.window
		s.send(4, batch)
		s.send(20, quickProcess)
		s.deliver("r1")
		s.send(4, batch)
		s.deliver("r1")
		if body := s.rows(edgesOf(first, 1), "topic orders mail: 0/20 1-1ms"); !strings.Contains(body, string(mark.PollsUncounted)) {
			t.Errorf("it has no note: %s", body)
		}
	})
}
