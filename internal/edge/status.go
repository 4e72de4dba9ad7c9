package edge

import (
	"encoding/json"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tracefold/internal/base/memory"
	"tracefold/internal/edge/leader"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/supply"
	"tracefold/internal/link"
)

// Progress is how a region is doing. It rides in the heartbeat to the center.
type Progress struct {
	Leader      string        `json:"leader"`
	Time        time.Time     `json:"time"`          // of the last cut
	NextWindow  time.Time     `json:"next_window"`   // the first that is not committed
	Copies      int           `json:"copies"`        // that an acknowledgement waits for
	Load        position.Load `json:"load,omitzero"` // of the node that is nearest its limit
	Pushback    string        `json:"pushback,omitempty"`
	CountedOnly float64       `json:"counted_only,omitempty"`      // the share of its traces that an overloaded region only counts
	Awaited     int           `json:"segments_in_doubt,omitempty"` // that a model has gone without, and files of records set aside
	Doubts      []string      `json:"doubts,omitempty"`            // the first few of those, each with what it waits for
	ShortFiles  int           `json:"short_files,omitempty"`       // stored files that lack a copy
	Stalled     string        `json:"stalled,omitempty"`           // why the region makes no progress
	Upgrade     string        `json:"upgrade,omitempty"`           // what is left of one
	// Spared says why, by the name of each node that is spared for being slow.
	Spared map[string]string `json:"spared,omitempty"`
	// SpoolSeconds is how long the spool could go on filling. It is absent until
	// there is a model to judge by.
	SpoolSeconds *int64        `json:"spool_seconds_left,omitempty"`
	Real         supply.Status `json:"real_traces"`
}

// Status is the answer of an edge's GET /tracefold/v1/status.
type Status struct {
	Node         string      `json:"node"`
	Region       string      `json:"region"`
	Nodes        []link.Node `json:"nodes"`
	SpoolBytes   int64       `json:"spool_bytes"`
	SpoolLimit   int64       `json:"spool_limit_bytes"`
	SpoolWindows int         `json:"spool_windows"`
	DiskBytes    int64       `json:"disk_bytes"`
	DiskBudget   int64       `json:"disk_budget_bytes"`
	Refusing     string      `json:"refusing,omitempty"` // why this node alone takes no new data
	Progress
}

func (e *Edge) progress() Progress {
	p := Progress{Copies: min(e.env.Cluster.Size(), 2), Real: e.real.Status(), ShortFiles: e.env.Store.Short(), Stalled: e.stall.reason()}
	if m, ok := e.env.Cluster.Holder(leader.Role); ok {
		p.Leader = m.Name
	}
	p.Upgrade = e.env.Cluster.CachedUpgrade().Unfinished()
	p.Spared = map[string]string{}
	for _, m := range e.env.Cluster.Live() {
		if m.Spared != "" {
			p.Spared[m.Name] = m.Spared
		}
	}
	if snap := e.view.Current(); snap.State != nil {
		p.Time, p.NextWindow = time.Unix(0, snap.Last().Time).UTC(), time.Unix(0, snap.State.Next).UTC()
		p.Load, p.CountedOnly = snap.Last().Load, 1-snap.Last().WholeShare()
		p.Pushback, p.Awaited = snap.Last().Refusal(), len(snap.Awaited())+len(snap.State.Deferred)
		p.Doubts = leader.Doubts(snap, e.schedule)
	}
	if windows, ok := e.windowsLeft(); ok {
		p.SpoolSeconds = new(windows * int64(e.schedule.Window.Seconds()))
	}
	return p
}

func (e *Edge) detail() json.RawMessage {
	text, _ := json.Marshal(e.progress()) // counts-only fields
	return text
}

