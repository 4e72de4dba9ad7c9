package querytest

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// Call returns a trace in which the service "front" calls an operation of the
// service "back". Both spans end at end, and the call takes d.
func Call(id uint64, operation string, end time.Time, d time.Duration, status span.Status) Trace {
	resource := span.NewResource(nil)
	t := Trace{Spans: []span.Span{
		{ID: 1, Start: end.Add(-2 * d).UnixNano(), End: end.UnixNano(), Op: span.NewOp("front", "GET /", span.KindServer), Resource: resource},
		{ID: 2, Parent: 1, Start: end.Add(-d).UnixNano(), End: end.UnixNano(), Op: span.NewOp("back", operation, span.KindServer), Resource: resource, Status: status},
	}}
	binary.BigEndian.PutUint64(t.ID[8:], id)
	return t
}

// Traffic is a region's windows of random Calls, with what a naive count makes of them.
type Traffic struct {
	Length  time.Duration
	Windows []spool.Window
	Traces  [][]Trace // by the window that delivers them
}

// NewTraffic makes n windows from first. Some are idle. A few traces are a
// window early, or up to late windows late.
func NewTraffic(t testing.TB, seed uint64, first time.Time, length time.Duration, n, late int) *Traffic {
	random := rand.New(rand.NewPCG(seed, 0))
	traffic := &Traffic{Length: length}
	for i := range n {
		start := first.Add(time.Duration(i) * length)
		var traces []Trace
		for range max(random.IntN(30)-4, 0) {
			end := start.Add(time.Duration(random.Int64N(int64(length))))
			switch random.IntN(10) {
			case 0:
				end = end.Add(length)
			case 1:
				end = end.Add(-time.Duration(random.IntN(late+1)) * length)
			}
			traces = append(traces, Call(random.Uint64(), fmt.Sprint("op", random.IntN(4)), end,
				time.Duration(1+random.IntN(1e7)), span.Status(random.IntN(3))))
		}
		for range i % 2 * 4 { // too large a model to stay inside its spool entry
			traces = append(traces, Call(random.Uint64(), fmt.Sprintf("%x", random.Perm(80)), start, time.Second, span.StatusOK))
		}
		traffic.Windows = append(traffic.Windows, spool.Window{Start: start, Model: Fit(t, length, traces...)})
		traffic.Traces = append(traffic.Traces, traces)
	}
	return traffic
}

// Cell is one operation in one window, given by its start in Unix seconds.
type Cell struct {
	Window             int64
	Service, Operation string
}

// Count counts the spans that the first n models hold for the windows that keep accepts.
func (tr *Traffic) Count(n int, keep func(window time.Time) bool) map[Cell]uint64 {
	counts := map[Cell]uint64{}
	for _, traces := range tr.Traces[:n] {
		for _, trace := range traces {
			for _, s := range trace.Spans {
				if window := time.Unix(0, s.End-s.End%int64(tr.Length)); keep(window) {
					counts[Cell{window.Unix(), s.Op.Service, s.Op.Name}]++
				}
			}
		}
	}
	return counts
}

// Cells returns the counts of an answer by service and name, with a point for each step.
func Cells(answer *query.Sums) map[Cell]uint64 {
	counts := map[Cell]uint64{}
	for _, s := range answer.Series {
		for _, p := range s.Points {
			counts[Cell{p.Start.Unix(), s.Service, s.Name}] += p.Count
		}
	}
	return counts
}
