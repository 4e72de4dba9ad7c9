package link_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

func TestMain(m *testing.M) {
	if os.Getenv("TRACEFOLD_TEST_LOG") == "" {
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	os.Exit(m.Run())
}

// receiver stands in for the ledger, behind any number of center nodes.
type receiver struct {
	t *testing.T

	tries    atomic.Int64 // at the first delivery
	decoding atomic.Bool  // every node says that it is busy
	advises  atomic.Bool  // every node sends the region elsewhere

	mu       sync.Mutex
	got      map[string][]link.SentWindow
	arrived  []time.Time
	prepared []time.Time // when Prepare was called
	crossing spool.Entry // what it was last called for
	status   link.Status
	forgets  bool                    // it has no model to give as a base
	after    func([]link.SentWindow) // runs once a delivery is durable
	busy     time.Duration           // what a delivery takes
	home     string                  // if set, the other nodes send the region elsewhere
	beat     time.Duration           // what a heartbeat takes at a node that has had a delivery
	takers   []string                // the node of each delivery
}

// atNode is the receiver behind one node.
type atNode struct {
	*receiver
	name string
}

func (n atNode) Elsewhere(region string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.receiver.Elsewhere(region) || n.home != "" && n.home != n.name
}

func (n atNode) Deliver(ctx context.Context, region string, parcels []link.SentWindow) error {
	n.mu.Lock()
	n.takers = append(n.takers, n.name)
	n.mu.Unlock()
	return n.receiver.Deliver(ctx, region, parcels)
}

func (n atNode) Heard(ctx context.Context, region string, status link.Status) (string, error) {
	n.mu.Lock()
	var takes time.Duration
	if slices.Contains(n.takers, n.name) {
		takes = n.beat
	}
	n.mu.Unlock()
	clock.Sleep(ctx, takes)
	return n.receiver.Heard(ctx, region, status)
}

func (r *receiver) Deliver(ctx context.Context, region string, parcels []link.SentWindow) error {
	if len(r.sentWindows(region)) == 0 {
		r.tries.Add(1)
	}
	if time.Sleep(r.busy); ctx.Err() != nil {
		return ctx.Err()
	}
	r.mu.Lock()
	for _, p := range parcels {
		if early, ok := p.Prepared.([]byte); ok && !bytes.Equal(early, p.Model) {
			r.t.Errorf("window %s was prepared from other bytes", p.Start)
		}
		got := r.got[region]
		if n := len(got); n > 0 && p.Start.Before(got[n-1].End()) {
			continue
		} else if n > 0 && (p.Prev != got[n-1].Hash() || !p.Start.Equal(got[n-1].End())) {
			r.t.Errorf("window %s came after %s", p.Start, got[n-1].Start)
		}
		r.got[region], r.arrived = append(got, p), append(r.arrived, time.Now())
	}
	after := r.after
	r.mu.Unlock()
	if after != nil {
		after(parcels)
	}
	return nil
}

// Prepare returns a copy of the model, which it reads from the end.
func (r *receiver) Prepare(_ context.Context, _ string, e spool.Entry, read func(offset, n int64) ([]byte, error)) any {
	file := make([]byte, e.ModelBytes)
	r.mu.Lock()
	r.prepared, r.crossing = append(r.prepared, time.Now()), e
	r.mu.Unlock()
	for end := e.ModelBytes; end > 0; end -= 1001 {
		b, _ := read(max(end-1001, 0), min(end, 1001))
		copy(file[max(end-1001, 0):], b)
	}
	return file
}

func (r *receiver) Elsewhere(string) bool { return r.advises.Load() }

func (r *receiver) Model(_ context.Context, region, hash string) ([]byte, error) {
	for _, p := range r.sentWindows(region) {
		if p.ModelHash == hash && !r.forgets {
			return p.Model, nil
		}
	}
	return nil, errors.New("no such model")
}

func (r *receiver) Heard(_ context.Context, region string, status link.Status) (string, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.status = status
	if got := r.got[region]; len(got) > 0 {
		return got[len(got)-1].Hash(), nil
	}
	return "", nil
}

func (r *receiver) sentWindows(region string) []link.SentWindow {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.got[region])
}

