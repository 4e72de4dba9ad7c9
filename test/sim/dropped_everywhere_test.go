package sim

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"tracefold/internal/edge/intake"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
	"tracefold/test/routes"
)

var plantedKeys = []string{
	"email", "tenant", "url.path", "server.address", "db.name", "messaging.destination.name", "service.version", "service.namespace", "deployment.environment",
	span.KeyScopeName, span.KeyStatusMessage, span.KeyEventName, span.KeyExceptionType,
}

// plant sends traces and a profile that have a word under each of plantedKeys, in every place that they have.
func (m *machine) plant(word string) {
	td, now := ptrace.NewTraces(), time.Now()
	put := func(attrs pcommon.Map, keys ...string) {
		attrs.PutEmptySlice("users").AppendEmpty().SetEmptyMap().PutStr("email", word)
		for _, key := range append(keys, "email") {
			attrs.PutStr(key, word)
		}
	}
	resource := td.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "shop")
	put(resource.Resource().Attributes(), "service.version", "service.namespace", "deployment.environment")
	scope := resource.ScopeSpans().AppendEmpty()
	scope.Scope().SetName(word)
	put(scope.Scope().Attributes())
	for trace := range byte(20) {
		for i, key := range []string{"tenant", "server.address", "db.name", "messaging.destination.name"} {
			s := scope.Spans().AppendEmpty()
			s.SetTraceID([16]byte{word[0], 15: trace})
			s.SetSpanID([8]byte{byte(i + 1)})
			s.SetName("GET")
			s.SetStartTimestamp(pcommon.NewTimestampFromTime(now.Add(-time.Millisecond)))
			s.SetEndTimestamp(pcommon.NewTimestampFromTime(now))
			s.Status().SetCode(ptrace.StatusCodeError)
			s.Status().SetMessage(word)
			if put(s.Attributes(), key); i == 0 {
				s.SetKind(ptrace.SpanKindServer)
				s.Attributes().PutStr("url.path", "/u/"+word)
			} else {
				s.SetKind(ptrace.SpanKindClient)
				s.SetParentSpanID([8]byte{1})
			}
			for _, name := range []string{word, "exception"} {
				event := s.Events().AppendEmpty()
				event.SetName(name)
				put(event.Attributes(), span.KeyExceptionType)
			}
			put(s.Links().AppendEmpty().Attributes())
		}
	}
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	m.w.must(err)
	// The Collector's library writes a message's last field first, and an SDK's writes it last. These are other traces.
	var fromSDK tracepb.TracesData
	m.w.must(proto.Unmarshal(request, &fromSDK))
	for _, s := range fromSDK.ResourceSpans[0].ScopeSpans[0].Spans {
		s.TraceId[1]++
	}
	inOrder, err := proto.Marshal(&fromSDK)
	m.w.must(err)
	for path, body := range map[string][]byte{
		"/v1/traces":     request,
		"/v1/traces?sdk": inOrder,
		fmt.Sprintf("/ingest?name=shop%%7Bversion=%s,email=%[1]s%%7D&until=%d", word, now.Unix()): []byte("main;charge 7\n"),
	} {
		answer, r := httptest.NewRecorder(), httptest.NewRequestWithContext(m.w.t.Context(), http.MethodPost, path, bytes.NewReader(body))
		r.Header.Set("Content-Type", "application/x-protobuf")
		if intake.New(intake.Config{DropKeys: m.cfg.DropKeys, Dimensions: m.cfg.Dimensions}, m.edge.Load()).Handler().ServeHTTP(answer, r); answer.Code != http.StatusOK {
			m.w.t.Fatal(answer.Body)
		}
	}
}

func (w *world) showing(word string, requests []routes.Request) []routes.Request {
	return routes.Showing(w.t, w.oracle.client, "http://"+w.center.cfg.HTTP, word, requests)
}

