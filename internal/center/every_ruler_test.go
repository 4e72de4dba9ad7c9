package center_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"tracefold/internal/center/prom"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/runs"
	"tracefold/internal/node/coord"
	"tracefold/internal/testenv"
)

// schedule is how a ruler asks, and whom.
type schedule struct {
	every, phase, lag time.Duration
	aligned           bool // it asks about multiples of its interval, with a step, as vmalert does
	nodes             int  // it asks them in turn
	restarts          bool // each node, before each run
	fails, slow       int  // the run that gets no answer, and the one that is 20 s late
}

// reading is the answer to one run, by the value of each series' only label.
type reading struct {
	at     time.Duration
	values map[string]float64
	warned bool
}

// slowWatch takes a moment to begin a watch, so a node that has just started is asked before it has heard from the others.
type slowWatch struct{ coord.KV }

func (kv slowWatch) Watch(ctx context.Context, prefix string, fn func(bool, []coord.Entry)) {
	time.Sleep(time.Millisecond)
	kv.KV.Watch(ctx, prefix, fn)
}

// answerer starts what one center node has to answer rules.
func (s *site) answerer(kv coord.KV, name string) (_ *prom.Server, stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	log := runs.New(time.Minute)
	var sharing sync.WaitGroup
	sharing.Go(func() { log.Share(ctx, slowWatch{kv}, name) })
	return prom.New(s.Engine, prom.Config{Window: time.Minute, Grace: 20 * time.Second, Runs: log}), func() { cancel(); sharing.Wait() }
}

// follow runs some rules for a time, and returns each one's readings.
func (r schedule) follow(s *site, began time.Time, lasts time.Duration, rules ...string) [][]reading {
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	kv := coord.NewMem(1).Join(ctx, coord.Member{Name: "center"})
	nodes, stops, all := make([]*prom.Server, r.nodes), make([]func(), r.nodes), make([][]reading, len(rules))
	for n := range nodes {
		nodes[n], stops[n] = s.answerer(kv, fmt.Sprint(n))
		defer func() { stops[n]() }()
	}
	for i, due := 0, r.phase; due < lasts; i, due = i+1, due+r.every {
		time.Sleep(time.Until(began.Add(due)))
		n, at := i%r.nodes, time.Now().Add(-r.lag)
		if r.aligned {
			at = at.Truncate(r.every)
		}
		if r.restarts {
			stops[n]()
			nodes[n], stops[n] = s.answerer(kv, fmt.Sprint(n))
		}
		if i == r.slow {
			time.Sleep(20 * time.Second)
		}
		if i == r.fails {
			continue
		}
		for j, text := range rules {
			result, err := nodes[n].Run(ctx, prom.Query{Text: text, Start: at, Ruler: r.aligned})
			if err != nil {
				s.t.Error(err)
				return all
			}
			got := reading{due, map[string]float64{}, len(result.Warnings) > 0}
			for _, sample := range result.Value.(promql.Vector) {
				for _, name := range sample.Metric.Map() {
					got.values[name] = sample.F
				}
			}
			all[j] = append(all[j], got)
		}
	}
	return all
}

// trouble is what happens to the spans and the windows of two regions, which usually come 25 s after their end.
type trouble struct {
	late   string        // the end of each call from r1 to r2 that comes a window or two late
	cut    int           // so many windows of r2, from window 8 on, wait until 40 s after the last one's end
	drain  time.Duration // each of those then takes
	slower time.Duration // is r1's window 8
	strict bool          // the calls to r2 must read as steady even in an answer with a warning
	count  string        // "sent" or "received", to read that in place of the calls
}

const troubledMinutes = 24

// play gives each window 20 calls from r1 to r2, and 20 within r2. It also has three failed calls within r1,
// three whose failed callees come two windows late, and three failed spans that come three windows late. Those have names of their own.
func (c trouble) play(s *site) {
	due, links := map[string][]querytest.Trace{}, map[string]chan held{}
	var shipping sync.WaitGroup
	defer shipping.Wait()
	for _, region := range []string{"r1", "r2"} {
		link, began := make(chan held, troubledMinutes), s.window
		links[region] = link
		defer close(link)
		shipping.Go(func() {
			for w := range link {
				time.Sleep(time.Until(w[0].Start.Add(85 * time.Second)))
				if i := int(w[0].Start.Sub(began).Minutes()); region == "r2" && i >= 8 && i < 8+c.cut {
					time.Sleep(time.Until(began.Add(time.Duration(8+c.cut)*time.Minute + 40*time.Second)))
					time.Sleep(c.drain)
				} else if region == "r1" && i == 8 {
					time.Sleep(c.slower)
				}
				w.heal(s, region)
			}
		})
	}
	var homeAt string
	if c.count == "sent" { // which needs a name
		homeAt = " peer.service=home"
	}
	for i := range troubledMinutes {
		to := func(region string, late int) string { return fmt.Sprint(" @", region, "/", i+late) }
		for windows := 1; windows <= 2; windows++ {
			late := map[string]int{c.late: windows}
			s.send(10, "front call client 30ms peer.service=far"+to("r1", late["caller"]), "far serve server 20ms"+to("r2", late["callee"]))
		}
		s.send(20, "depot call client 30ms"+homeAt+to("r2", 0), "home serve server 20ms"+to("r2", 0))
		s.send(3, fmt.Sprint("w", i, " post client 30ms", to("r1", 0)), "pay charge server 20ms failed"+to("r1", 0))
		s.send(3, fmt.Sprint("w", i, " put client 30ms", to("r1", 0)), "store save server 20ms failed"+to("r1", 2))
		s.send(3, fmt.Sprint("batch w", i, " internal 30ms failed", to("r1", 3)))
		for when, traces := range s.pending {
			due[when] = append(due[when], traces...)
		}
		for region, link := range links {
			var w held
			s.pending[region] = due[fmt.Sprint(region, "/", i)]
			w.seal(s, region)
			link <- w
		}
		clear(s.pending)
		s.window = s.window.Add(time.Minute)
	}
}

