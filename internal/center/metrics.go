package center

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
)

const publishInterval = 5 * time.Second

var (
	requestSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tracefold_center_request_seconds", Help: "Time to answer a query."}, []string{"route", "code"})
	storedBytes = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "tracefold_center_stored_bytes", Help: "Size of one copy of the models, or of the sums."}, []string{"kind"})

	appliedThrough = regionGauge("applied_through_seconds", "End of the region's last decided window, in Unix time; 0 if it never delivered.")
	heard          = regionGauge("heard_seconds", "The region's last heartbeat, in Unix time; 0 if there was none.")
	epoch          = regionGauge("epoch", "1, and one more for each break in the region's chain of windows.")
	lostWindows    = regionGauge("lost_windows", "Lost windows that have not expired.")
	lastBreak      = regionGauge("last_break_seconds", "When the center found the last break in the region's chain, in Unix time; 0 if there was none.")
	lastLoss       = regionGauge("last_loss_seconds", "When the center last booked a window that is still lost, in Unix time; 0 if there is none.")
	spoolBytes     = regionGauge("spool_bytes", "Size of the region's spool at its last heartbeat.")
	spoolLimit     = regionGauge("spool_limit_bytes", "Size of the spool at which the region pushes back.")
	linkUse        = regionGauge("link_bits_per_second", "What the region put on its link in the 10 s before its last heartbeat.")
	nodesDown      = regionGauge("nodes_down", "The region's nodes that were away at its last heartbeat.")
)

func regionGauge(name, help string) *prometheus.GaugeVec {
	return promauto.NewGaugeVec(prometheus.GaugeOpts{Name: "tracefold_region_" + name, Help: help}, []string{"region"})
}

func (c *center) publishMetrics(ctx context.Context) {
	for wait := time.Second; clock.Sleep(ctx, wait); wait = publishInterval {
		v := c.ledger.Cached()
		models, sums := v.Bytes()
		storedBytes.WithLabelValues("models").Set(float64(models))
		storedBytes.WithLabelValues("sums").Set(float64(sums))
		for _, r := range v.Regions {
			publishRegion(r)
		}
	}
}

func publishRegion(r *ledger.Region) {
	set := func(g *prometheus.GaugeVec, v int64) { g.WithLabelValues(r.Name).Set(float64(max(v, 0))) }
	var pulse ledger.Heartbeat
	if r.Heartbeat != nil {
		pulse = *r.Heartbeat
	}
	down := pulse.Status.Size
	for _, n := range pulse.Status.Nodes {
		if n.Up {
			down--
		}
	}
	set(appliedThrough, r.Next.Unix())
	set(epoch, int64(r.Epoch))
	set(lostWindows, r.LostModels())
	set(lastBreak, r.Broke.Unix())
	set(lastLoss, r.LastLoss().Unix())
	set(heard, pulse.At.Unix())
	set(spoolBytes, pulse.Status.SpoolBytes)
	set(spoolLimit, pulse.Status.SpoolLimit)
	set(linkUse, pulse.Status.UsedBitsPerSecond)
	set(nodesDown, int64(down))
}

// measured times the requests to mux by their pattern.
func measured(mux *http.ServeMux) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, route := mux.Handler(r)
		promhttp.InstrumentHandlerDuration(requestSeconds.MustCurryWith(prometheus.Labels{"route": route}), mux).ServeHTTP(w, r)
	})
}