// Status returns this node's view of its region.
func (e *Edge) Status() Status {
	s := Status{
		Node: e.env.Config.Name, Region: e.env.Config.Region, Nodes: link.Nodes(e.env.Cluster),
		SpoolLimit: e.spoolLimit(), DiskBytes: e.diskUsed(), DiskBudget: e.budget.data, Progress: e.progress(),
	}
	s.SpoolBytes, s.SpoolWindows = e.spool.Usage()
	if err := e.admission.lacksDisk(); err != nil {
		s.Refusing = err.Error()
	}
	return s
}

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: "tracefold_" + name, Help: help})
}

var (
	loadGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "tracefold_edge_load_ratio", Help: "How near this node was to a limit over the last minute. Near 1 the region pushes back."}, []string{"of"})
	capacityGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "tracefold_edge_capacity_spans_per_second", Help: "The region's rate that this node could keep up with, if traces are whole or only counted. It reads low under a light load."}, []string{"traces"})
	memoryGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "tracefold_edge_memory_bytes", Help: "What this node holds of its memory budget."}, []string{"use"})
)

var appendSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
	Name: "tracefold_edge_append_seconds", Help: "Time from a decoded request to its being durable.",
	Buckets: []float64{0.01, 0.02, 0.03, 0.05, 0.1, 0.25, 1, 5},
})

var (
	pushbackGauge   = gauge("edge_pushback", "1 while the region pushes back.")
	wholeGauge      = gauge("edge_whole_traces_ratio", "Share of its traces that the region keeps whole. It only counts the rest.")
	refusingGauge   = gauge("edge_refusing", "1 while this node takes no new data for lack of disk.")
	sparedGauge     = gauge("edge_spared", "1 while this node is spared its partitions, roles and senders, because it is slow.")
	stalledGauge    = gauge("edge_stalled", "1 while the region makes no cuts, stores nothing or commits no window.")
	awaitedGauge    = gauge("edge_segments_in_doubt", "Segments that keep windows incomplete.")
	lagGauge        = gauge("edge_shard_lag_seconds", "How far this node's shards are behind the cuts.")
	nextWindowGauge = gauge("edge_next_window_timestamp_seconds", "Start of the first window that is not committed.")
	diskGauge       = gauge("edge_disk_used_ratio", "Share of this node's disk budget that is in use.")
	spoolGauge      = gauge("edge_spool_used_ratio", "Share of the region's spool that is in use.")
	nodesAwayGauge  = gauge("edge_nodes_away", "Members of the region that hold no lease.")
)

func (e *Edge) publishMetrics() {
	s := e.Status()
	pushbackGauge.Set(float64(min(len(s.Pushback), 1)))
	refusingGauge.Set(float64(min(len(s.Refusing), 1)))
	sparedGauge.Set(float64(min(len(s.Spared[s.Node]), 1)))
	stalledGauge.Set(float64(min(len(s.Stalled), 1)))
	awaitedGauge.Set(float64(s.Awaited))
	shards := e.shards.Progress()
	lagGauge.Set(shards.Lag.Seconds())
	wholeGauge.Set(1 - s.CountedOnly)
	for tier, cost := range map[string]float64{"whole": max(shards.Pace.Whole, shards.Pace.Memory), "counted": shards.Pace.Counted} {
		if cost > 0 {
			capacityGauge.WithLabelValues(tier).Set(1 / cost)
		}
	}
	nextWindowGauge.Set(float64(max(s.NextWindow.Unix(), 0)))
	diskGauge.Set(float64(s.DiskBytes) / float64(s.DiskBudget))
	spoolGauge.Set(max(float64(s.SpoolBytes)/float64(s.SpoolLimit), e.keysOverflow()))
	for use, bytes := range e.env.Memory.Held() {
		memoryGauge.WithLabelValues(memory.Use(use).String()).Set(float64(bytes))
	}
	nodesAwayGauge.Set(float64(max(e.env.Cluster.Size(), len(s.Nodes)) - len(e.env.Cluster.Live())))
}

func (e *Edge) openWindow() time.Time {
	if st := e.view.Current().State; st != nil {
		return time.Unix(0, st.Next).UTC()
	}
	return time.Time{}
}
