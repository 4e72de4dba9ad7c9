package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"tracefold/internal/tools/check"
	"tracefold/internal/tools/load"
)

func init() {
	register("Test", "check", "Hold the records of load against a center, promise by promise.", &checkCmd{})
}

type checkCmd struct {
	Records []string `arg:"" type:"existingfile" help:"The records of everything that was sent during their windows."`

	Center       string   `xor:"center" required:"" placeholder:"URL" help:"The center to ask."`
	Cluster      string   `xor:"center" required:"" type:"path" placeholder:"FILE" help:"Ask the first center of this cluster.json."`
	Region       []string `placeholder:"NAME" help:"Check only these regions."`
	OtherSenders bool     `help:"Ignore services that the records do not mention."`

	MaxError      float64       `default:"0.05" help:"The most that p50 and p99 may be off."`
	MaxAge        time.Duration `default:"110s" help:"The oldest that data may be when it shows."`
	DenyCoarsened bool          `help:"Fail if a window is coarsened."`
	ExportSpans   int           `default:"1000000" help:"The largest window to regenerate whole. 0 regenerates nothing."`
	ExportSamples int           `default:"3" help:"Of a region with larger windows, regenerate so many random services, of one window each."`

	Window time.Duration `help:"The region's window, if the center's list should not decide."`
	Grace  time.Duration `default:"20s" help:"The region's grace."`
	Wait   time.Duration `default:"5m" help:"How long to wait for pending windows."`
	JSON   bool          `name:"json" help:"Print the result as JSON."`
	Client clientFlags   `embed:""`
}

func (c *checkCmd) Run(ctx context.Context) error {
	if c.Cluster != "" {
		_, centers, err := load.ReadCluster(c.Cluster)
		if err != nil {
			return err
		} else if len(centers) == 0 {
			return fmt.Errorf("%s lists no center", c.Cluster)
		}
		c.Center = centers[0]
	}
	center, err := c.Client.node(c.Center)
	if err != nil {
		return err
	}
	cfg := check.Config{Records: c.Records, Center: center.URL, Client: center.HTTP, Token: center.Token, Regions: c.Region, OtherSenders: c.OtherSenders,
		Window: c.Window, Grace: c.Grace, Wait: c.Wait, MaxError: c.MaxError, MaxAge: c.MaxAge, DenyCoarsened: c.DenyCoarsened, ExportSpans: c.ExportSpans,
		ExportSamples: c.ExportSamples, Progress: func(step string) { fmt.Fprintln(os.Stderr, step) }}
	if c.ExportSpans > 0 {
		if cfg.Export, err = c.exporter(); err != nil {
			return err
		}
	}
	result, err := check.Run(ctx, cfg)
	if err != nil {
		return err
	}
	printResult(c.JSON, result)
	if !result.Passed {
		return errors.New("a promise was broken")
	}
	return nil
}

// exporter runs this binary's own export command, as a user would.
func (c *checkCmd) exporter() (check.Exporter, error) {
	binary, err := os.Executable()
	args := []string{"--center", c.Center}
	for flag, file := range map[string]string{"--ca": c.Client.CA, "--cert": c.Client.Cert, "--key": c.Client.Key} {
		if file != "" {
			args = append(args, flag, file)
		}
	}
	return check.ExportCommand(binary, c.Client.Token, args...), err
}
