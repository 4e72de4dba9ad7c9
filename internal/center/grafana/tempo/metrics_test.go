package tempo_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/grafana/tempo/tempotest"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// graph writes each series with its points, as the minute at which a step ends and its value. It leaves out the one with the warning.
func (c *center) graph(q string, more ...any) (text string, answer tempotest.Range) {
	c.T.Helper()
	answer = tempotest.Get[tempotest.Range](c.Client, "metrics/query_range", c.during(append(more, "q", q)...)...)
	var all []string
	for _, s := range answer.Series {
		line := string(s.Labels)
		if strings.HasPrefix(line, "tracefold.warning=") && len(s.Samples) == 0 {
			continue
		}
		for _, p := range s.Samples {
			line += fmt.Sprintf(" %g:%g", time.UnixMilli(p.TimestampMs).Sub(c.from).Minutes(), p.Value)
		}
		all = append(all, line)
	}
	return strings.Join(all, "; "), answer
}

func TestCountsAreExactAndALostWindowHasNoPoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t, 0)
		for q, want := range map[string]string{
			`{} | count_over_time()`: `__name__="count_over_time" 1:120 2:120 4:120 5:96 6:120`,
			`{ .service.name = "back" && true } | rate() by (name) with (sample=true)`:        `name="get" 1:0.8 2:0.8 4:0.8 5:0.8 6:0.8; name="put" 1:0.2 2:0.2 4:0.2 5:0 6:0.2`,
			`{ span.http.status_code >= 500 } | count_over_time() by (resource.cloud.region)`: `resource.cloud.region="r1" 1:6 2:6 3:6 4:6 5:0 6:6; resource.cloud.region="r2" 1:6 2:6 4:6 5:0 6:6`,
			`{ .service.name = "back" && (status = error || .cloud.region = "r2") } | count_over_time() by (span.http.response.status_code)`: `span.http.response.status_code="nil" 1:24 2:24 4:24 5:24 6:24; ` +
				`span.http.response.status_code=503 1:12 2:12 4:12 5:0 6:12`,
			`{ .service.name =~ "b.*" && duration > 10ms && duration <= 300ms } | count_over_time() by (status)`: `status="error" 1:12 2:12 4:12 5:0 6:12`,
			`{ .service.name = "back" } | histogram_over_time(duration)`:                                         `__bucket=0.016777216 1:48 2:48 4:48 5:48 6:48; __bucket=0.536870912 1:12 2:12 4:12 5:0 6:12`,
		} {
			if got, answer := c.graph(q, "step", "15s"); got != want || answer.Status != "PARTIAL" || !strings.Contains(answer.Message, "is lost") {
				t.Errorf("%s gives\n%s, want\n%s; it says %s %q", q, got, want, answer.Status, answer.Message)
			}
		}
		for _, q := range []string{`{ .service.name = "back" && .service.name = "front" && .cloud.region = "r1" } | rate()`, `{ name = "none" && .cloud.region = "r1" } | rate()`} {
			if got, answer := c.graph(q); len(answer.Series) > 0 {
				t.Errorf("%s gives %s", q, got)
			}
		}
		for step, want := range map[string]string{"": " 1:30 2:30 3:30 4:30 5:24 6:30", "90": " 2:60 4:60 6:54", "3m": " 3:90 6:84"} {
			if got, answer := c.graph(`{ .tracefold.region = "r1" && .service.name = "back" } | count_over_time()`, "step", step); !strings.HasSuffix(got, `"`+want) || answer.Status+answer.Message != "" {
				t.Errorf("the step %q gives %s, and says %s %q", step, got, answer.Status, answer.Message)
			}
		}
	})
}

func TestTimeWithoutWindowsIsNeverDrawnAsZero(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const q = `{ .tracefold.region = "r1" && name = "get" && .service.name = "back" } | rate()`
		for grace, want := range map[time.Duration][2]string{0: {`__name__="rate" 4:0.4`, "is pending"}, time.Hour: {`__name__="rate" 4:0.4 8:0.4`, "not delivered yet"}} {
			c := newCenter(t, grace)
			c.to = c.to.Add(10 * time.Minute)
			if got, answer := c.graph(q, "step", "4m"); got != want[0] || answer.Status != "PARTIAL" || !strings.Contains(answer.Message, want[1]) {
				t.Errorf("with a grace of %s it gives %s, and says %s %q", grace, got, answer.Status, answer.Message)
			}
			c.from, c.to = c.from.Add(-time.Hour), c.from.Add(time.Minute)
			if got, _ := c.graph(q, "step", "1m"); got != `__name__="rate" 61:0.4` {
				t.Errorf("from before the first window it gives %s", got)
			}
			c.to = c.from.Add(time.Minute)
			if got, answer := c.graph(q); got != "" || !strings.Contains(answer.Message, "no history") {
				t.Errorf("before the first window it gives %s, and says %q", got, answer.Message)
			}
		}
	})
}

