package center_test

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"testing"
	"time"

	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/testenv"
)

// ruler runs a rule once a minute.
type ruler struct {
	phase   time.Duration
	lag     time.Duration // of the time that it asks about
	aligned bool          // that time is a window's end, as vmalert's is
	noStep  bool          // unlike vmalert, it does not then send a step
	jitter  time.Duration // by which every other run is late, and asks about a later time
	roams   bool          // every run is answered by a node that has just started
}

// watch returns what the runs up to a time add up to, by the value of each series' only label.
func (r ruler) watch(s *site, expr string, until time.Time) map[string]float64 {
	sums, node, began := map[string]float64{}, siteOf(s.t, s.Center), time.Now().Truncate(time.Minute)
	for i := time.Duration(1); time.Now().Before(until); i++ {
		time.Sleep(time.Until(began.Add(i*time.Minute + r.phase + i%2*r.jitter)))
		at, step := time.Now().Add(-r.lag), ""
		if r.aligned && !r.noStep {
			step = "&step=60s"
		}
		if r.aligned {
			at = at.Truncate(time.Minute)
		}
		if r.roams {
			node = siteOf(s.t, s.Center)
		}
		var answer struct {
			Data struct {
				Result []struct {
					Metric map[string]string
					Value  [2]any
				}
			}
		}
		node.get(fmt.Sprintf("/api/v1/query?time=%.3f&query=%s", float64(at.UnixMilli())/1000, url.QueryEscape(expr))+step, http.StatusOK, &answer)
		for _, series := range answer.Data.Result {
			for _, name := range series.Metric {
				n, _ := strconv.ParseFloat(fmt.Sprint(series.Value[1]), 64)
				sums[name] += n
			}
		}
	}
	return sums
}

// Each window of r1 has three failed calls from a caller of its own, and is delivered 25 s after its end.
func TestARuleThatRunsOnceAWindowSeesEverySpanAndCallOnce(t *testing.T) {
	const minutes, usual = 13, 25 * time.Second
	for name, c := range map[string]struct {
		slower time.Duration // is r1's window 5. A run that then finds nothing new repeats window 4.
		cut    int           // windows of r2, from window 4 on, come together, 40 s after the last one's end
		late   bool          // window 3's failures come with window 6
	}{
		"no fault": {}, "a slower delivery": {slower: 3 * time.Second}, "late spans": {late: true}, "a long cut": {cut: 6},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				var running sync.WaitGroup
				defer running.Wait()
				for _, phase := range []time.Duration{10 * time.Second, 27 * time.Second, 27500 * time.Millisecond, 33 * time.Second, 50 * time.Second} {
					rulers := []ruler{{}, {jitter: 100 * time.Millisecond}, {lag: 30 * time.Second}, {lag: 20 * time.Second, aligned: true}}
					if phase%time.Second == 0 {
						rulers = append(rulers, ruler{roams: true})
					}
					for _, r := range rulers {
						for _, expr := range []string{
							`sum by (client) (increase(traces_service_graph_request_failed_total[1m])) > 0`,
							`sum by (service) (increase(traces_spanmetrics_calls_total{status_code="STATUS_CODE_ERROR"}[1m])) > 0`,
						} {
							r.phase = phase
							r, until := r, s.window.Add(minutes*time.Minute)
							running.Go(func() {
								sums := r.watch(s, expr, until)
								for i := 1; i < minutes-2; i++ {
									// Calls wait for r2 until it is overdue, so window 3 is the last for a while.
									repeats := c.slower > 0 && i == 4 && phase > usual && phase < usual+c.slower || c.cut > 0 && i == 3
									if n := sums[fmt.Sprint("shop", i)]; n < 3 || n > 3 && !repeats {
										t.Errorf("%+v saw %v of the 3 failures of window %d in %s", r, n, i, expr)
									}
								}
							})
						}
					}
				}
				var late []querytest.Trace
				var cut held
				for i := range minutes {
					if s.send(3, fmt.Sprint("shop", i, " post client 30ms failed"), "pay charge server 20ms failed"); c.late && i == 3 {
						late, s.pending["r1"] = s.pending["r1"], nil
					} else if i == 6 {
						s.pending["r1"] = append(s.pending["r1"], late...)
					}
					s.send(2, "depot get client 30ms @r2", "pay charge server 20ms")
					end := s.window.Add(time.Minute)
					time.Sleep(time.Until(end.Add(usual)))
					if cut.seal(s, "r2"); i < 4 || i >= 4+c.cut {
						cut.heal(s, "r2")
					}
					if i == 5 {
						time.Sleep(c.slower)
					}
					if s.Deliver("r1", spool.Window{Start: s.window, Model: querytest.Fit(t, time.Minute, s.pending["r1"]...)}); i == 3+c.cut {
						time.Sleep(15 * time.Second)
						cut.heal(s, "r2")
					}
					clear(s.pending)
					s.window = end
				}
			})
		})
	}
}