// rig is one region and three centers.
type rig struct {
	linktest.Region
	*receiver
	wan     *linktest.WAN
	centers *linktest.Group
	cfg     link.Config
	sealed  []spool.Window
	digests keptDigests
	laned   atomic.Int64 // bytes that the lane delivered
}

var epoch = time.Unix(1_700_000_040, 0).UTC()

func run(t *testing.T, wan *linktest.WAN, cfg link.Config, test func(*testing.T, *rig)) {
	runEdges(t, 3, wan, cfg, test)
}

func runEdges(t *testing.T, edges int, wan *linktest.WAN, cfg link.Config, test func(*testing.T, *rig)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := linktest.NewWorld(t)
		r := &rig{receiver: &receiver{t: t, got: map[string][]link.SentWindow{}}, wan: wan}
		r.centers = w.NewGroup(pki.Identity{Role: pki.Center, Name: "center"}, 3, func(n *linktest.Node) {
			l, err := w.Net.Host(n.Name).Listen(n.Name + ":link")
			if err != nil {
				t.Fatal(err)
			}
			s := link.NewServer(n.Creds, atNode{r.receiver, n.Name})
			s.Join(n.Cluster, n.Peer)
			s.Busy = r.decoding.Load
			s.HandleLane("echo", func(_ context.Context, region string, body []byte) ([]byte, error) {
				r.laned.Add(int64(len(body)))
				return append([]byte(region), body[:min(len(body), link.MaxLaneReply-len(region))]...), nil
			})
			s.HandleLane("keys/reply", func(context.Context, string, []byte) ([]byte, error) { return nil, nil })
			s.HandleLane("name", func(context.Context, string, []byte) ([]byte, error) { return []byte(n.Name), nil })
			s.HandleLane("refuse", func(_ context.Context, _ string, nodes []byte) ([]byte, error) {
				if bytes.Contains(nodes, []byte(n.Name)) {
					return nil, errors.New("as asked")
				}
				return nil, nil
			})
			s.HandleLane("outlast", func(ctx context.Context, _ string, _ []byte) ([]byte, error) { <-ctx.Done(); return nil, ctx.Err() })
			s.HandleDigests(&r.digests)
			s.HandleCoverage(recovering)
			n.Tasks.Go(func() { _ = s.Serve(n.Ctx, l) })
		})
		for _, name := range r.centers.Names {
			cfg.Centers = append(cfg.Centers, name+":link")
		}
		r.cfg = cfg
		cfg.Centers = wan.Centers(t, cfg.Centers...)
		r.Region = w.NewRegion("r1", edges, time.Minute, wan, cfg)
		time.Sleep(6 * time.Second)
		test(t, r)
		if peak := wan.Peak(); peak > cfg.BitsPerSecond {
			t.Errorf("%d bit/s crossed a link of %d bit/s", peak, cfg.BitsPerSecond)
		}
		r.check()
	})
}

func (r *rig) seal(models ...[]byte) {
	r.T.Helper()
	for batch := range slices.Chunk(models, 500) {
		first := len(r.sealed)
		for _, m := range batch {
			r.sealed = append(r.sealed, spool.Window{Start: epoch.Add(time.Duration(len(r.sealed)) * time.Minute), Model: m})
		}
		if !r.Seal(r.sealed[first:]...) {
			r.T.Fatal("cannot seal")
		}
	}
}

// check requires every sealed window, in order, with its bytes.
func (r *rig) check() {
	got := r.sentWindows("r1")
	if len(got) != len(r.sealed) {
		r.T.Fatalf("the center has %d windows of %d", len(got), len(r.sealed))
	}
	for i, w := range r.sealed {
		if !got[i].Start.Equal(w.Start) || !bytes.Equal(got[i].Model, w.Model) {
			r.T.Errorf("window %d is %s with %d bytes, not %s with %d", i, got[i].Start, len(got[i].Model), w.Start, len(w.Model))
		}
	}
}

