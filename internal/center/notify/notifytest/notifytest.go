// Package notifytest starts a real Prometheus and a real Alertmanager on loopback, for tests of what the center sends them.
package notifytest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"tracefold/internal/center/ledger"
	"tracefold/internal/link"
	"tracefold/internal/testenv"
)

// Await returns once check does not fail, and fails the test if that takes minutes.
func Await(t testing.TB, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(4 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

var listening = regexp.MustCompile(`"Listening on" address=(\S+)`)

// start runs a program on a free port until the test ends, and returns its URL once it is ready.
func start(t testing.TB, settings string, command ...string) (address string) {
	t.Helper()
	dir := t.TempDir()
	log, err := os.Create(filepath.Join(dir, "log"))
	if err == nil {
		defer log.Close()
		err = os.WriteFile(filepath.Join(dir, "settings.yaml"), []byte(settings), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command(command[0], append(command[1:], "--config.file=settings.yaml", "--web.listen-address=127.0.0.1:0")...)
	cmd.Dir, cmd.Stderr = dir, log
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	Await(t, func() error {
		text, _ := os.ReadFile(log.Name())
		found := listening.FindSubmatch(text)
		if found == nil {
			return fmt.Errorf("%s does not listen:\n%s", command, text)
		}
		address = "http://" + string(found[1])
		return get(address+"/-/ready", nil)
	})
	return address
}

func get(address string, answer any) error {
	resp, err := http.Get(address)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", address, resp.Status)
	}
	if answer == nil {
		return nil
	}
	return json.NewDecoder(resp.Body).Decode(answer)
}

// DropKeys has a region say that it drops some keys, and returns once queries know of it.
func DropKeys(t testing.TB, l *ledger.Ledger, region string, keys ...string) {
	t.Helper()
	if _, err := l.Heard(t.Context(), region, link.Status{DropKeys: keys}); err != nil {
		t.Fatal(err)
	}
	Await(t, func() error {
		if have := l.Cached().Region(region).Dropped().Keys(); len(have) != len(keys) {
			return fmt.Errorf("%s drops %q", region, have)
		}
		return nil
	})
}

// Prometheus takes remote write at WriteURL. It scrapes nothing.
type Prometheus struct {
	URL, WriteURL string
	t             testing.TB
}

// StartPrometheus starts one with the given text as its configuration.
func StartPrometheus(t testing.TB, settings string) Prometheus {
	address := start(t, settings, testenv.Program(t, "prometheus"), "--web.enable-remote-write-receiver", "--storage.tsdb.path=data")
	return Prometheus{address, address + "/api/v1/write", t}
}

// Query returns the values of an expression at a time, by their labels as PromQL prints them.
func (p Prometheus) Query(expression string, at time.Time) map[string]float64 {
	p.t.Helper()
	var answer struct{ Data struct{ Result model.Vector } }
	params := url.Values{"query": {expression}, "time": {at.UTC().Format(time.RFC3339Nano)}}
	if err := get(p.URL+"/api/v1/query?"+params.Encode(), &answer); err != nil {
		p.t.Fatal(err)
	}
	values := map[string]float64{}
	for _, s := range answer.Data.Result {
		values[s.Metric.String()] = float64(s.Value)
	}
	return values
}

// Alertmanager is one without a cluster, which pages a webhook of the test for each alert by itself.
type Alertmanager struct {
	URL string

	mu    sync.Mutex
	pages []Page
}

// Page is one notification.
type Page struct {
	Status              string // firing or resolved
	Labels, Annotations map[string]string
	StartsAt            time.Time
	GeneratorURL        string
}

// WithTemplates is a script that runs an Alertmanager, given its path and arguments, in a mount namespace of its own.
// Debian's build reads its templates from /usr/share, and .ci/run only unpacks it.
const WithTemplates = `mount --bind "${0%/bin/*}/share" /usr/share && exec "$0" "$@"`

// StartAlertmanager starts one that pages within a moment.
func StartAlertmanager(t testing.TB) *Alertmanager {
	a := new(Alertmanager)
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message struct{ Alerts []Page }
		if err := json.NewDecoder(r.Body).Decode(&message); err == nil { // or else the test has ended
			a.mu.Lock()
			defer a.mu.Unlock()
			a.pages = append(a.pages, message.Alerts...)
		}
	}))
	t.Cleanup(hook.Close)
	program := testenv.Program(t, "prometheus-alertmanager")
	if err := exec.Command("unshare", "-m", "true").Run(); err != nil {
		testenv.Lacks(t, "this needs root on Linux: %v", err)
	}
	a.URL = start(t, fmt.Sprintf(`
route: {receiver: test, group_by: ["..."], group_wait: 0s, group_interval: 200ms, repeat_interval: 24h}
receivers: [{name: test, webhook_configs: [{url: %q, send_resolved: true}]}]
`, hook.URL), "unshare", "-m", "sh", "-c", WithTemplates, program, "--cluster.listen-address=", "--storage.path=data")
	return a
}

// Pages returns the notifications so far that have a status.
func (a *Alertmanager) Pages(status string) []Page {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(a.pages), func(p Page) bool { return p.Status != status })
}

// Firing returns the alerts that it holds now. Their Status is not set.
func (a *Alertmanager) Firing(t testing.TB) (alerts []Page) {
	t.Helper()
	var answer []struct {
		Page
		Status any
	}
	if err := get(a.URL+"/api/v2/alerts", &answer); err != nil {
		t.Fatal(err)
	}
	for _, alert := range answer {
		alerts = append(alerts, alert.Page)
	}
	return alerts
}