// r2's consumers lag by over 180 s, so each of its windows has r1 take in parents from one that would be overdue.
func TestARuleSkipsNoWindowOfAHealthyRegionAfterAShortCut(t *testing.T) {
	withSite(t, func(s *site) {
		const minutes = 10
		until := s.window.Add(minutes * time.Minute)
		var running sync.WaitGroup
		defer running.Wait()
		for phase := 29500 * time.Millisecond; phase < 34*time.Second; phase += time.Second {
			running.Go(func() {
				sums := ruler{phase: phase}.watch(s, `sum by (client) (increase(traces_service_graph_request_failed_total[1m])) > 0`, until)
				if sums["shop6"] != 3 || sums["shop7"] != 3 {
					t.Errorf("the rule at %s saw %v of each window's 3 failed calls", phase, sums)
				}
			})
		}
		for _, region := range []string{"r1", "r2"} {
			running.Go(func() {
				for time.Now().Before(until) {
					s.answerAsks(region)
				}
			})
		}
		var queue [][]querytest.Trace
		var cut []func()
		for i := range minutes {
			s.send(3, fmt.Sprint("shop", i, " post client 30ms failed"), "pay charge server 20ms failed")
			const topic = " messaging.system=kafka messaging.destination.name=jobs"
			s.send(3, "orders send producer 1ms"+topic, "worker process consumer 1ms @later"+topic)
			if queue = append(queue, s.pending["later"]); i >= 4 {
				s.pending["r2"] = queue[i-4]
			}
			sealed := func(region string) func() {
				f, then := model.NewFitter(reserving), *s
				for _, trace := range s.pending[region] {
					f.AddTrace(trace.ID, trace.Spans)
				}
				return func() { then.deliverWithReserve(region, reserving, f) }
			}
			time.Sleep(time.Until(s.window.Add(85 * time.Second)))
			if sealed("r1")(); i == 7 {
				time.Sleep(9 * time.Second)
			}
			for cut = append(cut, sealed("r2")); i != 6 && len(cut) > 0; cut = cut[1:] {
				cut[0]()
			}
			clear(s.pending)
			s.window = s.window.Add(time.Minute)
		}
	})
}

var reserving = model.Config{Window: time.Minute, CrossRegion: true, Withhold: true}

// failuresSeen returns how many of window 1's three failures a ruler saw. They come with window 3, and window 4 is so much slower.
func (r ruler) failuresSeen(t *testing.T, slower time.Duration) (seen float64) {
	withSite(t, func(s *site) {
		var running sync.WaitGroup
		defer running.Wait()
		until := s.window.Add(7 * time.Minute)
		running.Go(func() {
			seen = r.watch(s, `sum by (service) (increase(traces_spanmetrics_calls_total[1m])) > 0`, until)["shop"]
		})
		var late []querytest.Trace
		for i := range 7 {
			switch s.send(1, "web get server 5ms"); i {
			case 1:
				s.send(3, "shop post server 30ms failed @late")
				late = s.pending["late"]
			case 3:
				s.pending["r1"] = append(s.pending["r1"], late...)
			case 4:
				time.Sleep(time.Until(s.window.Add(85*time.Second + slower)))
			}
			s.deliver("r1")
		}
	})
	return seen
}

func TestARunThatFindsNothingNewRepeatsNothing(t *testing.T) {
	testenv.KnownBug(t, "W101", `saw 6 of`)
	if n := (ruler{phase: 27 * time.Second}).failuresSeen(t, 3*time.Second); n != 3 {
		t.Errorf("it saw %v of 3 failures", n)
	}
}

