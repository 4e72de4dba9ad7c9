package main

import (
	"context"
	"os"
	"slices"

	"tracefold/internal/model/regen"
	"tracefold/internal/span"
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
	if err := regen.Traces(ctx, []regen.Source{{Region: c.Region, Model: m}}, q, func(t *regen.Trace) error { c.move(t); return out.Add(t) }); err != nil {
		return err
	}
	return out.Flush()
}

// move takes the cloud.region that spans came with off their resources, if they are to have another.
func (c *regenerateCmd) move(t *regen.Trace) {
	isRegion := func(p *span.Pair) bool { return p.Key == regen.KeyCloudRegion }
	for i := range t.Spans {
		if r := t.Spans[i].Resource; c.Region != "" && r != nil && slices.ContainsFunc(r.Attrs, isRegion) {
			t.Spans[i].Resource = span.NewResource(slices.DeleteFunc(slices.Clone(r.Attrs), isRegion))
		}
	}
}
