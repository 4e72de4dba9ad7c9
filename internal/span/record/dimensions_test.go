package record

import (
	"fmt"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
	"tracefold/internal/span/pspan"
)

type attributes = map[string]any

func TestRowsOfSpansAsSendersWriteThem(t *testing.T) {
	const server, client, producer, consumer = ptrace.SpanKindServer, ptrace.SpanKindClient, ptrace.SpanKindProducer, ptrace.SpanKindConsumer
	for _, c := range []struct {
		kind  ptrace.SpanKind
		attrs attributes
		want  string
	}{
		{server, attributes{"http.method": "GET", "http.status_code": 200}, "http.request.method=GET http.response.status_code=200"},
		{server, attributes{"http.request.method": "GET", "http.response.status_code": 200.0}, "http.request.method=GET http.response.status_code=200"},
		{server, attributes{"http.route": "/u/:name", "url.path": "/u/ann"}, "http.route=/u/:name"},
		{server, attributes{"http.route": "", "http.target": "/orders/17?secret=1", "server.address": "me"}, "http.route=/orders/{id}"},
		{server, attributes{"http.url": "https://gw:8443/a/17#top"}, "http.route=/a/{id}"},
		{server, attributes{"rpc.grpc.status_code": 14}, "rpc.response.status_code=UNAVAILABLE"},
		{server, attributes{"deployment.environment": "staging"}, "deployment.environment.name=staging"},
		{server, attributes{"http.status_code": 503}, "http.response.status_code=503"},
		{server, attributes{"http.status_code": "503"}, "http.response.status_code=503 failed"},
		{server, attributes{"error": "true"}, " failed"},
		{server, attributes{"error": true}, " failed"},
		{server, attributes{"error": false}, ""},
		{server, attributes{"tenant": []any{"a", 7}}, "tenant=a,7"},
		{client, attributes{"peer.service": "pay", "server.address": "10.0.0.1"}, "peer.service=pay"},
		{client, attributes{"url.full": "https://user:secret@api.example.com:443/v1/17", "url.path": "/v1/17"}, "peer.service=api.example.com"},
		{client, attributes{"http.url": "http://[::1]:80"}, "peer.service=[::1]:80"},
		{client, attributes{"server.address": "127.0.0.1", "server.port": 8080}, "peer.service=127.0.0.1:8080"},
		{client, attributes{"net.peer.name": "localhost", "net.peer.port": "81"}, "peer.service=localhost:81"},
		{client, attributes{"http.host": "10.0.0.1:82", "net.peer.port": 82}, "peer.service=10.0.0.1:82"},
		{client, attributes{"http.url": "http://localhost:83/a", "server.port": 83}, "peer.service=localhost:83"},
		{client, attributes{"server.address": "[::1]", "server.port": 81}, "peer.service=[::1]:81"},
		{client, attributes{"server.address": "pay:443"}, "peer.service=pay"},
		{client, attributes{"server.address": "unix:/run/pay"}, "peer.service=unix:/run/pay"},
		{client, attributes{"peer.service": "pay:2"}, "peer.service=pay:2"},
		{client, attributes{"server.address": "::1"}, "peer.service=::1"},
		{client, attributes{"server.address": "pay", "server.port": 8080}, "peer.service=pay"},
		{server, attributes{"net.peer.name": "127.0.0.1", "net.peer.port": 51234}, ""},
		{client, attributes{"db.system": "redis", "server.address": "cache"}, "db.namespace=redis db.system.name=redis peer.service=cache"},
		{client, attributes{"db.system.name": "mysql", "db.name": "shop"}, "db.namespace=shop db.system.name=mysql"},
		{client, attributes{"messaging.destination.name": "orders", "messaging.operation": "receive"}, "messaging.destination.name=orders messaging.operation.type=receive"},
		{producer, attributes{"messaging.system": "rabbitmq", "messaging.destination": "amq.gen-Xy_z"}, "messaging.destination.name=amq.gen-{id} tracefold.broker=rabbitmq"},
		{consumer, attributes{"messaging.source.name": "orders", "server.address": "broker"}, "messaging.destination.name=orders"},
		{ptrace.SpanKindInternal, attributes{"db.system": "redis", "peer.service": "pay", "url.path": "/a"}, ""},
	} {
		td := new(builder).traces("s", 1, func(_ int, s ptrace.Span) {
			s.SetKind(c.kind)
			must(0, s.Attributes().FromRaw(c.attrs))
		})
		s := spansOf(t, NewExpander(nil, "tenant"), marshal(td))[0]
		got, added := strings.CutSuffix(rowText(s.Row), addedText("tenant"))
		got = strings.TrimSpace(got)
		if s.Status == span.StatusError {
			got += " failed"
		}
		if got != c.want || !added || len(s.Attrs) != len(c.attrs) {
			t.Errorf("%v: got %q and %d attributes, want %q; the added key is listed: %t", c.attrs, got, len(s.Attrs), c.want, added)
		}
		rs := td.ResourceSpans().At(0)
		if row, status := pspan.Row(s.Op, rs.Resource(), rs.ScopeSpans().At(0).Spans().At(0), []string{"tenant"}); row.Hash != s.Row.Hash || status != s.Status {
			t.Errorf("%v: from pdata, the row is %q with status %d", c.attrs, rowText(row), status)
		}
	}
}

