package remotewrite

import (
	"cmp"
	"context"
	"encoding/pem"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/notify"
	"tracefold/internal/center/notify/notifytest"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/recent"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
	"tracefold/internal/span"
)

const calls = "traces_span_metrics_calls_total"

var first = time.Date(2026, 1, 5, 9, 0, 0, 0, time.UTC)

func at(minute int) time.Time { return first.Add(time.Duration(minute) * time.Minute) }

// site is a center, and a real Prometheus behind a proxy that can misbehave.
type site struct {
	*querytest.Center
	notifytest.Prometheus
	t     *testing.T
	cfg   config.RemoteWrite
	etcd  *coord.Cluster
	files *store.Store
	live  *recent.Store
	stop  func() // the sender

	// fault, if set, answers in the proxy's place. It may pass the request on.
	fault atomic.Pointer[func(w http.ResponseWriter, r *http.Request, prometheus http.Handler)]
}

func newSite(t *testing.T, cfg config.RemoteWrite, prometheusSettings string) *site {
	t.Parallel()
	return siteOf(t, querytest.New(t, ledger.Config{}), cfg, prometheusSettings)
}

func siteOf(t *testing.T, c *querytest.Center, cfg config.RemoteWrite, prometheusSettings string) *site {
	cfg.Live = cmp.Or(cfg.Live, config.LiveNone) // or its gauge, which has the present time, would make the windows too old
	s := &site{t: t, cfg: cfg, Center: c, Prometheus: notifytest.StartPrometheus(t, prometheusSettings), live: recent.New(1 << 30), stop: func() {}}
	target, _ := url.Parse(s.URL)
	prometheus := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fault := s.fault.Load(); fault != nil {
			(*fault)(w, r, prometheus)
		} else {
			prometheus.ServeHTTP(w, r)
		}
	}))
	s.cfg.URL = proxy.URL + "/api/v1/write"
	s.cfg.CAFile = s.write("ca.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw})))

	ctx, stop := context.WithCancel(context.Background())
	node := peer.New(peer.NewMem().Host("c1"), nil)
	if err := node.Start(ctx, "c1"); err != nil {
		t.Fatal(err)
	}
	s.etcd = coord.NewMem(1).Join(ctx, coord.Member{Name: "c1"})
	s.files = store.New(vfs.NewMem(), s.etcd, node)
	var running sync.WaitGroup
	running.Go(func() { _ = s.files.Run(ctx) })
	t.Cleanup(func() { s.stop(); stop(); running.Wait(); proxy.Close() })
	s.restart()
	return s
}

func (s *site) write(name, text string) string {
	path := filepath.Join(s.t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		s.t.Fatal(err)
	}
	return path
}

// restart ends the sender wherever it is, and starts another.
func (s *site) restart() { s.restartAt(s.Now()) }

// restartAt is restart on a node that started at some time.
func (s *site) restartAt(started time.Time) {
	s.stop()
	sender, err := New(s.cfg, s.Engine, s.live, s.etcd, s.files)
	if err != nil {
		s.t.Fatal(err)
	}
	sender.started = started
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { sender.Run(ctx) })
	s.stop = func() { stop(); running.Wait() }
}

func (s *site) misbehave(fault func(http.ResponseWriter, *http.Request, http.Handler)) {
	s.fault.Store(&fault)
}

// await returns the receiver's health once it passes a test.
func (s *site) await(test func(notify.Health) bool) (h notify.Health) {
	s.t.Helper()
	notifytest.Await(s.t, func() error {
		list, err := notify.Receivers(s.t.Context(), s.etcd, config.Node{RemoteWrite: s.cfg})
		if err != nil {
			return err
		}
		if h = list[0]; !test(h) {
			return fmt.Errorf("the receiver's health is %+v", h)
		}
		return nil
	})
	return h
}

func (s *site) sentUntil(minute int) notify.Health {
	s.t.Helper()
	return s.await(func(h notify.Health) bool { return h.SentUntil["r1"].Equal(at(minute)) })
}

func (s *site) wants(expression string, when time.Time, want map[string]float64) {
	s.t.Helper()
	if got := s.Query(expression, when); !maps.Equal(got, want) {
		s.t.Errorf("%s at %s is %v, not %v", expression, when.Format(time.TimeOnly), got, want)
	}
}

func just(v float64) map[string]float64 { return map[string]float64{"{}": v} }

// steady returns a minute with ten calls, each of which takes 7 ms.
func steady(t *testing.T, minute int, operation string) spool.Window {
	var traces []querytest.Trace
	for i := range 10 {
		traces = append(traces, querytest.Call(uint64(10*minute+i+1), operation, at(minute).Add(time.Second), 7*time.Millisecond, span.StatusUnset))
	}
	return spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, traces...)}
}

