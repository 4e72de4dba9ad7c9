package link

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"tracefold/internal/base/clock"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
)

const (
	shipperRole = "shipper"

	// A shipper writes only within leaseTrust of having checked that it holds
	// the role, and a new one first waits for handOver. So the two never write
	// together, and the pause makes up for what the old one left in flight.
	leaseCheck = 500 * time.Millisecond
	leaseTrust = 2 * time.Second
	handOver   = leaseTrust + time.Second

	// consultWait is bounded, since a withdrawn center node may confirm nothing.
	consultWait = 2 * time.Minute
)

var (
	sentBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tracefold_link_sent_bytes_total", Help: "Bytes put on the link, with TCP and TLS overhead."})
	shippedWindows = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tracefold_link_shipped_windows_total", Help: "Windows that the center confirmed to this node."})
	connected = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tracefold_link_connected", Help: "1 while this node is the shipper and a center answers it."})
)

// Config is a region's side of the link.
type Config struct {
	// Centers are the link addresses of the center's nodes, or of load balancers in front of them.
	Centers       []string
	BitsPerSecond int64

	// What SpoolLimit and Detail return is passed on in the heartbeat.
	// They are optional, are called every two seconds, and must be quick and small.
	SpoolLimit func() int64
	Detail     func() json.RawMessage

	// Answer has the shipper answer the center's asks from the spool's reserves.
	Answer bool
	// CacheBytes is the memory for the asks and reserves that answers need again.
	CacheBytes int
	// SpanIndexRoom, if set, is the bytes that those may take before the oldest are passed to the center.
	SpanIndexRoom func() int64
	// ReserveLimit, if set, is the bytes past which keys are given up.
	ReserveLimit func() int64

	// OpenWindow, if set, returns Status.OpenWindow.
	OpenWindow func() time.Time
	// Clock, if set, returns Status.Clock.
	Clock func() time.Time

	// DropKeys are taken out of models that were sealed before they were dropped.
	DropKeys []string

	// Withdraw, if set, empties a spooled window that the center cannot read.
	Withdraw func(ctx context.Context, start time.Time) error
	// Remake, if set, does so for a window whose model is lost.
	Remake func(ctx context.Context, start time.Time) error

	// Lane, if set, runs while this node is the shipper and a center answers.
	// It must return when ctx ends.
	Lane func(ctx context.Context, lane *Lane)
}

// Shipper moves a spool to the center. Every edge node runs one, and one of
// them at a time holds the role.
type Shipper struct {
	cfg      Config
	spool    *spool.Spool
	cluster  *coord.Cluster
	network  peer.Network
	creds    *pki.Credentials
	pacer    *pacer
	centers  *centers
	dialTook atomic.Int64  // how long the last connection took to make
	homings  *rate.Limiter // see seeksHome
	gaveWay  atomic.Int64  // times since this node last had a window confirmed
	reading  atomic.Pointer[reading]
	inOffice atomic.Pointer[term]
	since    atomic.Pointer[time.Time] // see Status
	restored atomic.Pointer[time.Time] // likewise

	headStart atomic.Pointer[headStart] // that of the session, while there is one

	chunk    int // bytes
	maxWidth int // chunks in flight
}

// NewShipper returns a shipper of sp, whose Run the caller runs too.
func NewShipper(sp *spool.Spool, cluster *coord.Cluster, network peer.Network, creds *pki.Credentials, cfg Config) *Shipper {
	cfg.BitsPerSecond = max(cfg.BitsPerSecond, config.MinLinkRate)
	bytesPerSecond := cfg.BitsPerSecond / 8
	s := &Shipper{
		cfg: cfg, spool: sp, cluster: cluster, network: network, creds: creds,
		centers: newCenters(cfg.Centers),
		homings: rate.NewLimiter(rate.Every(homingEvery), homingBurst),
		// Larger chunks stay longer in flight, which the pacer charges for. Smaller ones have more overhead.
		chunk: int(min(max(min(bytesPerSecond/5, 32_000), bytesPerSecond/80, minChunk), maxChunk)),
		// At 150 ms and 0.5% loss, one connection carries about 70 kB/s in such chunks.
		maxWidth: int(min(max(bytesPerSecond/40_000, 12), 64)),
	}
	s.pacer = newPacer(bytesPerSecond, wireBytes(max(s.chunk, MaxLaneReply)+512))
	return s
}

