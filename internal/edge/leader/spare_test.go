package leader

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// machines is a region as the policy meets it, on a clock of its own. A node of speed 1 needs the part load of its time
// while all work, and one that needs more than all of it falls behind.
type machines struct {
	policy   sparing
	now      time.Time
	load     float64
	nodes    []*machine
	marks    map[string]coord.SlowMark
	noise    float64 // the most by which a measurement is too low
	rng      *rand.Rand
	changes  []string
	measured int
}

type machine struct {
	coord.Member
	speed float64
	lag   time.Duration
	away  bool
}

func newMachines(count int, load float64) *machines {
	r := &machines{now: time.Unix(1e9, 0), load: load, marks: map[string]coord.SlowMark{}, rng: rand.New(rand.NewPCG(1, 2))}
	for i := range count {
		r.nodes = append(r.nodes, &machine{Member: coord.Member{Name: fmt.Sprint("e", i), Session: "first"}, speed: 1})
	}
	r.elect()
	return r
}

func (r *machines) elect() { r.policy = sparing{nodes: map[string]*history{}} }

func (r *machines) spared() (names []string) {
	for _, name := range slices.Sorted(maps.Keys(r.marks)) {
		if r.marks[name].Why != "" {
			names = append(names, name)
		}
	}
	return names
}

func (r *machines) pass(d time.Duration) {
	for range d / time.Second {
		r.now = r.now.Add(time.Second)
		live := slices.DeleteFunc(slices.Clone(r.nodes), func(m *machine) bool { return m.away })
		v, speeds := survey{at: r.now, size: len(r.nodes), marks: maps.Clone(r.marks)}, map[string]float64{}
		needs := r.load * float64(len(r.nodes)) / float64(len(live)-len(r.spared()))
		for _, m := range live {
			if m.lag = max(m.lag+time.Duration(float64(time.Second)*(1-m.speed/needs)), 0); r.marks[m.Name].Why != "" {
				m.lag = 0
			}
			v.nodes = append(v.nodes, candidate{m.Member, m.lag, min(needs, m.speed)})
		}
		t := r.policy.next(v)
		for _, n := range t.all() {
			m := live[slices.IndexFunc(live, func(m *machine) bool { return m.Name == n.Name })]
			speeds[n.Name], r.measured = m.speed*(1-r.noise*r.rng.Float64()), r.measured+1
		}
		for name, mark := range r.policy.decide(v, t, speeds) {
			if (mark.Why == "") != (r.marks[name].Why == "") {
				r.changes = append(r.changes, name+": "+mark.Why)
			}
			if r.marks[name] = mark; mark == (coord.SlowMark{}) {
				delete(r.marks, name)
			}
		}
	}
}

// expect passes some time, and then wants these nodes spared, after so many changes in all.
func (r *machines) expect(t *testing.T, after time.Duration, changes int, spared ...string) {
	t.Helper()
	if r.pass(after); !slices.Equal(r.spared(), spared) || len(r.changes) != changes {
		t.Fatalf("after %v, %v are spared and not %v, with the changes %q", after, r.spared(), spared, r.changes)
	}
}

func TestASlowNodeIsSparedAndTakenBack(t *testing.T) {
	r := newMachines(6, 0.6)
	if r.expect(t, time.Hour, 0); r.measured > 0 {
		t.Error("a region that keeps up was measured")
	}
	r.nodes[2].speed = 1.0 / 3
	r.expect(t, 9*time.Second, 1, "e2")
	if want := "it was 4 s behind, with 33% of the other nodes' speed"; r.marks["e2"].Why != want {
		t.Errorf("the reason is %q", r.marks["e2"].Why)
	}
	r.expect(t, 3*time.Hour, 1, "e2")
	r.nodes[2].speed = 1
	r.expect(t, leastWait-time.Second, 1, "e2")
	r.expect(t, 2*measureEvery, 2)
	if r.expect(t, relapseWithin+time.Minute, 2); len(r.marks) > 0 {
		t.Errorf("these marks are left: %v", r.marks)
	}
}

