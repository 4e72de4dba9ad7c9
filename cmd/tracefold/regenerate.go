package main

import (
	"context"
	"os"

	"tracefold/internal/model/regen"
)

func init() {
	register("Models", "regenerate", "Write a model's traces to standard output, as OTLP/JSON lines.", &regenerateCmd{})
}

type regenerateCmd struct {
	Model     string `arg:"" type:"existingfile" help:"A model that fit wrote."`
	Seed      uint64 `help:"The same seed gives the same traces."`
	Region    string `help:"The cloud.region of the spans (default: the one they came with, or local)."`
	Service   string `group:"Filters" help:"Only traces with a span of this service."`
	Operation string `group:"Filters" help:"Only traces with a span of this name."`
	Errors    bool   `group:"Filters" help:"Only traces with a span that failed."`
	Limit     uint32 `group:"Filters" help:"At most this many traces."`
}

func (c *regenerateCmd) Run(ctx context.Context) error {
	m, _, err := openModel(c.Model)
	if err != nil {
		return err
	}
	out := regen.NewBatcher(512, func(line []byte) error { _, err := os.Stdout.Write(line); return err })
	q := regen.Query{Seed: c.Seed, Service: c.Service, Operation: c.Operation, Errors: c.Errors, Limit: int(c.Limit)}
	if err := regen.Traces(ctx, []regen.Source{{Region: c.Region, Model: m}}, q, out.Add); err != nil {
		return err
	}
	return out.Flush()
}