func (r *rig) linkBytes() (n int64) {
	for _, p := range r.sentWindows("r1") {
		n += p.LinkBytes
	}
	return n
}

// noise returns a model of about size bytes, nearly all of them names that
// depend on the seed and do not compress.
func noise(t *testing.T, seed byte, size int) []byte {
	random := rand.NewChaCha8([32]byte{seed})
	var traces []querytest.Trace
	for name := make([]byte, 150); len(traces)*len(name) < size; {
		_, _ = random.Read(name)
		text := base64.StdEncoding.EncodeToString(name)
		traces = append(traces, querytest.Trace{ID: span.TraceID(name), Spans: []span.Span{{
			ID: 1, Start: epoch.UnixNano(), End: epoch.UnixNano() + 1e6,
			Op: span.NewOp(text[:1], text, span.KindServer), Resource: span.NewResource(nil),
		}}})
	}
	return querytest.Fit(t, time.Minute, traces...)
}

// fragments returns a model that is nearly all random keys of missing parents,
// which the link's cache cannot save.
func fragments(t *testing.T, n int) []byte {
	random, f := rand.New(rand.NewPCG(1, 2)), model.NewFitter(model.Config{})
	spans := []span.Span{{ID: 1, End: epoch.UnixNano(), Op: span.NewOp("a", "b", span.KindServer), Resource: span.NewResource(nil)}}
	for range n {
		spans[0].Parent = random.Uint64()
		var id span.TraceID
		binary.BigEndian.PutUint64(id[8:], random.Uint64())
		f.AddTrace(id, spans)
	}
	file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func farWAN() *linktest.WAN { return &linktest.WAN{Delay: 75 * time.Millisecond, StreamBytes: 120_000} }

var slow = link.Config{BitsPerSecond: 400_000}

// The design's worst case: models take a quarter of the link, none of it is
// saved by the link's cache, and they go on coming while the backlog drains.
func TestCatchUpTakesUnderFourTenthsOfTheCut(t *testing.T) {
	testenv.Long(t)
	t.Run("alone", func(t *testing.T) { catchUp(t, nil) })
	t.Run("with samples and recalls", func(t *testing.T) { catchUp(t, busyLane) })
}

// busyLane sends a bundle of 1 MiB every 10 s, and answers a recall of 20 kB each second.
func busyLane(ctx context.Context, lane *link.Lane) {
	var calls sync.WaitGroup
	defer calls.Wait()
	calls.Go(func() {
		for body := make([]byte, floodBytes); clock.Sleep(ctx, 10*time.Second); {
			_, _ = lane.Bulk("echo", body)
		}
	})
	for body := make([]byte, 20_000); clock.Sleep(ctx, time.Second); {
		_, _ = lane.Call("echo", body)
	}
}

func catchUp(t *testing.T, lane func(context.Context, *link.Lane)) {
	const rate, cut, longest = 20_000_000, 4 * time.Minute, 96 * time.Second
	runEdges(t, 1, farWAN(), link.Config{BitsPerSecond: rate, Lane: lane}, func(t *testing.T, r *rig) {
		r.busy = 2 * time.Second
		file := fragments(t, 1_300_000)
		onLink := len(model.Diff(file, file))
		interval := time.Duration(onLink*8*4) * time.Second / rate
		r.wan.Cut()
		healed := time.Now().Add(cut)
		time.AfterFunc(cut, r.wan.Heal)
		for time.Since(healed) < longest {
			time.Sleep(interval)
			r.seal(file)
		}
		r.Drain(time.Minute)
		// The backlog is gone at the first window that did not wait for another.
		parcels := r.sentWindows("r1")
		for i := int(cut / interval); i+1 < len(parcels); i++ {
			if sealedNext := healed.Add(-cut + time.Duration(i+2)*interval); r.arrived[i].Add(-r.busy).Before(sealedNext) {
				if took := r.arrived[i].Sub(healed); took > longest {
					t.Errorf("a cut of %s took %s to catch up", cut, took)
				}
				t.Logf("%d windows of %d bytes took %s", i+1, onLink, r.arrived[i].Sub(healed))
				return
			}
		}
		t.Errorf("a cut of %s was not made up in %s", cut, longest)
	})
}

const floodCalls, floodBytes = 4, 1 << 20

func flood(ctx context.Context, lane *link.Lane) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for i := range floodCalls {
		calls.Go(func() {
			for body := bytes.Repeat([]byte{byte(i)}, floodBytes); ctx.Err() == nil; {
				_, _ = lane.Call("echo", body)
			}
		})
	}
}

