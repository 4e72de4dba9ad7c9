package load

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/pprof/profile"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	_ "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"

	"tracefold/internal/span/otlpfile"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/load/sent"
	"tracefold/internal/tools/workload"
)

// On a busy machine, a request that timed out would come twice.
func init() { attemptTimeout = time.Minute }

// contents counts spans, profiles and calls.
type contents map[any]int

type call struct{ caller, callee string }

// receiver is an OTLP and profile server made of stock parts. It takes requests only if its status is 200.
type receiver struct {
	ptraceotlp.UnimplementedGRPCServer
	t      *testing.T
	status int
	node   Node
	mu     sync.Mutex
	got    contents
	// Of each span, its service and its parent.
	services map[pcommon.SpanID]string
	parents  map[pcommon.SpanID]pcommon.SpanID
}

func listen(t *testing.T, status int) *receiver {
	r := &receiver{t: t, status: status, got: contents{}, services: map[pcommon.SpanID]string{}, parents: map[pcommon.SpanID]pcommon.SpanID{}}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, web := grpc.NewServer(), httptest.NewServer(r)
	ptraceotlp.RegisterGRPCServer(server, r)
	go func() { _ = server.Serve(l) }()
	t.Cleanup(server.Stop)
	t.Cleanup(web.Close)
	r.node = Node{l.Addr().String(), web.Listener.Addr().String()}
	return r
}

func (r *receiver) take(td ptrace.Traces) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for resource, s := range sent.EachSpan(td) {
		described := sent.SpanOf(resource, s)
		described.Identity = 0
		r.got[described]++
		r.services[s.SpanID()], r.parents[s.SpanID()] = described.Service, s.ParentSpanID()
	}
}

// join counts the calls between services, from the spans' ids.
func (r *receiver) join() {
	for id, parent := range r.parents {
		if c := (call{r.services[parent], r.services[id]}); c.caller != "" && c.caller != c.callee {
			r.got[c]++
		}
	}
}

func (r *receiver) Export(_ context.Context, req ptraceotlp.ExportRequest) (ptraceotlp.ExportResponse, error) {
	if r.status == http.StatusOK {
		r.take(req.Traces())
	}
	return ptraceotlp.NewExportResponse(), status.Error(map[int]codes.Code{503: codes.Unavailable, 400: codes.InvalidArgument}[r.status], "no")
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	if r.status != http.StatusOK {
		w.WriteHeader(r.status)
	} else if err := r.serve(req); err != nil {
		r.t.Error(err)
	}
}

func (r *receiver) serve(req *http.Request) error {
	if req.URL.Path == "/ingest" {
		file, _, err := req.FormFile("profile")
		if err != nil {
			return err
		}
		p, err := profile.Parse(file)
		if err != nil {
			return err
		}
		service, _, _ := strings.Cut(req.URL.Query().Get("name"), "{")
		samples, nanos := sent.Totals(p)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.got[sent.Profile{Service: service, End: (p.TimeNanos + p.DurationNanos) / 1e9, Samples: samples, Nanos: nanos}]++
		return nil
	}
	unzipped, err := gzip.NewReader(req.Body)
	if err != nil {
		return err
	}
	body, err := io.ReadAll(unzipped)
	if err != nil {
		return err
	}
	var codec ptrace.Unmarshaler = &ptrace.ProtoUnmarshaler{}
	if req.Header.Get("Content-Type") == "application/json" {
		codec = &ptrace.JSONUnmarshaler{}
	}
	td, err := codec.UnmarshalTraces(body)
	if err == nil {
		r.take(td)
	}
	return err
}

// runTo sends a small load, and returns what its record lists under each outcome.
func runTo(ctx context.Context, t *testing.T, cfg Config, nodes ...Node) (Report, map[sent.Outcome]contents) {
	var record bytes.Buffer
	cfg.Regions, cfg.Record = []Region{{Name: "r1", Nodes: nodes}}, &record
	cfg.Workload = workload.Config{Variant: workload.ManyProfiles, SpansPerSecond: 1000, Services: workload.SmallServices}
	report, err := Run(ctx, cfg)
	if err != nil {
		t.Fatal(err)
	}
	recorded := map[sent.Outcome]contents{sent.Acknowledged: {}, sent.Unanswered: {}, sent.Rejected: {}}
	if err := sent.Read(&record, func(r *sent.Request) {
		for _, s := range r.Spans {
			if s.Caller.Service != "" {
				recorded[r.Outcome][call{s.Caller.Service, s.Service}]++
			}
			s.Identity, s.Caller = 0, sent.Caller{}
			recorded[r.Outcome][s]++
		}
		for _, p := range r.Profiles {
			recorded[r.Outcome][p]++
		}
	}); err != nil {
		t.Fatal(err)
	}
	return report, recorded
}

func TestRecordIsWhatArrivedAfterRetriesOnOtherNodes(t *testing.T) {
	testenv.Long(t)
	for _, protocol := range []Protocol{GRPC, HTTP, JSON} {
		t.Run(string(protocol), func(t *testing.T) {
			t.Parallel()
			refusing, good := listen(t, 503), listen(t, 200)
			var bySecond int64
			cfg := Config{Protocol: protocol, Duration: time.Second, OnSecond: func(s Second) { bySecond += s.Spans }}
			report, recorded := runTo(t.Context(), t, cfg, refusing.node, good.node)
			if good.join(); !maps.Equal(recorded[sent.Acknowledged], good.got) {
				t.Errorf("the record has %d distinct items, and the receiver %d", len(recorded[sent.Acknowledged]), len(good.got))
			}
			if report.Spans < 300 || report.Profiles == 0 || report.FailedAttempts == 0 || report.Unanswered+report.Rejected > 0 || bySecond != report.Spans || report.P99 <= 0 {
				t.Errorf("%d spans by the second, and in all:\n%v", bySecond, report)
			}
		})
	}
}

