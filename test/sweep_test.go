package test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/archive"
	"tracefold/internal/node/config"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/tools/cluster"
	"tracefold/test/routes"
)

// plant sends failed traces that have a word under the keys email and tenant, in every place, and a profile that has it as its version.
// They also have a credential.
func (s *system) plant(word, credential string) {
	td, now := ptrace.NewTraces(), time.Now()
	put := func(attrs pcommon.Map) {
		attrs.PutStr("email", word)
		attrs.PutStr("password", credential)
		attrs.PutStr("dsn", "pg://shop:"+credential+"@db/orders")
	}
	resource := td.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "shop")
	resource.Resource().Attributes().PutStr("service.version", word)
	put(resource.Resource().Attributes())
	scope := resource.ScopeSpans().AppendEmpty()
	put(scope.Scope().Attributes())
	for trace, end := range []time.Time{now, now, now.Add(-2 * exact.Lag)} { // the rings count only spans that are older than Lag
		for id := range byte(2) {
			sp := scope.Spans().AppendEmpty()
			sp.SetTraceID([16]byte{0xab, 15: byte(trace)})
			sp.SetSpanID([8]byte{id + 1})
			sp.SetParentSpanID([8]byte{id})
			sp.SetName("GET")
			sp.SetKind(ptrace.SpanKindServer + ptrace.SpanKind(id))
			sp.SetStartTimestamp(pcommon.NewTimestampFromTime(end.Add(-time.Millisecond)))
			sp.SetEndTimestamp(pcommon.NewTimestampFromTime(end))
			sp.Status().SetCode(ptrace.StatusCodeError)
			sp.Attributes().PutStr("tenant", word)
			sp.Attributes().PutEmptySlice("users").AppendEmpty().SetEmptyMap().PutStr("email", word)
			put(sp.Attributes())
			put(sp.Events().AppendEmpty().Attributes())
			put(sp.Links().AppendEmpty().Attributes())
		}
	}
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	s.must(err)
	for path, body := range map[string][]byte{
		"/v1/traces": request,
		fmt.Sprintf("/ingest?name=shop%%7Bversion=%s%%7D&until=%d", word, now.Unix()): []byte("main;charge 7\n"),
	} {
		resp, err := http.Post("http://"+s.regions[0].Nodes[0].HTTP+path, "application/x-protobuf", bytes.NewReader(body))
		s.must(err)
		if resp.Body.Close(); resp.StatusCode != http.StatusOK {
			s.t.Fatalf("%s: %s", path, resp.Status)
		}
	}
}

// The value is in the ring and its index, in the center's real traces, in models and in sums before its keys are dropped.
func TestNoRouteShowsOrFindsACredentialOrADroppedValue(t *testing.T) {
	const word, credential = "amethyst", "hunter2hunter2"
	s := up(t, cluster.Local{Regions: 1, Edges: 1, Centers: 1, Settings: config.Node{SampleOneIn: 1, Dimensions: []string{"tenant"}}})
	now := time.Now().Unix()
	subject := routes.Subject{
		Service: "shop", Operation: "GET", Keys: []string{"email", "tenant"}, Dimensions: []string{"tenant"}, Trace: span.TraceID{0xab}.String(), From: now - 60, To: now + 600,
	}
	all := subject.Requests()
	s.plant(word, credential)
	showing := func(word string, requests ...routes.Request) []routes.Request {
		return routes.Showing(t, http.DefaultClient, s.center, word, requests)
	}
	stored := []routes.Request{routes.Get("/tracefold/v1/export"), routes.Get(archive.Path + "/" + subject.Trace + "?recall=false")}
	await(t, "the center to have the data", func() bool {
		return len(showing(word, stored...)) == len(stored) && len(showing("shop", routes.Get("/tracefold/v1/profiles"))) > 0
	})

	if refusing := routes.Unanswered(t, http.DefaultClient, s.center, all); len(refusing) > 0 {
		t.Errorf("test/routes has no query that these routes take: %q", refusing)
	}
	requireAmong := func(what string, requests []routes.Request, parts ...string) {
		for _, part := range parts {
			if !slices.ContainsFunc(requests, func(r routes.Request) bool { return strings.Contains(r.String()+r.ContentType, part) }) {
				t.Errorf("before the drop, no request with %q %s the value", part, what)
			}
		}
	}
	requireAmong("shows", showing(word, all...), "POST /api/v1/query ", "/tempo/api/search?", "/tempo/api/v2/traces/", "/tempo/api/v2/search/tag/", "/tempo/api/metrics/query_range",
		"/LabelValues", "/SelectSeries", "application/grpc", "/api/v3/traces", "/ui/api/", "compare%28", "by+%28span.email")
	requireAmong("finds", subject.Finding(t, http.DefaultClient, s.center, word), archive.SearchPath+"?value=", archive.SearchPath+"?contains=", "/tempo/api/search?", "/api/traces?", "/ui/api/real")
	hidden := func(word string, keys ...string) {
		searched := subject
		searched.Keys = keys
		if leaks := slices.Concat(showing(word, all...), searched.Finding(t, http.DefaultClient, s.center, word)); len(leaks) > 0 {
			t.Errorf("%s is shown or found by %q", word, leaks)
		}
	}
	hidden(credential, "password")

	edge := s.edges()[0]
	s.must(config.Set(configPath(edge), "drop_keys", []string{"email", "tenant", "service.version"}))
	s.must(config.Set(configPath(edge), "dimensions", []string{}))
	s.must(s.Signal(edge, syscall.SIGTERM)) // it writes its index as it stops; after a kill it would make a new one, without the keys
	await(t, "the edge to end", func() bool { return s.Signal(edge, 0) != nil })
	s.restart(edge)
	await(t, "the ring to answer, and the center to know the keys", func() bool {
		var found archive.RingResults
		s.get(archive.SearchPath+"?attr=email", &found)
		return found.Regions[0].State == archive.Finished && len(found.Regions[0].DroppedKeys) > 0 && len(showing(word, stored[0])) == 0
	})
	var found archive.RingResults
	if s.get(archive.SearchPath+"?attr=password=REDACTED", &found); len(found.Traces) != 3 {
		t.Fatalf("by a key that stays, a search finds %d of 3 traces", len(found.Traces))
	}
	hidden(word, subject.Keys...)
}
