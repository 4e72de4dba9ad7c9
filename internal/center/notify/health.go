package notify

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
)

// The kinds of receiver. Each is the key of its settings, and the role of the node that sends to it.
const (
	RemoteWrite  = "remote_write"
	Alertmanager = "alertmanager"
)

// Path is the route that lists the receivers.
const Path = "/tracefold/v1/receivers"

const healthPrefix = "notify/health/"

var failing = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "tracefold_center_receiver_failing", Help: "1 while this node cannot send to a receiver of series or alerts, and 0 while it can."}, []string{"kind", "url"})

// Health is how one receiver is doing.
type Health struct {
	Kind string `json:"kind"`
	URL  string `json:"url"`
	Node string `json:"node"` // that sends; empty if none has tried yet
	// Error is why sending fails, which it has done since FailingSince.
	Error        string    `json:"error,omitempty"`
	FailingSince time.Time `json:"failing_since,omitzero"`

	// SentUntil has, by region, the end of the last window whose series were sent.
	SentUntil map[string]time.Time `json:"sent_until,omitempty"`
	// Refusal is why the receiver turned some samples down for good, at RefusedAt.
	Refusal   string    `json:"refusal,omitempty"`
	RefusedAt time.Time `json:"refused_at,omitzero"`
	// UnknownLabels is those of the chosen labels that no dimension has.
	UnknownLabels []string `json:"unknown_labels,omitempty"`

	Firing int `json:"firing,omitempty"` // alerts
}

// Reporter keeps a receiver's Health in etcd, where every node can read it. It is safe for concurrent use.
type Reporter struct {
	cluster *coord.Cluster
	fence   coord.Cond
	now     func() time.Time
	query   string // of the URL, which may hold a key

	mu     sync.Mutex
	health Health
	stored []byte
}

// NewReporter returns the reporter of a node that has just taken the role. Close it when the role ends.
func NewReporter(cluster *coord.Cluster, fence coord.Cond, now func() time.Time, kind, url string) *Reporter {
	r := &Reporter{cluster: cluster, fence: fence, now: now, health: untried(kind, url)}
	r.query, r.health.Node = strings.TrimPrefix(url, r.health.URL), cluster.Self().Name
	return r
}

func untried(kind, url string) Health {
	url, _, _ = strings.Cut(url, "?")
	return Health{Kind: kind, URL: url}
}

func (h Health) key() string { return healthPrefix + h.Kind + "/" + h.URL }

// Report records the outcome of a try, and whatever else change sets. change may be nil.
func (r *Reporter) Report(ctx context.Context, failure error, change func(*Health)) {
	if ctx.Err() != nil { // the role has ended, which is not the receiver's fault
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	h, gauge := &r.health, failing.WithLabelValues(r.health.Kind, r.health.URL)
	if change != nil {
		change(h)
	}
	if failure == nil {
		if h.Error != "" {
			slog.Info("Sending works again", "receiver", h.URL)
		}
		h.Error, h.FailingSince = "", time.Time{}
		gauge.Set(0)
	} else {
		if h.Error = r.Reason(failure); h.FailingSince.IsZero() {
			h.FailingSince = r.now()
			slog.Warn("Cannot send", "receiver", h.URL, "error", h.Error)
		}
		gauge.Set(1)
	}
	value, _ := json.Marshal(h) // it cannot fail
	if bytes.Equal(value, r.stored) {
		return
	}
	r.stored = nil
	if done, _ := r.cluster.Txn(ctx, []coord.Cond{r.fence}, coord.Put(h.key(), value)); done { // or else the next report tries again
		r.stored = value
	}
}

// Reason returns an error as one line that is safe to show. Part of it is the receiver's own text.
func (r *Reporter) Reason(err error) string {
	text := strings.ReplaceAll(strings.ToValidUTF8(err.Error(), ""), r.query, "")
	return strings.Join(strings.FieldsFunc(text, func(c rune) bool { return c == ' ' || !unicode.IsPrint(c) }), " ")
}

// Close withdraws the metric, which the next holder of the role has.
func (r *Reporter) Close() { failing.DeleteLabelValues(r.health.Kind, r.health.URL) }

// Mount adds the route that lists the receivers in a node's configuration.
func Mount(mux *http.ServeMux, cluster *coord.Cluster, cfg config.Node) {
	mux.Handle("GET "+Path, api.JSON(func(r *http.Request, _ query.Filter) (any, error) {
		list, err := Receivers(r.Context(), cluster, cfg)
		return map[string]any{"receivers": list}, err
	}).Taking())
}

// Receivers returns how each of those in a configuration is doing, as the node that now sends to it last said.
func Receivers(ctx context.Context, cluster *coord.Cluster, cfg config.Node) ([]Health, error) {
	list := []Health{}
	if cfg.RemoteWrite.URL != "" {
		list = append(list, untried(RemoteWrite, cfg.RemoteWrite.URL))
	}
	for _, url := range cfg.Alertmanager.URLs {
		list = append(list, untried(Alertmanager, url))
	}
	for i, h := range list {
		entry, err := cluster.Get(ctx, h.key())
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ledger.ErrUnavailable, err)
		}
		if holder, held := cluster.Holder(h.Kind); held && json.Unmarshal(entry.Value, &h) == nil && h.Node == holder.Name {
			list[i] = h
		}
	}
	return list, nil
}
