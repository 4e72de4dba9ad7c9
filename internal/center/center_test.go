package center_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/pprof/profile"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center"
	"tracefold/internal/center/api"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/node"
	"tracefold/internal/node/access"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/export"
)

// served is a whole center node with one delivered window of r1, and a region r2 that never reported.
type served struct {
	t     *testing.T
	coord *coord.Mem
	access.Client
}

const calls = 700

func serve(t *testing.T) served {
	w := linktest.NewWorld(t)
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	t.Cleanup(func() { stop(); running.Wait() })
	host := w.Net.Host("center")
	s := served{t, coord.NewMem(1), access.Client{URL: "http://center:80", Token: "secret", HTTP: &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return host.Dial(ctx, addr) },
	}}}}
	env := node.Env{
		Config: config.Node{Role: pki.Center, HTTP: "center:80", Link: "center:link", Token: s.Token, MonitorToken: "monitor", Regions: []string{"r2"}},
		FS:     vfs.NewMem(), Network: host, Cluster: s.coord.Join(ctx, coord.Member{Name: "center"}),
		Peer: peer.New(host, w.Credentials(pki.Identity{Role: pki.Center, Name: "center"})),
	}
	if err := env.Peer.Start(ctx, "center"); err != nil {
		t.Fatal(err)
	}
	running.Go(func() {
		if err := env.Serve(center.Serve); err != nil {
			t.Error(err)
		}
	})

	f := model.NewFitter(model.Config{})
	for i := range calls {
		trace := querytest.Call(uint64(i), "<b>pay</b>", first.Add(time.Second), time.Millisecond, span.Status(i%7/6*2))
		f.AddTrace(trace.ID, trace.Spans)
	}
	cpu, err := stacks.ParseFolded([]byte("main;work 30\nmain;rest 12\n"), stacks.Meta{Labels: map[string]string{"service_name": "back"}})
	if err == nil {
		err = f.AddProfile(cpu.Body, first.UnixNano())
	}
	if err != nil {
		t.Fatal(err)
	}
	file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	region := w.NewRegion("r1", 1, time.Minute, new(linktest.WAN), link.Config{Centers: []string{"center:link"}, BitsPerSecond: 20e6})
	region.Seal(spool.Window{Start: first, Model: file, Marks: spool.Marks{Notes: []spool.Note{{Reason: "pushed back\r\nX: y", From: first, To: first.Add(1)}}}})
	for region.Spooled() == 0 {
		time.Sleep(time.Millisecond)
	}
	region.Drain(time.Minute)
	return s
}

func (s served) get(path string, status int) []byte {
	s.t.Helper()
	req, _ := http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.URL+path, nil)
	req.Header.Set("Authorization", "Bearer "+s.Token)
	resp, err := s.HTTP.Do(req)
	if err != nil {
		s.t.Fatal(err)
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil || resp.StatusCode != status {
		s.t.Fatalf("%s: %s %.300s, %v", path, resp.Status, body, err)
	}
	return body
}

func (s served) getJSON(path string, v any) {
	s.t.Helper()
	if err := json.Unmarshal(s.get("/tracefold/v1/"+path, http.StatusOK), v); err != nil {
		s.t.Fatal(err)
	}
}

const twoWindows = "from=2000-01-01T00:07:00Z&to=2000-01-01T00:09:00Z"