// Runs have shown the burst while r2 was overdue. When r2 is back, other calls of the burst's window are joined.
func TestARateShowsNoOldBurstAgainAfterACut(t *testing.T) {
	testenv.KnownBug(t, "W101", `the burst is back`)
	withSite(t, func(s *site) {
		const minutes = 13
		var shipping sync.WaitGroup
		defer shipping.Wait()
		began, windows := s.window, map[string][]held{}
		for i := range minutes {
			if s.send(3, "front call client 30ms peer.service=back @r2", "back serve server 20ms @r1"); i == 5 {
				s.send(6, "shop post client 30ms failed", "pay charge server 20ms failed")
			}
			for _, region := range []string{"r1", "r2"} {
				var w held
				w.seal(s, region)
				windows[region] = append(windows[region], w)
			}
			clear(s.pending)
			s.window = s.window.Add(time.Minute)
		}
		for region, all := range windows {
			shipping.Go(func() {
				for i, w := range all {
					if time.Sleep(time.Until(w[0].Start.Add(85 * time.Second))); region == "r2" && i == 5 {
						time.Sleep(320 * time.Second)
					}
					w.heal(s, region)
				}
			})
		}
		const rule = `sum by (server) (rate(traces_service_graph_request_failed_total[1m]))`
		var first time.Duration
		for _, got := range (schedule{every: time.Minute, phase: 55 * time.Second, nodes: 1}).follow(s, began, minutes*time.Minute, rule)[0] {
			if got.values["pay"] == 0 {
				continue
			}
			if first = cmp.Or(first, got.at); got.at > first && !got.warned {
				t.Errorf("the burst is back at %s, with no warning; it first showed at %s", got.at, first)
			}
		}
		if first == 0 {
			t.Error("no run showed the burst")
		}
	})
}

func TestARulerWithADelaySeesLateSpansOnANodeThatIsNewToIt(t *testing.T) {
	if n := (ruler{phase: 40 * time.Second, lag: 30 * time.Second, aligned: true, roams: true}).failuresSeen(t, 0); n != 3 {
		t.Errorf("it saw %v of 3 failures", n)
	}
}

// It asks as soon as each window has come, which is by turns a little sooner and later. So it looks much like a ruler with a delay.
func TestAScriptThatAsksAboutEachNewWindowGetsOnlyThat(t *testing.T) {
	for nodes := 1; nodes <= 3; nodes++ {
		withSite(t, func(s *site) {
			all := []*site{s, siteOf(s.t, s.Center), siteOf(s.t, s.Center)}
			for i := range 8 {
				s.send(20-i, "shop get server 5ms")
				var window held
				window.seal(s, "r1")
				s.deliver()
				time.Sleep(time.Duration(i%2) * time.Second)
				window.heal(s, "r1")
				if got := all[i%nodes].rule(`sum(increase(`+spans+`[1m]))`, time.Second); got != float64(20-i) {
					t.Errorf("on %d nodes, window %d has %v of its %d spans", nodes, i, got, 20-i)
				}
			}
		})
	}
}

func TestRulesASecondApartDoNotTakeEachOthersRuns(t *testing.T) {
	withSite(t, func(s *site) {
		var running sync.WaitGroup
		defer running.Wait()
		for phase := 23500 * time.Millisecond; phase < 28*time.Second; phase += time.Second {
			began := s.window
			running.Go(func() {
				var seen float64
				for i := range time.Duration(6) {
					time.Sleep(time.Until(began.Add(i*time.Minute + phase + i%2*100*time.Millisecond)))
					var answer struct {
						Data struct{ Result []struct{} }
					}
					s.get("/api/v1/query?query="+url.QueryEscape(`increase(traces_spanmetrics_calls_total{service="shop2"}[1m]) > 0`), http.StatusOK, &answer)
					seen += float64(len(answer.Data.Result))
				}
				if seen != 1 {
					t.Errorf("the rule at %s saw a span in %v runs", phase, seen)
				}
			})
		}
		for i := range 5 {
			s.send(1, fmt.Sprint("shop", i, " get server 5ms"))
			s.deliver("r1")
		}
	})
}

