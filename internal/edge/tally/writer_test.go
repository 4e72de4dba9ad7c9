package tally

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"golang.org/x/time/rate"

	"tracefold/internal/link/live"
	"tracefold/internal/model"
	"tracefold/internal/model/names"
	"tracefold/internal/span"
	"tracefold/internal/span/otlpfile"
	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/offline"
	"tracefold/internal/tools/workload"
)

var epoch = time.Unix(1_800_000_000, 0)

// edge takes requests as an edge does, at a time that the test sets.
type edge struct {
	*Writer
	t       testing.TB
	clock   time.Time
	parser  *record.Parser
	encoder *record.Encoder
	slim    bool // as in a flood
}

func newEdge(t testing.TB) *edge {
	e := &edge{t: t, clock: epoch.Add(-live.Tick), parser: record.NewParser(nil), encoder: record.NewEncoder()}
	e.Writer = NewWriter(func() int64 { return e.clock.UnixNano() }, time.Minute)
	e.judge.effort = rate.NewLimiter(rate.Inf, 0)
	e.tidy()
	e.clock = epoch
	return e
}

func (e *edge) prepared(request []byte, prepare func(*record.Batch)) *record.Batch {
	b, err := e.parser.Encoded(request, func(int) error { return nil }, func(b *record.Batch) error {
		if e.slim {
			b.Slim(func(span.TraceID) bool { return false })
		}
		err := e.encoder.Encode(b)
		if err == nil {
			prepare(b)
		}
		return err
	})
	if err != nil {
		e.t.Fatal(err)
	}
	b.Detach(func(span.TraceID) bool { return false })
	return b
}

func (e *edge) take(traces ptrace.Traces) {
	request, _ := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	b := e.prepared(request, e.Prepare)
	e.Add(b)
	b.Release()
}

// counts ends the present tick, and returns its requests by "service status tick", with ticks counted from the epoch's.
func (e *edge) counts() (map[string]uint64, *live.Report) {
	e.clock = e.clock.Add(live.Tick)
	b, err := e.report(e.t.Context(), live.TickOf(e.clock.UnixNano())-1)
	if err != nil {
		e.t.Fatal(err)
	}
	report, err := live.Decode(b)
	if err != nil {
		e.t.Fatal(err)
	}
	counts := map[string]uint64{}
	for name, cells := range report.Services {
		for c := range cells.All {
			counts[fmt.Sprint(string(name), " ", c.Status, " ", c.Tick-live.TickOf(epoch.UnixNano()))] += c.Count
		}
	}
	return counts, report
}

// script makes spans of lines like "ID PARENT SERVICE NAME KIND START END [KEY=VALUE...]", with times in milliseconds after the epoch.
// The keys scope, status and trace set those fields.
func script(lines ...string) ptrace.Traces {
	traces := ptrace.NewTraces()
	resources := map[string]ptrace.ResourceSpans{}
	for _, line := range lines {
		f := strings.Fields(line)
		number := func(i int) int64 { n, _ := strconv.ParseInt(f[i], 10, 64); return n }
		if _, ok := resources[f[2]]; !ok {
			resources[f[2]] = traces.ResourceSpans().AppendEmpty()
			resources[f[2]].Resource().Attributes().PutStr("service.name", f[2])
		}
		scope := resources[f[2]].ScopeSpans().AppendEmpty()
		s := scope.Spans().AppendEmpty()
		s.SetTraceID(pcommon.TraceID{1})
		s.SetSpanID(pcommon.SpanID{byte(number(0))})
		s.SetParentSpanID(pcommon.SpanID{byte(number(1))})
		s.SetName(f[3])
		s.SetKind(ptrace.SpanKind(slices.Index([]string{"", "internal", "server", "client", "producer", "consumer"}, f[4])))
		s.SetStartTimestamp(pcommon.NewTimestampFromTime(epoch.Add(time.Duration(number(5)) * time.Millisecond)))
		s.SetEndTimestamp(pcommon.NewTimestampFromTime(epoch.Add(time.Duration(number(6)) * time.Millisecond)))
		for _, attr := range f[7:] {
			switch key, value, _ := strings.Cut(attr, "="); key {
			case "scope":
				scope.Scope().SetName(value)
			case "status":
				s.Status().SetCode(map[string]ptrace.StatusCode{"ok": ptrace.StatusCodeOk, "error": ptrace.StatusCodeError}[value])
			case "trace":
				s.SetTraceID(pcommon.TraceID{2, value[0]})
			case "messaging.batch.message_count", "http.response.status_code":
				n, _ := strconv.ParseInt(value, 10, 64)
				s.Attributes().PutInt(key, n)
			default:
				s.Attributes().PutStr(key, value)
			}
		}
	}
	return traces
}