// Run ships whenever this node holds the role, until ctx ends.
func (s *Shipper) Run(ctx context.Context) {
	if len(s.cfg.Centers) == 0 {
		slog.Error("no center is configured, so windows stay in the spool")
		<-ctx.Done()
		return
	}
	var offering sync.WaitGroup
	defer offering.Wait()
	offering.Go(func() { s.offerHandover(ctx) })
	offering.Go(func() { s.takeChallenges(ctx) })
	for passed := int64(0); ctx.Err() == nil && s.cluster.Context().Err() == nil; clock.Sleep(ctx, standBack) {
		standing, leave := context.WithCancel(ctx)
		s.cluster.Lead(standing, shipperRole, func(ctx context.Context, fence coord.Cond) {
			if s.meantForAnother(ctx, &passed) {
				leave()
			} else {
				s.hold(ctx, fence)
			}
		})
		leave()
	}
}

// hold ships until ctx ends or another node can do better.
func (s *Shipper) hold(ctx context.Context, fence coord.Cond) {
	ctx, end := context.WithCancel(ctx)
	t := s.newTerm(ctx)
	s.inOffice.Store(t)
	defer s.inOffice.Store(nil)
	var tasks sync.WaitGroup
	tasks.Go(func() { t.checkLease(ctx, fence) })
	tasks.Go(func() { s.consult(ctx) })
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if clock.Sleep(ctx, handOver) && s.learnRestore(ctx) {
			t.run(ctx)
		}
	}()
	t.awaitHandover(ctx, fence)
	end()
	tasks.Wait()
	select {
	case <-ended:
	case <-time.After(handOver): // it waits for a disk, and can send nothing more
	}
}

// consult asks the center once a minute for what the region should keep, until ctx ends. It asks
// the center's nodes in turn, since the one that it ships to may be withdrawn, and need not say so.
func (s *Shipper) consult(ctx context.Context) {
	s.loadSince(ctx)
	for n := 0; clock.Sleep(ctx, time.Minute); n++ {
		for began := time.Now(); time.Since(began) < consultWait; { // models go first
			if _, waiting := s.spool.Usage(); waiting == 0 || !clock.Sleep(ctx, time.Second) {
				break
			}
		}
		s.try(ctx, s.centers.nth(n), maxPatience, func(to *session) error { return errors.Join(to.learnWithdrawals(), to.learnSince()) })
	}
}

// term is one spell as the shipper.
type term struct {
	*Shipper
	queue    queue
	flight   flight
	answerer *answerer
	trusted  atomic.Pointer[time.Time] // until when the role is surely ours
	patience atomic.Int64              // how long a center may be silent
	stay     stay

	lastAnswer, lastMoved atomic.Pointer[time.Time] // see trouble

	wasMissing atomic.Bool // since the last confirmation; see staysAfter
}

func (s *Shipper) newTerm(ctx context.Context) *term {
	t := &term{Shipper: s, answerer: newAnswerer(ctx, s.spool, cmp.Or(s.cfg.CacheBytes, usualCacheBytes))}
	t.patience.Store(int64(minPatience))
	t.lastAnswer.Store(new(time.Now()))
	t.moved()
	return t
}

func (t *term) checkLease(ctx context.Context, fence coord.Cond) {
	for {
		until := time.Now().Add(leaseTrust)
		check, cancel := context.WithDeadline(ctx, until)
		if held, err := t.cluster.Txn(check, []coord.Cond{fence}); held && err == nil {
			t.trusted.Store(&until)
		}
		cancel()
		if !clock.Sleep(ctx, leaseCheck) {
			return
		}
	}
}

func (t *term) awaitLease(ctx context.Context) error {
	for {
		if until := t.trusted.Load(); until != nil && time.Now().Before(*until) {
			return nil
		}
		if !clock.Sleep(ctx, leaseCheck/10) {
			return ctx.Err()
		}
	}
}