func TestNobodyIsSpared(t *testing.T) {
	for name, c := range map[string]struct {
		count  int
		load   float64
		change func(r *machines)
	}{
		"in a region of five":                  {5, 0.5, func(r *machines) { r.nodes[0].speed = 0.2 }},
		"while one of six is away":             {6, 0.4, func(r *machines) { r.nodes[0].speed, r.nodes[1].away = 0.2, true }},
		"if the others lack room":              {6, 0.75, func(r *machines) { r.nodes[0].speed = 0.3 }},
		"if the slow node keeps up":            {6, 0.2, func(r *machines) { r.nodes[0].speed = 0.3 }},
		"for a replay":                         {6, 0.6, func(r *machines) { r.nodes[0].lag, r.nodes[1].lag = 5*time.Minute, 5*time.Minute }},
		"if two are as slow, with one place":   {6, 0.5, func(r *machines) { r.nodes[0].speed, r.nodes[1].speed = 0.3, 0.3 }},
		"in a flood that finds uneven workers": {12, 2, func(r *machines) { r.nodes[0].speed, r.nodes[1].speed = 0.8, 0.9 }},
		"if all are slow": {12, 0.3, func(r *machines) {
			for i, m := range r.nodes {
				m.speed = 0.2 + 0.003*float64(i)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newMachines(c.count, c.load)
			r.noise = 0.25
			c.change(r)
			r.expect(t, time.Hour, 0)
		})
	}
}

func TestOneLowMeasurementSparesNobody(t *testing.T) {
	r := newMachines(6, 0.6)
	r.nodes[0].lag, r.nodes[0].speed = time.Minute, 0.1
	r.pass(time.Second)
	r.nodes[0].speed = 1
	r.expect(t, time.Minute, 0)
}

func TestANodeThatIsALittleSlowIsSparedOnlyWhenFarBehind(t *testing.T) {
	r := newMachines(6, 0.65)
	r.nodes[0].speed = 0.6
	r.expect(t, 3*time.Minute, 0)
	r.expect(t, 3*time.Minute, 1, "e0")
}

func TestTwoSlowNodesDoNotTakeTurns(t *testing.T) {
	r := newMachines(6, 0.5)
	r.nodes[0].speed = 0.3
	r.expect(t, time.Minute, 1, "e0")
	r.nodes[1].speed = 0.2 // as a witness, it must not make the first look well
	r.expect(t, 3*time.Hour, 1, "e0")
	r.nodes[0].speed = 1
	r.expect(t, 2*time.Minute, 3, "e1")
}

func TestOneNodeInSixIsSparedAtMost(t *testing.T) {
	r := newMachines(12, 0.6)
	r.nodes[3].speed, r.nodes[7].speed = 0.3, 0.3
	r.expect(t, time.Minute, 2, "e3", "e7")
	r.nodes[9].speed = 0.3
	r.expect(t, time.Hour, 2, "e3", "e7")
	r.nodes = r.nodes[:9]
	r.expect(t, time.Hour, 3, "e3")
}

func TestANodeThatComesAndGoesIsTakenBackEverLater(t *testing.T) {
	for _, period := range []time.Duration{20 * time.Second, 2 * time.Minute, 10 * time.Minute} {
		r := newMachines(6, 0.6)
		for range 4 * time.Hour / period / 2 {
			r.nodes[0].speed = 0.2
			r.pass(period)
			r.nodes[0].speed = 1
			r.pass(period)
			if period >= 10*time.Minute {
				r.elect()
			}
		}
		doublings := 0
		for wait := leastWait; wait < period; wait *= 2 {
			doublings++
		}
		if r.expect(t, 0, 1+2*doublings, "e0"); r.marks["e0"].Wait < period {
			t.Errorf("with spells of %v it must be well for %v", period, r.marks["e0"].Wait)
		}
	}
}

func TestASparedNodeStaysSo(t *testing.T) {
	for name, change := range map[string]func(r *machines){
		"under a new leader":        (*machines).elect,
		"while another is away":     func(r *machines) { r.nodes[1].away = true },
		"in a flood":                func(r *machines) { r.load = 2 },
		"if it restarts, and stays": func(r *machines) { r.nodes[0].Session = "second" },
	} {
		t.Run(name, func(t *testing.T) {
			r := newMachines(6, 0.6)
			r.nodes[0].speed = 0.3
			r.expect(t, time.Minute, 1, "e0")
			change(r)
			r.expect(t, 2*time.Hour, 1, "e0")
		})
	}
}

func TestARestartEndsALongWait(t *testing.T) {
	r := newMachines(6, 0.6)
	r.marks["e0"] = coord.SlowMark{Why: "slow", Session: "first", Wait: mostWait}
	r.expect(t, 5*time.Minute, 0, "e0")
	r.nodes[0].away = true
	r.pass(5 * time.Second)
	r.nodes[0].away, r.nodes[0].Session = false, "second"
	r.expect(t, leastWait-time.Second, 0, "e0")
	r.expect(t, 2*measureEvery, 1)
}

func TestASparedNodeGetsWorkOnlyIfAllOthersAreDraining(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, etcd := peer.NewMem(), coord.NewMem(1)
		r := &roster{starts: map[string][]time.Time{}}
		for _, name := range []string{"slow", "sound"} {
			r.peer, r.cluster = peer.New(network.Host(name), nil), etcd.Join(t.Context(), coord.Member{Name: name, ID: name, Addr: name})
			ServeReports(r.peer, func(Poll) Report { return Report{} })
			if err := r.peer.Start(t.Context(), name); err != nil {
				t.Fatal(err)
			}
		}
		expect := func(worker string, spared int) {
			t.Helper()
			synctest.Wait()
			if c := r.poll(t.Context(), time.Now(), 0); len(c.workers) != 1 || c.workers[0].node != worker || len(c.spared) != spared || len(c.usable) != 2-spared {
				t.Errorf("the workers are %v, with %d spared and %d usable", c.workers, len(c.spared), len(c.usable))
			}
		}
		r.cluster.SetSlowMarks(t.Context(), coord.Unchanged("none", 0), map[string]coord.SlowMark{"slow": {Why: "it is slow"}})
		expect("sound", 1)
		if err := r.cluster.SetDraining(t.Context(), "sound", true); err != nil {
			t.Fatal(err)
		}
		expect("slow", 0)
	})
}

func TestASparedNodesPartitionsAreReplayedOnlyIfThatIsQuicker(t *testing.T) {
	const s = time.Second
	schedule, workers := position.Schedule{Window: time.Minute, Grace: 20 * s}, []worker{{session: "sound", threads: 1}, {session: "slow", threads: 1}}
	st := new(position.State)
	adopt(st, nil, workers)
	for _, c := range []struct {
		lag, sinceSeal time.Duration
		replayed       bool
	}{{5 * s, -40 * s, false}, {12 * s, -40 * s, true}, {15 * s, 13 * s, true}, {15 * s, 16 * s, false}, {31 * s, 40 * s, true}} {
		obs := observation{schedule: schedule, snap: &position.Snapshot{State: st},
			census: census{workers: workers[:1], usable: []string{"sound"}, spared: map[string]time.Duration{"slow": c.lag}}}
		if next := owners(obs, &position.Position{Time: schedule.SealAt(0) + int64(c.sinceSeal)}); (next != nil) != c.replayed {
			t.Errorf("%+v: the new owners are %+v", c, next)
		}
	}
}
