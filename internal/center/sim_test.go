package center_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/pki"
	"tracefold/internal/testenv"
)

var seeds = flag.Int("seeds", 24, "how many seeds TestRandomFaults runs")

func TestMain(m *testing.M) {
	if os.Getenv("TRACEFOLD_TEST_LOG") == "" {
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	os.Exit(m.Run())
}

// sim is a region and a center of three nodes each, with an operator who keeps
// asking every center node and holds each answer against the oracle.
type sim struct {
	t       *testing.T
	traffic *querytest.Traffic
	wan     *linktest.WAN
	region  linktest.Region
	center  *linktest.Group

	sealed  int
	shown   atomic.Int64 // the most windows that any answer had
	answers atomic.Int64
}

// The windows straddle a multiple of 10 minutes, so that roll-ups take part.
var first = time.Date(2000, 1, 1, 0, 7, 0, 0, time.UTC)

func simulate(t *testing.T, traffic *querytest.Traffic, test func(*sim)) {
	synctest.Test(t, func(t *testing.T) {
		s := newSim(t, traffic, true)
		test(s)
		s.finish()
	})
}

func newSim(t *testing.T, traffic *querytest.Traffic, asking bool) *sim {
	w := linktest.NewWorld(t)
	s := &sim{t: t, traffic: traffic, wan: &linktest.WAN{Delay: 20 * time.Millisecond}}
	s.center = w.NewGroup(pki.Identity{Role: pki.Center, Name: "center"}, 3, func(n *linktest.Node) {
		l := ledger.New(n.Cluster, n.Store, ledger.Config{})
		engine := query.New(l, n.Store, query.Limits{CacheBytes: 1})
		n.Value = engine
		listener, err := w.Net.Host(n.Name).Listen(n.Name + ":link")
		if err != nil {
			t.Fatal(err)
		}
		n.Tasks.Go(func() { l.Run(n.Ctx) })
		n.Tasks.Go(func() { _ = link.NewServer(n.Creds, l).Serve(n.Ctx, listener) })
		n.Tasks.Go(func() {
			for asking && n.Ctx.Err() == nil {
				_, _ = s.ask(n.Ctx, engine)
				select {
				case <-time.After(1700 * time.Millisecond):
				case <-n.Ctx.Done():
				}
			}
		})
	})
	cfg := link.Config{BitsPerSecond: 1e6}
	for _, name := range s.center.Names {
		cfg.Centers = append(cfg.Centers, name+":link")
	}
	s.region = w.NewRegion("r1", 3, traffic.Length, s.wan, cfg)
	time.Sleep(5 * time.Second)
	return s
}

// ask returns how many windows a node shows. An answer must be exactly the
// oracle's for some number of windows, and no fewer than were shown before.
func (s *sim) ask(ctx context.Context, e *query.Engine) (int, error) {
	floor := s.shown.Load()
	to := first.Add(time.Hour)
	const by = query.ByService | query.ByName
	step := []time.Duration{query.PerWindow, 10 * time.Minute}[s.answers.Add(1)%2]
	answer, err := e.Sums(ctx, query.SumsQuery{Filter: query.Filter{To: to, Regions: []string{"r1"}}, By: by, Step: step})
	if err != nil {
		return 0, err
	}
	if len(answer.Gaps) != 1 || answer.Gaps[0].State != ledger.Pending || len(answer.Incomplete) > 0 {
		s.t.Errorf("the answer lacks %+v", answer.Coverage)
		return 0, nil
	}
	next := answer.Gaps[0].Start
	n := max(int(next.Sub(first)/s.traffic.Length), 0)
	want := map[querytest.Cell]uint64{}
	for cell, count := range s.traffic.Count(n, func(w time.Time) bool { return w.Before(next) }) {
		cell.Window = ledger.Floor(time.Unix(cell.Window, 0), step).Unix()
		want[cell] += count
	}
	if got := querytest.Cells(answer); !maps.Equal(got, want) {
		s.t.Errorf("after %d windows, by %s:\n got %v\nwant %v", n, step, got, want)
	}
	if int64(n) < floor {
		s.t.Errorf("an answer has %d windows, after one with %d", n, floor)
	}
	for old := floor; old < int64(n) && !s.shown.CompareAndSwap(old, int64(n)); {
		old = s.shown.Load()
	}
	return n, nil
}

// seal spools the next window, if the region can.
func (s *sim) seal() {
	if s.sealed < len(s.traffic.Windows) && s.region.Seal(s.traffic.Windows[s.sealed]) {
		s.sealed++
	}
}

func (s *sim) groups() []*linktest.Group { return []*linktest.Group{s.region.Group, s.center} }

func (s *sim) heal() {
	s.wan.Heal()
	s.center.Net.Heal()
	for _, g := range s.groups() {
		g.Coord.SetFault(nil)
		for _, name := range g.Names {
			g.Disks[name].SetFault(nil)
			g.Disks[name].SetCapacity(8 << 30)
			g.Coord.Heal(name)
			g.Start(name)
		}
	}
}

// finish heals everything. Then all that was sealed must show on every node, also
// after all of them lose power and one its disk.
func (s *sim) finish() {
	s.heal()
	for range 10 * len(s.traffic.Windows) {
		s.seal()
	}
	s.region.Drain(2 * time.Minute)
	s.center.Stop()
	s.center.Wipe(s.center.Names[s.answers.Load()%3])
	s.heal()
	time.Sleep(time.Second)
	for _, name := range s.center.Names {
		if n, err := s.ask(context.Background(), s.center.Up(name).Value.(*query.Engine)); n != len(s.traffic.Windows) {
			s.t.Errorf("%s shows %d windows of %d: %v", name, n, len(s.traffic.Windows), err)
		}
	}
}

// atStep kills the node that makes the nth write to a disk or to etcd, counted
// from now. Each transaction is two steps: before and after it is applied.
func (s *sim) atStep(n int64) (steps *atomic.Int64) {
	steps = new(atomic.Int64)
	for _, g := range s.groups() {
		step := func(name string) error {
			if g.Up(name) == nil || steps.Add(1) == n {
				return g.Kill(name)
			}
			return nil
		}
		g.Coord.SetFault(func(name string, _ bool) error { return step(name) })
		for _, name := range g.Names {
			g.Disks[name].SetFault(func(op vfs.Op, _ string) error {
				if op == vfs.OpOpen || op == vfs.OpRead || op == vfs.OpList {
					return nil
				}
				return step(name)
			})
		}
	}
	return steps
}

func TestCrashAtEveryStepOfADelivery(t *testing.T) {
	testenv.Long(t)
	traffic := querytest.NewTraffic(t, 1, first, time.Minute, 3, 2)
	if len(traffic.Windows[1].Model) <= 512 {
		t.Fatal("the model must be too large for its spool entry")
	}
	deliver := func(s *sim, crashAt int64) int64 {
		s.seal()
		s.region.Drain(time.Minute)
		steps := s.atStep(crashAt)
		s.seal()
		time.Sleep(time.Second)
		total := steps.Load()
		time.Sleep(12 * time.Second) // the others carry on without the dead node
		for _, g := range s.groups() {
			for _, name := range g.Names {
				if g.Up(name) == nil {
					g.Crash(name, uint64(crashAt))
				}
			}
		}
		if s.sealed == 2 {
			s.region.Drain(30 * time.Second)
		}
		return total
	}
	var steps int64
	simulate(t, traffic, func(s *sim) { steps = deliver(s, 0) })
	if t.Logf("a delivery has %d steps", steps); steps < 30 {
		t.Fatal("the faults are not wired in")
	}
	for step := range steps {
		t.Run(fmt.Sprint("step", step+1), func(t *testing.T) {
			t.Parallel()
			simulate(t, traffic, func(s *sim) { deliver(s, step+1) })
		})
	}
}

func TestRandomFaults(t *testing.T) {
	testenv.Long(t)
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			traffic := querytest.NewTraffic(t, seed, first, time.Minute, 16, 5)
			random := rand.New(rand.NewPCG(seed, 1))
			simulate(t, traffic, func(s *sim) {
				for range 16 {
					s.fault(random)
					s.seal()
					time.Sleep(time.Duration(random.Int64N(int64(300*time.Millisecond))) << random.IntN(7))
					if random.IntN(3) == 0 {
						s.heal()
					}
				}
			})
		})
	}
}

