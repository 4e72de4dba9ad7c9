package config

import (
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

// RemoteWrite says where a center sends its series, and which. docs/reference/alerting.md describes it.
//
// It is off until URL is set, since only the operator knows a receiver. Set it to keep rules and dashboards in
// Prometheus or Mimir. See journal/remote-write.md.
type RemoteWrite struct {
	URL     string          `yaml:"url,omitempty"`
	Names   string          `yaml:"names,omitempty"` // CollectorNames or TempoNames
	Labels  []string        `yaml:"labels,omitempty"`
	Buckets []time.Duration `yaml:"buckets,omitempty"`
	// Live leaves the durations out by default. They let the receiver alert on latency within seconds, but make
	// 18 times as many samples. Ask for them if it has room for that. See journal/remote-write.md.
	Live string `yaml:"live,omitempty"`

	Receiver `yaml:",inline"`
}

// The families of names under which span metrics can be sent.
const (
	CollectorNames = "collector"
	TempoNames     = "tempo"
)

// How much of the live counts is sent.
const (
	LiveNone      = "none"
	LiveRequests  = "requests"
	LiveDurations = "durations" // and the requests
)

// Alertmanager says where a center posts the changes that it detects. docs/reference/alerting.md describes it.
//
// It is off until URLs is set, since only the operator knows a receiver. Set it to be paged without writing
// rules. See journal/pages-for-changes.md.
type Alertmanager struct {
	URLs      []string `yaml:"urls,omitempty"`
	CenterURL string   `yaml:"center_url,omitempty"` // at which browsers reach the center

	Receiver `yaml:",inline"`
}

// Receiver is the settings that both kinds of receiver take. The files are read again when they change.
type Receiver struct {
	ExternalLabels map[string]string `yaml:"external_labels,omitempty"`

	TokenFile    string `yaml:"token_file,omitempty"`
	Username     string `yaml:"username,omitempty"`
	PasswordFile string `yaml:"password_file,omitempty"`
	Tenant       string `yaml:"tenant,omitempty"`
	CAFile       string `yaml:"ca_file,omitempty"`
	CertFile     string `yaml:"cert_file,omitempty"`
	KeyFile      string `yaml:"key_file,omitempty"`
}

const (
	maxReceiverLabels = 20
	maxBuckets        = 64
	maxAlertmanagers  = 8
)

var (
	labelPattern = regexp.MustCompile(`^_?[A-Za-z][A-Za-z0-9_]*$`)
	notInLabel   = regexp.MustCompile(`\W`)
)

// files returns the paths that are set.
func (r *Receiver) files() []*string {
	all := []*string{&r.TokenFile, &r.PasswordFile, &r.CAFile, &r.CertFile, &r.KeyFile}
	return slices.DeleteFunc(all, func(path *string) bool { return *path == "" })
}

// findReceiverFiles makes their paths absolute, and fails if one cannot be read.
func (n *Node) findReceiverFiles(dir string) error {
	for _, path := range append(n.RemoteWrite.files(), n.Alertmanager.files()...) {
		if !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
		if _, err := os.ReadFile(*path); err != nil {
			return err
		}
	}
	return nil
}

func (p *problems) remoteWrite(w RemoteWrite) {
	if w.URL == "" {
		p.need(w.Names+w.Live == "" && len(w.Labels)+len(w.Buckets) == 0 && !w.isSet(), "remote_write.url is missing")
		return
	}
	p.url("remote_write.url", w.URL)
	p.need(slices.Contains([]string{"", CollectorNames, TempoNames}, w.Names), "remote_write.names is %q: use %s or %s", w.Names, CollectorNames, TempoNames)
	p.need(slices.Contains([]string{"", LiveNone, LiveRequests, LiveDurations}, w.Live), "remote_write.live is %q: use %s, %s or %s", w.Live, LiveNone, LiveRequests, LiveDurations)
	p.need(len(w.Labels) <= maxReceiverLabels, "remote_write.labels has %d entries: the most is %d", len(w.Labels), maxReceiverLabels)
	for _, label := range w.Labels {
		p.need(label != "" && !strings.ContainsAny(label, " ,"), "remote_write.labels has %q: list each label by itself, as in [service_name, span_name]", label)
		p.need(!slices.Contains([]string{"le", "state", "__name__", "tracefold_nested"}, label), "remote_write.labels has %q, which cannot be chosen", label)
	}
	p.need(len(w.Buckets) <= maxBuckets, "remote_write.buckets has %d entries: the most is %d", len(w.Buckets), maxBuckets)
	var last time.Duration
	for _, bound := range w.Buckets {
		p.need(bound > last, "remote_write.buckets has %s after %s: list rising times, as in [10ms, 100ms, 1s]", bound, last)
		last = bound
	}
	own := []string{"region", "le", "state", "service", "service_name", "span_name", "span_kind", "status_code", "otel_metric_overflow"}
	for _, label := range w.Labels {
		label = notInLabel.ReplaceAllString(label, "_")
		own = append(own, label, "key_"+label)
	}
	p.receiver("remote_write", w.Receiver, own)
}

func (p *problems) alertmanager(a Alertmanager) {
	if len(a.URLs) == 0 {
		p.need(a.CenterURL == "" && !a.isSet(), "alertmanager.urls is missing")
		return
	}
	p.need(len(a.URLs) <= maxAlertmanagers, "alertmanager.urls has %d entries: the most is %d", len(a.URLs), maxAlertmanagers)
	for _, address := range a.URLs {
		p.url("an entry of alertmanager.urls", address)
	}
	if a.CenterURL != "" {
		p.url("alertmanager.center_url", a.CenterURL)
	}
	p.receiver("alertmanager", a.Receiver, []string{"alertname", "service", "region", "measure", "severity"})
}

func (r Receiver) isSet() bool {
	return len(r.files())+len(r.ExternalLabels) > 0 || r.Username+r.Tenant != ""
}

// receiver checks the settings under a key. The center sets the labels in own itself.
func (p *problems) receiver(key string, r Receiver, own []string) {
	p.need(r.TokenFile == "" || r.Username == "", "%s has both token_file and username: keep one", key)
	p.need((r.Username == "") == (r.PasswordFile == ""), "%s needs username and password_file together", key)
	p.need((r.CertFile == "") == (r.KeyFile == ""), "%s needs cert_file and key_file together", key)
	p.need(httpguts.ValidHeaderFieldValue(r.Tenant), "%s.tenant is %q, which no header can hold", key, r.Tenant)
	p.need(len(r.ExternalLabels) <= maxReceiverLabels, "%s.external_labels has %d entries: the most is %d", key, len(r.ExternalLabels), maxReceiverLabels)
	for name, value := range r.ExternalLabels {
		p.need(labelPattern.MatchString(name) && value != "", "%s.external_labels has %q: use letters, digits and underscores, and give it a value", key, name)
		p.need(!slices.Contains(own, name), "%s.external_labels has %q, which the center sets itself", key, name)
	}
}

// url does not repeat an address that may hold a password.
func (p *problems) url(field, address string) {
	u, err := url.Parse(address)
	switch {
	case strings.Contains(address, "@") && (err != nil || u.User != nil || u.Host == ""):
		p.need(false, "%s holds a user or a password: use username and password_file", field)
	case err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https":
		p.need(false, "%s is %q: give a URL that starts with http:// or https://", field, address)
	}
}
