package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/google/pprof/profile"
	"golang.org/x/sync/errgroup"
)

type regionCmd struct {
	Edges          int           `default:"3" help:"Edge nodes in the region."`
	Protocol       string        `default:"grpc" enum:"grpc,http,json" help:"grpc, http or json."`
	Grace          time.Duration `default:"20s" help:"How long after its end a window is sealed."`
	Link           string        `default:"20mbit" help:"The link's rate."`
	AllowCoarsened bool          `help:"Count a run with coarsened windows, as the blow-up variants and slow links need."`
	Compression    string        `help:"Of spans: gzip, zstd, snappy or none. The default is that of load."`
	Profile        string        `type:"path" placeholder:"FILE" help:"Keep the edges' CPU profile, in which each sample has the label stage."`
}

// warmUp is the least time between the start of the load and the first measured window.
const warmUp = 12 * time.Second

func (c *regionCmd) Run(ctx context.Context, o *options) error {
	var edges []int
	var addrs []string
	var center string
	manifest := o.path("cluster/cluster.json")
	cluster, err := start(ctx, command(ctx, o.Binary, "cluster", "up", "--dir", o.path("cluster"), "--regions", 1, "--edges", c.Edges, "--centers", 1,
		"--window", o.Window, "--grace", c.Grace, "--link", c.Link), func() bool {
		edges, addrs, center = readCluster(manifest)
		return center != ""
	})
	if err != nil {
		return err
	}
	defer cluster.stop()

	// The measured time starts between two seals, so it holds one seal of a full window for each window's worth of spans.
	length := int64(o.Window / time.Second)
	firstWindow := time.Unix((time.Now().Add(warmUp).Unix()/length+1)*length, 0)
	from := firstWindow.Add(c.Grace + o.Window/2).Truncate(time.Second)
	record, watcher := o.path("load.record"), watchWindows(ctx, center)
	defer watcher.stop()
	var cpu *profile.Profile
	var m measurement
	g, measuring := errgroup.WithContext(ctx)
	g.Go(func() (err error) {
		cpu, err = profileEdges(measuring, addrs, from, from.Add(o.measured()))
		return err
	})
	g.Go(func() (err error) {
		flags := []any{"--cluster", manifest, "--protocol", c.Protocol, "--record", record}
		if c.Compression != "" { // the first release lacks the flag
			flags = append(flags, "--compression", c.Compression)
		}
		m, err = o.drive(measuring, edges, from, from.Add(o.measured()), flags...)
		return err
	})
	if err := g.Wait(); err != nil {
		return err
	}
	nanos := label(cpu)
	if c.Profile != "" {
		var file bytes.Buffer
		if err := errors.Join(cpu.Write(&file), os.WriteFile(c.Profile, file.Bytes(), 0o644)); err != nil {
			return err
		}
	}
	result, err := o.check(ctx, center, c.Grace, !c.AllowCoarsened, record)
	if err != nil {
		return err
	}
	watcher.stop()
	mean, largest := watcher.modelBytes(firstWindow, firstWindow.Add(o.measured()))
	if o.Variant != "messy" { // the others send no span late, so all are due with their own window
		result.WorstAge = max(result.WorstAge, watcher.lateAge)
	}
	used, err := usageOf(edges)
	if err != nil {
		return err
	}
	fmt.Print(result)
	printStages(nanos, m)
	fmt.Printf("region: %d edges, %s\n", c.Edges, c.Protocol)
	fmt.Printf("model bytes per window: %d (largest %d)\n", mean, largest)
	fmt.Printf("spans that showed after their window: %d\n", watcher.lateSpans)
	fmt.Printf("worst data age: %.1f s\n", result.WorstAge.Seconds())
	if err = o.report(m, "edge", used.peakMemory); !result.Passed {
		err = errors.Join(errors.New("the check failed, so this run does not count"), err)
	}
	return err
}

// clusterNode is an entry of cluster.json.
type clusterNode struct {
	Name, Role, HTTP string
	PID              int
	Command          []string
}

// readNodes returns nothing if the file is not there yet.
func readNodes(path string) []clusterNode {
	var file struct{ Nodes []clusterNode }
	if data, err := os.ReadFile(path); err != nil || json.Unmarshal(data, &file) != nil {
		return nil
	}
	return file.Nodes
}

// readCluster returns the edges' process ids and HTTP addresses, and a center's URL, or nothing if the file is not there yet.
func readCluster(path string) (edges []int, addrs []string, center string) {
	for _, n := range readNodes(path) {
		switch n.Role {
		case "edge":
			edges, addrs = append(edges, n.PID), append(addrs, n.HTTP)
		case "center":
			center = "http://" + n.HTTP
		}
	}
	return edges, addrs, center
}

// checked is the output of `tracefold check --json`.
type checked struct {
	Passed   bool
	WorstAge time.Duration `json:"worst_age_ns"`
	Verdicts []struct {
		Name             string
		Compared, Failed int64
		Examples         []string
	}
}

func (c checked) String() string {
	var w strings.Builder
	for _, v := range c.Verdicts {
		fmt.Fprintf(&w, "check: %s: %d wrong of %d\n", v.Name, v.Failed, v.Compared)
		for _, example := range v.Examples {
			fmt.Fprintf(&w, "    %s\n", example)
		}
	}
	return w.String()
}

// check holds the answers to the fidelity gate of 1.1%. Data age is a figure here, and fails only at 180 s.
func (o *options) check(ctx context.Context, center string, grace time.Duration, denyCoarsened bool, records ...string) (result checked, err error) {
	cmd := command(ctx, o.Tools, "check", "--center", center, "--window", o.Window, "--grace", grace, "--max-error", 0.011, "--max-age", "180s",
		fmt.Sprint("--deny-coarsened=", denyCoarsened), "--json")
	cmd.Args, cmd.Stdout = append(cmd.Args, records...), nil
	out, failure := cmd.Output()
	if err := json.Unmarshal(out, &result); err != nil {
		return result, fmt.Errorf("the check gave no result: %w", errors.Join(failure, err))
	}
	return result, nil
}
