package test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"maps"
	"mime/multipart"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/pprof/profile"
	otelpyroscope "github.com/grafana/otel-profiling-go"
	"github.com/grafana/pyroscope-go"
	"go.opentelemetry.io/collector/pdata/pprofile/pprofileotlp"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"

	"tracefold/internal/edge/intake/topprof/otlptest"
	"tracefold/internal/node/pki"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
)

// merged is what a center's pprof says.
type merged struct {
	samples, nanos int64
	hottest        string   // by self time
	functions      []string // sorted
	comments       string
}

func (s *system) merged(service, operation string) (m merged) {
	resp, err := http.Get(s.center + "/tracefold/v1/profile?" + url.Values{"service": {service}, "operation": {operation}}.Encode())
	s.must(err)
	defer resp.Body.Close()
	p, err := profile.Parse(resp.Body)
	s.must(err)
	self := map[string]int64{}
	for _, sample := range p.Sample {
		m.samples, m.nanos = m.samples+sample.Value[0], m.nanos+sample.Value[1]
		for depth, l := range sample.Location {
			name := l.Line[0].Function.Name
			if self[name] += sample.Value[1] * int64(1-min(depth, 1)); self[name] > self[m.hottest] {
				m.hottest = name
			}
		}
	}
	m.functions, m.comments = slices.Sorted(maps.Keys(self)), strings.Join(p.Comments, "\n")
	return m
}

// insistent sends a request again while an edge pushes back, as one may on a busy machine.
type insistent struct{}

func (insistent) Do(r *http.Request) (*http.Response, error) {
	for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
		resp, err := http.DefaultClient.Do(r)
		if err != nil || resp.StatusCode != http.StatusServiceUnavailable || time.Now().After(deadline) {
			return resp, err
		}
		resp.Body.Close()
		r = r.Clone(r.Context())
		r.Body, _ = r.GetBody() // it is in memory
	}
}

// insist posts to the first edge until it accepts.
func (s *system) insist(path, contentType string, body []byte) {
	r, err := http.NewRequest(http.MethodPost, "http://"+s.edges()[0].HTTP+path, bytes.NewReader(body))
	s.must(err)
	r.Header.Set("Content-Type", contentType)
	s.accepted(insistent{}.Do(r))
}

// sendJFR posts a recording as Pyroscope's Java agent does.
func (s *system) sendJFR(recording []byte, until time.Time) {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	part, err := form.CreateFormFile("jfr", "jfr")
	s.must(err)
	zipped := gzip.NewWriter(part)
	_, err = zipped.Write(recording)
	s.must(err)
	s.must(zipped.Close())
	s.must(form.Close())
	query := fmt.Sprintf("name=pricing{}&format=jfr&from=%d&until=%d&sampleRate=100&units=samples&spyName=javaspy", until.Unix()-10, until.Unix())
	s.insist("/ingest?"+query, form.FormDataContentType(), body.Bytes())
}