func TestFillsAFarLinkButNeverPassesItsRate(t *testing.T) {
	run(t, farWAN(), link.Config{BitsPerSecond: 20e6, Lane: flood}, func(t *testing.T, r *rig) {
		time.Sleep(12 * time.Second)
		if peak := r.wan.Peak(); peak < 18.5e6 {
			t.Errorf("the link peaked at %d bit/s", peak)
		}
		// What waits in buffers during a stall crosses at once afterwards.
		r.wan.Cut()
		time.Sleep(4 * time.Second)
		r.wan.Heal()
		time.Sleep(12 * time.Second)
	})
}

func TestTwoShippersStayUnderTheRate(t *testing.T) {
	run(t, farWAN(), link.Config{BitsPerSecond: 2e6, Lane: flood}, func(t *testing.T, r *rig) {
		for range 3 {
			time.Sleep(11 * time.Second)
			old := r.Shipper()
			r.Coord.Cut(old) // it can still reach the center
			time.Sleep(10 * time.Second)
			before := r.wan.Sent()
			if time.Sleep(5 * time.Second); r.wan.Sent()-before < 1e6 {
				t.Error("no other node took over")
			}
			r.Coord.Heal(old)
		}
	})
}

func TestResumesAfterACut(t *testing.T) {
	run(t, farWAN(), slow, func(t *testing.T, r *rig) {
		r.seal(noise(t, 0, 1_000_000))
		for range 2 {
			time.Sleep(9 * time.Second)
			r.wan.Cut()
			time.Sleep(41 * time.Second)
			r.wan.Heal()
		}
		r.Drain(time.Minute)
		if sent := r.wan.Sent(); sent > r.linkBytes()*5/4 {
			t.Errorf("a model of %d bytes took %d on the link", r.linkBytes(), sent)
		}
	})
}

func TestTheCenterBeginsOnAModelThatIsStillCrossing(t *testing.T) {
	run(t, farWAN(), slow, func(t *testing.T, r *rig) {
		file := fragments(t, 150_000)
		r.seal(file)
		r.Drain(time.Minute)
		if r.sentWindows("r1")[0].Prepared == nil || r.arrived[0].Sub(r.prepared[0]) < 5*time.Second {
			t.Errorf("it began at %v on a model that was whole at %v", r.prepared, r.arrived)
		}
		// After a stall the upload goes on. What the center made of the model outlasts a short one.
		for _, cut := range []time.Duration{4 * time.Second, 20 * time.Second, 2 * time.Minute} {
			before := r.wan.Sent()
			r.seal(file)
			time.Sleep(9 * time.Second)
			r.wan.Cut()
			time.Sleep(cut)
			r.wan.Heal()
			r.Drain(time.Minute)
			if sent := r.wan.Sent() - before; sent > int64(len(file))*3/2 {
				t.Errorf("a model of %d bytes took %d on the link", len(file), sent)
			}
			if all := r.sentWindows("r1"); cut < 5*time.Second && all[len(all)-1].Prepared == nil {
				t.Errorf("a stall of %v cost the center its work", cut)
			}
		}
		// A center that has lost the model's base refuses the difference, but keeps the rest of the upload.
		r.forgets = true
		before := r.wan.Sent()
		r.seal(file)
		r.Drain(time.Minute)
		if sent := r.wan.Sent() - before; sent > int64(len(file))*6/5 {
			t.Errorf("without its base, a model of %d bytes took %d on the link", len(file), sent)
		}
	})
}

