package main

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"text/tabwriter"
	"time"

	"github.com/google/pprof/profile"
	"golang.org/x/sync/errgroup"
)

// stage is one line of the edge's budget.
type stage struct {
	name   string
	budget float64 // nanoseconds a span
}

var (
	inflating = &stage{"inflate spans", 600}
	walking   = &stage{"walk, and make the record", 650}
	counting  = &stage{"gather, link, count, seal, merge", 500}
	profiling = &stage{"profiles, from gzip to model", 300}
	carrying  = &stage{"sockets, disks, the scheduler", 1050}
	upkeep    = &stage{"etcd and the collector", 200}
	stages    = []*stage{inflating, walking, counting, profiling, carrying, upkeep}
)

// rules give a sample its stage: that of the first rule which matches any function on its stack.
var rules = []struct {
	*stage
	functions *regexp.Regexp
}{
	{upkeep, regexp.MustCompile(`^runtime\.(gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge)|^go\.etcd\.io/|^runtime/pprof\.`)},
	{carrying, regexp.MustCompile(`^syscall\.|^crypto/tls\.`)},
	{profiling, regexp.MustCompile(`^tracefold/internal/model/stacks\.|^tracefold/internal/edge/intake\..*([pP]rofile|gathered|ingest)`)},
	{inflating, regexp.MustCompile(`^tracefold/internal/edge/intake\..*(ecompress|nflate)`)},
	{counting, regexp.MustCompile(`^tracefold/internal/(model|edge/(shard|dedup|merge|owner))[./]`)},
	{walking, regexp.MustCompile(`^tracefold/internal/span[./]`)},
	{carrying, regexp.MustCompile(`^tracefold/|^net[./]|^google\.golang\.org/grpc|^runtime\.(mcall|mstart|sysmon|schedule|morestack)`)},
}

// profileEdges returns the sum of the edges' CPU profiles between two times.
func profileEdges(ctx context.Context, addrs []string, from, to time.Time) (*profile.Profile, error) {
	select {
	case <-time.After(time.Until(from)):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	profiles := make([]*profile.Profile, len(addrs))
	g, ctx := errgroup.WithContext(ctx)
	for i, addr := range addrs {
		g.Go(func() error {
			body, err := get(ctx, fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", addr, to.Sub(from).Seconds()))
			if err == nil {
				profiles[i], err = profile.ParseData(body)
			}
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return nil, fmt.Errorf("profiling the edges: %w", err)
	}
	return profile.Merge(profiles)
}

// label gives each sample the label "stage", and returns the nanoseconds of each stage.
func label(p *profile.Profile) map[*stage]float64 {
	first := map[*profile.Function]int{}
	for _, f := range p.Function {
		for first[f] < len(rules) && !rules[first[f]].functions.MatchString(f.Name) {
			first[f]++
		}
	}
	nanos := map[*stage]float64{}
	for _, s := range p.Sample {
		rule := len(rules)
		for _, l := range s.Location {
			for _, line := range l.Line {
				rule = min(rule, first[line.Function])
			}
		}
		if rule < len(rules) {
			nanos[rules[rule].stage] += float64(s.Value[1])
			s.Label = map[string][]string{"stage": {rules[rule].name}}
		}
	}
	return nanos
}

// printStages sets each stage's cost beside its budget.
func printStages(nanos map[*stage]float64, m measurement) {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "stage\tns a span\tbudget")
	spans, rest, budget := float64(m.spans), m.cpu*1e9, 0.0
	for _, s := range stages {
		fmt.Fprintf(w, "%s\t%.0f\t%.0f\n", s.name, nanos[s]/spans, s.budget)
		rest, budget = rest-nanos[s], budget+s.budget
	}
	fmt.Fprintf(w, "in no stage\t%.0f\t0\nall\t%.0f\t%.0f\n", rest/spans, m.cpu*1e9/spans, budget)
	_ = w.Flush() // there is nowhere else to write
}
