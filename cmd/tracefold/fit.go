package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"

	"tracefold/internal/model"
	"tracefold/internal/node/config"
	"tracefold/internal/tools/offline"
)

func init() {
	register("Models", "fit", "Fit one model to files of traces and profiles, without a cluster.", &fitCmd{})
}

type fitCmd struct {
	Files     []string      `arg:"" help:"OTLP/JSON lines or pprof, plain or gzip; - is standard input."`
	Out       string        `required:"" type:"path" placeholder:"MODEL" help:"The model to write."`
	Window    time.Duration `default:"60s" help:"The length of a window."`
	Budget    config.Bytes  `placeholder:"BYTES" help:"Coarsen the model to fit this size, such as 500kB."`
	DropKey   []string      `placeholder:"KEY" help:"Leave out the attributes with this key."`
	Dimension []string      `placeholder:"KEY" help:"Split rows by this attribute too, such as a tenant."`
	Service   string        `help:"The service of the profiles (default: each file's name up to its first dot)."`
}

func (c *fitCmd) Run(ctx context.Context) error {
	if c.Window < time.Second {
		return errors.New("--window must be at least 1s")
	}
	if out, err := os.Stat(c.Out); err == nil {
		for _, path := range c.Files {
			if in, err := os.Stat(path); err == nil && os.SameFile(in, out) {
				return fmt.Errorf("--out would overwrite the input %s", path)
			}
		}
	}
	in, err := offline.Read(ctx, c.Files, offline.Options{DropKeys: c.DropKey, Dimensions: c.Dimension, Window: c.Window, Service: c.Service})
	if err != nil {
		return err
	}
	file, duplicates, err := in.Fit(model.Config{Window: c.Window}, model.Budget{Soft: int64(c.Budget), Hard: int64(c.Budget)})
	if err != nil {
		return err
	}
	m, err := model.Open(file)
	if err != nil {
		return err
	}
	if err := os.WriteFile(c.Out, file, 0o666); err != nil {
		return err
	}
	fmt.Printf("Fitted %s spans and %d profiles into %s bytes; left out %s duplicate spans.\n", humanize.Comma(int64(in.Spans()-duplicates)),
		len(in.Profiles), humanize.Comma(int64(len(file))), humanize.Comma(int64(duplicates)))
	if n := len(coarsenedServices(m.Summary())); n > 0 {
		fmt.Printf("%d services are coarsened; `tracefold inspect` lists them.\n", n)
	}
	if c.Budget > 0 && len(file) > int(c.Budget) {
		fmt.Fprintf(os.Stderr, "The model is over the budget of %s bytes, because counts are never given up.\n", humanize.Comma(int64(c.Budget)))
	}
	return nil
}

// openModel reads a model's file, and returns its size too.
func openModel(path string) (*model.Model, int, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, 0, err
	}
	m, err := model.Open(file)
	if err != nil {
		return nil, 0, fmt.Errorf("%s: %w", path, err)
	}
	return m, len(file), nil
}
