package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tracefold/internal/center/bucket"
	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
	"tracefold/internal/tools/cluster"
)

func init() {
	register("Run", "cluster", "Run a whole cluster on this machine.", &struct {
		Up clusterUpCmd `cmd:"" help:"Start every node as its own process, and stop them on SIGTERM."`
	}{})
}

// settingsFlags are the settings that `cluster up` and `init` give to every node.
type settingsFlags struct {
	Window      time.Duration `default:"60s" help:"Length of a window, the period that each model covers."`
	Grace       time.Duration `default:"20s" help:"How long a region waits for a window's spans after it has ended."`
	Link        config.Rate   `default:"20mbit" help:"Rate of each region's link."`
	SpoolBytes  config.Bytes  `help:"Bound on each region's undelivered models (default: 15% of each disk)."`
	DiskBytes   config.Bytes  `help:"Disk budget of each node (default: its whole disk)."`
	MemoryBytes config.Bytes  `help:"Memory budget of each node (default: half the machine's, at most 2 GiB a core)."`
	DropKeys    []string      `help:"Attribute keys to drop at intake."`
	Dimension   []string      `placeholder:"KEY" help:"Keep exact counts and percentiles by this attribute too, such as a tenant."`
	Bucket      string        `placeholder:"URL" help:"Keep the center's history in this S3 bucket, as https://HOST/NAME. The center takes its keys from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."`

	Receivers receiverFlags `embed:""`
}

// receiverFlags are the addresses to which a center sends. Their further settings are in its file.
type receiverFlags struct {
	RemoteWrite  string   `placeholder:"URL" help:"Send span metrics to this remote write URL of a Prometheus or Mimir."`
	Alertmanager []string `placeholder:"URL" help:"Post each detected change to this Alertmanager. Repeat it for each of a cluster."`
}

func (f settingsFlags) settings() config.Node {
	return config.Node{
		Window: f.Window, Grace: f.Grace, LinkRate: f.Link, SpoolBytes: f.SpoolBytes,
		DiskBytes: f.DiskBytes, MemoryBytes: f.MemoryBytes, DropKeys: f.DropKeys, Dimensions: f.Dimension, Bucket: f.Bucket,
		RemoteWrite: config.RemoteWrite{URL: f.Receivers.RemoteWrite}, Alertmanager: config.Alertmanager{URLs: f.Receivers.Alertmanager},
	}
}

type clusterUpCmd struct {
	Dir      string        `required:"" help:"Directory for data, logs and cluster.json. A cluster that ran there before carries on."`
	Regions  int           `default:"1" help:"Number of regions, named r1, r2..."`
	Edges    int           `default:"3" help:"Edge nodes in each region."`
	Centers  int           `default:"1" help:"Center nodes."`
	Delay    time.Duration `help:"Delay of each link, each way."`
	Settings settingsFlags `embed:""`

	// Only the demo sets these. See cluster.Local.
	ingest          cluster.Host
	ui              string
	centerDiskBytes config.Bytes
}

// with runs fn while the cluster is up. A signal to stop is no error.
func (c *clusterUpCmd) with(ctx context.Context, fn func(context.Context, *cluster.Running) error) error {
	self, err := os.Executable()
	if err == nil && c.Settings.Bucket != "" {
		_, err = bucket.KeysFromEnvironment()
	}
	if err != nil {
		return err
	}
	r, err := cluster.Local{
		Dir: c.Dir, Binary: self, Regions: c.Regions, Edges: c.Edges, Centers: c.Centers,
		Delay: c.Delay, Settings: c.Settings.settings(), Ingest: c.ingest, UI: c.ui, CenterDiskBytes: c.centerDiskBytes,
	}.Up(ctx)
	if err == nil {
		defer r.Stop()
		err = fn(ctx, r)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (c *clusterUpCmd) Run(ctx context.Context) error {
	return c.with(ctx, func(ctx context.Context, r *cluster.Running) error {
		fmt.Printf("%d nodes are ready; see %s\nUI: http://%s/\n",
			len(r.Nodes), filepath.Join(c.Dir, cluster.ManifestFile), r.Select(pki.Center, "")[0].HTTP)
		<-ctx.Done()
		return nil
	})
}
