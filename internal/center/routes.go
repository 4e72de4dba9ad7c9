package center

import (
	"cmp"
	"net/http"

	"tracefold/internal/api"
	"tracefold/internal/exact/archive"
	"tracefold/internal/jaeger"
	"tracefold/internal/prom"
	"tracefold/internal/webui"
)

// mount adds every route that operators use. They are all behind the guard.
// Handlers of the link's lane are registered here too, on c.Link.
func (c *Center) mount(mux *http.ServeMux) {
	realTraces := c.archive()
	realTraces.Mount(mux)
	api.Mount(mux, c.Engine)
	webui.Mount(mux, c.Engine, realTraces)
	metrics := prom.New(c.Engine, prom.Config{Window: c.Config.Window, Grace: c.Config.Grace, MaxSamples: int(c.Config.MemoryBytes / 512)})
	metrics.Mount(mux)
	jaeger.Mount(mux, c.Engine, realTraces, metrics)
}

// realShare is the percentage of a disk that real traces may take.
const realShare = 5

// archive starts the keeping of real traces, which ends when the node leaves its group.
func (c *Center) archive() *archive.Archive {
	a := archive.New(archive.Config{
		NodeBytes: int64(c.Config.DiskBytes) / 100 * realShare, Retain: cmp.Or(c.Config.RetainModels, DefaultRetainModels),
		Regions: func() (names []string) {
			for _, r := range c.Ledger.Cached().Regions {
				names = append(names, r.Name)
			}
			return names
		},
	}, c.Cluster, c.Store, c.Peer, c.Link)
	go a.Run(c.Cluster.Context())
	return a
}