// run holds one session after another. Regions start at different centers.
func (t *term) run(ctx context.Context) {
	var thinning sync.WaitGroup
	defer thinning.Wait()
	if t.cfg.ReserveLimit != nil {
		thinning.Go(func() { t.answerer.giveWay(t.cfg.ReserveLimit) })
	}
	next := t.centers.anyAt(int(xxh3.HashString(t.creds.Identity().Region) % uint64(len(t.cfg.Centers))))
	// A node that is busy with the region's model is slow to answer too, and another would have to begin the model again.
	var busy target
	for passes := 0; ctx.Err() == nil; {
		s := t.reach(ctx, next, busy)
		if s == nil {
			return
		}
		at := s.target()
		if passes == 0 && s.seeksHome() {
			passes = t.centers.count()
		}
		if passes > 0 && s.advised.Load() { // on its way home, a region delivers nothing
			s.end(errNotHome)
			next, passes = t.centers.after(at, 1), passes-1
			busy = next // its home may be slow to answer
			continue
		}
		t.flight.session.Store(s)
		err := s.serve()
		next = t.centers.again(at)
		if busy, passes = (target{}), 0; s.isBusy.Load() && (errors.Is(err, os.ErrDeadlineExceeded) || errors.As(err, new(refusal))) {
			busy = next
		}
		won, isOutpaced := errors.AsType[outpaced](err)
		switch u, unreadable := errors.AsType[Unreadable](err); {
		case ctx.Err() != nil:
			return
		case unreadable:
			t.withdraw(ctx, u.Start)
			next = t.leave(at)
		case isOutpaced:
			next = won.by
			t.stay.begin()
		case errors.Is(err, errRefusing):
			next = t.leave(at)
			t.stay.begin()
		case errors.Is(err, errElsewhere):
			next = t.centers.after(at, 1)
			continue
		case errors.Is(err, errNotHome):
			next, passes = t.centers.after(at, 1), t.centers.count()-1
			busy = next
		case errors.Is(err, spool.ErrChanged):
			t.queue = queue{}
			clock.Sleep(ctx, time.Second)
		case errors.Is(err, errNoBase):
			t.queue = queue{whole: true, resumes: !t.queue.resumes}
		case errors.As(err, new(refusal)):
			if !s.staysAfter(err) {
				next = t.leave(at)
			}
			clock.Sleep(ctx, time.Second)
		}
		slog.Warn("link session ended", "center", at.addr, "node", at.node, "err", err)
	}
}

// leave returns the target to go to from a node that is at fault.
func (t *term) leave(at target) target {
	t.centers.widen()
	return t.centers.after(at, 1)
}

// withdraw tries to withdraw a window. The outcome may be unknown, so the spool is packed afresh if the entry has changed.
func (t *term) withdraw(ctx context.Context, start time.Time) {
	if t.cfg.Withdraw != nil {
		if err := t.cfg.Withdraw(ctx, start); err != nil {
			slog.Error("a model that the center cannot read stays in the spool", "window", start, "err", err)
		}
	}
	clock.Sleep(ctx, time.Second)
	if slices.ContainsFunc(t.spool.Oldest(2*maxBatch), func(it *spool.Item) bool { return it.Start.Equal(start) && it.Replaces != "" }) {
		t.queue = queue{}
	}
}

// serve uses a session until something fails, and returns the cause.
func (s *session) serve() error {
	slog.Info("link session began", "center", s.addr, "node", s.target().node)
	connected.Set(1)
	defer connected.Set(0)

	var tasks sync.WaitGroup
	tasks.Go(func() { s.end(s.heartbeats()) })
	tasks.Go(func() { s.end(s.watchSilence()) })
	lane := newLane(s)
	if s.cfg.Answer {
		tasks.Go(func() { s.answerer.run(lane) })
	}
	if s.cfg.SpanIndexRoom != nil {
		tasks.Go(func() { s.answerer.passOn(lane, s.cfg.SpanIndexRoom) })
	}
	if s.cfg.Lane != nil {
		tasks.Go(func() { s.cfg.Lane(s.ctx, lane) })
	}
	s.ship()
	tasks.Wait()
	return context.Cause(s.ctx)
}