// A simulated edge keeps no real traces. Packages archive and supply test those.
func TestADroppedKeyIsInNoAnswerWhateverBefallsTheCenter(t *testing.T) {
	simulate(t, 69, 3, func(c *config.Node) { minuteWindows(c); c.Dimensions = []string{"tenant"} }, func(w *world) {
		const stored, spooled, letIn, afterwards = "amethyst", "beryl", "citrine", "diamond"
		w.oracle.abort() // it knows only the spans that it sends itself
		restart := func(keys []string, edges ...*machine) {
			crashAll(edges...)
			for _, m := range edges {
				m.cfg.DropKeys, m.cfg.Dimensions = keys, nil
				m.start()
			}
			time.Sleep(time.Minute)
		}
		from := time.Now().Truncate(10 * time.Minute).Unix()
		all := routes.Subject{
			Service: "shop", Operation: "GET", Keys: []string{"email", "tenant"}, Dimensions: []string{"tenant"}, Trace: span.TraceID{'a'}.String(), From: from, To: from + 600,
		}.Requests()
		for range 2 { // so that there is something to roll up
			time.Sleep(time.Minute)
			w.edges[0].plant(stored)
		}
		time.Sleep(3 * time.Minute)
		warm := w.showing("shop", w.showing(stored, all)) // a list of a key's values does not name the service
		if len(warm) < 20 {
			w.t.Fatalf("only these show the value before the drop: %q", warm)
		}
		hidden := func(when, word string, requests []routes.Request) {
			if leaks := w.showing(word, requests); len(leaks) > 0 || len(w.showing("shop", warm)) < len(warm)*3/4 {
				w.t.Errorf("%s, the center has lost the data, or %s shows in %q", when, word, leaks)
			}
		}

		ofCenter := w.backUpOf(w.center)
		w.center.crash()
		w.edges[0].plant(spooled)
		time.Sleep(2 * time.Minute)
		ofRegion := w.backUp()
		restart(plantedKeys, w.edges...)
		w.center.start()
		time.Sleep(time.Minute)
		hidden("after the drop", stored, all)

		restart(nil, w.edges[:2]...)
		w.edges[2].crash() // so the shipper has old settings
		time.Sleep(time.Minute)
		w.edges[0].plant(letIn)
		time.Sleep(4 * time.Minute)
		hidden("after a roll-up, and with old settings on two edges", stored, all)

		crashAll(append(slices.Clone(w.edges), w.center)...)
		w.center.etcd = coord.NewMem(1)
		w.center.start()
		time.Sleep(time.Minute)
		hidden("after a loss of etcd's data", stored, all)
		restart(plantedKeys, w.edges...)
		time.Sleep(2 * time.Minute)
		hidden("once the region is back", stored, all)

		crashAll(w.edges...)
		w.restore(ofRegion, true)
		restart(plantedKeys, w.edges...)
		time.Sleep(2 * time.Minute)
		hidden("after a restore of the region from before the drop", stored, all)
		hidden("after a restore of the region from before the drop", spooled, all)

		w.center.crash()
		w.restore(ofCenter, false)
		w.center.start()
		time.Sleep(time.Minute)
		hidden("after a restore of the center from before the drop", stored, all)

		// The center now shows all that it has, and so what has crossed the link.
		restart(nil, w.edges...)
		w.edges[0].plant(afterwards)
		time.Sleep(3 * time.Minute)
		everything := []routes.Request{routes.Get(fmt.Sprint("/tracefold/v1/export?from=", from)), routes.Get(fmt.Sprint("/tracefold/v1/operations?by=http.route&from=", from))}
		for _, word := range []string{stored, afterwards} {
			if shown := w.showing(word, everything); len(shown) != len(everything) {
				w.t.Errorf("once no edge drops the keys, %s shows only in %q", word, shown)
			}
		}
		for _, word := range []string{spooled, letIn} {
			hidden("once no edge drops the keys", word, append(everything, routes.Get(fmt.Sprint("/tracefold/v1/profiles?from=", from))))
		}
	})
}
