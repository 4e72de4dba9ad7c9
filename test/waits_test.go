package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"tracefold/internal/edge"
	"tracefold/internal/link"
	"tracefold/internal/tools/cluster"
	"tracefold/test/audit"
)

// A test sleeps only where the time itself is the fault or the workload, and these names say which.
// If its next step needs the system to have done something, it waits for that state.

// faultLasts leaves nodes dead, paused, damaged or cut off for d.
func faultLasts(d time.Duration) { time.Sleep(d) }

// betweenFaults puts d before the next fault, which comes whether or not the system has recovered.
func betweenFaults(d time.Duration) { time.Sleep(d) }

// trafficFlows lets the senders go on for d.
func trafficFlows(d time.Duration) { time.Sleep(d) }

// pace puts d between two requests of a sender.
func pace(d time.Duration) { time.Sleep(d) }

// comesTrue asks cond at an interval, and reports whether it held within limit.
func comesTrue(limit, interval time.Duration, cond func() bool) bool {
	for end := time.Now().Add(limit); !cond(); time.Sleep(interval) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

// within fails the test unless cond comes true in time.
func within(t *testing.T, limit, interval time.Duration, what string, cond func() bool) {
	t.Helper()
	began := time.Now()
	if !comesTrue(limit, interval, cond) {
		t.Fatalf("waited %v in vain: %s", limit, what)
	}
	if took := time.Since(began); took > time.Second/2 {
		t.Logf("waited %.1f s: %s", took.Seconds(), what)
	}
}

// eventually allows the three minutes in which the system must recover.
func eventually(t *testing.T, what string, cond func() bool) {
	t.Helper()
	within(t, 3*time.Minute, 200*time.Millisecond, what, cond)
}

// await allows two minutes, as for another program to start or to pass data on.
func await(t *testing.T, what string, cond func() bool) {
	t.Helper()
	within(t, 2*time.Minute, 100*time.Millisecond, what, cond)
}

// await allows a minute, and asks so often that the next step follows the state at once.
func (s *system) await(what string, cond func() bool) {
	s.t.Helper()
	within(s.t, time.Minute, 5*time.Millisecond, what, cond)
}

// anySays reports whether some node gives an answer that satisfies cond. The others may be down.
func anySays[T any](nodes []cluster.Process, path string, cond func(T) bool) bool {
	return slices.ContainsFunc(nodes, func(n cluster.Process) bool {
		resp, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + n.HTTP + path)
		if err != nil {
			return false
		}
		defer resp.Body.Close()
		var answer T
		return resp.StatusCode == http.StatusOK && json.NewDecoder(resp.Body).Decode(&answer) == nil && cond(answer)
	})
}

// awaitRegion waits until the status of some edge of r1 satisfies cond.
func (s *system) awaitRegion(what string, cond func(edge.Status) bool) {
	s.t.Helper()
	eventually(s.t, what, func() bool { return anySays(s.edges(), edge.StatusPath, cond) })
}

// awaitCommitted waits until r1 has committed the window that holds t.
func (s *system) awaitCommitted(t time.Time) {
	s.t.Helper()
	s.awaitRegion("the region commits the window", func(status edge.Status) bool { return status.NextWindow.After(t) })
}

func (s *system) awaitSpooled() {
	s.t.Helper()
	s.awaitRegion("the spool holds a window", func(status edge.Status) bool { return status.SpoolWindows > 0 })
}

// awaitDown waits until r1 has noticed that some of its nodes are gone.
func (s *system) awaitDown(nodes ...cluster.Process) {
	s.t.Helper()
	for _, gone := range nodes {
		s.awaitRegion(gone.Name+" shows as down", func(status edge.Status) bool {
			return slices.ContainsFunc(status.Nodes, func(n link.Node) bool { return n.Name == gone.Name && !n.Up })
		})
	}
}

// awaitDecided waits until some center has applied or lost every region's window that holds t.
func (s *system) awaitDecided(t time.Time) {
	s.t.Helper()
	path := fmt.Sprintf("/tracefold/v1/windows?from=%d&to=%d", t.Unix(), t.Unix()+1)
	eventually(s.t, "the center decides the window", func() bool {
		return anySays(s.centers(), path, func(answer struct{ Windows []audit.Window }) bool {
			return len(slices.DeleteFunc(answer.Windows, func(w audit.Window) bool { return w.State == "pending" })) == len(s.regions)
		})
	})
}

// trafficArrives lets the senders go on for d, and until the center has what they sent first.
func (s *system) trafficArrives(d time.Duration) {
	s.t.Helper()
	first := time.Now()
	trafficFlows(d)
	s.awaitDecided(first)
}

// cutUntilSpooled cuts r1's link, and returns after d, once the spool has files.
func (s *system) cutUntilSpooled(d time.Duration) {
	s.t.Helper()
	s.link("r1", "cut")
	faultLasts(d)
	s.awaitSpooled()
}