func TestOneValueForARange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t, 0)
		for function, want := range map[string]map[tempotest.Pairs]float64{
			"count_over_time()": {`__name__="count_over_time"`: 174}, "rate() by (name)": {`name="get"`: 0.4, `name="put"`: 30.0 / 360},
			"quantile_over_time(span:duration, .99, 0.5, 0, 1)": {"p=0": 0.01, "p=0.5": 0.01, "p=0.99": 0.3, "p=1": 0.3},
			"min_over_time(duration)":                           {`__name__="min_over_time"`: 0.01}, "max_over_time(duration)": {`__name__="max_over_time"`: 0.3},
			"sum_over_time(duration)": {`__name__="sum_over_time"`: 10.44}, "avg_over_time(duration)": {`__name__="avg_over_time"`: 0.06},
		} {
			answer := tempotest.Get[tempotest.Instant](c.Client, "metrics/query", c.during("q", `{ .service.name = "back" && .cloud.region = "r1" } | `+function)...)
			for _, s := range answer.Series {
				if allowed := map[bool]float64{true: 0.011}[strings.Contains(function, "duration")]; math.Abs(s.Value/want[s.Labels]-1) <= allowed {
					delete(want, s.Labels)
				}
			}
			if len(want) > 0 || answer.Status != "" {
				t.Errorf("%s gives %+v, which lacks %v", function, answer, want)
			}
		}
		answer := tempotest.Get[tempotest.Instant](c.Client, "metrics/query", c.during("q", `{ .service.name = "back" } | count_over_time()`)...)
		if s := answer.Series[0]; s.Value != 318 || !strings.Contains(string(s.Labels), "windows are missing") || answer.Status != "PARTIAL" {
			t.Errorf("with a lost window it gives %+v", answer)
		}
	})
}

func TestWindowsThatStillWaitForLateSpansAreNotDrawnAsZero(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, c := querytest.New(t, ledger.Config{}), &center{oneTrace: &oneTrace{}, from: time.Now().Add(-6 * time.Minute), to: time.Now()}
		for m := range 6 {
			start := c.from.Add(time.Duration(m) * time.Minute)
			var traces []querytest.Trace
			for i := range 10 * min(m, 1) {
				traces = append(traces, querytest.Call(uint64(m*100+i), "get", start.Add(-30*time.Second), time.Millisecond, span.StatusUnset))
			}
			data.Deliver("r1", spool.Window{Start: start, Model: querytest.Fit(t, time.Minute, traces...)})
		}
		got, answer := c.serve(t, data, time.Minute).graph(`{} | count_over_time()`)
		if !strings.HasSuffix(got, `" 1:20 2:20 3:20 4:20 5:20`) || answer.Status != "PARTIAL" || !strings.Contains(answer.Message, "come late") {
			t.Errorf("it gives %s, and says %s %q", got, answer.Status, answer.Message)
		}
		if one := tempotest.Get[tempotest.Instant](c.Client, "metrics/query", c.during("q", `{} | count_over_time()`)...); !strings.Contains(string(one.Series[0].Labels), "have marks") {
			t.Errorf("one value for the range is %+v", one)
		}
	})
}

// Every trace has a root in front, and one span below it in back. The archive refuses to count, as it does for a viewer.
func TestRootSpansAreCountedFromTheSums(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t, 0)
		for q, like := range map[string]string{
			`{ nestedSetParent < 0 && true } | rate() by (status)`:                       `{ .service.name = "front" } | rate() by (status)`,
			`{ nestedSetParent >= 0 } | count_over_time() by (name)`:                     `{ .service.name = "back" } | count_over_time() by (name)`,
			`{ span:parentID = nil } | histogram_over_time(duration)`:                    `{ .service.name = "front" } | histogram_over_time(duration)`,
			`{ nestedSetParent < 0 || status = error } | count_over_time()`:              `{ .service.name = "front" || status = error } | count_over_time()`,
			`{ nestedSetParent >= 0 && span.http.status_code = 503 } | rate() by (name)`: `{ span.http.status_code = 503 } | rate() by (name)`,
		} {
			want, _ := c.graph(like, "step", "1m")
			if got, _ := c.graph(q, "step", "1m"); got != want || got == "" {
				t.Errorf("%s gives\n%s, want\n%s", q, got, want)
			}
		}
	})
}