func TestARequestIsWhatTheExactAnswersCallOne(t *testing.T) {
	const receive, process = " messaging.system=kafka messaging.destination.name=t messaging.operation.type=receive", " messaging.system=kafka messaging.destination.name=t"
	for name, c := range map[string]struct {
		spans []string
		want  map[string]uint64
	}{
		"only servers and consumers": {
			[]string{"1 0 a GET server 0 90", "2 1 a call client 1 80", "3 2 b GET server 2 70 status=ok", "4 3 b send producer 3 4", "5 4 c work consumer 5 6 status=error", "6 0 d cron internal 0 9"},
			map[string]uint64{"a 0 0": 1, "b 1 0": 1, "c 2 0": 1}},
		"two layers": {
			[]string{"3 2 a handler server 2 70 status=error", "2 1 a middleware internal 1 80", "1 0 a GET server 0 90"}, map[string]uint64{"a 0 0": 1}},
		"a service that calls itself": {
			[]string{"1 0 a GET server 0 90", "2 1 a call client 1 80", "3 2 a GET server 2 70"}, map[string]uint64{"a 0 0": 2}},
		"a server under another service's": {
			[]string{"1 0 a GET server 0 90", "2 1 b GET server 1 80"}, map[string]uint64{"a 0 0": 1, "b 0 0": 1}},
		"a context that leaks": {
			[]string{"1 0 a GET server 0 10", "2 1 a GET server 900 910", "3 1 a GET server 950 960"}, map[string]uint64{"a 0 0": 3}},
		"two libraries under one caller": {
			[]string{"2 1 a POST server 0 90 scope=http", "3 1 a tools/call server 5 85 scope=mcp"}, map[string]uint64{"a 0 0": 1}},
		"a fan-out": {
			[]string{"2 1 a GET server 0 90 scope=http", "3 1 a GET server 5 85 scope=http"}, map[string]uint64{"a 0 0": 2}},
		"a poll with its messages": {
			[]string{"1 0 a poll consumer 0 10" + receive, "2 1 a work consumer 11 20" + process, "3 1 a work consumer 21 30" + process}, map[string]uint64{"a 0 0": 2}},
		"a poll that brought nothing": {
			[]string{"1 0 a poll consumer 0 10 messaging.batch.message_count=0" + receive}, map[string]uint64{}},
		"a lone poll beside consumers": {
			[]string{"2 9 a work consumer 11 20" + process, "1 0 a poll consumer 0 10 trace=x" + receive}, map[string]uint64{"a 0 0": 1}},
		"a receive that is all there is": {
			[]string{"1 0 a poll consumer 0 10 messaging.message.id=7" + receive}, map[string]uint64{"a 0 0": 1}},
		"failures that only attributes tell": {
			[]string{"1 0 a GET server 0 9 error=true", "2 0 a GET server 0 9 http.status_code=503", "3 0 a GET server 0 9 http.response.status_code=503", "4 0 a GET server 0 9 error=true status=ok"},
			map[string]uint64{"a 2 0": 2, "a 0 0": 1, "a 1 0": 1}},
		"parents in a cycle": {
			[]string{"1 2 a x internal 0 9", "2 1 a y internal 0 9", "3 1 a GET server 0 9"}, map[string]uint64{"a 0 0": 1}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, slim := range []bool{false, true} {
				e := newEdge(t)
				e.slim = slim
				e.take(script(c.spans...))
				if got, _ := e.counts(); !cmp.Equal(got, c.want) {
					t.Errorf("slim=%v: got %v, want %v", slim, got, c.want)
				}
			}
		})
	}
}