// fault does one thing that the copies cover.
func (s *sim) fault(random *rand.Rand) {
	g := s.groups()[random.IntN(2)]
	name := g.Names[random.IntN(3)]
	if shipper := s.region.Shipper(); g != s.center && shipper != "" && random.IntN(2) == 0 {
		name = shipper
	}
	switch random.IntN(10) {
	case 0:
		g.Crash(name, random.Uint64())
	case 1:
		for _, name := range g.Names {
			g.Crash(name, random.Uint64())
		}
	case 2:
		g.Coord.Cut(name) // a shipper carries on, and a center falls behind
	case 3:
		g.Net.Isolate(name)
	case 4:
		all := slices.Concat(s.region.Names, s.center.Names)
		g.Net.Cut(name, all[random.IntN(len(all))])
	case 5:
		s.wan.Cut()
	case 6:
		for _, name := range g.Names[:1+random.IntN(3)] {
			g.Disks[name].SetCapacity(1)
		}
	case 7:
		g.Disks[name].SetFault(func(op vfs.Op, _ string) error {
			if op == vfs.OpSync {
				return os.ErrInvalid
			}
			return nil
		})
	default:
		s.atStep(1 + random.Int64N(80))
	}
}

func TestConcurrentDeliveriesApplyOnce(t *testing.T) {
	traffic := querytest.NewTraffic(t, 2, first, time.Minute, 12, 3)
	var parcels []link.SentWindow
	prev := "start"
	for _, w := range traffic.Windows {
		e, err := spool.Describe(w, time.Minute, first, prev)
		if err != nil {
			t.Fatal(err)
		}
		parcels, prev = append(parcels, link.SentWindow{Entry: e, Model: w.Model}), e.Hash()
	}
	c := querytest.New(t, ledger.Config{})
	var shippers sync.WaitGroup
	for size := range 4 {
		shippers.Go(func() {
			for batch := range slices.Chunk(parcels, size+1) {
				if err := c.Ledger.Deliver(t.Context(), "r1", batch); err != nil {
					t.Error(err)
				}
			}
		})
	}
	shippers.Wait()
	if n, err := (&sim{t: t, traffic: traffic}).ask(t.Context(), c.Engine); n != len(parcels) {
		t.Errorf("%d windows show: %v", n, err)
	}
}

