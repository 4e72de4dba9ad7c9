package sim

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/jaeger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/webui"
	"tracefold/internal/edge/intake"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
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
	for path, body := range map[string][]byte{
		"/v1/traces": request,
		fmt.Sprintf("/ingest?name=shop%%7Bversion=%s,email=%[1]s%%7D&until=%d", word, now.Unix()): []byte("main;charge 7\n"),
	} {
		answer, r := httptest.NewRecorder(), httptest.NewRequestWithContext(m.w.t.Context(), http.MethodPost, path, bytes.NewReader(body))
		r.Header.Set("Content-Type", "application/x-protobuf")
		if intake.New(intake.Config{DropKeys: m.cfg.DropKeys, Dimensions: m.cfg.Dimensions}, m.edge.Load()).Handler().ServeHTTP(answer, r); answer.Code != http.StatusOK {
			m.w.t.Fatal(answer.Body)
		}
	}
}

// centerRoutes returns the path of every route that the center's packages register. A ServeMux has no method for that.
func centerRoutes() (paths []string) {
	mux, metrics := http.NewServeMux(), prom.New(nil, prom.Config{Window: time.Minute})
	api.Mount(mux, nil)
	webui.Mount(mux, nil, nil)
	metrics.Mount(mux)
	new(archive.Archive).Mount(mux, nil, nil)
	jaeger.Mount(mux, nil, nil, metrics)
	for _, patterns := range reflect.ValueOf(mux).Elem().FieldByName("index").FieldByName("segments").Seq2() {
		for _, pattern := range patterns.Seq2() {
			if path, ok := strings.CutPrefix(pattern.Elem().FieldByName("str").String(), "GET "); ok && strings.Count(path, "/") > 1 && !strings.Contains(path, ".") {
				paths = append(paths, strings.NewReplacer("{service}", "shop", "{name}", "http_route", "{id}", fmt.Sprintf("%x", [16]byte{'a'})).Replace(path))
			}
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// showing returns those of some requests to the center whose answers have a word.
func (w *world) showing(word string, requests []string) []string {
	return slices.DeleteFunc(slices.Clone(requests), func(request string) bool {
		resp, err := w.oracle.client.Get("http://" + w.center.cfg.HTTP + request)
		w.must(err)
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		if profile, notOne := gzip.NewReader(bytes.NewReader(body)); notOne == nil {
			body, err = io.ReadAll(profile)
		}
		w.must(err)
		return !bytes.Contains(body, []byte(word))
	})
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
		var all []string
		for _, route := range centerRoutes() {
			for _, query := range []string{
				"", "service=shop", "query.serviceName=shop", "match[]=" + url.QueryEscape(`{__name__=~".+"}`), fmt.Sprint("query=traces_span_metrics_calls_total&time=", from+300),
				"RANGE", "RANGE&service=shop", "RANGE&peers=true", "RANGE&service=shop&operation=GET", "RANGE&service=shop&key=email", "RANGE&service=shop&key=tenant",
				"RANGE&by=tenant,http.route,peer.service,db.namespace,service.version,service.namespace,deployment.environment.name",
			} {
				all = append(all, route+"?"+strings.Replace(query, "RANGE", fmt.Sprintf("from=%d&to=%d", from, from+600), 1))
			}
		}
		for range 2 { // so that there is something to roll up
			time.Sleep(time.Minute)
			w.edges[0].plant(stored)
		}
		time.Sleep(3 * time.Minute)
		warm := w.showing(stored, all)
		if len(warm) < 20 {
			w.t.Fatalf("only these show the value before the drop: %q", warm)
		}
		hidden := func(when, word string, requests []string) {
			if leaks := w.showing(word, requests); len(leaks) > 0 || len(w.showing("shop", warm)) < len(warm)/2 {
				w.t.Errorf("%s, the center has lost the data, or %s shows in %q", when, word, leaks)
			}
		}

		w.center.crash()
		w.edges[0].plant(spooled)
		time.Sleep(2 * time.Minute)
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

		// The center now shows all that it has, and so what has crossed the link.
		restart(nil, w.edges...)
		w.edges[0].plant(afterwards)
		time.Sleep(3 * time.Minute)
		everything := []string{fmt.Sprint("/tracefold/v1/export?from=", from), fmt.Sprint("/tracefold/v1/operations?by=http.route&from=", from)}
		for _, word := range []string{stored, afterwards} {
			if shown := w.showing(word, everything); len(shown) != len(everything) {
				w.t.Errorf("once no edge drops the keys, %s shows only in %q", word, shown)
			}
		}
		for _, word := range []string{spooled, letIn} {
			hidden("once no edge drops the keys", word, append(everything, fmt.Sprint("/tracefold/v1/profiles?from=", from)))
		}
	})
}
