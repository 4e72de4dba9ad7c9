package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/workload"
)

func init() {
	register("Run", "demo", "Start a small cluster and a load, and print the URL of the UI.", &demoCmd{})
}

// demoDisk is the budget of each of the seven nodes.
const demoDisk = 512 << 20

type demoCmd struct {
	Rate     float64       `default:"5000" help:"Spans a second in each region."`
	Incident time.Duration `default:"1m" help:"How long after the start an incident begins."`
}

func (c *demoCmd) Run(ctx context.Context) error {
	if c.Rate <= 0 {
		return errors.New("--rate must be above 0")
	}
	dir, err := os.MkdirTemp("", "tracefold-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	// Short windows put data on the page within seconds.
	up := clusterUpCmd{Dir: dir, Regions: 2, Edges: 3, Centers: 1, Settings: settingsFlags{
		Window: 5 * time.Second, Grace: 10 * time.Second, Link: config.DefaultLinkRate, DiskBytes: demoDisk,
	}, ingest: cluster.Host{OTLPGRPC: "127.0.0.1:4317", HTTP: "127.0.0.1:4318"}}
	return up.with(ctx, func(ctx context.Context, r *cluster.Running) error {
		return c.send(ctx, r.Select(pki.Edge, "")[0], filepath.Join(dir, cluster.ManifestFile))
	})
}

func (c *demoCmd) send(ctx context.Context, edge cluster.Process, manifest string) error {
	regions, centers, err := load.ReadCluster(manifest)
	if err != nil {
		return err
	}
	fmt.Printf("UI: %s/\nData shows in about 15 s, and an incident begins after %s. The nodes are in %s. Ctrl-C stops and deletes it all.\n",
		centers[0], c.Incident, manifest)
	fmt.Printf("Send your own OTLP to %s (gRPC) or %s (HTTP).\n", edge.OTLPGRPC, edge.HTTP)
	_, err = load.Run(ctx, load.Config{Regions: regions, Workload: workload.Config{
		Seed: 1, Variant: workload.Incident, Onset: time.Now().Add(c.Incident),
		SpansPerSecond: c.Rate, Regions: len(regions), Services: workload.SmallServices,
	}})
	return err
}