// requireAsWholeTraces compares the requests that a writer finds in a file's batches with those of its whole traces. It returns how many more it finds.
func requireAsWholeTraces(t *testing.T, file string) (all, more int) {
	in, err := offline.Read(t.Context(), []string{file}, offline.Options{})
	if err != nil {
		t.Fatal(err)
	}
	type key struct {
		service string
		status  span.Status
	}
	counts := map[key]int{}
	in.Traces(func(_ span.TraceID, spans []span.Span) {
		for i, nested := range model.Nested(spans, func(int, *span.Row) bool { return false }) {
			if s := spans[i]; s.Op.Kind.Serves() && !nested {
				counts[key{s.Op.Service, s.Status}]--
				all++
			}
		}
	})
	e := newEdge(t)
	for request, err := range otlpfile.Requests(file) {
		if err != nil {
			t.Fatal(err)
		}
		b := e.prepared(request, e.Prepare)
		for name, requests := range b.Requests() {
			for _, r := range requests {
				counts[key{string(name), r.Status}]++
			}
		}
		b.Release()
	}
	for key, n := range counts {
		if more += n; n < 0 {
			t.Errorf("%v: the writer misses %d requests", key, -n)
		} else if n > 0 {
			t.Logf("%v: %d more", key, n)
		}
	}
	t.Logf("%d requests, and the writer finds %d more", all, more)
	return all, more
}

func TestAWriterFindsTheRequestsOfTheWorkloads(t *testing.T) {
	for _, variant := range []workload.Variant{"reference", "fleet", "direct"} {
		t.Run(string(variant), func(t *testing.T) {
			file, err := os.Create(filepath.Join(t.TempDir(), "spans.jsonl"))
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			for batch := range workload.New(workload.Config{Seed: 1, Variant: variant, SpansPerSecond: 1000, Services: 60}).Batches(0, epoch, epoch.Add(6*time.Second)) {
				traces, _ := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(new(workload.Encoder).Append(nil, batch))
				if err := otlpfile.Write(file, traces); err != nil {
					t.Fatal(err)
				}
			}
			if all, more := requireAsWholeTraces(t, file.Name()); all < 300 || more != 0 {
				t.Errorf("%d more than %d requests", more, all)
			}
		})
	}
}

// A nested span counts if the span above it is in another batch.
func TestAWriterFindsTheRequestsOfTheCaptures(t *testing.T) {
	testenv.Long(t)
	for _, file := range testenv.Captures(t, "traces/[ahz]*.gz") {
		t.Run(filepath.Base(file), func(t *testing.T) {
			if all, more := requireAsWholeTraces(t, file); all == 0 || more > all/100 {
				t.Errorf("%d more than %d requests", more, all)
			}
		})
	}
}

func TestLateSpansAndBadClocksCountWhereTheExactAnswersHaveThem(t *testing.T) {
	e := newEdge(t)
	line := func(service string, end time.Duration) string {
		return fmt.Sprintf("1 0 %s GET server %d %d", service, end.Milliseconds()-1, end.Milliseconds())
	}
	unset := script(line("unset", 0))
	unset.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0).SetEndTimestamp(1 << 63)
	e.take(unset)
	e.take(script(line("late", -time.Minute), line("early", 9*time.Minute), line("backlog", -time.Hour), line("ahead", time.Hour), line("behind", -48*time.Hour)))
	want := map[string]uint64{"late 0 -12": 1, "early 0 108": 1, "ahead 0 0": 1, "behind 0 0": 1, "unset 0 0": 1}
	if got, _ := e.counts(); !cmp.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestServicesHaveTheirCountedNames(t *testing.T) {
	e := newEdge(t)
	e.slim = true // which looks at the least of a request
	long, nameless := strings.Repeat("s", 1000), script("1 0 x GET server 0 1")
	nameless.ResourceSpans().At(0).Resource().Attributes().Clear()
	e.take(nameless)
	e.take(script("1 0 postgres://ann:hunter2@db/x GET server 0 1", "2 0 "+long+" GET server 0 1", "3 0 bad\xff GET server 0 1"))
	got, _ := e.counts()
	if text := fmt.Sprint(got); len(got) != 4 || strings.Contains(text, "hunter2") || strings.Contains(text, "\xff") ||
		got[record.UnknownService+" 0 0"] != 1 || got[record.ServiceName(long)+" 0 0"] != 1 {
		t.Errorf("got %v", got)
	}
}

func TestAFloodOfServicesIsFoldedAndStillCounted(t *testing.T) {
	e, lines := newEdge(t), []string(nil)
	const services = live.MaxServices + 500
	for i := range services {
		lines = append(lines, fmt.Sprintf("1 0 s%d GET server 0 1", i))
	}
	e.take(script(lines...))
	got, report := e.counts()
	if len(got) != live.MaxServices+1 || got[names.OtherServices+" 0 0"] != 500 || report.Complete() {
		t.Errorf("%d services, with %d requests folded, under %+v", len(got), got[names.OtherServices+" 0 0"], report.Heading)
	}
}

