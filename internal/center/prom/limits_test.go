package prom_test

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"tracefold/internal/center/prom"
	"tracefold/internal/center/query/querytest"
)

func (c *center) post(route, name, text string) (status int, body string) {
	c.t.Helper()
	r, err := http.PostForm(c.url+"/api/v1/"+route, url.Values{name: {text}, "time": {fmt.Sprint(c.at(1).Unix())}})
	if err != nil {
		c.t.Fatal(err)
	}
	defer r.Body.Close()
	start, _ := io.ReadAll(io.LimitReader(r.Body, 300))
	return r.StatusCode, string(start)
}

func TestACostlyTextIsRefusedOnEveryRouteThatParsesOne(t *testing.T) {
	c := newCenter(t, prom.Config{})
	c.steady("r1", 0, 1)
	for _, pattern := range []string{"(?:" + strings.Repeat("a.", 200) + "){1000}", strings.Repeat(`\pL`, 3000), "(?i)" + strings.Repeat(`[B-\x{1e000}]`, 100)} {
		selector := "traces_spanmetrics_calls_total{span_name!~`" + pattern + "`}"
		for route, name := range map[string]string{"query": "query", "format_query": "query", "series": "match[]", "labels": "match[]", "label/service/values": "match[]"} {
			if status, body := c.post(route, name, selector); status != http.StatusUnprocessableEntity || !strings.Contains(body, "patterns") {
				t.Errorf("%s answered %.20s with %d: %.100s", route, pattern, status, body)
			}
		}
		if _, body := c.post("query", "query", `label_replace(vector(1), "a", "", "b", `+"`"+pattern+"`)"); !strings.Contains(body, "patterns") {
			t.Errorf("label_replace with %.20s gave %s", pattern, body)
		}
	}
	for _, text := range []string{"1" + strings.Repeat("+1", 2001), strings.Repeat("-", 2001) + "1", strings.Repeat("(", 2001) + "1" + strings.Repeat(")", 2001)} {
		if status, body := c.post("query", "query", text); status != http.StatusUnprocessableEntity || !strings.Contains(body, "operators") {
			t.Errorf("%.20s gave %d: %s", text, status, body)
		}
	}
}

func TestLongQueriesOfDashboardsAreAnswered(t *testing.T) {
	c := newCenter(t, prom.Config{})
	c.steady("r1", 0, 1)
	var services, sums []string
	for i := range 3000 {
		services = append(services, fmt.Sprintf("a-b-c-service-%d", i))
	}
	for i := range 200 {
		sums = append(sums, fmt.Sprintf(`label_replace(sum by (a) (rate(%s[5m])) * 2, "n", "%d", "", "")`, calls, i))
	}
	for _, text := range []string{`traces_spanmetrics_calls_total{service=~"(?i)` + strings.Join(services, "|") + `"}`, strings.Join(sums, " or "), "1" + strings.Repeat("+1", 2000)} {
		for _, route := range []string{"query", "format_query"} {
			if status, body := c.post(route, "query", text); status != http.StatusOK {
				t.Errorf("%s answered %.40s with %d: %s", route, text, status, body)
			}
		}
	}
}

func TestTheLabelsThatAQueryMakesCountAsItsMemory(t *testing.T) {
	c := newCenter(t, prom.Config{})
	var traces []querytest.Trace
	for i := range 20 {
		traces = append(traces, c.calls(0, 1, fmt.Sprint("get ", string(rune('a'+i))), 0)...)
	}
	c.Deliver("r1", c.window(0, traces))
	for _, form := range []string{
		`count(label_replace(X, "a", "%s", "", ""))`, `count(label_join(X, "a", "%s", "b", "c"))`, `count(count_values without () ("%s", X))`,
		`count(X * on () group_left (a) label_replace(vector(1), "a", "%s", "", ""))`,
	} {
		form = strings.ReplaceAll(form, "X", "traces_spanmetrics_latency_bucket")
		for size, want := range map[int]int{50: http.StatusOK, 60_000: http.StatusUnprocessableEntity} {
			if status, body := c.post("query", "query", fmt.Sprintf(form, strings.Repeat("x", size))); status != want {
				t.Errorf("%s with %d bytes gave %d: %s", form, size, status, body)
			}
		}
	}
}