func TestRoutes(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	s := serve(t)
	var list struct{ Windows []map[string]any }
	s.getJSON("windows?region=r1&"+twoWindows, &list)
	if w := list.Windows; len(w) != 2 || w[0]["state"] != "applied" || w[0]["spans"] != 2.0*calls || w[0]["coarsened"] != false ||
		w[0]["start"] != "2000-01-01T00:07:00Z" || len(w[0]["incomplete"].([]any)) != 1 || w[0]["model_bytes"].(float64) <= 0 ||
		w[0]["applied_at"] == nil || w[1]["state"] != "pending" || len(w[1]["incomplete"].([]any)) != 0 {
		t.Errorf("windows: %v", w)
	}
	var ops api.Operations
	s.getJSON("operations?service=back&"+twoWindows, &ops)
	if o := ops.Operations; len(o) != 1 || o[0].Operation != "<b>pay</b>" || o[0].Count != calls || o[0].Errors != calls/7 ||
		o[0].P50 < 989_000 || o[0].P99 > 1_011_000 || len(ops.Gaps) != 2 || len(ops.Incomplete) != 1 {
		t.Errorf("operations: %+v", ops)
	}
	var edges api.Edges
	s.getJSON("edges?service=back&callers=true", &edges)
	if e := edges.Edges; len(e) != 1 || e[0].Caller != "front" || e[0].Callee != "back" || e[0].Count != calls {
		t.Errorf("edges: %+v", e)
	}
	var regions struct{ Regions []map[string]any }
	s.getJSON("regions", &regions)
	if r := regions.Regions; len(r) != 2 || r[0]["heartbeat"] == nil || r[1]["heartbeat"] != nil {
		t.Errorf("regions: %v", r)
	}
	for service, want := range map[string]int64{"back": 42, "front": 0} {
		p, err := profile.Parse(bytes.NewReader(s.get("/tracefold/v1/profile?service="+service+"&"+twoWindows, http.StatusOK)))
		if err != nil {
			t.Fatal(err)
		}
		for _, sample := range p.Sample {
			want -= sample.Value[0]
		}
		if want != 0 || len(p.Comments) != 3 {
			t.Errorf("the profile of %s: %v", service, p)
		}
	}
	s.get("/tracefold/v1/operations?from=soon", http.StatusBadRequest)
	s.get("/tracefold/v1/export?min_duration=5", http.StatusBadRequest)
	s.get("/metrics", http.StatusUnauthorized) // the token for queries does not open them
	monitor := s
	monitor.Token = "monitor"
	if !bytes.Contains(monitor.get("/metrics", http.StatusOK), []byte(`tracefold_center_deliveries_total{outcome="applied",region="r1"}`)) {
		t.Error("no metrics")
	}

	stranger := s
	stranger.Token = "wrong"
	for _, path := range []string{"/", "/metrics", "/tracefold/v1/windows", "/tracefold/v1/export"} {
		stranger.get(path, http.StatusUnauthorized)
	}
	stranger.get("/readyz", http.StatusOK)

	s.coord.Cut("center")
	s.get("/tracefold/v1/operations", http.StatusServiceUnavailable)
	s.get("/readyz", http.StatusServiceUnavailable)
	s.get("/healthz", http.StatusOK)
}

// collector takes OTLP over gRPC and HTTP. Over HTTP it pushes back once.
type collector struct {
	ptraceotlp.UnimplementedGRPCServer
	spans   atomic.Int64
	refused atomic.Bool
}

func (c *collector) Export(_ context.Context, req ptraceotlp.ExportRequest) (ptraceotlp.ExportResponse, error) {
	c.spans.Add(int64(req.Traces().SpanCount()))
	return ptraceotlp.NewExportResponse(), nil
}

func (c *collector) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	req := ptraceotlp.NewExportRequest()
	body, _ := io.ReadAll(r.Body)
	if !c.refused.Swap(true) {
		w.WriteHeader(http.StatusServiceUnavailable)
	} else if req.UnmarshalProto(body) == nil && r.URL.Path == "/v1/traces" {
		c.spans.Add(int64(req.Traces().SpanCount()))
	}
}

func TestExportToAnEndpoint(t *testing.T) {
	t.Parallel()
	s, c := serve(t), new(collector)
	web := httptest.NewServer(c)
	defer web.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	rpc := grpc.NewServer()
	ptraceotlp.RegisterGRPCServer(rpc, c)
	go func() { _ = rpc.Serve(listener) }()
	defer rpc.Stop()

	params, _ := url.ParseQuery("region=r1&" + twoWindows)
	for _, endpoint := range []string{web.URL, listener.Addr().String()} {
		stream, err := export.Open(t.Context(), s.Client, params)
		if err != nil {
			t.Fatal(err)
		}
		sent, err := export.Endpoint{URL: endpoint}.Send(t.Context(), stream)
		if stream.Close(); err != nil || sent != 2*calls || c.spans.Swap(0) != 2*calls {
			t.Errorf("%s took %d spans: %v", endpoint, sent, err)
		}
		if w := stream.Warnings; len(w) != 2 || !strings.HasSuffix(w[0], "is pending") || !strings.Contains(w[1], "incomplete: pushed back") {
			t.Errorf("warnings: %q", w)
		}
	}
}

func TestAnExportThatIsCutShortFails(t *testing.T) {
	for _, end := range []func(http.ResponseWriter){
		func(w http.ResponseWriter) { w.Header().Set(api.ResultTrailer, "a file expired") },
		func(w http.ResponseWriter) { _, _ = io.WriteString(w, api.ResultPrefix+"a file expired\n") },
		func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Trailer", api.ResultTrailer)
			_, _ = io.WriteString(w, "{}\n")
			_ = http.NewResponseController(w).Flush()
			end(w)
		}))
		stream, err := export.Open(t.Context(), access.Client{URL: server.URL}, nil)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := io.Copy(io.Discard, stream); err == nil {
			t.Error("the export passed for a whole one")
		}
		stream.Close()
		server.Close()
	}
}
