package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"
)

type tableCommand struct {
	Machines []string      `arg:"" help:"A folder for each machine, with samples.jsonl and node.log, or load.jsonl. Name an edge's as the edge, such as r1-edge-2."`
	From     int64         `required:"" help:"The first window, in Unix seconds."`
	Windows  int           `default:"5" help:"How many windows to cover."`
	Window   time.Duration `default:"60s" help:"A window's length."`
	Grace    time.Duration `default:"20s" help:"The regions' grace."`
}

// finish is one machine's part in one phase of one window. Its times are the window's age, in seconds.
type finish struct {
	*machine
	region       string
	window       time.Time
	began, ended float64
}

func (f finish) use(until float64) use {
	at := func(age float64) time.Time { return f.window.Add(time.Duration(age * float64(time.Second))) }
	return f.between(at(f.began), at(max(min(f.ended, until), f.began)))
}

// phases follow each other in a region. Each begins when the last machine has finished the one before.
var phases = []struct {
	name, message string
	ended         func(event) float64
}{
	{"Shards seal", "Sealed a shard", func(e event) float64 { return e.seconds("age") }},
	{"Owners merge their slots", "Merged slots", func(e event) float64 { return e.seconds("offered_at_age") }},
	{"Owners encode them", "Merged slots", func(e event) float64 { return e.seconds("encoded_at_age") }},
	{"The leader checks and commits", "Committed a window", func(e event) float64 { return e.seconds("age") }},
	{"The model crosses, and a center node prepares it", "Took a delivery", func(e event) float64 { return e.seconds("age") - e.seconds("apply") }},
	{"That node applies it", "Took a delivery", func(e event) float64 { return e.seconds("age") }},
}

func (c tableCommand) Run() error {
	var machines []*machine
	for _, dir := range c.Machines {
		m, err := readMachine(dir)
		if err != nil {
			return err
		}
		machines = append(machines, m)
	}
	c.printSteady(os.Stdout, machines)
	c.printPhases(os.Stdout, machines)
	return nil
}

func (c tableCommand) period() (from, to time.Time) {
	from = time.Unix(c.From, 0)
	return from, from.Add(time.Duration(c.Windows) * c.Window)
}

const useHead = "Computing | In the kernel | Tunnels and interrupts | Waiting for a disk | Withheld | Idle |"

func (u use) shares() (row string) {
	for _, part := range []float64{u.User, u.Kernel, u.Others, u.Disk, u.Stolen, u.Idle} {
		row += fmt.Sprintf(" %.0f%% |", 100*part/u.all())
	}
	return row
}

// rank returns the nearest-rank quantile.
func rank(values []float64, q float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	return slices.Sorted(slices.Values(values))[max(int(math.Ceil(q*float64(len(values))))-1, 0)]
}

// printSteady describes all of the period: the senders' waits, and what the edges and the center did.
func (c tableCommand) printSteady(w io.Writer, machines []*machine) {
	from, to := c.period()
	var spans float64
	var p50, p99 []float64
	for _, m := range machines {
		for _, s := range m.seconds {
			if s.End.After(from) && !s.End.After(to) && s.Requests > 0 {
				spans, p50, p99 = spans+float64(s.Spans), append(p50, s.P50.Seconds()*1e3), append(p99, s.P99.Seconds()*1e3)
			}
		}
	}
	fmt.Fprintf(w, "%.0f spans/s were acknowledged. In a sender's median second, p50 was %.0f ms and p99 %.0f. In the worst tenth of seconds p99 was over %.0f, and in the worst of all %.0f.\n\n",
		spans/to.Sub(from).Seconds(), rank(p50, 0.5), rank(p99, 0.5), rank(p99, 0.9), rank(p99, 1))
	fmt.Fprintf(w, "| Machines | The node's CPU, ns a span | Bytes sent a span | Median and busiest machine | Peak memory, MiB | %s\n|%s\n", useHead, strings.Repeat("---|", 11))
	for _, role := range []string{"edge", "center"} {
		var all use
		var busy []float64
		peak := 0
		for _, m := range machines {
			if u := m.between(from, to); strings.Contains(m.name, role) && u.all() > 0 {
				all.add(u, 1)
				busy = append(busy, 100-100*(u.Idle+u.Disk)/u.all())
				peak = max(peak, slices.MaxFunc(m.samples, func(a, b sample) int { return a.Resident - b.Resident }).Resident)
			}
		}
		fmt.Fprintf(w, "| %d of role %s | %.0f | %.0f | %.0f%%, %.0f%% | %d |%s\n", len(busy), role, (all.User+all.Kernel)*1e9/spans, all.Sent/spans, rank(busy, 0.5), rank(busy, 1), peak>>20, all.shares())
	}
}

// finishes returns, for each phase, each machine's part in each window of the period.
func (c tableCommand) finishes(machines []*machine) (byPhase [][]finish) {
	type regionWindow struct {
		region string
		window int64
	}
	from, to := c.period()
	reached := map[regionWindow]float64{}
	for _, p := range phases {
		var all []finish
		before := maps.Clone(reached)
		for _, m := range machines {
			own, _, _ := strings.Cut(m.name, "-edge")
			last := map[regionWindow]finish{} // a node has several shards, and a step may be tried again
			for _, e := range m.events {
				if e.message == p.message && !e.window.Before(from) && e.window.Before(to) {
					key := regionWindow{cmp.Or(e.fields["region"], own), e.window.Unix()}
					began := max(before[key], (c.Window + c.Grace).Seconds())
					last[key] = finish{m, key.region, e.window, began, max(p.ended(e), began, last[key].ended)}
					reached[key] = max(reached[key], last[key].ended)
				}
			}
			all = slices.AppendSeq(all, maps.Values(last))
		}
		byPhase = append(byPhase, all)
	}
	return byPhase
}

func (c tableCommand) printPhases(w io.Writer, machines []*machine) {
	fmt.Fprintf(w, "\n| Phase | Parts | Half, 90%% and the last had finished, by the window's age in s | A part took: median, 90%%, longest | %s\n|%s\n", useHead, strings.Repeat("---|", 10))
	var tails strings.Builder
	for i, all := range c.finishes(machines) {
		var ended, took []float64
		for _, f := range all {
			ended, took = append(ended, f.ended), append(took, f.ended-f.began)
		}
		most := rank(ended, 0.9)
		var body, tail use
		late := map[string]int{}
		for _, f := range all {
			if body.add(f.use(most), 1); f.ended-f.began > rank(took, 0.9) {
				tail.add(f.use(f.ended), 1)
				late[f.name]++
			}
		}
		fmt.Fprintf(w, "| %s | %d | %.1f, %.1f, %.1f | %.1f, %.1f, %.1f |%s\n", phases[i].name, len(all), rank(ended, 0.5), most, rank(ended, 1), rank(took, 0.5), rank(took, 0.9), rank(took, 1), body.shares())
		names := slices.SortedStableFunc(slices.Values(slices.Sorted(maps.Keys(late))), func(a, b string) int { return late[b] - late[a] })
		for n, name := range names {
			names[n] = fmt.Sprintf("%s (%d)", name, late[name])
		}
		fmt.Fprintf(&tails, "| %s | %s |%s\n", phases[i].name, strings.Join(names[:min(len(names), 5)], ", "), tail.shares())
	}
	fmt.Fprintf(w, "\n| The slowest tenth of parts | Most often on | %s\n|%s\n%s", useHead, strings.Repeat("---|", 8), tails.String())
}
