package test

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/model/values"
	"tracefold/internal/tools/cluster"
)

// oddRequest is OTLP/JSON with n server spans of a service, each a trace. more gives the rest of a span's fields.
func oddRequest(service string, n int, more func(i int) string) string {
	var spans []string
	for i, end := 0, time.Now().UnixNano(); i < n; i++ {
		spans = append(spans, fmt.Sprintf(`{"traceId":"%016x%016x","spanId":"%016x","name":"GET","kind":2,"startTimeUnixNano":"%d","endTimeUnixNano":"%d",%s}`,
			end, i+1, i+1, end-1e6, end, more(i)))
	}
	return fmt.Sprintf(`{"resourceSpans":[{"resource":{%s},"scopeSpans":[{"spans":[%s]}]}]}`, textAttribute("service.name", service), strings.Join(spans, ","))
}

func textAttribute(key, value string) string {
	return fmt.Sprintf(`"attributes":[{"key":%q,"value":{"stringValue":%q}}]`, key, value)
}

// What real senders got wrong or did oddly, by their projects' reports, all the way from intake to the answers.
func TestOddSendersGetTheRightAnswers(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 1, Centers: 1})
	began := time.Now()
	exception := func(name string) string { return `{"name":"exception",` + textAttribute("exception.type", name) + `}` }
	for _, body := range []string{
		// https://github.com/envoyproxy/envoy/issues/32114
		oddRequest("proxy", 100, func(i int) string {
			if i < 30 {
				return `"attributes":[{"key":"http.status_code","value":{"stringValue":"503"}},{"key":"error","value":{"stringValue":"true"}}]`
			}
			return textAttribute("http.status_code", "200")
		}),
		// https://github.com/open-telemetry/opentelemetry-collector/issues/7009
		`{"result":` + oddRequest("wrapped", 5, func(int) string { return `"status":{}` }) + `}`,
		// https://github.com/pydantic/logfire-js/pull/305
		oddRequest("numbers", 20, func(i int) string {
			return `"attributes":[{"key":"n","value":{"intValue":` + []string{"18446744073709551616", "7"}[min(i, 1)] + `}}]`
		}),
		// https://github.com/open-telemetry/opentelemetry-collector-contrib/issues/27451
		oddRequest("retries", 100, func(i int) string {
			if i < 20 {
				return `"status":{"code":2},"events":[` + exception("Timeout") + "," + exception("Refused") + `]`
			}
			return `"events":[` + exception("Timeout") + `]`
		}),
		// A gateway knows no routes.
		oddRequest("gateway", 600, func(i int) string {
			return textAttribute("url.path", fmt.Sprint([]string{"/orders/", "/users/", "/users/"}[i%3], 1000+i))
		}),
	} {
		s.accepted(http.Post("http://"+s.edges()[0].HTTP+"/v1/traces", "application/json", strings.NewReader(body)))
	}
	all := period{began.Truncate(window).Unix(), time.Now().Truncate(window).Add(window).Unix()}
	s.awaitApplied(all)

	for query, want := range map[string][2]uint64{
		"proxy": {100, 30}, "wrapped": {5, 0}, "numbers": {20, 0}, "retries&where=error.type=Refused": {20, 20},
		"gateway&where=http.route=" + url.QueryEscape("/orders/{id}"): {200, 0},
	} {
		var answer api.Operations
		if s.get("/tracefold/v1/operations?"+all.query()+"&service="+query, &answer); len(answer.Operations) != 1 ||
			[2]uint64{answer.Operations[0].Count, answer.Operations[0].Errors} != want {
			t.Errorf("%s has %+v, want %d spans and errors", query, answer.Operations, want)
		}
	}
	search := fmt.Sprintf("/api/traces?limit=100&start=%d&end=%d&tag=tracefold.synthetic:true&service=", all.From*1e6, all.To*1e6)
	for query, want := range map[string]int{"proxy&tag=error:true": 30, "retries&tag=exception.type:Refused": 20} {
		var found struct{ Data []struct{} }
		if s.get(search+query, &found); len(found.Data) != want {
			t.Errorf("a search for %s finds %d traces, want %d", query, len(found.Data), want)
		}
	}
	var causes struct{ Failing []values.Finding }
	if s.get("/ui/api/attributes?service=retries&"+all.query(), &causes); len(causes.Failing) == 0 || causes.Failing[0].Value != "Refused" {
		t.Errorf("the failures go with %+v", causes.Failing)
	}

	resp, err := http.Get(s.center + search + "gateway&tag=url.path:/users/1599")
	s.must(err)
	defer resp.Body.Close()
	if body, _ := io.ReadAll(resp.Body); !strings.Contains(string(body), "/users/1599\"") && !strings.Contains(string(body), "there may be some") {
		t.Errorf("a search by a path that was sent gets %s: %.300s", resp.Status, body)
	}
}