func TestLargeModelsCrossThroughFaults(t *testing.T) {
	file := fragments(t, 40_000)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run(t, farWAN(), slow, func(_ *testing.T, r *rig) {
				random := rand.New(rand.NewPCG(seed, 1))
				for range 12 {
					r.seal(file)
					time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
					group := []*linktest.Group{r.centers, r.centers, r.Group}[random.IntN(3)]
					name := group.Names[random.IntN(3)]
					group.Crash(name, seed)
					time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
					group.Start(name)
					time.Sleep(time.Second)
				}
				r.Drain(3 * time.Minute)
			})
		})
	}
}

func TestThousandsOfTinyWindows(t *testing.T) {
	run(t, farWAN(), link.Config{BitsPerSecond: 20e6}, func(t *testing.T, r *rig) {
		r.wan.Cut()
		r.seal(slices.Repeat([][]byte{querytest.Fit(t, time.Minute), noise(t, 0, 100)}, 2500)...)
		time.Sleep(time.Minute)
		r.wan.Heal()
		t.Log("drained in", r.Drain(10*time.Second))
	})
}

func TestFailsOverBetweenCenters(t *testing.T) {
	run(t, farWAN(), slow, func(t *testing.T, r *rig) {
		for i, alive := range r.centers.Names {
			r.Net.Heal()
			r.centers.Start(alive)
			r.centers.Crash(r.centers.Names[(i+1)%3], 0)
			r.Net.Isolate(r.centers.Names[(i+2)%3])
			r.seal(noise(t, byte(i), 50_000))
			r.Drain(15 * time.Second)
		}
	})
}

func TestADeliveryThatOutlastsItsCallIsAppliedAndNotRepeated(t *testing.T) {
	run(t, farWAN(), slow, func(t *testing.T, r *rig) {
		r.busy = 10 * time.Minute
		r.seal(noise(t, 0, 1000))
		time.Sleep(11 * time.Minute)
		if tries := r.tries.Load(); tries > 3 {
			t.Errorf("three centers worked on the delivery %d times", tries)
		}
	})
}

func TestALostConfirmationCostsNoSecondUpload(t *testing.T) {
	run(t, farWAN(), slow, func(t *testing.T, r *rig) {
		r.after = func([]link.SentWindow) {
			r.wan.Cut()
			time.AfterFunc(20*time.Second, r.wan.Heal)
		}
		r.seal(noise(t, 0, 400_000))
		r.Drain(time.Minute)
		if sent := r.wan.Sent(); sent > r.linkBytes()*3/2 {
			t.Errorf("a model of %d bytes took %d on the link", r.linkBytes(), sent)
		}
	})
}

func TestNamesCrossOnceAndEitherEndMayForget(t *testing.T) {
	run(t, farWAN(), slow, func(t *testing.T, r *rig) {
		file := noise(t, 0, 100_000)
		deliver := func() int64 {
			before := r.linkBytes()
			r.seal(file, querytest.Fit(t, time.Minute))
			r.Drain(time.Minute)
			return r.linkBytes() - before
		}
		whole := deliver()
		if again := deliver(); again > whole/4 {
			t.Errorf("the same names took %d bytes, then %d", whole, again)
		}
		r.forgets = true
		deliver()
		r.forgets = false
		r.Crash(r.Shipper(), 0)
		deliver()
	})
}

func TestALinkFarSlowerThanConfigured(t *testing.T) {
	wan := farWAN()
	wan.LinkBytes = 20_000
	run(t, wan, link.Config{BitsPerSecond: 20e6}, func(t *testing.T, r *rig) {
		r.seal(noise(t, 0, 1_000_000))
		r.Drain(2 * time.Minute)
		file := fragments(t, 370_000)
		if len(file) < 4_380_000 { // more than the center waits for in one call
			t.Fatalf("the model has only %d bytes", len(file))
		}
		r.seal(file)
		r.Drain(5 * time.Minute)
	})
}

func TestTheSlowestLink(t *testing.T) {
	run(t, farWAN(), link.Config{BitsPerSecond: config.MinLinkRate}, func(t *testing.T, r *rig) {
		r.seal(noise(t, 0, 100_000), noise(t, 1, 100_000))
		r.Drain(time.Minute)
	})
}

