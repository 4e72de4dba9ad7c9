package load

import (
	"fmt"
	"math"
	"strings"
	"sync"
	"time"

	"tracefold/internal/tools/load/sent"
)

// Tally counts the requests that ended in some stretch of time.
type Tally struct {
	// Acknowledged requests, and what they held.
	Requests int64 `json:"requests"`
	Spans    int64 `json:"spans"`
	Profiles int64 `json:"profiles"`
	// Requests that were given up, or that got a final error.
	Unanswered int64 `json:"unanswered"`
	Rejected   int64 `json:"rejected"`

	FailedAttempts int64  `json:"failed_attempts"`
	LastError      string `json:"last_error,omitempty"`
	// From the start of a request's first attempt to its acknowledgement.
	P50  time.Duration `json:"ack_p50_ns"`
	P99  time.Duration `json:"ack_p99_ns"`
	P999 time.Duration `json:"ack_p999_ns"`
	Max  time.Duration `json:"ack_max_ns"`
	// Behind is the longest that a request waited to be sent, for want of CPU or because too many were in flight.
	Behind time.Duration `json:"behind_ns"`
}

// Second is the tally of one second.
type Second struct {
	End      time.Time `json:"end"`
	InFlight int64     `json:"in_flight"`
	Tally
}

// Report is the tally of a run.
type Report struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	Tally
}

func (t Tally) latencies() string {
	const step = 100 * time.Microsecond
	return fmt.Sprintf("p50 %v, p99 %v, p99.9 %v, max %v", t.P50.Round(step), t.P99.Round(step), t.P999.Round(step), t.Max.Round(step))
}

func (s Second) String() string {
	line := fmt.Sprintf("%s %7d spans %4d profiles %4d in flight  ack %s", s.End.UTC().Format(time.TimeOnly), s.Spans, s.Profiles, s.InFlight, s.latencies())
	if s.Behind > time.Second {
		line += fmt.Sprintf("; %v behind", s.Behind.Round(time.Second))
	}
	if s.FailedAttempts > 0 {
		line += fmt.Sprintf("; %d attempts failed: %.160s", s.FailedAttempts, s.LastError)
	}
	return line
}

func (r Report) String() string {
	var w strings.Builder
	fmt.Fprintf(&w, "acknowledged     %d spans and %d profiles, in %d requests over %v\n", r.Spans, r.Profiles, r.Requests, r.End.Sub(r.Start).Round(time.Second))
	fmt.Fprintf(&w, "acknowledgement  %s\n", r.latencies())
	fmt.Fprintf(&w, "failures         %d attempts failed, %d requests given up, %d rejected\n", r.FailedAttempts, r.Unanswered, r.Rejected)
	if r.LastError != "" {
		fmt.Fprintf(&w, "last error       %s\n", r.LastError)
	}
	fmt.Fprintf(&w, "behind schedule  at most %v\n", r.Behind.Round(time.Millisecond))
	return w.String()
}

// counter is a Tally being counted.
type counter struct {
	Tally
	latencies [math.MaxUint16 + 1]uint32 // by sent.Duration
}

func (c *counter) add(r *sent.Request) {
	switch r.Outcome {
	case sent.Acknowledged:
		took := r.Answered.Sub(r.Sent)
		c.latencies[sent.DurationOf(int64(took))]++
		c.Requests++
		c.Max = max(c.Max, took)
		c.Spans += int64(len(r.Spans))
		c.Profiles += int64(len(r.Profiles))
	case sent.Unanswered:
		c.Unanswered++
	default:
		c.Rejected++
	}
}

func (c *counter) tally() Tally {
	c.P50, c.P99, c.P999 = c.percentile(0.5), c.percentile(0.99), c.percentile(0.999)
	return c.Tally
}

func (c *counter) percentile(q float64) time.Duration {
	rank := int64(math.Ceil(q * float64(c.Requests)))
	for d, n := range &c.latencies {
		if rank -= int64(n); rank <= 0 {
			_, hi := sent.Duration(d).Bounds()
			return min(time.Duration(hi), c.Max)
		}
	}
	return c.Max
}

// meter counts a run, as a whole and by the second.
type meter struct {
	mu            sync.Mutex
	start         time.Time
	whole, second counter
	inFlight      int64
	done          chan struct{}
	ticking       sync.WaitGroup
}

func startMeter(onSecond func(Second)) *meter {
	m := &meter{start: time.Now(), done: make(chan struct{})}
	if onSecond != nil {
		m.ticking.Go(func() {
			for last := false; !last; {
				select {
				case <-time.After(time.Until(time.Now().Truncate(time.Second).Add(time.Second))):
				case <-m.done:
					last = true
				}
				onSecond(m.takeSecond())
			}
		})
	}
	return m
}

func (m *meter) takeSecond() Second {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := Second{time.Now(), m.inFlight, m.second.tally()}
	m.second = counter{}
	return s
}

func (m *meter) update(inFlight int64, change func(*counter)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.inFlight += inFlight
	change(&m.whole)
	change(&m.second)
}

func (m *meter) started(behind time.Duration) {
	m.update(1, func(c *counter) { c.Behind = max(c.Behind, behind) })
}

func (m *meter) failed(err error) {
	message := err.Error()
	m.update(0, func(c *counter) { c.FailedAttempts, c.LastError = c.FailedAttempts+1, message })
}

func (m *meter) ended(r *sent.Request) { m.update(-1, func(c *counter) { c.add(r) }) }

// stop returns the report. Every request must have ended.
func (m *meter) stop() Report {
	close(m.done)
	m.ticking.Wait()
	return Report{m.start, time.Now(), m.whole.tally()}
}