func TestFailuresAreRecordedAsWhatTheyAre(t *testing.T) {
	for code, outcome := range map[int]sent.Outcome{400: sent.Rejected, 503: sent.Unanswered} {
		t.Run(http.StatusText(code), func(t *testing.T) {
			t.Parallel()
			report, recorded := runTo(t.Context(), t, Config{Duration: time.Second / 2, RetryFor: time.Millisecond}, listen(t, code).node)
			for o, items := range recorded {
				if (len(items) > 0) != (o == outcome) {
					t.Errorf("%d items have outcome %d:\n%v", len(items), o, report)
				}
			}
		})
	}
}

// An edge says in words that it has ignored a heap profile.
func TestTheAnswerToAProfileIsNoOTLP(t *testing.T) {
	edge := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, _ = io.Copy(io.Discard, r.Body); r.URL.Path == "/ingest" {
			_, _ = io.WriteString(w, "not stored")
		}
	}))
	defer edge.Close()
	node := Node{listen(t, http.StatusOK).node.GRPC, edge.Listener.Addr().String()}
	report, err := Run(t.Context(), Config{Duration: 2 * time.Second, Regions: []Region{{Name: "r1", Nodes: []Node{node}}},
		Workload: workload.Config{Variant: workload.Direct, SpansPerSecond: 1000, Services: workload.SmallServices}})
	if err != nil || strings.Contains(fmt.Sprint(report), "not OTLP") {
		t.Errorf("%v, %v", report, err)
	}
}

// K1511.
func TestRefusedProfilesDoNotHoldUpSpans(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var refused, since atomic.Int64
	edge := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, _ = io.Copy(io.Discard, r.Body); r.URL.Path != "/v1/traces" {
			refused.Add(1)
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if refused.Load() > 0 && since.Add(1) == 3 {
			cancel()
		}
	}))
	defer edge.Close()
	_, err := Run(ctx, Config{Duration: 30 * time.Second, Protocol: HTTP, InFlight: 1, RetryFor: time.Hour, Regions: []Region{{Name: "r1", Nodes: []Node{{HTTP: edge.Listener.Addr().String()}}}},
		Workload: workload.Config{Variant: workload.Reference, SpansPerSecond: 1000, Services: workload.SmallServices}})
	if err != nil || since.Load() < 3 {
		t.Errorf("%d requests of spans came after a profile was refused: %v", since.Load(), err)
	}
}

func TestAnInterruptedRunLeavesAWholeRecord(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	report, recorded := runTo(ctx, t, Config{OnSecond: func(s Second) {
		if s.InFlight > 0 {
			cancel()
		}
	}}, listen(t, 503).node)
	if report.Unanswered == 0 || len(recorded[sent.Unanswered]) == 0 {
		t.Errorf("the requests in flight are missing:\n%v", report)
	}
}

func TestReplayMovesTracesToThePresentAndKeepsDurations(t *testing.T) {
	var file bytes.Buffer
	for day := range 5 {
		td := ptrace.NewTraces()
		s := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		start := time.Date(2019, 1, 1+day, 0, 0, 0, 0, time.UTC)
		s.SetTraceID(pcommon.TraceID{1, byte(day)})
		s.SetSpanID(pcommon.SpanID{1})
		s.SetStartTimestamp(pcommon.NewTimestampFromTime(start))
		s.SetEndTimestamp(pcommon.NewTimestampFromTime(start.Add(time.Hour)))
		if err := otlpfile.Write(&file, td); err != nil {
			t.Fatal(err)
		}
	}
	path := filepath.Join(t.TempDir(), "old.jsonl")
	if err := os.WriteFile(path, file.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	good := listen(t, 200)
	report, recorded := runTo(t.Context(), t, Config{Replay: []string{path}, Duration: time.Second}, good.node)
	if report.Spans != 5 || !maps.Equal(recorded[sent.Acknowledged], good.got) {
		t.Errorf("recorded %v, received %v", recorded, good.got)
	}
	for item := range good.got {
		if s := item.(sent.Span); s.Duration != sent.DurationOf(int64(time.Hour)) || s.End < report.Start.Unix() || s.End > report.End.Unix() {
			t.Errorf("%+v is not an hour long, or did not end during the run", s)
		}
	}
}

func TestParseEdges(t *testing.T) {
	got, err := ParseEdges([]string{"r7=a", "r2=b:1,b:2", "r7=::1"})
	want := []Region{{"r7", 7, []Node{{"a:4317", "a:4318"}, {"[::1]:4317", "[::1]:4318"}}}, {"r2", 2, []Node{{"b:1", "b:2"}}}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
	if got, _ := ParseEdges([]string{"r7=a", "oslo=b"}); got[0].Number != 1 || got[1].Number != 2 {
		t.Errorf("other names are numbered %v", got)
	}
	for _, bad := range []string{"a", "=a", "r1=", "r1=a:4317"} {
		if _, err := ParseEdges([]string{bad}); err == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}