func (s *site) deliver(from, to int) {
	for minute := from; minute < to; minute++ {
		s.Deliver("r1", steady(s.t, minute, "op"))
	}
}

const back = `sum(` + calls + `{service_name="back"})`

func TestEachWindowArrivesOnceThroughRestartsAndLostAnswers(t *testing.T) {
	const windows = 24
	s := newSite(t, config.RemoteWrite{Labels: []string{"service_name", "span_name"}}, "")
	var requests atomic.Int64
	restart := make(chan struct{}, 1)
	s.misbehave(func(w http.ResponseWriter, r *http.Request, prometheus http.Handler) {
		if r.ContentLength < 200 { // it has no samples, and its failure would only cost the test time
			prometheus.ServeHTTP(w, r)
			return
		}
		switch n := requests.Add(1); {
		case n%7 == 0:
			http.Error(w, "busy", []int{http.StatusTooManyRequests, http.StatusServiceUnavailable}[n%2])
		case n%11 == 0: // the samples are stored, but the sender never learns it
			prometheus.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		case n%13 == 0: // and the sender dies
			prometheus.ServeHTTP(httptest.NewRecorder(), r)
			restart <- struct{}{}
			<-r.Context().Done()
		default:
			prometheus.ServeHTTP(w, r)
		}
	})
	traffic, restarts := querytest.NewTraffic(t, 1, first, time.Minute, windows, 6), 0
	for _, w := range traffic.Windows {
		s.Deliver("r1", w)
	}
	h := s.await(func(h notify.Health) bool {
		if len(restart) > 0 {
			<-restart
			restarts++
			s.restart()
		}
		return h.SentUntil["r1"].Equal(at(windows))
	})
	if restarts < 3 || h.Refusal != "" {
		t.Errorf("after %d restarts: %+v", restarts, h)
	}
	// Each sample has all that had come by then for the windows until then: late spans when they come, and early ones in their own window.
	for n := 1; n <= windows; n++ {
		want := map[string]float64{}
		for cell, count := range traffic.Count(n, func(window time.Time) bool { return window.Before(at(n)) }) {
			want[fmt.Sprintf(`{service_name=%q, span_name=%q}`, cell.Service, cell.Operation)] += float64(count)
		}
		for _, metric := range []string{calls, "traces_span_metrics_duration_milliseconds_count", `traces_span_metrics_duration_milliseconds_bucket{le="+Inf"}`} {
			s.wants(`sum by (service_name, span_name) (`+metric+`)`, at(n), want)
		}
	}
	s.wants(`sum(resets(`+calls+`[1h]))`, at(windows), just(0))
	s.wants(`max(min_over_time(`+calls+`[1h]))`, at(windows), just(0)) // or increase would miss each series' first spans
	if files := s.files.Stats().Files; files != 1 {
		t.Errorf("%d files of totals are kept", files)
	}
}

func TestTheSeriesAreThoseOfTheCenter(t *testing.T) {
	s := newSite(t, config.RemoteWrite{}, "")
	s.deliver(0, 3)
	s.sentUntil(3)
	const own = `region="r1", service_name="back", span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_UNSET"`
	s.wants(calls+`{service_name="back"}`, at(3), map[string]float64{calls + "{" + own + "}": 30})
	s.wants(`sum by (le) (traces_span_metrics_duration_milliseconds_bucket{service_name="back", le=~"6|8|15000"})`, at(3),
		map[string]float64{`{le="6"}`: 0, `{le="8"}`: 30, `{le="15000"}`: 30})

	// Other settings begin again from zero, and go on where the last stopped.
	s.cfg.Names, s.cfg.Buckets = config.TempoNames, []time.Duration{5 * time.Millisecond, time.Second}
	s.cfg.Labels, s.cfg.ExternalLabels = []string{"service", "job", "http_route", "http.method", "tenant_id"}, map[string]string{"site": "hq"}
	s.restart()
	s.Play("r1", first, 3, 5, func(float64) []querytest.Flow {
		return []querytest.Flow{{Service: "pay", Operation: "charge", PerSecond: 1, Takes: 100 * time.Millisecond, Attrs: map[string]string{"http.route": "/<pay>", "http.method": "PUT"}}}
	})
	if h := s.sentUntil(5); fmt.Sprint(h.UnknownLabels) != "[tenant_id]" {
		t.Errorf("%+v", h)
	}
	s.wants(`traces_spanmetrics_calls_total`, at(5),
		map[string]float64{`traces_spanmetrics_calls_total{http_method="PUT", http_route="/<pay>", job="pay", region="r1", service="pay", site="hq"}`: 120})
	s.wants(`sum by (le) (traces_spanmetrics_latency_bucket)`, at(5), map[string]float64{`{le="0.005"}`: 0, `{le="1"}`: 120, `{le="+Inf"}`: 120})
	if seconds := s.Query(`sum(traces_spanmetrics_latency_sum)`, at(5))["{}"]; math.Abs(seconds-12) > 0.6 {
		t.Errorf("120 spans of about 100 ms took %v s", seconds)
	}
}

