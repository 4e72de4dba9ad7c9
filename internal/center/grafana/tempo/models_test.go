package tempo_test

import (
	"fmt"
	"net/http"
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

// This center's rings refuse, as they do a viewer. So only the models can have answered.
func TestTheModelsCountOneKeyOfOneServiceOrLeaveItToTheRings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, c := querytest.New(t, ledger.Config{}), &center{oneTrace: &oneTrace{}, from: time.Now().Add(-3 * time.Minute), to: time.Now()}
		text := func(key, value string) *span.Pair { return span.NewPair(key, span.TypeString, value) }
		for _, region := range []string{"r1", "r2"} {
			for m := range 3 {
				start := c.from.Add(time.Duration(m) * time.Minute)
				var traces []querytest.Trace
				for i := range 120 * (m + 1) {
					status := map[bool]span.Status{true: span.StatusError}[i%4 == 0]
					trace := querytest.Call(uint64(m*1000+i+1), []string{"get", "put"}[i%2], start.Add(30*time.Second), time.Millisecond, status)
					back := &trace.Spans[1]
					back.Resource = span.NewResource([]*span.Pair{text("pod", fmt.Sprint("p", i%2)), text("both", "a")})
					for _, p := range []*span.Pair{text("order", fmt.Sprint(m, "-", i)), text("both", "b"), span.NewPair("items", span.TypeInt, string([]byte{byte(i % 2), 7: 0})), text("tenant", fmt.Sprint("t", i%3))} {
						if p.Value != "t2" {
							back.Attrs = append(back.Attrs, span.Attr{Pair: p})
						}
					}
					traces = append(traces, trace)
				}
				data.Deliver(region, spool.Window{Start: start, Model: querytest.Fit(t, time.Minute, traces...)})
			}
		}
		c.serve(t, data, time.Minute)
		for q, want := range map[string]string{
			`} | count_over_time() by (span.tenant)`:                                         `span.tenant="nil" 1:80 2:160 3:240; span.tenant="t0" 1:80 2:160 3:240; span.tenant="t1" 1:80 2:160 3:240`,
			`&& .tenant = "t0" && status = error && .tracefold.region = "r1" } | rate()`:     `__name__="rate" 1:0.16666666666666666 2:0.3333333333333333 3:0.5`,
			`&& (span.tenant != "t0" || name = "get") } | count_over_time() by (name)`:       `name="get" 1:120 2:240 3:360; name="put" 1:40 2:80 3:120`,
			`&& span.items > 0 } | count_over_time() by (.items)`:                            `.items=1 1:120 2:240 3:360`,
			`&& span.items = "1" } | count_over_time()`:                                      ``,
			`&& resource.pod = "p0" } | count_over_time() by (span.pod, resource.pod, name)`: `span.pod="nil" resource.pod="p0" name="get" 1:120 2:240 3:360`,
		} {
			if got, answer := c.graph(`{ .service.name = "back" `+q, "step", "1m"); got != want || answer.Status != "" {
				t.Errorf("%s gives\n%s, want\n%s; it says %q", q, got, want, answer.Message)
			}
		}
		one := tempotest.Get[tempotest.Instant](c.Client, "metrics/query", c.during("q", `{ .service.name = "back" && .tenant = nil } | count_over_time()`)...)
		if len(one.Series) != 1 || one.Series[0].Value != 480 {
			t.Errorf("one value is %+v", one)
		}
		for q, want := range map[string]string{
			`} | rate() by (.order)`: "every value of order", `} | rate() by (.both)`: "every value of both", `&& .items = 1 } | rate() by (.tenant)`: "not kept by",
			`&& .items = 1 } | avg_over_time(duration)`: "not kept by", `} | rate() by (event.tenant)`: "not kept by",
		} {
			if status, body := c.Ask("metrics/query_range", "", c.during("q", `{ .service.name = "back" `+q)...); status != http.StatusForbidden || !strings.Contains(string(body), want) {
				t.Errorf("%s gives %d %.300s", q, status, body)
			}
		}
	})
}

func TestASearchNumbersSpansAsANestedSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got []string
		found := newCenter(t, 0).search(`({nestedSetParent<0} &>> {name != "stock"}) || ({nestedSetParent<0}) | select(nestedSetParent, nestedSetLeft, nestedSetRight)`)
		for _, s := range found.Traces[0].SpanSet.Spans {
			got = append(got, s.Name+" "+strings.ReplaceAll(string(s.Attributes), "nestedSet", ""))
		}
		if want := "order Parent=-1 Left=1 Right=8; pay Parent=1 Left=2 Right=5; query Parent=2 Left=3 Right=4"; strings.Join(got, "; ") != want {
			t.Errorf("it gives %q, want %s", got, want)
		}
	})
}
