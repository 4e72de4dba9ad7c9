package main

import (
	"context"
	"fmt"
	"log"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/clock"
)

type deathCmd struct {
	Cores  []string      `required:"" help:"Start a region with an edge on each of these cores, or ranges of cores. Keep this program, and so the senders and the center, off them with taskset."`
	Before time.Duration `default:"2s" help:"How long before the seal of the first whole window the leader is killed."`
	MaxAge time.Duration `default:"130s" help:"The target for data age."`
}

func (c *deathCmd) Run(ctx context.Context, o *options) error {
	pids, stop, err := o.startPinned(ctx, o.path("cluster"), c.Cores)
	if err != nil {
		return err
	}
	defer stop()
	manifest, record := o.path("cluster/cluster.json"), o.path("load.record")
	edges := slices.DeleteFunc(readNodes(manifest), func(n clusterNode) bool { return n.Role != "edge" })
	_, _, center := readCluster(manifest)
	watcher := watchWindows(ctx, center)
	defer watcher.stop()

	first := time.Now().Add(warmUp).Truncate(o.Window).Add(o.Window)
	var seconds []tally
	g, running := errgroup.WithContext(ctx)
	g.Go(func() (err error) {
		seconds, err = o.send(running, first.Add(o.measured()), "--cluster", manifest, "--rate", o.Rate, "--record", record)
		return err
	})
	g.Go(func() error {
		clock.Sleep(running, time.Until(first.Add(o.Window+grace-c.Before)))
		leader := regionDetail(running, center).Leader
		i := slices.IndexFunc(edges, func(n clusterNode) bool { return n.Name == leader })
		if i < 0 {
			return fmt.Errorf("the region has no edge %q", leader)
		}
		log.Printf("killing %s", leader)
		return syscall.Kill(pids[i], syscall.SIGKILL)
	})
	if err := g.Wait(); err != nil {
		return err
	}
	result, err := o.check(ctx, center, grace, true, record)
	if err != nil {
		return err
	}
	watcher.stop()
	fmt.Print(result)
	fmt.Printf("workload: %s, seed %d, %d spans/s\n", o.Variant, o.Seed, o.Rate)
	return o.judgeFault(result, watcher, seconds, first, c.MaxAge)
}
