package exact_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/archive"
	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/ring"
	"tracefold/internal/edge/supply"
	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/span/record"
)

// world is two regions and a center, on real links, in a bubble.
type world struct {
	t       *testing.T
	rng     *rand.Rand
	centers *linktest.Group
	regions map[string]*region
	sent    exacttest.Sent
	shelf   shelf
}

type region struct {
	*linktest.Group
	centers []string
	wan     *linktest.WAN
	spool   *spool.Spool // of the node that started last
	bundle  atomic.Int64 // bytes
	loses   atomic.Bool  // its next bundle
}

type options struct {
	bits, ring, center int64
	oneIn              int
	dropKeys           *[]string // for the nodes that start from now on
}

var usual = options{bits: 20e6, ring: 64 << 20, center: 1 << 30, oneIn: 4}

// shelf is a center that confirms models.
type shelf struct {
	models    sync.Map // by hash
	linkBytes atomic.Int64
}

func (*shelf) Prepare(context.Context, string, spool.Entry, func(int64, int64) ([]byte, error)) any {
	return nil
}

func (*shelf) Elsewhere(string) bool { return false }

func (*shelf) Heard(context.Context, string, link.Status) (string, error) { return "", nil }

func (s *shelf) Deliver(_ context.Context, _ string, parcels []link.SentWindow) error {
	for _, p := range parcels {
		s.models.Store(p.ModelHash, p.Model)
		s.linkBytes.Add(p.LinkBytes)
	}
	return nil
}

func (s *shelf) Model(_ context.Context, _, hash string) ([]byte, error) {
	if m, ok := s.models.Load(hash); ok {
		return m.([]byte), nil
	}
	return nil, errors.ErrUnsupported
}

// beside is a network of second ports, as linktest keeps each node's first to itself.
type beside struct{ peer.Network }

func (b beside) Listen(addr string) (net.Listener, error) { return b.Network.Listen(addr + ":2") }

func (b beside) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return b.Network.Dial(ctx, strings.TrimSuffix(addr, ":80")+":2")
}

func port(lw *linktest.World, n *linktest.Node) *peer.Node {
	p := peer.New(beside{lw.Net.Host(n.Name)}, n.Creds)
	n.Tasks.Go(func() { _ = p.Serve(n.Ctx, n.Name) })
	return p
}

// simulate runs scenario once both regions are connected.
func simulate(t *testing.T, o options, scenario func(*world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		lw := linktest.NewWorld(t)
		t.Cleanup(func() { lw.Net.Heal(); time.Sleep(10 * time.Minute) })
		w := &world{t: t, rng: rand.New(rand.NewPCG(1, 2)), regions: map[string]*region{}}
		w.centers = lw.NewGroup(pki.Identity{Role: pki.Center, Name: "c"}, 3, func(n *linktest.Node) {
			server := link.NewServer(n.Creds, &w.shelf)
			limits := func(context.Context) (int64, time.Time, error) { return o.center, time.Now().Add(-time.Hour), nil }
			peers := port(lw, n)
			server.Join(n.Cluster, peers)
			a := archive.New(archive.Config{Limits: limits, Regions: func() []string { return []string{"r1", "r2"} }},
				n.Cluster, n.Store, peers, server)
			ln, err := lw.Net.Host(n.Name).Listen(n.Name + ":link")
			if err != nil {
				t.Fatal(err)
			}
			n.Value = a
			n.Tasks.Go(func() { a.Run(n.Ctx) })
			n.Tasks.Go(func() { _ = server.Serve(n.Ctx, ln) })
		})
		for _, name := range []string{"r1", "r2"} {
			r := &region{wan: &linktest.WAN{Delay: 75 * time.Millisecond}}
			w.regions[name], r.centers = r, r.wan.Centers(t, "c-0:link", "c-1:link", "c-2:link")
			r.Group = lw.NewGroup(pki.Identity{Role: pki.Edge, Region: name, Name: name}, 3, func(n *linktest.Node) {
				r.serve(n, port(lw, n), name, o, r.wan.Over(lw.Net, n.Name))
			})
		}
		time.Sleep(20 * time.Second)
		scenario(w)
	})
}

func (r *region) serve(n *linktest.Node, p *peer.Node, name string, o options, network peer.Network) {
	sp := spool.New(n.Cluster, n.Store, name, time.Minute)
	s := supply.New(supply.Config{
		Ring: ring.Config{Bytes: o.ring, DropKeys: *cmp.Or(o.dropKeys, new([]string))}, OneIn: o.oneIn, Window: time.Minute, BitsPerSecond: o.bits,
		Spooled: func() bool { _, windows := sp.Usage(); return windows > 0 },
	}, n.Disk, n.Cluster, p)
	shipper := link.NewShipper(sp, n.Cluster, network, n.Creds, link.Config{
		Centers: r.centers, BitsPerSecond: o.bits,
		Lane: func(ctx context.Context, lane *link.Lane) { s.Ship(ctx, counted{lane, r}) },
	})
	n.Value, r.spool = s, sp
	n.Tasks.Go(func() { s.Run(n.Ctx) })
	n.Tasks.Go(func() { _ = sp.Run(n.Ctx) }) // it fails only on a later format
	n.Tasks.Go(func() { shipper.Run(n.Ctx) })
}

