package check

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/google/pprof/profile"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/mark"
	"tracefold/internal/span/otlpfile"
	"tracefold/internal/tools/load/sent"
)

// fact is a span as a center holds it.
type fact struct {
	service, name string
	end, duration int64 // nanoseconds
	failed        bool
}

// naiveCenter keeps every span, and answers by going through them all.
type naiveCenter struct {
	windows      []window
	spans        []fact
	profiles     []sent.Profile
	regenerated  func([]fact) []fact // what export makes of the spans; nil for the same
	pendingFor   int                 // listings in which the last two windows are pending
	extraSamples int64               // in every pprof
	elsewhere    []window            // of other regions
	versions     [2]string           // of every span, in queries and in exports
	unknown      bool                // it says that it does not know all dimensions
	edges        []joinedEdge
	joiningFor   int // answers in which no call is joined yet
	edgeMarks    []mark.Code
}

type joinedEdge struct {
	end int64 // seconds
	edge
}

func endingIn(spans []fact, from, to int64) (in []fact) {
	for _, s := range spans {
		if s.end >= from*1e9 && s.end < to*1e9 {
			in = append(in, s)
		}
	}
	return in
}

func (c *naiveCenter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	from, _ := strconv.ParseInt(r.FormValue("from"), 10, 64)
	to, _ := strconv.ParseInt(r.FormValue("to"), 10, 64)
	switch r.URL.Path {
	case "/tracefold/v1/windows":
		windows := c.list()
		if r.FormValue("region") == "" {
			windows = append(windows, c.elsewhere...)
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"windows": windows})
	case "/tracefold/v1/edges":
		_ = json.NewEncoder(w).Encode(c.joined(from, to))
	case "/tracefold/v1/profiles":
		totals := map[string]profileTotal{}
		for _, p := range c.profiles {
			if t := totals[p.Service]; p.End >= from && p.End < to {
				totals[p.Service] = profileTotal{p.Service, "cpu", t.Samples + p.Samples, t.Nanos + p.Nanos}
			}
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"profiles": slices.Collect(maps.Values(totals))})
	case "/tracefold/v1/operations":
		_ = json.NewEncoder(w).Encode(map[string]any{"operations": c.operations(from, to)})
	case "/tracefold/v1/profile":
		sum := &profile.Sample{Value: []int64{c.extraSamples, 0}}
		for _, p := range c.profiles {
			if p.Service == r.FormValue("service") && p.End >= from && p.End < to {
				sum.Value[0], sum.Value[1] = sum.Value[0]+p.Samples, sum.Value[1]+p.Nanos
			}
		}
		_ = (&profile.Profile{SampleType: []*profile.ValueType{{Type: "samples", Unit: "count"}, {Type: "cpu", Unit: "nanoseconds"}}, Sample: []*profile.Sample{sum}}).Write(w)
	}
}

func (c *naiveCenter) joined(from, to int64) any {
	if c.joiningFor--; c.joiningFor >= 0 {
		return map[string]any{"incomplete": []map[string]string{{"reason": "not joined yet"}}}
	}
	var rows []edge
	for _, e := range c.edges {
		if e.end >= from && e.end < to {
			rows = append(rows, e.edge)
		}
	}
	var marks []mark.Mark
	for _, code := range c.edgeMarks {
		marks = append(marks, mark.Mark{Reason: code.Reason()})
	}
	return map[string]any{"edges": rows, "incomplete": marks}
}

func (c *naiveCenter) list() []window {
	windows := slices.Clone(c.windows)
	for i, w := range windows {
		windows[i].Spans = int64(len(endingIn(c.spans, w.Start.Unix(), w.Start.Unix()+length)))
		if c.pendingFor > 0 && i >= len(windows)-2 {
			windows[i].State = pending
		}
	}
	c.pendingFor--
	return windows
}

func (c *naiveCenter) operations(from, to int64) (rows []operation) {
	byKey := map[key][]fact{}
	for _, s := range endingIn(c.spans, from, to) {
		byKey[whole(s.service, s.name)] = append(byKey[whole(s.service, s.name)], s)
	}
	for k, spans := range byKey {
		slices.SortFunc(spans, func(a, b fact) int { return int(a.duration - b.duration) })
		at := func(percent float64) float64 {
			return float64(spans[int(math.Ceil(percent*float64(len(spans))/100))-1].duration)
		}
		o := operation{Region: "r1", Service: k.service, Name: k.operation, Dimensions: map[string]string{"service.version": c.versions[0]}, Unknown: c.unknown, Count: int64(len(spans)), P50: at(50), P99: at(99)}
		for _, s := range spans {
			if s.failed {
				o.Errors++
			}
		}
		rows = append(rows, o)
	}
	return rows
}

func (c *naiveCenter) export(_ context.Context, region, _ string, from, to time.Time) (io.ReadCloser, error) {
	spans := slices.Clone(c.spans)
	if c.regenerated != nil {
		spans = c.regenerated(spans)
	}
	td := ptrace.NewTraces()
	for i, f := range endingIn(spans, from.Unix()-1, to.Unix()+1) { // traces reach past the range
		rs := td.ResourceSpans().AppendEmpty()
		_ = rs.Resource().Attributes().FromRaw(map[string]any{"service.name": f.service, "tracefold.region": region, "tracefold.synthetic": true, "service.version": c.versions[1]})
		s := rs.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		s.SetTraceID(pcommon.TraceID{1, byte(i)})
		s.SetSpanID(pcommon.SpanID{1, byte(i)})
		s.SetName(f.name)
		s.SetStartTimestamp(pcommon.Timestamp(f.end - f.duration))
		s.SetEndTimestamp(pcommon.Timestamp(f.end))
		if f.failed {
			s.Status().SetCode(ptrace.StatusCodeError)
		}
	}
	var lines bytes.Buffer
	err := otlpfile.Write(&lines, td)
	return io.NopCloser(&lines), err
}
