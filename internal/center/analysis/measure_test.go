package analysis

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
	"unique"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

var (
	spanRate = flag.Float64("rate", 20_000, "the benchmarks' spans a second in each region")
	services = flag.Int("services", 2100, "the benchmarks' services")
	regions  = flag.Int("regions", 1, "how many regions deliver the same models")
	minutes  = flag.Int("minutes", 20, "how many windows each delivers; the incident begins halfway")
	draws    = flag.Int("draws", 256, "of the traffic")
	seed     = flag.Uint64("seed", 1, "of the benchmarks' workload")
)

// stored returns a center that holds the workload, and its services, the busiest first.
func stored(b *testing.B, variant workload.Variant) (*site, []row, []workload.Cause) {
	g := workload.New(workload.Config{Seed: *seed, Variant: variant, SpansPerSecond: *spanRate, Services: *services, Onset: at(*minutes / 2)})
	profiled := ""
	if variant == workload.Incident {
		profiled = g.Causes()[2].Service
	}
	s := siteOf(b, querytest.OnDisk(b, vfs.OS(b.TempDir()), ledger.Config{}))
	for minute := range *minutes {
		w := fit(b, g, 0, minute, profiled)
		for region := range *regions {
			s.Deliver(fmt.Sprint("r", region+1), w)
		}
	}
	rows := get[table](s, route("services", 0, *minutes, "region", "r1")).Rows
	slices.SortFunc(rows, func(a, b row) int { return int(b.Count) - int(a.Count) })
	return s, rows, g.Causes()
}

// BenchmarkAlarms counts the services in which a change is found: in the
// reference workload each is a false alarm.
func BenchmarkAlarms(b *testing.B) {
	for _, variant := range []workload.Variant{workload.Reference, workload.Incident} {
		s, rows, causes := stored(b, variant)
		changes := get[changesAnswer](s, route("changes", 0, *minutes)).Changes
		own := map[string]change{}
		for _, r := range rows {
			if found := s.changes(0, *minutes, "service", r.Name); len(found) > 0 {
				own[r.Name] = found[0]
			}
		}
		fmt.Printf("%s: of %d services, the overview lists %d, and %d have a change on their own page\n", variant, len(rows), len(changes), len(own))
		for _, c := range first(changes, 12) {
			fmt.Printf("  %s, minutes %d to %d: %v\n", c.Service, c.Start.Minute(), c.End.Minute(), c.Shifts)
		}
		for _, c := range causes {
			fmt.Printf("%s=%s: rank %d, %v\n", c.Key, c.Value, 1+slices.IndexFunc(changes, func(x change) bool { return x.Service == c.Service }), own[c.Service].Shifts)
		}
	}
}

// BenchmarkOnsets counts how many windows off each planted cause is dated, over so many draws
// of the traffic. Each minute has as many spans as 5 s of -rate, so with -rate 5000, -seed 2 is test/ui_test.go and -seed 1 the demo.
func BenchmarkOnsets(b *testing.B) {
	off := map[string]int{}
	for draw := range *draws {
		from := draw * *minutes // the time decides the draw
		onset, to := from+*minutes/2, from+*minutes
		g := workload.New(workload.Config{Seed: *seed, Variant: workload.Incident, SpansPerSecond: *spanRate / 12, Regions: 2,
			Services: workload.SmallServices, Onset: at(onset)})
		s, causes := newSite(b), g.Causes()
		for minute := from; minute < to; minute++ {
			for region, name := range []string{"r1", "r2"} {
				s.Deliver(name, fit(b, g, region, minute, "", causes[0].Service, causes[1].Service, causes[2].Service))
			}
		}
		for i, name := range []string{"canary", "zone", "tenant"} {
			result := name + " not found"
			if found := s.changes(from, to, "service", causes[i].Service); len(found) > 0 {
				result = fmt.Sprintf("%s %+d", name, int(found[0].Start.Sub(at(onset))/time.Minute))
			}
			off[result]++
		}
		off["listed before"] += len(s.changes(from, onset))
	}
	fmt.Println(off)
}