func TestAWriterVouchesOnlyForTheTicksThatItHas(t *testing.T) {
	e := newEdge(t)
	first := live.TickOf(epoch.UnixNano())
	e.noteRefusal()
	if _, report := e.counts(); !report.Refused {
		t.Error("a refusal is not reported")
	}
	heading := func(tick int64) string {
		b, _ := e.report(t.Context(), tick)
		report, err := live.Decode(b)
		if err != nil {
			return "none"
		}
		return fmt.Sprint(report.Complete())
	}
	e.clock = epoch.Add(time.Minute)
	if got := fmt.Sprint(heading(first-2), " ", heading(first-1), " ", heading(first+5), " ", heading(first+13)); got != "none false true none" {
		t.Errorf("before its start, at its start, while idle and in the future: %s", got)
	}
	for range 100 {
		e.clock = e.clock.Add(live.Tick)
		e.tidy()
	}
	if got := heading(first + 20); got != "none" || len(e.closed) > int(live.Ticks(writerKeeps))+1 {
		t.Errorf("a forgotten tick reads as %s, and %d are kept", got, len(e.closed))
	}
}

// BenchmarkLane measures all that a region does for the live counts at 500,000 spans/s and 2,100 services, over 30 s that follow 20 s of load.
func BenchmarkLane(b *testing.B) {
	for _, c := range []struct {
		variant workload.Variant
		writers int
	}{{"reference", 4}, {"fleet", 4}, {"reference", 32}} {
		b.Run(fmt.Sprint(c.variant, "/writers=", c.writers), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			spent, measuring := map[string]time.Duration{}, false
			timed := func(step string, fn func()) {
				began := testenv.ThreadTime()
				if fn(); measuring {
					spent[step] += testenv.ThreadTime() - began
				}
			}
			var edges []*edge
			for range c.writers {
				edges = append(edges, newEdge(b))
				edges[len(edges)-1].encoder = edges[0].encoder
			}
			var request []byte
			var table live.Table
			var encoder workload.Encoder
			spans, bytes, n, tick := 0, 0, 0, live.TickOf(epoch.UnixNano())
			for batch := range workload.New(workload.Config{Seed: 1, Variant: c.variant, SpansPerSecond: 500_000}).Batches(0, epoch, epoch.Add(time.Minute)) {
				if live.TickOf(batch.Due.UnixNano()) > tick {
					timed("sum", table.Reset)
					for _, e := range edges {
						var encoded []byte
						e.clock = batch.Due
						timed("report", func() { encoded, _ = e.report(b.Context(), tick) })
						timed("sum", func() { report, _ := live.Decode(encoded); table.Merge(report) })
					}
					timed("sum", func() {
						if size := len(table.Fit(live.Heading{Tick: tick}, 1<<30)); measuring {
							bytes += size
						}
					})
					if tick, measuring = tick+1, batch.Due.Sub(epoch) >= 20*time.Second; batch.Due.Sub(epoch) >= 50*time.Second {
						break
					}
				}
				e := edges[n%len(edges)]
				e.clock, request, n = batch.Due, encoder.Append(request[:0], batch), n+1
				var taken *record.Batch
				timed("intake", func() { taken = e.prepared(request, func(b *record.Batch) { timed("find", func() { e.Prepare(b) }) }) })
				if timed("count", func() { e.Add(taken) }); measuring {
					spans += taken.Spans()
				}
				timed("clock", func() {})
				taken.Release()
			}
			spent["find"], spent["count"] = spent["find"]-spent["clock"], spent["count"]-spent["clock"]
			b.ReportMetric(float64(spent["intake"]-spent["find"])/float64(spans), "intake-ns/span") // to judge the machine by
			delete(spent, "clock")
			delete(spent, "intake")
			var all time.Duration
			for step, d := range spent {
				b.ReportMetric(float64(d)/float64(spans), step+"-ns/span")
				all += d
			}
			b.ReportMetric(float64(all)/float64(spans), "ns/span")
			b.ReportMetric(float64(bytes)*2/1e6, "MB/min")
		})
	}
}