func TestTheSamplingThresholdIsADimension(t *testing.T) {
	for state, want := range map[string]float64{
		"ot=th:f": 16, "a=b, ot=rv:12345678901234;th:c ,c=d": 4, "ot=th:0": 1, "ot=th:ffffffffffffff": 1 << 56,
		"": 1, "ot=th:": 1, "ot=th:g": 1, "ot=th:fffffffffffffff": 1, "not=th:c": 1,
	} {
		s := send(t, NewExpander(nil), new(builder), "s", 1, func(_ int, s ptrace.Span) { s.TraceState().FromRaw(state) })[0]
		if s.Row.Weight() != want || len(s.Attrs) > 0 {
			t.Errorf("%q: weight %v and %d attributes, want %v", state, s.Row.Weight(), len(s.Attrs), want)
		}
	}
}

// Each key has far more values than a writer keeps of an ordinary attribute.
func TestRowsDoNotDependOnWhatAWriterKeeps(t *testing.T) {
	x, b, long := NewExpander(nil, "tenant", "pod"), new(builder), strings.Repeat("x", 2*MaxValueBytes)
	for i := range 8000 {
		td := b.traces("gateway", 1, func(_ int, s ptrace.Span) {
			s.SetKind(ptrace.SpanKindServer)
			s.Attributes().PutInt("tenant", int64(i))
			s.Attributes().PutStr("url.path", fmt.Sprintf("/e%d/%d", i%3000, i))
			s.Attributes().PutStr("net.peer.name", fmt.Sprint("caller", i))
			switch i % 1000 {
			case 999:
				s.Attributes().PutStr("url.path", fmt.Sprintf("/e%d/%d/%s", i%3000, i, long[:300]))
			case 0:
				s.Attributes().PutStr("error.type", long)
			}
		})
		resourceOf(td).PutStr("padding", fmt.Sprintf("%0200d", i))
		resourceOf(td).PutStr("pod", fmt.Sprint("p", i))
		resourceOf(td).PutStr("service.version", fmt.Sprintf("%0*d", 1+i%2*300, i))
		s := spansOf(t, x, marshal(td))[0]
		rs := td.ResourceSpans().At(0)
		want, _ := pspan.Row(s.Op, rs.Resource(), rs.ScopeSpans().At(0).Spans().At(0), []string{"tenant", "pod"})
		if s.Row.Hash != want.Hash || !strings.HasPrefix(s.Row.Value(span.DimRoute), fmt.Sprintf("/e%d/{id}", i%3000)) || len(s.Resource.Attrs) != 3 {
			t.Fatalf("span %d has %d attributes on its resource, and the row %q, want %q", i, len(s.Resource.Attrs), rowText(s.Row), rowText(want))
		}
		if i > 2*MaxValuesPerKey && !attrOf(s, "net.peer.name").Opaque {
			t.Fatalf("span %d keeps a unique value that a server's row does not use", i)
		}
	}
}

