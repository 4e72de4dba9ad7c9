package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/node/config"
	"tracefold/internal/tools/fidelity"
	"tracefold/internal/tools/fidelity/trial"
	"tracefold/internal/tools/offline"
	"tracefold/internal/tools/workload"
)

func init() {
	register("Models", "fidelity", "Compare real traces and profiles with regenerated ones, on every fidelity gate.", &fidelityCmd{})
}

type fidelityCmd struct {
	Files  []string      `arg:"" optional:"" type:"existingfile" help:"OTLP/JSON lines or pprof, plain or gzip."`
	Window time.Duration `default:"60s" help:"The length of a window."`
	Seed   uint64        `default:"1" help:"Seeds the regeneration, and the workload."`
	JSON   bool          `name:"json" help:"Print one line of JSON."`

	Budget      config.Bytes `group:"Files" placeholder:"BYTES" help:"Coarsen the model to fit this size."`
	Service     string       `group:"Files" help:"The service of the profiles (default: each file's name up to its first dot)."`
	Cause       []string     `group:"Files" sep:"none" placeholder:"SERVICE:KEY=VALUE" help:"A value that is known to go with failures or slowness."`
	Regenerated []string     `group:"Files" type:"existingfile" sep:"none" placeholder:"FILE" help:"Judge this output of regenerate, export or the center, and fit nothing."`
	ModelBytes  config.Bytes `group:"Files" placeholder:"BYTES" help:"With --regenerated: the size of its models, for the sample beside it."`

	Workload   string      `group:"Workload" placeholder:"VARIANT" help:"Generate a variant of load's workload, such as reference, in place of files."`
	Rate       float64     `group:"Workload" default:"500000" help:"Spans per second in each region."`
	Services   int         `group:"Workload" default:"2100" help:"Services in the topology."`
	Regions    int         `group:"Workload" default:"1" help:"Regions."`
	Windows    int         `group:"Workload" default:"1" help:"Windows of traffic."`
	Shards     int         `group:"Workload" default:"3" help:"Shards in each region."`
	Link       config.Rate `group:"Workload" default:"20mbit" help:"Each region's link, which sets the models' budget."`
	NoTraces   bool        `group:"Workload" help:"Profiles only."`
	NoProfiles bool        `group:"Workload" help:"Traces only."`
	SizeOnly   bool        `group:"Workload" help:"Report the models' sizes, and compare nothing."`
}

func (c *fidelityCmd) Run(ctx context.Context) error {
	run := c.runFiles
	switch {
	case c.Window < time.Second:
		return errors.New("--window must be at least 1s")
	case (len(c.Files) == 0) == (c.Workload == ""):
		return errors.New("give either files or --workload")
	case c.Workload != "":
		run = c.runWorkload
	}
	result, err := run(ctx)
	if err != nil {
		return err
	}
	printResult(c.JSON, result)
	if !result.Pass {
		return fmt.Errorf("missed gates: %s", strings.Join(result.Failed(), ", "))
	}
	return nil
}

func (c *fidelityCmd) runFiles(ctx context.Context) (*trial.Result, error) {
	t := trial.Files{Paths: c.Files, Read: offline.Options{Service: c.Service, Window: c.Window}, Model: model.Config{Window: c.Window},
		Budget: model.Budget{Soft: int64(c.Budget), Hard: int64(c.Budget)}, Seed: c.Seed, Regenerated: c.Regenerated, ModelBytes: int(c.ModelBytes)}
	for _, text := range c.Cause {
		pair, value, hasValue := strings.Cut(text, "=")
		colon := strings.LastIndexByte(pair, ':')
		if !hasValue || colon < 0 {
			return nil, fmt.Errorf("--cause %q is not SERVICE:KEY=VALUE", text)
		}
		t.Causes = append(t.Causes, fidelity.Cause{Service: pair[:colon], Key: pair[colon+1:], Value: value})
	}
	return t.Run(ctx)
}

func (c *fidelityCmd) runWorkload(ctx context.Context) (*trial.Result, error) {
	if c.Rate <= 0 || min(c.Regions, c.Windows, c.Shards) < 1 || c.Link <= 0 {
		return nil, errors.New("--rate, --regions, --windows, --shards and --link must be above 0")
	}
	if len(c.Cause)+len(c.Regenerated) > 0 || c.Budget+c.ModelBytes > 0 {
		return nil, errors.New("--budget, --cause, --regenerated and --model-bytes go with files, not with --workload")
	}
	return trial.Workload{
		Traffic: workload.Config{Seed: c.Seed, Variant: workload.Variant(c.Workload), SpansPerSecond: c.Rate, Regions: c.Regions, Services: c.Services},
		Model:   model.Config{Window: c.Window}, LinkRate: int64(c.Link),
		Windows: c.Windows, Shards: c.Shards, NoTraces: c.NoTraces, NoProfiles: c.NoProfiles, SizeOnly: c.SizeOnly,
	}.Run(ctx)
}