func TestAScriptThatPollsForEachWindowGetsOnlyThat(t *testing.T) {
	withSite(t, func(s *site) {
		const expr = `sum(increase(` + spans + `[1m]))`
		for i := range 6 {
			s.send(20-i, "shop get server 5ms")
			var window held
			window.seal(s, "r1")
			s.deliver()
			for range 15 {
				s.valueAt(expr, s.window)
				time.Sleep(time.Second)
			}
			window.heal(s, "r1")
			if got := s.valueAt(expr, s.window); got != float64(20-i) {
				t.Errorf("window %d has %v of its %d spans", i, got, 20-i)
			}
		}
	})
}

// W102: without a step, it names windows that the late spans are not in.
func TestOnlyAStepTellsARulerThatAsksAboutWindowsEndsFromAScript(t *testing.T) {
	for noStep, want := range map[bool]float64{false: 3, true: 0} {
		if n := (ruler{phase: 40 * time.Second, lag: 30 * time.Second, aligned: true, noStep: noStep}).failuresSeen(t, 0); n != want {
			t.Errorf("with no step: %t, it saw %v of 3 failures", noStep, n)
		}
	}
}

// Window 3's spans come with window 4. The script asks about each window once the next has come.
func TestAScriptOnAScheduleGetsLateSpansInTheirOwnWindow(t *testing.T) {
	withSite(t, func(s *site) {
		for i := range 7 {
			s.send(20, "shop get server 5ms")
			pending := s.pending["r1"]
			if i == 3 {
				s.pending["r1"] = pending[:15]
			}
			if s.deliver("r1"); i == 3 {
				s.pending["r1"] = pending[15:]
			}
			if got := s.valueAt(`sum(increase(`+spans+`[1m]))`, s.window.Add(-time.Minute)); i > 0 && got != 20 {
				t.Errorf("window %d has %v of its 20 spans", i-1, got)
			}
		}
	})
}

// valueAt adds up the answer to an instant query that states its time in whole seconds.
func (s *site) valueAt(expr string, at time.Time) (sum float64) {
	var answer struct {
		Data struct{ Result []struct{ Value [2]any } }
	}
	s.get(fmt.Sprintf("/api/v1/query?time=%d&query=%s", at.Unix(), url.QueryEscape(expr)), http.StatusOK, &answer)
	for _, series := range answer.Data.Result {
		n, _ := strconv.ParseFloat(fmt.Sprint(series.Value[1]), 64)
		sum += n
	}
	return sum
}

// Windows come 25 s after their end. A rule runs by turns a second before that and a second after.
func TestARuleThatRunsALittleLateSkipsNoWindow(t *testing.T) {
	const sec = time.Second
	for name, c := range map[string]struct {
		statesNow, paired bool
		ahead             time.Duration // its clock
		nodes             int
	}{
		"it states when it runs":         {statesNow: true, nodes: 1},
		"another states the same times":  {paired: true, nodes: 1},
		"it changes nodes, and is ahead": {ahead: 1500 * time.Millisecond, nodes: 3},
	} {
		withSite(t, func(s *site) {
			var running sync.WaitGroup
			defer running.Wait()
			began, nodes := s.window, []*site{siteOf(s.t, s.Center), siteOf(s.t, s.Center), siteOf(s.t, s.Center)}
			running.Go(func() {
				const expr = `sum(increase(traces_spanmetrics_calls_total{service="shop5"}[1m]))`
				var seen float64
				for i := 2; i < 10; i++ {
					due, node := began.Add(time.Duration(i)*time.Minute+24*sec), nodes[i%c.nodes]
					time.Sleep(time.Until(due.Add(time.Duration(i%2) * 2 * sec)))
					at := due.Add(c.ahead).Round(sec)
					if c.statesNow {
						at = time.Now()
					}
					if seen += node.valueAt(expr, at); c.paired {
						time.Sleep(time.Until(due.Add(2 * sec)))
						node.valueAt(expr, at)
					}
				}
				if seen < 3 {
					t.Errorf("%s: it saw %v of 3 spans", name, seen)
				}
			})
			for i := range 9 {
				s.send(3, fmt.Sprint("shop", i, " get server 5ms"))
				s.deliver("r1")
			}
		})
	}
}
