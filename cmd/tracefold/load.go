package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"tracefold/internal/tools/load"
	"tracefold/internal/tools/workload"
)

func init() {
	register("Test", "load", "Send a simulated workload or replay files, and record the answers.", &loadCmd{})
}

type loadCmd struct {
	Files []string `arg:"" optional:"" type:"existingfile" help:"Files to replay instead of the workload, moved to the present: OTLP/JSON lines, or pprof (.pb, .pprof, .prof), plain or gzip."`

	Cluster string   `xor:"target" type:"path" placeholder:"FILE" help:"Send to the edges of this cluster.json."`
	Edge    []string `xor:"target" sep:"none" placeholder:"REGION=HOST" help:"Send to this edge, on ports 4317 and 4318; or REGION=HOST:GRPC_PORT,HOST:HTTP_PORT. Repeat it for each edge."`
	Stats   bool     `xor:"target" help:"Send nothing, and describe --duration of the workload instead."`
	Region  []string `placeholder:"NAME" help:"Send only these regions' traffic."`

	Duration time.Duration `help:"How long to send (default 1m), or the most that a replay takes (default 10s)."`
	Record   string        `type:"path" placeholder:"FILE" help:"Write what was sent and answered, for check."`
	Seconds  bool          `help:"Print a line for each second."`
	JSON     bool          `name:"json" help:"Print JSON lines."`

	Variant  string  `group:"Workload" default:"reference" help:"reference, fat, small-batches, many-profiles, incident, cardinality, messy, fleet, direct, names, values, keys, shapes, giant or hot."`
	Rate     float64 `group:"Workload" default:"500000" help:"Spans per second in each region."`
	Seed     uint64  `group:"Workload" default:"1" help:"Decides the topology and the traffic."`
	Services int     `group:"Workload" default:"2100" help:"Services in the topology."`
	Profiled int     `group:"Workload" placeholder:"N" help:"Instances of each service that send profiles (default 1, or 10 for many-profiles)."`
	Regions  int     `group:"Workload" help:"Regions that traces cross between, if there are more than this process knows of."`
	Part     int     `group:"Workload" help:"Send only this share of the traffic, from 0."`
	Parts    int     `group:"Workload" default:"1" help:"How many processes share each region's traffic."`

	Protocol    string        `group:"Senders" default:"grpc" enum:"grpc,http,json" help:"grpc, http or json."`
	Compression string        `group:"Senders" xor:"compression" help:"Of spans: gzip, zstd, snappy or none. The default is gzip, or none for the direct variant."`
	NoGzip      bool          `group:"Senders" xor:"compression" help:"The same as --compression none."`
	NoProfiles  bool          `group:"Senders" help:"Send spans only."`
	RetryFor    time.Duration `group:"Senders" default:"5m" help:"Give a request up after this long."`
	InFlight    int           `group:"Senders" default:"2048" help:"Unanswered requests of spans, or of profiles, in a region at which the load falls behind."`
	Client      clientFlags   `group:"Senders" embed:""`
}

func (c *loadCmd) Run(ctx context.Context) error {
	if c.Rate <= 0 {
		return errors.New("--rate must be above 0")
	}
	work := workload.Config{Seed: c.Seed, Variant: workload.Variant(c.Variant), SpansPerSecond: c.Rate, Regions: c.Regions,
		Services: c.Services, Profiled: c.Profiled, Part: c.Part, Parts: c.Parts}
	if len(c.Files) == 0 {
		c.Duration = cmp.Or(c.Duration, time.Minute)
	}
	if c.Stats {
		return c.describe(work)
	}
	cfg, err := c.config(work)
	if err != nil {
		return err
	}
	if c.Record != "" {
		f, err := os.Create(c.Record)
		if err != nil {
			return err
		}
		defer f.Close()
		cfg.Record = f
	}
	debug.SetGCPercent(200) // a load generator is short of CPU before it is short of memory
	report, err := load.Run(ctx, cfg)
	if err != nil {
		return err
	}
	printResult(c.JSON, report)
	if report.Rejected > 0 || report.Requests == 0 {
		return fmt.Errorf("%d requests were acknowledged and %d rejected", report.Requests, report.Rejected)
	}
	return nil
}

func (c *loadCmd) describe(work workload.Config) error {
	work.Regions = cmp.Or(work.Regions, 12)
	if err := work.Validate(); err != nil {
		return err
	}
	g := workload.New(work)
	printResult(c.JSON, g.Measure(time.Now(), c.Duration))
	if !c.JSON {
		for _, cause := range g.Causes() {
			fmt.Printf("cause       %s with %s=%s: %.0f%% more failures, %.0f times its own time\n", cause.Service, cause.Key, cause.Value, 100*cause.FailRate, cause.Slowdown)
		}
		if len(g.Offenders()) > 0 {
			fmt.Printf("offenders   %s\n", strings.Join(g.Offenders(), ", "))
		}
	}
	return nil
}

func (c *loadCmd) config(work workload.Config) (cfg load.Config, err error) {
	cfg = load.Config{Workload: work, Replay: c.Files, Duration: c.Duration, NoProfiles: c.NoProfiles, Protocol: load.Protocol(c.Protocol),
		Compression: c.Compression, RetryFor: c.RetryFor, InFlight: c.InFlight, Security: load.Security{Token: c.Client.Token}}
	if c.NoGzip {
		cfg.Compression = "none"
	}
	switch {
	case c.Cluster != "":
		cfg.Regions, _, err = load.ReadCluster(c.Cluster)
	case len(c.Edge) > 0:
		cfg.Regions, err = load.ParseEdges(c.Edge)
	default:
		err = errors.New("say where to send, with --cluster or --edge")
	}
	if err != nil {
		return cfg, err
	}
	for _, r := range cfg.Regions {
		cfg.Workload.Regions = max(cfg.Workload.Regions, r.Number)
	}
	for _, name := range c.Region {
		if !slices.ContainsFunc(cfg.Regions, func(r load.Region) bool { return r.Name == name }) {
			return cfg, fmt.Errorf("there is no edge in region %q", name)
		}
	}
	cfg.Regions = slices.DeleteFunc(cfg.Regions, func(r load.Region) bool { return len(c.Region) > 0 && !slices.Contains(c.Region, r.Name) })
	if c.Seconds {
		cfg.OnSecond = func(s load.Second) { printResult(c.JSON, s) }
	}
	if cfg.Security.TLS, err = c.Client.tlsConfig(); err != nil || cfg.Security.TLS != nil {
		return cfg, err
	}
	for _, r := range cfg.Regions {
		for _, n := range r.Nodes {
			if err := c.Client.checkPlain(cmp.Or(n.HTTP, n.GRPC)); err != nil {
				return cfg, err
			}
		}
	}
	return cfg, nil
}