func TestMoreFailuresThanTheCopiesCover(t *testing.T) {
	traffic := querytest.NewTraffic(t, 1, first, time.Minute, 4, 0)
	early := querytest.Call(1, "early", traffic.Windows[2].Start, time.Second, 0)
	traffic.Windows[1].Model = querytest.Fit(t, time.Minute, append(traffic.Traces[1], early)...)
	synctest.Test(t, func(t *testing.T) {
		s := newSim(t, traffic, false)
		for range 2 {
			s.seal()
		}
		s.region.Drain(time.Minute)
		s.center.Stop()
		for _, name := range s.center.Names { // etcd survives, as it can on other nodes
			s.center.Wipe(name)
		}
		s.heal()
		for range 2 {
			s.seal()
		}
		s.region.Drain(time.Minute)
		time.Sleep(30 * time.Second)
		windows, err := s.center.Up(s.center.Names[0]).Value.(*query.Engine).Windows(t.Context(), query.Filter{})
		var states []ledger.State
		for _, w := range windows {
			states = append(states, w.State)
		}
		if !slices.Equal(states, []ledger.State{ledger.Lost, ledger.Lost, ledger.Applied, ledger.Applied}) ||
			len(windows[2].Incomplete) != 1 || len(windows[3].Incomplete) != 0 {
			t.Errorf("%+v, %v", windows, err)
		}
	})
}
