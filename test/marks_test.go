package test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tracefold/internal/tools/cluster"
	"tracefold/test/audit"
)

// The first outage is the one that TestMixedFaults found with the seed 51877:
// most voters die for 9 s, and what stays up cannot store.
func TestShortOutagesAreMarked(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	var middles []time.Time
	record := s.audited(audit.Config{}, func(*audit.Audit) {
		middles = append(middles, time.Now().Add(5*time.Second))
		s.killFor(9*time.Second, s.edges()[:2]...)
		betweenFaults(2 * window)
		middles = append(middles, time.Now().Add(3*time.Second))
		s.pause(6*time.Second, s.edges()...)
	})
	for _, w := range finalWindows(record) {
		down := slices.ContainsFunc(w.Incomplete, func(why string) bool { return strings.Contains(why, "was down") })
		if !down && slices.ContainsFunc(middles, func(t time.Time) bool { return t.Truncate(window).Equal(w.Start) }) {
			t.Errorf("%v lies in an outage", w)
		}
	}
}

// W205. Every sync takes longer than the senders wait. Over HTTP/1.1 the append of a sender that has left still completes.
func TestAWindowInWhichEveryHTTPSenderHungUpIsMarked(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 1, Centers: 1})
	edge := s.edges()[0]
	s.awaitCommitted(time.Now())
	slow, mend := context.WithCancel(t.Context())
	defer mend()
	answered := make(chan time.Time, 1)
	go func() {
		defer mend()
		last := time.Now()
		for slow.Err() == nil && time.Since(last) < 3*window {
			if answersWithin(edge.HTTP, 300*time.Millisecond) {
				last = time.Now()
			}
		}
		answered <- last
	}()
	s.tamper(slow, "fsync,fdatasync", "delay_enter=700000", "-p", strconv.Itoa(edge.PID))
	unanswered := (<-answered).Add(2 * window).Truncate(window)
	s.awaitDecided(unanswered.Add(window))
	var list struct{ Windows []audit.Window }
	s.get(fmt.Sprintf("/tracefold/v1/windows?from=%d&to=%d", unanswered.Unix(), unanswered.Add(window).Unix()), &list)
	if len(list.Windows) != 1 || len(list.Windows[0].Incomplete) == 0 {
		t.Errorf("no request of this window was answered: %+v", list.Windows)
	}
}

// answersWithin sends a span over a connection of its own, and hangs up once it has waited so long.
func answersWithin(address string, patience time.Duration) bool {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return false
	}
	defer conn.Close()
	body := fmt.Sprintf(`{"resourceSpans":[{"scopeSpans":[{"spans":[{"name":"x","startTimeUnixNano":"%d","endTimeUnixNano":"%[1]d"}]}]}]}`, time.Now().UnixNano())
	fmt.Fprintf(conn, "POST /v1/traces HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", address, len(body), body)
	_ = conn.SetReadDeadline(time.Now().Add(patience)) // if it is closed, reading fails too
	_, err = conn.Read(make([]byte, 1))
	return err == nil
}

func TestADeadLeaderMakesNoLiveNodeRefuse(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	var dead cluster.Process
	record := s.audited(audit.Config{}, func(*audit.Audit) {
		dead = s.leader()
		s.kill(dead)
		faultLasts(settle)
	})
	for _, try := range record.Attempts {
		if try.Edge != dead.HTTP && try.Outcome == audit.Refused {
			t.Errorf("%+v", try)
		}
	}
}
