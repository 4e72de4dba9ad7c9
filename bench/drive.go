package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"time"
)

// tally is a line of `tracefold load --seconds --json`: one for each second, then one for the run.
type tally struct {
	Start, End time.Time // a second has no Start
	Spans      int64
	Profiles   int64
	Unanswered int64
	P99        time.Duration `json:"ack_p99_ns"`
	Behind     time.Duration `json:"behind_ns"`
}

// measurement is what happened under a load.
type measurement struct {
	spans         int64   // acknowledged in the measured time
	cpu           float64 // seconds, in the same time
	sent, written uint64  // bytes in the same time, over TCP and to disk
	whole         tally
}

// drive sends the workload from now until just after to. It reads the CPU time of pids
// whenever the load reports a second, so that spans and CPU cover the same time.
func (o *options) drive(ctx context.Context, pids []int, from, to time.Time, target ...any) (m measurement, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	log.Printf("sending %d spans/s; measuring from %s to %s", o.Rate, from.Format(time.TimeOnly), to.Format(time.TimeOnly))
	// The region is one of twelve, so it sees its share of the traces that cross borders.
	cmd := command(ctx, o.Tools, append([]any{"load", "--variant", o.Variant, "--rate", o.Rate, "--seed", o.Seed, "--services", o.Services,
		"--regions", 12, "--duration", time.Until(to) + time.Second, "--seconds", "--json"}, target...)...)
	cmd.Stdout = nil
	out, err := cmd.StdoutPipe()
	if err != nil {
		return m, err
	}
	if err := cmd.Start(); err != nil {
		return m, err
	}
	if m, err = follow(out, pids, from, to); err != nil {
		cancel()
	}
	return m, errors.Join(err, cmd.Wait())
}

func follow(out io.Reader, pids []int, from, to time.Time) (m measurement, err error) {
	var before usage
	var began, ended bool
	var sentBefore uint64
	seen := sockets{}
	for lines := json.NewDecoder(out); m.whole.Start.IsZero(); {
		var line tally
		if err := lines.Decode(&line); err != nil {
			return m, fmt.Errorf("reading the load's output: %w", err)
		}
		if !line.Start.IsZero() {
			m.whole = line
		} else if !ended && !line.End.Before(from) {
			now, err := usageOf(pids)
			if err != nil {
				return m, err
			}
			if ended = !line.End.Before(to); !began || ended || line.End.Unix()%10 == 0 {
				if m.sent, err = seen.sent(pids); err != nil {
					return m, err
				}
			}
			if began {
				m.spans += line.Spans
			} else {
				before, sentBefore, began = now, m.sent, true
			}
			m.cpu, m.written = now.cpu-before.cpu, now.written-before.written
		}
	}
	if !ended || m.cpu == 0 {
		return m, errors.New("the load ended before the measurement did")
	}
	m.sent -= sentBefore
	return m, nil
}

// report prints the figures that both benchmarks have. It fails if the load was not carried.
func (o *options) report(m measurement, whose string, peakMemory uint64) error {
	seconds := o.measured().Seconds()
	fmt.Printf("workload: %s, seed %d, %d windows of %v\n", o.Variant, o.Seed, o.Windows, o.Window)
	fmt.Printf("acknowledged: %.0f spans/s, on %.2f cores\n", float64(m.spans)/seconds, m.cpu/seconds)
	fmt.Printf("acknowledgement p99: %.1f ms\n", m.whole.P99.Seconds()*1000)
	fmt.Printf("peak memory of a process: %d MiB\n", peakMemory>>20)
	fmt.Printf("bytes a span: %.0f sent to other nodes, %.0f written to disk\n", float64(m.sent)/float64(m.spans), float64(m.written)/float64(m.spans))
	fmt.Printf("spans per %s CPU-second: %.0f\n", whose, float64(m.spans)/m.cpu)
	if m.whole.Behind > 5*time.Second || m.whole.Unanswered > 0 {
		return fmt.Errorf("the rate was not carried: the load fell %v behind, and gave up %d requests", m.whole.Behind.Round(time.Second), m.whole.Unanswered)
	}
	return nil
}