// BenchmarkCriticalPaths compares the estimate from so many dealt spans with
// dealing them all, by total variation distance over operations.
func BenchmarkCriticalPaths(b *testing.B) {
	s, rows, _ := stored(b, workload.Reference)
	for _, r := range []row{rows[0], rows[5], rows[30]} {
		want, _ := criticalShares(s, r.Name, math.MaxInt)
		for _, dealt := range []int{query.DefaultDealt / 4, query.DefaultDealt, 10 * query.DefaultDealt} {
			before := testenv.CPUTime()
			got, _ := criticalShares(s, r.Name, dealt)
			fmt.Printf("%-24s %9d spans, %7d dealt: %.3f, %d ms\n", r.Name, r.Count, dealt, shortfall(want, got), (testenv.CPUTime() - before).Milliseconds())
		}
	}
}

// BenchmarkJudging is the overview's work after one of 12 regions delivers, but for reading that window.
func BenchmarkJudging(b *testing.B) {
	center, random := newSite(b), rand.New(rand.NewPCG(1, 1))
	s := &Server{engine: center.Engine}
	var histories []*history
	for region := range 12 {
		center.play(fmt.Sprint("r", region), 1, quiet)
		h := &history{delivery: delivery{Region: query.Region{Name: fmt.Sprint("r", region), Window: time.Minute, Next: at(95)}}, version: fmt.Sprint(region)}
		for minute := range 95 {
			var entries []entry
			for service := range *services {
				n := float32(5000 + random.IntN(500))
				r := reading{count: n, received: n, errors: float32(90 + random.IntN(30))}
				for i := range r.latency {
					r.latency[i].bucket, r.latency[i].known = uint16(900+20*i+random.IntN(6)), true
				}
				entries = append(entries, entry{subject: unique.Make(subject{service: fmt.Sprint(service), served: true}), reading: r})
			}
			h.starts, h.windows = append(h.starts, at(minute)), append(h.windows, pack(entries))
		}
		histories = append(histories, h)
	}
	requests := func() map[subject][]*track {
		all, err := s.requests(b.Context(), histories, query.Filter{})
		if err != nil {
			b.Fatal(err)
		}
		return all
	}
	requests()
	for b.Loop() {
		histories[0].version += "+"
		for who, tracks := range requests() {
			changesOf(who, tracks, nil, at(95))
		}
	}
}

// BenchmarkOverviewInAnOutage is the overview's answer after each delivery, while so many services fail in 12 regions.
func BenchmarkOverviewInAnOutage(b *testing.B) {
	for _, failing := range []int{3, 100} {
		b.Run(fmt.Sprint(failing), func(b *testing.B) {
			s, minute := newSite(b), 0
			script := querytest.Script(func(m float64) (flows []flow) {
				for i := range 120 {
					flows = append(flows, flow{Service: fmt.Sprint("s", i), Operation: "GET /", PerSecond: 1, Takes: ms, Failing: when(m, 70, never, when(float64(i), 0, float64(failing), 0.3, 0.01), 0.01)})
				}
				return flows
			})
			answer := func(windows int) time.Duration {
				for ; windows > 0; windows, minute = windows-1, minute+1 {
					w := script.Minute(b, "", at(0), minute)
					for region := range 12 {
						s.Deliver(fmt.Sprint("r", region), w)
					}
				}
				before := testenv.CPUTime()
				if found := s.changes(minute-60, minute); len(found) < failing {
					b.Errorf("%d services are listed", len(found))
				}
				return testenv.CPUTime() - before
			}
			b.ReportMetric(float64(answer(90).Milliseconds()), "cpu-ms-cold")
			b.ReportMetric(float64(answer(1).Milliseconds()), "cpu-ms-next")
		})
	}
}