func TestAGapHasNoValueAndIdleIsZero(t *testing.T) {
	s := newSite(t, config.RemoteWrite{}, "")
	s.deliver(0, 2)
	s.Lose("r1", steady(t, 2, "op"))
	s.deliver(3, 4)
	s.Outage("r1", first, 4, 6)
	s.deliver(7, 8) // minute 6 is empty, as the senders have not come back yet
	s.deliver(75, 76)
	s.sentUntil(76)
	for minute, want := range map[int]map[string]float64{
		2: just(20), 3: {}, 4: just(30), 5: {}, 6: {}, 7: {}, 8: just(40), 9: just(40), 68: just(40), 69: {}, 75: {}, 76: just(10),
	} {
		s.wants(back, at(minute), want)
	}
	s.wants(`sum by (state) (tracefold_window_state == 1)`, at(3), map[string]float64{`{state="lost"}`: 1})
	s.wants(`sum(tracefold_window_incomplete)`, at(5), just(1))
	s.wants(`sum(tracefold_window_incomplete)`, at(9), just(0))
}

func TestSamplesThatAreTooOldAreCountedInTheNext(t *testing.T) {
	for name, settings := range map[string]string{"by default": "", "with a window for samples out of order": "storage: {tsdb: {out_of_order_time_window: 10m}}"} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, config.RemoteWrite{}, settings)
			s.deliver(0, 2)
			s.sentUntil(2)
			// While r1 is cut off, the receiver moves on.
			s.Deliver("r2", steady(t, 200, "op"))
			s.await(func(h notify.Health) bool { return h.SentUntil["r2"].Equal(at(201)) })
			s.stop()
			s.deliver(2, 201)
			s.restart()
			if h := s.sentUntil(201); h.Refusal == "" || h.Error != "" {
				t.Errorf("%+v", h)
			}
			s.wants(`sum(`+calls+`{service_name="back", region="r1"})`, at(201), just(2010))
			s.wants(`sum(irate(`+calls+`{service_name="back", region="r1"}[5m])) * 60`, at(201), just(10))
			s.wants(`round(max(max_over_time(irate(`+calls+`{region="r1"}[5m])[4h:1m])) * 60)`, at(201), just(10))
		})
	}
}

func TestAReceiverThatIsSetUpWronglyLosesNoWindow(t *testing.T) {
	s := newSite(t, config.RemoteWrite{}, "")
	s.deliver(0, 1)
	s.sentUntil(1)
	var strayed atomic.Bool
	minute := 1
	for why, answer := range map[string]func(http.ResponseWriter, *http.Request){
		"307": func(w http.ResponseWriter, r *http.Request) {
			strayed.Store(strayed.Load() || r.URL.Path == "/elsewhere")
			http.Redirect(w, r, "/elsewhere", http.StatusTemporaryRedirect)
		},
		"400": func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "not this protocol", http.StatusBadRequest)
		},
		"401": func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "who", http.StatusUnauthorized) },
		"404": http.NotFound,
		"500": func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusInternalServerError)
			for _, err := io.WriteString(w, "an answer"); err == nil; {
				_, err = io.WriteString(w, " without an end")
			}
		},
	} {
		s.misbehave(func(w http.ResponseWriter, r *http.Request, _ http.Handler) { answer(w, r) })
		s.deliver(minute, minute+1)
		minute++
		s.restart() // it would pause first
		if h := s.await(func(h notify.Health) bool { return strings.Contains(h.Error, "status "+why) }); !h.SentUntil["r1"].Equal(at(1)) || len(h.Error) > 400 {
			t.Errorf("%+v", h)
		}
	}
	s.fault.Store(nil)
	s.restart()
	if h := s.sentUntil(minute); h.Error+h.Refusal != "" || strayed.Load() {
		t.Errorf("%+v; a redirect was followed: %t", h, strayed.Load())
	}
	for n := 1; n <= minute; n++ {
		s.wants(back, at(n), just(float64(10*n)))
	}
}

