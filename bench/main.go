// Command bench measures one region of tracefold, or the OpenTelemetry Collector
// set-up that it is compared with, under the same workload. Run it from the root
// of the repository, on Linux; see README.md.
//
// It drives tracefold only through its commands, cluster.json and the center's
// routes, so that it can measure any commit.
package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

// options are the flags of all benchmarks.
type options struct {
	Variant  string        `default:"reference" help:"The workload's variant; see tracefold load --help."`
	Rate     int           `default:"500000" help:"Spans per second."`
	Seed     uint64        `help:"The workload's seed. By default it is a fresh one."`
	Services int           `default:"2100" help:"Services in the workload."`
	Windows  int           `default:"3" help:"Whole windows to measure."`
	Window   time.Duration `default:"60s" help:"The length of a window."`
	Binary   string        `type:"existingfile" placeholder:"FILE" help:"The tracefold to use. By default it is built from ./cmd/tracefold."`
	Tools    string        `type:"existingfile" placeholder:"FILE" help:"The tracefold that runs load and check, if not that one. An older build lacks newer workloads."`
	Dir      string        `type:"existingdir" placeholder:"DIR" help:"Where to put the scratch directory. Its disk is part of what is measured."`
	Disk     string        `default:"32GiB" help:"The disk budget of the nodes that are pinned to cores. A tenth of it goes to real traces."`
	Keep     bool          `help:"Keep the scratch directory, with the logs and the record."`

	scratch string
}

func main() {
	var cli struct {
		options
		Region   regionCmd   `cmd:"" default:"withargs" help:"Measure a region of tracefold, and check its answers."`
		Flood    floodCmd    `cmd:"" help:"Offer a region multiples of its clean capacity, which is --rate, and judge what it takes."`
		Slow     slowCmd     `cmd:"" help:"Send 60% of the clean capacity, which is --rate, while one edge is slow, and judge what the region does."`
		Death    deathCmd    `cmd:"" help:"Kill a region's leader just before a seal, and judge what the others do."`
		Throttle throttleCmd `cmd:"" help:"Leave a process a part of its time, as slow does to an edge."`
		Alert    alertCmd    `cmd:"" help:"Plant failures in a running region, and time how soon a rule on the live counts sees them."`
		Peer     peerCmd     `cmd:"" help:"Measure two tiers of the OpenTelemetry Collector, tuned."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&cli, kong.Name("bench"), kong.BindTo(ctx, (*context.Context)(nil)))
	if name := command.Selected().Name; name == "alert" || name == "throttle" { // they need no binary
		command.FatalIfErrorf(command.Run())
		return
	}
	command.FatalIfErrorf(cli.inScratch(ctx, func() error { return command.Run(&cli.options) }))
}

// inScratch makes the scratch directory and the binary, and calls run.
func (o *options) inScratch(ctx context.Context, run func() error) (err error) {
	if o.Windows < 1 || o.Window < time.Second || o.Window%time.Second != 0 {
		return fmt.Errorf("cannot measure %d windows of %v", o.Windows, o.Window)
	}
	if o.Seed == 0 {
		o.Seed = uint64(time.Now().Unix())
	}
	if o.scratch, err = os.MkdirTemp(o.Dir, "tracefold-bench-"); err != nil {
		return err
	}
	if o.Keep {
		log.Print("working in ", o.scratch)
	} else {
		defer os.RemoveAll(o.scratch)
	}
	if o.Binary == "" {
		o.Binary = o.path("tracefold")
		if err := command(ctx, "go", "build", "-o", o.Binary, "./cmd/tracefold").Run(); err != nil {
			return fmt.Errorf("building tracefold: %w", err)
		}
	}
	o.Tools = cmp.Or(o.Tools, o.Binary)
	return run()
}

func (o *options) path(name string) string { return filepath.Join(o.scratch, name) }

// measured is the length of the measurement.
func (o *options) measured() time.Duration { return time.Duration(o.Windows) * o.Window }