func TestAJDKsRecordingAndOTLPProfilesReachTheCenterExactly(t *testing.T) {
	testenv.Long(t)
	java, jfr := testenv.Program(t, "java"), testenv.Program(t, "jfr")
	s := up(t, cluster.Local{Regions: 1, Edges: 1, Centers: 1})
	edge, file := s.Select(pki.Edge, "r1")[0], filepath.Join(t.TempDir(), "pricing.jfr")
	if out, err := exec.Command(java, "-XX:StartFlightRecording=filename="+file, "-XX:-Inline", "apps/Pricing.java").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	printed, err := exec.Command(jfr, "print", "--events", "jdk.ExecutionSample", file).Output()
	s.must(err)
	samples := int64(bytes.Count(printed, []byte("jdk.ExecutionSample {")))
	recording, err := os.ReadFile(file)
	s.must(err)

	now := time.Now()
	r := otlptest.New("search", now.Add(-10*time.Second).UnixNano())
	r.Add("GET /find", "main", "rank").Values().Append(70)
	r.Add("GET /suggest", "main", "complete").Values().Append(30)
	collector := pprofileotlp.NewGRPCClient(s.bareSender(edge).grpc)
	for range 2 { // the second is a resend
		s.sendJFR(recording, now)
		s.await("the OTLP profile is accepted", func() bool {
			_, err := collector.Export(t.Context(), pprofileotlp.NewExportRequestFromProfiles(r.Profiles))
			return err == nil
		})
	}
	s.await("the profiles arrive", func() bool { return s.merged("pricing", "").samples > 0 && s.merged("search", "").samples > 0 })

	// The JDK samples every 20 ms by default, whatever the query says.
	if m := s.merged("pricing", ""); m.samples != samples || m.nanos != samples*20e6 || m.hottest != "Pricing.discount" || !slices.Contains(m.functions, "Pricing$$Lambda_.run") {
		t.Errorf("a recording of %d samples gives %+v", samples, m)
	}
	if m := s.merged("pricing", "GET /price"); m.samples != 0 || !strings.Contains(m.comments, "no stored sample names its operation") {
		t.Errorf("an operation of a service without labels gives %+v", m)
	}
	if m := s.merged("search", ""); m.samples != 100 || m.nanos != 1e9 || m.hottest != "rank" {
		t.Errorf("the OTLP profile gives %+v", m)
	}
	if m := s.merged("search", "GET /suggest"); m.samples != 30 || !slices.Equal(m.functions, []string{"complete", "main"}) {
		t.Errorf("one of its operations gives %+v", m)
	}

	b := newBrowser(t)
	b.open(s.center + "/profile?service=search&operation=GET+/suggest")
	b.sees("#functions", "complete", "the operation's time")
	b.lacks("#functions", "rank")
	b.sees("select[name=operation]", "GET /find")
	b.open(s.center + "/profile?service=pricing&operation=GET+/price")
	b.sees("#flame", "of the whole service, as its profiler names no operation")
}

//go:noinline
func priceCart() (n uint64) {
	for i := range uint64(5e8) {
		n = n*31 + i
	}
	return n
}

//go:noinline
func renderHome() uint64 { return priceCart() + priceCart() }

func TestPyroscopesGoSDKGivesAFlameGraphOfOneEndpoint(t *testing.T) {
	testenv.Long(t)
	s := up(t, cluster.Local{Regions: 1, Edges: 1, Centers: 1})
	profiler, err := pyroscope.Start(pyroscope.Config{
		ApplicationName: "shop", ServerAddress: "http://" + s.Select(pki.Edge, "r1")[0].HTTP,
		ProfileTypes: []pyroscope.ProfileType{pyroscope.ProfileCPU}, UploadRate: time.Hour, HTTPClient: insistent{},
	})
	s.must(err)
	tracer := otelpyroscope.NewTracerProvider(sdktrace.NewTracerProvider()).Tracer("shop")
	for name, work := range map[string]func() uint64{"POST /checkout": priceCart, "GET /": renderHome} {
		_, span := tracer.Start(t.Context(), name)
		work()
		span.End()
	}
	profiler.Flush(true)
	s.must(profiler.Stop())
	s.await("the profile arrives", func() bool { return s.merged("shop", "GET /").samples > 0 })

	const name = "tracefold/test."
	checkout := s.merged("shop", "POST /checkout")
	if checkout.hottest != name+"priceCart" || slices.Contains(checkout.functions, name+"renderHome") || !slices.Contains(s.merged("shop", "GET /").functions, name+"renderHome") {
		t.Errorf("the endpoint has %+v", checkout)
	}
	var flame struct {
		Root       struct{ Value int64 }
		Operation  string
		Operations []string
	}
	s.get("/ui/api/profile?service=shop&operation=POST+/checkout&from="+time.Now().Add(-10*time.Minute).UTC().Format(time.RFC3339)+"&to="+time.Now().UTC().Format(time.RFC3339), &flame)
	if flame.Root.Value != checkout.nanos || flame.Operation != "POST /checkout" || !slices.Equal(flame.Operations, []string{"GET /", "POST /checkout"}) {
		t.Errorf("the flame graph is %+v, want %d ns", flame, checkout.nanos)
	}
}
