package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/clock"
)

type floodCmd struct {
	Cores    []string      `xor:"region" required:"" help:"Start a region with an edge on each of these cores. Keep this program, and so the senders and the center, off them with taskset."`
	Cluster  string        `xor:"region" required:"" type:"existingfile" placeholder:"FILE" help:"Use the region of this cluster.json, which may run on other machines, for every run."`
	Times    []float64     `default:"1,2,4" help:"The multiples of the clean capacity to offer, each in a run of its own."`
	Senders  []string      `default:"retry,give-up" enum:"retry,give-up" help:"Whether senders retry for 5 minutes, or give up after a second."`
	Of       []string      `default:"spans,profiles" enum:"spans,profiles" help:"What is multiplied."`
	Profiled int           `default:"1" help:"How many instances of each service send profiles at the clean capacity."`
	Length   time.Duration `default:"10m" help:"Of each flood."`
	MemoryMi int           `name:"memory-mib" default:"2048" help:"The edges' memory_bytes, which none may pass."`
	Draw     string        `type:"path" placeholder:"FILE" help:"Draw the goodput, and the share of spans kept in whole traces, against the offered load, as SVG."`
}

const (
	// steadyPart of the clean capacity is sent before, during and after each flood.
	steadyPart = 0.5
	// The flood begins after calmBefore, so that it meets a region that has committed a window.
	calmBefore = 70 * time.Second
	// So many windows after the one in which the flood ended, nothing may be flagged.
	calmWindows = 2
	grace       = 20 * time.Second
)

func (c *floodCmd) Run(ctx context.Context, o *options) error {
	var results []floodResult
	var failures []error
	for _, times := range c.Times {
		for i, senders := range c.Senders {
			if times <= 1 && i > 0 { // nothing is refused, so all senders do the same
				continue
			}
			r := floodResult{times: times, senders: senders}
			if err := c.run(ctx, o, &r); err != nil {
				return err
			}
			fmt.Print(r)
			results, failures = append(results, r), append(failures, c.judge(o, r)...)
		}
	}
	if c.Draw != "" {
		failures = append(failures, os.WriteFile(c.Draw, []byte(drawFloods(results, o.Rate)), 0o644))
	}
	return errors.Join(failures...)
}

// run sends one flood, and fills in r.
func (c *floodCmd) run(ctx context.Context, o *options, r *floodResult) error {
	name, manifest := fmt.Sprintf("%g-%s", r.times, r.senders), c.Cluster
	if manifest == "" {
		_, stop, err := o.startPinned(ctx, o.path(name), c.Cores)
		if err != nil {
			return err
		}
		defer stop()
		manifest = o.path(name + "/cluster.json")
	}
	_, edges, center := readCluster(manifest)
	watcher, peak := watchWindows(ctx, center), watchMemory(ctx, edges)
	defer watcher.stop()
	defer peak()

	rate, profiled := float64(o.Rate)*(1-steadyPart), 0
	if slices.Contains(c.Of, "spans") {
		rate = float64(o.Rate) * (r.times - steadyPart)
	}
	if slices.Contains(c.Of, "profiles") {
		profiled = int((r.times - 1) * float64(c.Profiled))
	}
	if rate == float64(o.Rate)*steadyPart { // loads of one seed and rate send the same spans
		rate++
	}
	began := time.Now().Add(calmBefore)
	calm := began.Add(c.Length).Truncate(o.Window).Add((1 + calmWindows) * o.Window)
	load := func(ctx context.Context, record string, rate float64, profiled int, until time.Time) ([]tally, error) {
		return o.send(ctx, until, "--cluster", manifest, "--rate", rate, "--profiled", profiled, fmt.Sprint("--no-profiles=", profiled <= 0),
			"--retry-for", map[string]string{"retry": "5m", "give-up": "1s"}[r.senders], "--record", record)
	}
	records := []string{o.path(name + "-steady.record"), o.path(name + "-flood.record")}
	var steady, flood []tally
	g, sending := errgroup.WithContext(ctx)
	g.Go(func() (err error) {
		steady, err = load(sending, records[0], float64(o.Rate)*steadyPart, c.Profiled, calm.Add(o.Window))
		return err
	})
	g.Go(func() (err error) {
		if clock.Sleep(sending, time.Until(began)) {
			log.Printf("offering %g times the clean capacity, by senders that %s", r.times, r.senders)
			flood, err = load(sending, records[1], rate, profiled, began.Add(c.Length))
		}
		return err
	})
	if err := g.Wait(); err != nil {
		return err
	}
	r.addMinutes(slices.Concat(steady, flood), began, c.Length)
	var err error
	if r.checked, err = o.check(ctx, center, grace, false, records...); err != nil {
		return err
	}
	watcher.stop()
	r.addWindows(watcher, began, began.Add(c.Length), calm)
	r.peakMiB = peak() >> 20
	return nil
}

// send runs a load until a time, and returns its seconds. Senders that have fallen behind drop the rest of their queues.
func (o *options) send(ctx context.Context, until time.Time, flags ...any) (seconds []tally, _ error) {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	cmd := command(ctx, o.Tools, append([]any{"load", "--variant", o.Variant, "--seed", o.Seed, "--services", o.Services, "--regions", 12,
		"--duration", time.Until(until) + time.Minute, "--seconds", "--json"}, flags...)...)
	cmd.Stdout = nil
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	for lines, line := json.NewDecoder(out), (tally{}); lines.Decode(&line) == nil && line.Start.IsZero(); line = (tally{}) {
		seconds = append(seconds, line)
	}
	if err := cmd.Wait(); time.Now().Before(until) {
		return nil, fmt.Errorf("the load ended early: %w", errors.Join(err, ctx.Err()))
	}
	return seconds, nil
}

// startPinned starts a cluster, and then each edge again on its own core, since a node sizes itself as it starts.
func (o *options) startPinned(ctx context.Context, dir string, cores []string) (pids []int, stop func(), err error) {
	var nodes []clusterNode
	cluster, err := start(ctx, command(ctx, o.Binary, "cluster", "up", "--dir", dir, "--edges", len(cores), "--window", o.Window, "--grace", grace, "--disk-bytes", o.Disk), func() bool {
		nodes = slices.DeleteFunc(readNodes(dir+"/cluster.json"), func(n clusterNode) bool { return n.Role != "edge" })
		return len(nodes) > 0
	})
	if err != nil {
		return nil, nil, err
	}
	running := []*server{cluster}
	stop = func() {
		for _, s := range running {
			_ = s.Process.Signal(os.Interrupt) // it may have ended already
		}
		for _, s := range running {
			s.stop()
		}
	}
	for i, n := range nodes {
		_ = syscall.Kill(n.PID, syscall.SIGINT) // then its port would stay taken, and the next start fail
		for runs := true; runs; {
			runs = clock.Sleep(ctx, 100*time.Millisecond) && syscall.Kill(n.PID, 0) == nil
		}
		cmd := command(ctx, "taskset", "-c", cores[i])
		cmd.Args = append(cmd.Args, n.Command...)
		edge, err := start(ctx, cmd, func() bool { _, err := get(ctx, "http://"+n.HTTP+"/readyz"); return err == nil })
		if err != nil {
			stop()
			return nil, nil, err
		}
		log.Printf("%s has core %s, and its HTTP port is %s", n.Name, cores[i], n.HTTP)
		running, pids = append(running, edge), append(pids, edge.Process.Pid)
	}
	return pids, stop, nil
}