func TestALostModelDoesNotBlockTheSpool(t *testing.T) {
	run(t, farWAN(), slow, func(t *testing.T, r *rig) {
		r.wan.Cut()
		r.Stop()
		for _, name := range r.Names {
			r.Start(name)
		}
		r.seal(noise(t, 0, 5000))
		r.Stop()
		for _, name := range r.Names {
			r.Wipe(name)
			r.Start(name)
		}
		r.sealed[0].Model = nil
		r.seal(noise(t, 1, 5000))
		r.wan.Heal()
		r.Drain(time.Minute)
	})
}

func TestModelsGoBeforeTheLane(t *testing.T) {
	run(t, farWAN(), link.Config{BitsPerSecond: 2e6, Lane: flood}, func(t *testing.T, r *rig) {
		r.seal(noise(t, 0, 2_000_000))
		took := r.Drain(time.Minute)
		if share := float64(r.linkBytes()*8) / took.Seconds() / 2e6; share < 0.8 {
			t.Errorf("the model had %.2f of the link", share)
		}
	})
}

func TestTheCertificateNamesTheRegion(t *testing.T) {
	replies := make(chan string, 1)
	cfg := slow
	cfg.Lane = func(_ context.Context, lane *link.Lane) {
		reply, _ := lane.Call("echo", []byte(" asks"))
		if _, err := lane.Call("absent", nil); err != nil && strings.Contains(err.Error(), "unknown route") {
			replies <- string(reply)
		}
	}
	run(t, farWAN(), cfg, func(t *testing.T, r *rig) {
		if len(replies) != 1 || <-replies != "r1 asks" {
			t.Error("the lane did not carry a call from r1")
		}
		// These nodes call their spool r1, whatever their certificates say.
		stranger := linktest.NewWorld(t)
		stranger.Net = r.Net
		impostor := func(w *linktest.World, id pki.Identity) {
			g := w.NewGroup(id, 1, func(n *linktest.Node) {
				sp := spool.New(n.Cluster, n.Store, "r1", time.Minute)
				n.Value = sp
				n.Tasks.Go(func() { _ = sp.Run(n.Ctx) })
				n.Tasks.Go(func() {
					link.NewShipper(sp, n.Cluster, w.Net.Host(n.Name), n.Creds, link.Config{Centers: r.cfg.Centers}).Run(n.Ctx)
				})
			})
			linktest.Region{Group: g}.Seal(spool.Window{Start: epoch, Model: noise(t, 0, 100)})
		}
		impostor(r.World, pki.Identity{Role: pki.Edge, Region: "r2", Name: "other"})
		impostor(r.World, pki.Identity{Role: pki.Operator, Region: "r1", Name: "operator"})
		impostor(stranger, pki.Identity{Role: pki.Edge, Region: "r1", Name: "stranger"})
		time.Sleep(time.Minute)
		if len(r.sentWindows("r2")) != 1 || len(r.sentWindows("")) != 0 {
			t.Error("the window of r2's certificate, and only that, must go to r2")
		}
	})
}

func TestHeartbeatShowsTheRegion(t *testing.T) {
	cfg := slow
	cfg.SpoolLimit = func() int64 { return 1 << 30 }
	run(t, farWAN(), cfg, func(t *testing.T, r *rig) {
		down := r.Names[(slices.Index(r.Names, r.Shipper())+1)%3]
		r.seal(noise(t, 0, 1_000_000))
		r.Crash(down, 0)
		time.Sleep(14 * time.Second)
		r.mu.Lock()
		s := r.status
		r.mu.Unlock()
		away := slices.DeleteFunc(s.Nodes, func(n link.Node) bool { return n.Up })
		if s.SpoolWindows != 1 || s.SpoolBytes < 1e6 || s.SpoolLimit != 1<<30 || s.Size != 3 || s.Shipper != r.Shipper() ||
			s.UsedBitsPerSecond < 360_000 || s.UsedBitsPerSecond > 400_000 || len(away) != 1 || away[0].Name != down {
			t.Errorf("status %+v", s)
		}
		r.Drain(time.Minute)
	})
}