func TestASilentReceiverGetsFewRequestsAndDelaysNoDelivery(t *testing.T) {
	s := newSite(t, config.RemoteWrite{Labels: []string{"span_name"}}, "")
	var waiting, most atomic.Int64
	answer := make(chan struct{})
	s.misbehave(func(w http.ResponseWriter, r *http.Request, prometheus http.Handler) {
		if r.ContentLength > 1000 {
			most.Store(max(most.Load(), waiting.Add(1)))
			defer waiting.Add(-1)
			<-answer
		}
		prometheus.ServeHTTP(w, r)
	})
	var traces []querytest.Trace
	for i := range 1000 { // ten requests' worth
		traces = append(traces, querytest.Call(uint64(i+1), fmt.Sprint("op", string(rune('a'+i%26)), string(rune('a'+i/26%26)), i/676), at(0), time.Millisecond, span.StatusUnset))
	}
	s.Deliver("r1", spool.Window{Start: at(0), Model: querytest.Fit(t, time.Minute, traces...)})
	notifytest.Await(t, func() error {
		if n := waiting.Load(); n < requestsAtOnce {
			return fmt.Errorf("%d requests wait", n)
		}
		return nil
	})
	s.deliver(1, 3)
	if n := most.Load(); n > requestsAtOnce {
		t.Errorf("%d requests waited", n)
	}
	close(answer)
	s.sentUntil(3)
	s.wants(`sum(`+calls+`)`, at(3), just(2040))
}

func TestCredentialsComeFromFilesThatMayChange(t *testing.T) {
	s := newSite(t, config.RemoteWrite{Receiver: config.Receiver{Tenant: "shop"}}, "")
	var want atomic.Value
	expect := func(minute int, authorization string) {
		want.Store(authorization)
		s.misbehave(func(w http.ResponseWriter, r *http.Request, prometheus http.Handler) {
			if r.Header.Get("Authorization") == want.Load() && r.Header.Get(notify.TenantHeader) == "shop" {
				prometheus.ServeHTTP(w, r)
			} else {
				w.WriteHeader(http.StatusUnauthorized)
			}
		})
		s.deliver(minute, minute+1)
		s.sentUntil(minute + 1)
	}
	s.cfg.TokenFile = s.write("token", "one\n")
	s.restart()
	expect(0, "Bearer one")
	if err := os.WriteFile(s.cfg.TokenFile, []byte("two\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	expect(1, "Bearer two")
	s.cfg.TokenFile, s.cfg.Username, s.cfg.PasswordFile = "", "ann", s.write("password", "secret\n")
	s.restart()
	expect(2, "Basic YW5uOnNlY3JldA==")
	s.wants(back, at(3), just(30))

	s.cfg.CAFile = ""
	s.restart()
	s.await(func(h notify.Health) bool { return strings.Contains(h.Error, "certificate") })
}

func TestADroppedKeyIsSentNoMore(t *testing.T) {
	s := newSite(t, config.RemoteWrite{Labels: []string{"service_name", "http.route"}}, "")
	script := func(float64) []querytest.Flow {
		return []querytest.Flow{{Service: "back", Operation: "get", PerSecond: 1, Takes: time.Millisecond, Attrs: map[string]string{"http.route": "/private"}}}
	}
	s.Play("r1", first, 0, 2, script)
	s.sentUntil(2)
	s.wants(`sum(`+calls+`{http_route="/private"})`, at(2), just(120))

	s.stop()
	s.Play("r1", first, 2, 4, script) // a backlog that has the key
	notifytest.DropKeys(t, s.Ledger, "r1", "http.route")
	s.misbehave(func(w http.ResponseWriter, r *http.Request, prometheus http.Handler) {
		body, _ := io.ReadAll(r.Body)
		if plain, _ := snappy.Decode(nil, body); strings.Contains(string(plain), "private") {
			t.Error("a value of the dropped key was sent")
		}
		r.Body = io.NopCloser(strings.NewReader(string(body)))
		prometheus.ServeHTTP(w, r)
	})
	s.restart()
	s.sentUntil(4)
	s.wants(`sum(`+calls+`{http_route=""})`, at(4), just(120))
}

// A counter that merely fell would be read as a reset, and all of its value as new traffic.
func TestARestoredCenterBeginsFromZero(t *testing.T) {
	s := newSite(t, config.RemoteWrite{}, "")
	s.deliver(0, 3)
	s.sentUntil(3)
	s.stop()
	if _, err := s.etcd.Txn(t.Context(), nil, coord.Put(coord.RestoredKey, []byte("just now"))); err != nil {
		t.Fatal(err)
	}
	s.restart()
	s.deliver(3, 4)
	s.sentUntil(4)
	s.wants(back, at(3).Add(time.Second), just(0))
	s.wants(back, at(4), just(10))
}