type counted struct {
	*link.Lane
	region *region
}

func (c counted) Bulk(name string, body []byte) ([]byte, error) {
	if c.region.bundle.Add(int64(len(body))); c.region.loses.Swap(false) {
		return nil, errors.New("the session ended")
	}
	return c.Lane.Bulk(name, body)
}

// anyUp returns what runs on one of a group's nodes.
func anyUp[T any](w *world, g *linktest.Group) T {
	for {
		if n := g.Up(g.Names[w.rng.IntN(len(g.Names))]); n != nil {
			return n.Value.(T)
		}
	}
}

func (w *world) archive() *archive.Archive { return anyUp[*archive.Archive](w, w.centers) }

func (w *world) send(region, service string, spans ...exacttest.Span) {
	request := exacttest.Request(service, spans...)
	b, err := record.NewParser(nil).Traces(request)
	if err != nil {
		w.t.Fatal(err)
	}
	w.sent.Add(region, request)
	for range 1 + w.rng.IntN(5)/4 { // some are resent
		anyUp[*supply.Node](w, w.regions[region].Group).OnStored(intake.Request{Body: request}, b)
	}
}

func (w *world) randomID() (id span.TraceID) {
	binary.BigEndian.PutUint64(id[:], w.rng.Uint64())
	binary.BigEndian.PutUint64(id[8:], w.rng.Uint64())
	return id
}

func (w *world) noise(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(w.rng.Uint32())
	}
	return b
}

// play sends, each second, so many traces with a root in r1 and a leaf in r2.
func (w *world) play(d time.Duration, each, payload int, next func() span.TraceID) (ids []span.TraceID) {
	for range d / time.Second {
		var roots, leaves []exacttest.Span
		for range each {
			root := exacttest.Span{Trace: next(), ID: w.rng.Uint64(), Name: "root", End: time.Now(), Duration: time.Second, Payload: w.noise(payload)}
			roots, ids = append(roots, root), append(ids, root.Trace)
			leaves = append(leaves, exacttest.Span{Trace: root.Trace, ID: w.rng.Uint64(), Parent: root.ID, Name: "leaf", End: root.End})
		}
		w.send("r1", "front", roots...)
		w.send("r2", "back", leaves...)
		time.Sleep(time.Second)
	}
	return ids
}

// judge returns how many spans an answer lacks. One that lacks any must say so, and lack none from before its CompleteThrough.
func (w *world) judge(id span.TraceID, t *archive.Trace, err error) (missing int) {
	w.t.Helper()
	parts := map[string]ptrace.Traces{}
	if err == nil {
		for _, p := range t.Parts {
			parts[p.Region] = p.Traces
		}
	} else if !errors.As(err, new(*archive.Miss)) {
		w.t.Fatal(err)
	}
	missing, wrong := w.sent.Compare(id, parts)
	if wrong != nil || missing > 0 && err == nil && len(t.Notes) == 0 {
		w.t.Fatalf("trace %s lacks %d spans, and has no notes, or is wrong: %v, %+v", id, missing, wrong, t)
	}
	if err == nil && w.sent.MissingBefore(id, parts, t.CompleteThrough) > 0 {
		w.t.Fatalf("trace %s lacks spans from before %s, through which it says that it is complete", id, t.CompleteThrough)
	}
	return missing
}

// recall is Get, within its time.
func (w *world) recall(id span.TraceID) (t *archive.Trace, missing int, said string) {
	w.t.Helper()
	began := time.Now()
	t, err := w.archive().Get(w.t.Context(), id)
	if took := time.Since(began); took > 5*time.Second {
		w.t.Errorf("a recall took %s", took)
	}
	if missing = w.judge(id, t, err); err != nil {
		return nil, missing, err.Error()
	}
	return t, missing, strings.Join(t.Notes, "; ")
}

// stored returns how many of some traces are stored whole, and how many of those have no notes.
func (w *world) stored(ids []span.TraceID) (whole, sure int) {
	w.t.Helper()
	for _, id := range ids {
		if t, err := w.archive().Stored(w.t.Context(), id); w.judge(id, t, err) == 0 {
			if whole++; len(t.Notes) == 0 {
				sure++
			}
		}
	}
	return whole, sure
}

func kept(ids []span.TraceID, l exact.Level) []span.TraceID {
	return slices.DeleteFunc(slices.Clone(ids), func(id span.TraceID) bool { return !l.Keeps(id) })
}

func (r *region) shipper() string {
	for _, name := range r.Names {
		if n := r.Up(name); n != nil {
			if m, ok := n.Cluster.Holder("shipper"); ok {
				return m.Name
			}
		}
	}
	return r.Names[0]
}