func everySchedule() (all []schedule) {
	const sec = time.Second
	for _, r := range []schedule{{}, {lag: 30 * sec}, {lag: 115 * sec}, {lag: 30 * sec, aligned: true}} {
		for i, phase := range []time.Duration{10 * sec, 27 * sec, 50 * sec} {
			r.every, r.phase, r.nodes, r.restarts, r.fails = time.Minute, phase, 3-i, i == 2, 0
			all = append(all, r)
		}
		r.phase, r.nodes, r.restarts, r.fails, r.slow = 15*sec, 3, false, 7, 19
		all = append(all, r)
		r.every, r.phase, r.fails, r.slow = 45*sec, 2*sec, 0, 0
		all = append(all, r)
	}
	return all
}

var everyPair = flag.Bool("every-ruler", false, "try each trouble on every ruler, and not on a quarter of them")

// W170 to W173, and parts of W101 and W102.
func TestEveryRulerSeesEachFailureOnceAndSteadyCallsAsSteady(t *testing.T) {
	var turn int
	for _, c := range []trouble{{}, {slower: 3 * time.Second}, {cut: 2}, {cut: 7}, {cut: 5, drain: 21 * time.Second}} {
		for _, c.late = range []string{"", "caller", "callee"} {
			var rulers []schedule
			for i, r := range everySchedule() {
				if *everyPair || i%4 == turn%4 {
					rulers = append(rulers, r)
				}
			}
			turn++
			t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) { c.try(t, rulers...) })
		}
	}
}

func TestCallsToARegionReadAsSteadyWhileItIsBehind(t *testing.T) {
	testenv.KnownBug(t, "W174", `far=`)
	trouble{cut: 5, drain: 21 * time.Second, strict: true}.try(t, schedule{every: time.Minute, phase: 50 * time.Second, nodes: 1})
}

func TestWhatIsSentToARegionAndReceivedThereReadsAsSteadyWhileItIsBehind(t *testing.T) {
	for _, c := range []trouble{{cut: 2, strict: true}, {cut: 5, drain: 21 * time.Second, strict: true}} {
		for _, c.late = range []string{"", "caller", "callee"} {
			for _, c.count = range []string{"sent", "received"} {
				t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
					c.try(t, schedule{every: time.Minute, phase: 50 * time.Second, nodes: 1}, schedule{every: time.Minute, phase: 10 * time.Second, lag: 30 * time.Second, nodes: 3})
				})
			}
		}
	}
}

func (c trouble) try(t *testing.T, rulers ...schedule) {
	withSite(t, func(s *site) {
		var running sync.WaitGroup
		defer running.Wait()
		for _, r := range rulers {
			began := s.window
			running.Go(func() { c.check(s, r, began) })
		}
		c.play(s)
	})
}

func (c trouble) check(s *site, r schedule, began time.Time) {
	const calls = `sum by (server) (%s(traces_service_graph_request_total{server=~"far|home"}[%dm])) * %v`
	rules := []string{
		`sum by (client) (increase(traces_service_graph_request_failed_total{server="pay"}[1m])) > 0`,
		`sum by (client) (increase(traces_service_graph_request_failed_total{server="store"}[1m])) > 0`,
		`sum by (span_name) (increase(traces_span_metrics_calls_total{service_name="batch"}[1m])) > 0`,
		fmt.Sprintf(calls, "increase", 1, 1), fmt.Sprintf(calls, "increase", 5, 0.2), fmt.Sprintf(calls, "rate", 1, 60), fmt.Sprintf(calls, "rate", 5, 60),
	}
	for i := range rules {
		rules[i] = strings.Replace(rules[i], "graph_request", "graph_"+cmp.Or(c.count, "request"), 1)
	}
	for i, readings := range r.follow(s, began, troubledMinutes*time.Minute, rules...) {
		if i < 2 && c.count == "sent" { // only the callees' spans fail
			continue
		}
		var wrong []string
		seen := map[string]float64{}
		for j, got := range readings {
			// A run that finds nothing new repeats the last window, which is W101.
			repeats := j > 0 && len(got.values) == 1
			if settled := c.cut == 0 || got.at > 19*time.Minute; i >= 3 && settled && got.at > 9*time.Minute && len(got.values) != 2 {
				wrong = append(wrong, fmt.Sprintf("only %v at %s", got.values, got.at))
			}
			for name, n := range got.values {
				if !repeats || readings[j-1].values[name] == 0 || c.cut == 0 && c.slower == 0 && r.slow == 0 {
					seen[name] += n
				}
				if i >= 3 && (!got.warned || name != "far" || c.strict) && got.at > 9*time.Minute+r.lag && math.Abs(n-20) > 1e-6 {
					wrong = append(wrong, fmt.Sprintf("%s=%.1f at %s", name, n, got.at))
				}
			}
		}
		for w := 3; i < 3 && w < troubledMinutes-7; w++ {
			if n := seen[fmt.Sprint("w", w)]; n < 3 || n > 3 && r.every == time.Minute {
				wrong = append(wrong, fmt.Sprintf("%v of the 3 failures of window %d", n, w))
			}
		}
		if len(wrong) > 0 {
			s.t.Errorf("%s: %s read %q", r, rules[i], wrong)
		}
	}
}

func (r schedule) String() string {
	return fmt.Sprintf("every %s from %s, lag %s, aligned %t, run %d fails", r.every, r.phase, r.lag, r.aligned, r.fails)
}