func TestAnOpaqueValueHasTheDigestOfItsPair(t *testing.T) {
	for _, value := range []func(int) any{
		func(i int) any { return fmt.Sprint("v", i) }, func(i int) any { return fmt.Sprint("\xff", i) },
		func(i int) any { return -i }, func(i int) any { return float64(i) / 2 }, func(i int) any { return []any{"a", i} },
	} {
		fill := func(i int, s ptrace.Span) { must(0, s.Attributes().FromRaw(attributes{"k": value(i)})) }
		x, b := NewExpander(nil), new(builder)
		send(t, x, b, "s", 2*MaxValuesPerKey, fill)
		again := *b
		opaque, named := send(t, x, b, "s", 1, fill)[0].Attrs[0], send(t, NewExpander(nil), &again, "s", 1, fill)[0].Attrs[0]
		if !opaque.Opaque || named.Opaque || opaque.Digest != span.Digest(named.Hash) {
			t.Errorf("one writer gives %+v with digest %x, and another %+v", opaque.Pair, opaque.Digest, named.Pair)
		}
	}
}

func TestSpansWithoutIDsDifferByNameAndStatus(t *testing.T) {
	fingerprints := map[span.Fingerprint]bool{}
	spans := send(t, NewExpander(nil), new(builder), "s", 6, func(i int, s ptrace.Span) {
		s.SetTraceID([16]byte{})
		s.SetSpanID([8]byte{})
		s.SetEndTimestamp(1e18)
		s.SetName([]string{"a", "b", "b"}[i%3])
		s.Status().SetCode([]ptrace.StatusCode{0, 0, ptrace.StatusCodeError}[i%3])
	})
	for _, s := range spans {
		fingerprints[new(s.Skeleton()).Fingerprint(span.TraceID{}, s.Content)] = true
	}
	if len(fingerprints) != 3 {
		t.Errorf("three spans, each sent twice, have %d fingerprints", len(fingerprints))
	}
}

func TestUnpackingAKnownShapeAllocatesNothing(t *testing.T) {
	td := new(builder).traces("s", 9, func(i int, s ptrace.Span) {
		s.Attributes().PutStr("http.route", "/a")
		s.Attributes().PutInt("http.status_code", 200)
		s.Attributes().PutInt("n", int64(i%2))
	})
	var dict *Dict
	var last Run
	must(0, NewExpander(nil).Runs(marshal(td), func(d *Dict, runs []Run) {
		for _, run := range runs {
			if run.Earliest == 1e18+8 {
				dict, last = d, run
			}
		}
	}))
	u, b := new(Unpacker), span.NewBatch(1<<20)
	if n := testing.AllocsPerRun(10, func() {
		b.Reset()
		u.Add(b, dict, last.Data)
		u.Finish(b)
	}); n > 0 || len(b.Row(b.Spans[0].Row).Dimensions) != 2 || len(last.Data) > 28 {
		t.Errorf("%v allocations and %d bytes for the row %q", n, len(last.Data), rowText(b.Row(b.Spans[0].Row)))
	}
}

// Real traces are searched by the rows that package pspan gives them.
func TestARealSpanHasTheDimensionsThatIntakeMakes(t *testing.T) {
	td := new(builder).traces("s", 1, func(_ int, s ptrace.Span) {
		s.Status().SetMessage("broken")
		s.Events().AppendEmpty().SetName("first")
		s.Events().AppendEmpty().SetName("second")
	})
	rs := td.ResourceSpans().At(0)
	scope := rs.ScopeSpans().At(0)
	scope.Scope().SetName("lib")
	scope.Scope().Attributes().PutStr("team", "a")
	for _, key := range []string{span.KeyScopeName, span.KeyStatusMessage, span.KeyEventName, span.ScopePrefix + "team"} {
		s := spansOf(t, NewExpander(nil, key), marshal(td))[0]
		if row, _ := pspan.RowInScope(s.Op, rs.Resource(), scope.Scope(), scope.Spans().At(0), []string{key}); row.Value(key) != s.Row.Value(key) || row.Value(key) == "" {
			t.Errorf("%s is %q, and at intake %q", key, row.Value(key), s.Row.Value(key))
		}
	}
}
