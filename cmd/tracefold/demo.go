package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/workload"
)

func init() {
	register("Run", "demo", "Start a small cluster and a load, and print the URL of the UI.", &demoCmd{})
}

type demoCmd struct {
	Rate     float64       `default:"5000" help:"Spans a second in each region."`
	Incident time.Duration `default:"1m" help:"How long after the start an incident begins."`

	Receivers receiverFlags `embed:""`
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
	// Short windows put data on the page within seconds. Without a budget, each node would plan on the whole disk.
	// The center's budget keeps the traces and profiles from before the incident for about an hour.
	up := clusterUpCmd{Dir: dir, Regions: 2, Edges: 3, Centers: 1, centerDiskBytes: 4 << 30, Settings: settingsFlags{
		Window: 5 * time.Second, Grace: 10 * time.Second, Link: config.DefaultLinkRate, DiskBytes: 1 << 30, Receivers: c.Receivers,
	}}
	up.ingest, up.ui = cluster.Host{OTLPGRPC: "127.0.0.1:4317", HTTP: "127.0.0.1:4318"}, "127.0.0.1:7400"
	return up.with(ctx, func(ctx context.Context, _ *cluster.Running) error {
		return c.send(ctx, filepath.Join(dir, cluster.ManifestFile))
	})
}

func (c *demoCmd) send(ctx context.Context, manifest string) error {
	regions, centers, err := load.ReadCluster(manifest)
	if err != nil {
		return err
	}
	if err := load.SendFailedOrder(ctx, regions); err != nil {
		return err
	}
	edge := regions[0].Nodes[0]
	fmt.Printf("UI: %s/\nSend your own spans and profiles to http://%s, or by gRPC to %s.\n", centers[0], edge.HTTP, edge.GRPC)
	fmt.Printf("Data shows in about 15 s, and an incident begins after %s.\n", c.Incident)
	fmt.Printf("The nodes are in %s. Ctrl-C stops and deletes it all.\n", manifest)
	fmt.Printf("A customer complains that order %s failed. Paste that into the search box.\n", load.FailedOrder)
	_, err = load.Run(ctx, load.Config{Regions: regions, Workload: workload.Config{
		Seed: 1, Variant: workload.Incident, Onset: time.Now().Add(c.Incident),
		SpansPerSecond: c.Rate, Regions: len(regions), Services: workload.SmallServices,
	}})
	return err
}
