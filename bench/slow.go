package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/clock"
)

type slowCmd struct {
	Cores   []string      `xor:"region" required:"" help:"Start a region with an edge on each of these cores. Keep this program, and so the senders and the center, off them with taskset."`
	Cluster string        `xor:"region" required:"" type:"existingfile" placeholder:"FILE" help:"Use the region of this cluster.json, which may run on other machines. Run throttle beside one of its edges."`
	Victim  string        `default:"leader" help:"Which edge to slow, with --cores: leader, or its name."`
	Part    float64       `default:"0.333" help:"The part of its time that the edge is left, with --cores."`
	At      time.Duration `default:"10s" help:"How far into the second whole window it becomes slow, with --cores. It stays so for --windows windows."`
	MaxAge  time.Duration `default:"130s" help:"The target for data age."`
}

const (
	// slowLoad is the part of the clean capacity that is sent.
	slowLoad = 0.6
	// backWithin is how long after it is well an edge may still be spared.
	backWithin = 90 * time.Second
)

func (c *slowCmd) Run(ctx context.Context, o *options) error {
	manifest, pids := c.Cluster, []int(nil)
	if manifest == "" {
		started, stop, err := o.startPinned(ctx, o.path("cluster"), c.Cores)
		if err != nil {
			return err
		}
		defer stop()
		manifest, pids = o.path("cluster/cluster.json"), started
	}
	edges := slices.DeleteFunc(readNodes(manifest), func(n clusterNode) bool { return n.Role != "edge" })
	_, _, center := readCluster(manifest)
	if center == "" || len(edges) < 2 {
		return fmt.Errorf("%s has no region of several edges, with a center", manifest)
	}
	watcher := watchWindows(ctx, center)
	defer watcher.stop()

	first := time.Now().Add(warmUp).Truncate(o.Window).Add(o.Window)
	from := first.Add(o.Window + c.At)
	to := from.Add(o.measured())
	end, record := to.Add(backWithin), o.path("load.record")
	var seconds []tally
	var changes []string
	g, running := errgroup.WithContext(ctx)
	g.Go(func() (err error) { // senders that try each edge once, and soon give up
		seconds, err = o.send(running, end, "--cluster", manifest, "--rate", slowLoad*float64(o.Rate), "--retry-for", "5s", "--record", record)
		return err
	})
	g.Go(func() error { changes = followSparing(running, center, end); return nil })
	if pids != nil {
		g.Go(func() error {
			clock.Sleep(running, time.Until(from))
			name := c.Victim
			if name == "leader" {
				name = regionDetail(running, center).Leader
			}
			i := slices.IndexFunc(edges, func(n clusterNode) bool { return n.Name == name })
			if i < 0 {
				return fmt.Errorf("the region has no edge %q", name)
			}
			log.Printf("%s is left %.0f%% of its time", name, 100*c.Part)
			defer log.Printf("%s has all its time again", name)
			return (&throttleCmd{PID: pids[i], Part: c.Part, For: time.Until(to)}).throttle(running)
		})
	} else {
		log.Printf("slow one edge from %s to %s", from.Format(time.TimeOnly), to.Format(time.TimeOnly))
	}
	if err := g.Wait(); err != nil {
		return err
	}
	result, err := o.check(ctx, center, grace, true, record)
	if err != nil {
		return err
	}
	watcher.stop()
	fmt.Print(result)
	fmt.Printf("workload: %s, seed %d, %.0f spans/s\n%s\n", o.Variant, o.Seed, slowLoad*float64(o.Rate), strings.Join(changes, "\n"))
	if err = o.judgeFault(result, watcher, seconds, first, c.MaxAge); len(changes) != 2 {
		err = errors.Join(err, fmt.Errorf("one edge should have been spared once and taken back, but there were %d changes", len(changes)))
	}
	return err
}

// detail is some of what a region's heartbeat says.
type detail struct {
	Leader string
	Spared map[string]string
}

// regionDetail returns the first region's, or nothing if the center does not answer.
func regionDetail(ctx context.Context, center string) (d detail) {
	var answer struct {
		Regions []struct {
			Heartbeat struct{ Status struct{ Detail detail } }
		}
	}
	if body, err := get(ctx, center+"/tracefold/v1/regions"); err == nil && json.Unmarshal(body, &answer) == nil && len(answer.Regions) > 0 {
		d = answer.Regions[0].Heartbeat.Status.Detail
	}
	return d
}

// followSparing returns a line for each change of who is spared, until a time.
func followSparing(ctx context.Context, center string, until time.Time) (changes []string) {
	for last := map[string]string(nil); time.Now().Before(until) && clock.Sleep(ctx, time.Second); {
		if d := regionDetail(ctx, center); d.Leader != "" && !maps.Equal(d.Spared, last) {
			last, changes = d.Spared, append(changes, fmt.Sprintf("%s: spared are %q", time.Now().Format(time.TimeOnly), d.Spared))
		}
	}
	return changes
}

type throttleCmd struct {
	PID   int           `arg:"" name:"pid" help:"The process to slow."`
	Part  float64       `default:"0.333" help:"The part of its time that it is left."`
	After time.Duration `help:"How long to wait first."`
	For   time.Duration `default:"3m" help:"For how long."`
}

func (c *throttleCmd) Run(ctx context.Context) error { return c.throttle(ctx) }

// throttle stops and continues the process, as a busy host does with a virtual machine. That needs no privileges.
func (c *throttleCmd) throttle(ctx context.Context) error {
	const period = 30 * time.Millisecond
	if c.PID <= 0 || c.Part <= 0 || c.Part >= 1 {
		return errors.New("give a process id, and a part between 0 and 1")
	}
	clock.Sleep(ctx, c.After)
	runs := time.Duration(c.Part * float64(period))
	for end := time.Now().Add(c.For); time.Now().Before(end) && ctx.Err() == nil; time.Sleep(runs) {
		if err := syscall.Kill(c.PID, syscall.SIGSTOP); err != nil {
			return err
		}
		time.Sleep(period - runs)
		if err := syscall.Kill(c.PID, syscall.SIGCONT); err != nil {
			return err
		}
	}
	return ctx.Err()
}
