package main

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"time"
)

//go:embed peer
var peerFiles embed.FS

const (
	builder = "go.opentelemetry.io/collector/cmd/builder@v0.164.0"
	// peerWarmUp lets the tail sampler fill, and the heaps grow to their limits.
	peerWarmUp = 30 * time.Second
)

type peerCmd struct {
	Otelcol    string `type:"existingfile" placeholder:"FILE" help:"A Collector built from bench/peer/builder.yaml. By default it is built now, which takes minutes the first time."`
	SampleOnly bool   `help:"Keep 1% of traces and not also those with errors, which would overfill the link."`
}

func (c *peerCmd) Run(ctx context.Context, o *options) error {
	if err := c.prepare(ctx, o); err != nil {
		return err
	}
	sink, err := newSink()
	if err != nil {
		return err
	}
	defer sink.Stop()
	var pids []int
	var address string
	env := []string{"GOGC=off", "SINK=" + sink.address, "FLUSH=" + o.Window.String()}
	for _, tier := range []struct{ name, config, memory string }{
		{"BACKEND1", "backend", "6GiB"}, {"BACKEND2", "backend", "6GiB"}, {"BALANCER", "balancer", "1GiB"},
	} {
		if address, err = freeAddress(); err != nil {
			return err
		}
		cmd := command(ctx, c.Otelcol, "--config", o.path("peer/"+tier.config+".yaml"))
		if c.SampleOnly && tier.config == "backend" {
			cmd.Args = append(cmd.Args, "--config", o.path("peer/sample-only.yaml"))
		}
		cmd.Env = append(append(os.Environ(), env...), "LISTEN="+address, "GOMEMLIMIT="+tier.memory)
		collector, err := start(ctx, cmd, func() bool { return listening(address) })
		if err != nil {
			return err
		}
		defer collector.stop()
		pids, env = append(pids, collector.Process.Pid), append(env, tier.name+"="+address)
	}
	return measurePeer(ctx, o, sink, pids, address)
}

// prepare writes the configurations, and builds the Collector if there is none.
func (c *peerCmd) prepare(ctx context.Context, o *options) error {
	if err := os.CopyFS(o.scratch, peerFiles); err != nil || c.Otelcol != "" {
		return err
	}
	build := command(ctx, "go", "run", builder, "--config", "builder.yaml")
	build.Dir, c.Otelcol = o.path("peer"), o.path("peer/otelcol/otelcol")
	return build.Run()
}

func measurePeer(ctx context.Context, o *options, sink *sink, pids []int, balancer string) error {
	began := time.Now()
	from := began.Add(peerWarmUp).Truncate(time.Second)
	m, err := o.drive(ctx, pids, from, from.Add(o.measured()), "--edge", "r1="+balancer+",", "--no-profiles")
	if err != nil {
		return err
	}
	log.Print("waiting for the last metrics")
	for deadline := time.Now().Add(o.Window + 15*time.Second); sink.calls.Load() < m.whole.Spans && time.Now().Before(deadline) && ctx.Err() == nil; {
		time.Sleep(time.Second)
	}
	used, err := usageOf(pids)
	if err != nil {
		return err
	}
	fmt.Printf("check: its metrics count %d of %d acknowledged spans\n", sink.calls.Load(), m.whole.Spans)
	fmt.Printf("exported: %.2f%% of the spans; %.0f bytes per window with the metrics\n", 100*float64(sink.spans.Load())/float64(m.whole.Spans),
		float64(sink.bytes.Load())*o.Window.Seconds()/from.Add(o.measured()).Sub(began).Seconds())
	if err = o.report(m, "Collector", used.peakMemory); sink.calls.Load() != m.whole.Spans {
		err = errors.Join(errors.New("the Collector's count is wrong, so this run does not count"), err)
	}
	return err
}

func freeAddress() (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return l.Addr().String(), l.Close()
}

func listening(address string) bool {
	conn, err := net.Dial("tcp", address)
	return err == nil && conn.Close() == nil
}
