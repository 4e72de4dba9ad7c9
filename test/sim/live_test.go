package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/intake"
	"tracefold/internal/span/record"
)

const liveFailures = `sum(increase(tracefold_live_requests_total{status_code="STATUS_CODE_ERROR"}[1m]))`

var requestNumbers atomic.Int64

// request offers a machine one request that has just ended, and reports whether it was acknowledged.
func (m *machine) request(ctx context.Context, failed bool) bool {
	s := spanAt(int(requestNumbers.Add(1)), time.Now())
	s.failed, s.odd = failed, func(s ptrace.Span) { s.SetKind(ptrace.SpanKindServer) }
	e, ticket := m.edge.Load(), new(intake.Ticket)
	if e == nil || e.Admit(ticket) != nil {
		return false
	}
	batch, err := record.NewParser(nil).Encoded(marshal([]*sentSpan{s}), func(int) error { return nil }, e.Encode)
	if err != nil {
		panic(err)
	}
	defer batch.Release()
	o := m.w.oracle
	o.mu.Lock()
	s.offered, o.spans = time.Now(), append(o.spans, s)
	o.mu.Unlock()
	return e.Append(ctx, ticket, batch) == nil
}

// live returns the value of an expression at the present, or -1 if it has none, and its warnings.
func (w *world) live(expr string) (float64, string) {
	resp, err := w.oracle.client.Get("http://" + w.center.cfg.HTTP + "/api/v1/query?query=" + url.QueryEscape(expr))
	w.must(err)
	defer resp.Body.Close()
	var answer struct {
		Data     struct{ Result []struct{ Value [2]any } }
		Warnings []string
	}
	w.must(json.NewDecoder(resp.Body).Decode(&answer))
	value := -1.0
	if r := answer.Data.Result; len(r) > 0 {
		value, _ = strconv.ParseFloat(r[0].Value[1].(string), 64)
	}
	return value, strings.Join(answer.Warnings, "\n")
}

// withRequests runs a scenario in a region of which each edge takes a request a second, once that has gone on for a while.
func withRequests(t *testing.T, seed uint64, scenario func(*world)) {
	simulate(t, seed, 3, minuteWindows, func(w *world) {
		w.oracle.finish()
		ctx, stop := context.WithCancel(w.t.Context())
		defer stop()
		for _, m := range w.edges {
			go func() {
				for clock.Sleep(ctx, time.Second) {
					go m.request(ctx, false)
				}
			}()
		}
		time.Sleep(50 * time.Second)
		w.pause(5 * time.Second)
		scenario(w)
	})
}

// One request fails just as a node dies. No later one could make up for a report that was lost.
func TestALiveRuleSeesOneFailureWhileAnyNodeDies(t *testing.T) {
	t.Parallel()
	for i, victim := range []string{"nobody", "shipper", "leader", "cut-off shipper", "center"} {
		for _, seed := range someSeeds(2) {
			t.Run(fmt.Sprint(victim, " ", seed), func(t *testing.T) {
				withRequests(t, seed+uint64(10*i), func(w *world) {
					t := w.t
					dying, limit := w.holder(strings.TrimPrefix(victim, "cut-off ")), 30*time.Second
					writer := w.edges[0]
					if writer == dying {
						writer = w.edges[1]
					}
					failed := time.Now()
					if !writer.request(t.Context(), true) {
						t.Fatal("the request was refused")
					}
					switch victim {
					case "nobody":
						limit = 7 * time.Second
					case "center":
						w.center.crash()
						time.Sleep(10 * time.Second)
						w.center.start()
						time.Sleep(time.Second)
					case "cut-off shipper":
						dying.isolate()
					default:
						dying.crash()
					}
					for n, _ := w.live(liveFailures); n != 1; n, _ = w.live(liveFailures) {
						if time.Sleep(time.Second); time.Since(failed) > limit || n > 1 {
							t.Fatalf("after %v the rule reads %v", time.Since(failed), n)
						}
					}
					t.Logf("seen after %v", time.Since(failed))
					if victim == "nobody" || victim == "center" {
						return
					}
					time.Sleep(time.Until(failed.Add(25 * time.Second)))
					if _, warnings := w.live(liveFailures); !strings.Contains(warnings, "lack those of "+dying.cfg.Name) {
						t.Errorf("the warnings do not name the silent writer: %s", warnings)
					}
					time.Sleep(40 * time.Second)
					if rate, warnings := w.live(`sum(rate(tracefold_live_requests_total[20s]))`); rate != 2 || warnings != "" {
						t.Errorf("once the node has long been away, the rate is %v: %s", rate, warnings)
					}
				})
			})
		}
	}
}

func TestLiveCountsAreUnknownDuringACutAndNotSpooled(t *testing.T) {
	withRequests(t, 1, func(w *world) {
		const rate = `sum(rate(tracefold_live_requests_total[20s]))`
		require := func(when, expr string, want float64, warned bool) {
			if got, warnings := w.live(expr); got != want || warned != (warnings != "") {
				w.t.Errorf("%s, %s is %v: %s", when, expr, got, warnings)
			}
		}
		require("before the cut", rate, 3, false)
		w.cutLink()
		time.Sleep(90 * time.Second)
		require("during the cut", rate, -1, true)
		require("during the cut", "tracefold_live_complete", 0, false)
		w.network.Heal()
		time.Sleep(15 * time.Second)
		require("after the cut", rate, 3, false)
		require("after the cut", `sum(rate(tracefold_live_requests_total[20s] offset 1m))`, -1, true)
	})
}
