package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/tcp"
	"tracefold/internal/base/version"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/pki"
)

// statusLimit is how long a center may take over a heartbeat. It is shorter
// than minPatience, so that a center cut off from its peers says so.
const statusLimit = 3 * time.Second

// deliveryLimit is how long a delivery may take. It goes on when its shipper gives up, or a slow one could never finish.
const deliveryLimit = 15 * time.Minute

var receivedBytes = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "tracefold_link_received_bytes_total", Help: "Payload received from a region."}, []string{"region"})

// Receiver is the center behind a Server. The region is always the one in the
// sender's certificate.
type Receiver interface {
	// Deliver takes consecutive windows, all before which some center has
	// confirmed. A nil error confirms that they are durable.
	Deliver(ctx context.Context, region string, parcels []SentWindow) error
	// Prepare may begin on a model that is about to be delivered, and of which read waits for the bytes.
	// It must change nothing. If no read fails, the result is the Prepared of the model's Parcel.
	Prepare(ctx context.Context, region string, e spool.Entry, read func(offset, n int64) ([]byte, error)) any
	// Model returns a delivered model by its hash. After any error the region
	// sends its next model whole.
	Model(ctx context.Context, region, hash string) ([]byte, error)
	// Heard takes a heartbeat, and returns the Hash of the region's last entry.
	Heard(ctx context.Context, region string, status Status) (tip string, err error)
	// Elsewhere reports whether another node would better take the region's deliveries. It is only advice.
	Elsewhere(region string) bool
}

// Server is a center node's end of every region's link.
type Server struct {
	// Now is the wall clock that regions are told. Set it before Serve.
	Now func() time.Time
	// Version returns the center's group version. Set it before Serve.
	Version func() version.Number
	// Busy, if set before Serve, reports whether this node is summing models.
	Busy func() bool
	// First, if set before Serve, returns the start of a region's first window, or zero.
	First func(region string) time.Time

	creds    *pki.Credentials
	tls      *tls.Config
	receiver Receiver
	lanes    map[string]LaneHandler
	fetches  map[string]fetchHandler
	uploads  uploads
	relays   *relays      // nil without Join
	turns    sync.Map     // by region: a channel that holds a value while one of its deliveries runs
	pending  sync.Map     // by region: an *atomic.Int32 with how many run or wait
	running  sync.Map     // by region: when that one began
	busyFor  atomic.Int64 // how long Busy has held, in all
	complain rate.Sometimes
}

// NewServer returns a server that hands what arrives to receiver.
func NewServer(creds *pki.Credentials, receiver Receiver) *Server {
	return &Server{
		Now: time.Now, Version: version.Group, creds: creds,
		tls:      creds.ServerTLS(func(id pki.Identity) bool { return id.Role == pki.Edge }),
		receiver: receiver, lanes: map[string]LaneHandler{}, fetches: map[string]fetchHandler{},
		complain: rate.Sometimes{Interval: 10 * time.Second},
	}
}

// HandleLane registers the handler of Lane calls to name. Call it before Serve.
func (s *Server) HandleLane(name string, h LaneHandler) { s.lanes[name] = h }

// Serve answers regions on l until ctx ends, and closes it.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() {
		for clock.Sleep(ctx, time.Minute) {
			s.uploads.sweep()
		}
		l.Close()
	})
	tasks.Go(func() { s.countBusy(ctx) })
	if s.relays != nil {
		tasks.Go(func() { s.serveRelayed(ctx) })
	}
	for {
		c, err := l.Accept()
		switch {
		case err == nil:
			tasks.Go(func() { s.serveConn(ctx, c, "", func() int { return tcp.Retransmitted(c) }) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // out of file descriptors, most likely
			slog.Warn("cannot accept a link connection", "err", err)
			clock.Sleep(ctx, time.Second)
		}
	}
}

// serveConn answers the requests on a region's connection, which the node via relays unless that is empty.
// resends returns how many packets have been sent to the region again.
func (s *Server) serveConn(ctx context.Context, raw net.Conn, via string, resends func() int) {
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	if tcp, ok := raw.(*net.TCPConn); ok {
		_ = tcp.SetKeepAlive(false) // the shipper could not count its replies
	}
	c, opening, err := s.handshake(ctx, raw)
	if errors.Is(err, errOtherNode) && via == "" {
		if err := s.relays.relay(ctx, raw, opening); err != nil {
			s.complain.Do(func() { slog.Warn("cannot relay a link connection", "from", raw.RemoteAddr(), "err", err) })
		}
		return
	}
	if err != nil {
		s.complain.Do(func() { slog.Warn("link handshake failed", "from", raw.RemoteAddr(), "err", err) })
		return
	}
	state := c.ConnectionState()
	sender, ok := pki.Peer(&state)
	if !ok {
		return
	}
	defer s.creds.CloseIfWithdrawn(ctx, &state, raw)()
	region := sender.Region
	for told, lastRoster := 0, ""; ; {
		_ = c.SetDeadline(time.Now().Add(centerIdleLimit))
		req, err := readFrame(c)
		if err != nil {
			return
		}
		receivedBytes.WithLabelValues(region).Add(float64(len(req.body)))
		reply := replyOf(s.answer(ctx, region, req))
		if reply.kind == kindOK { // the shipper paces both directions, and sees only its own retransmissions
			more := min(max(resends()-told, 0), mostResends)
			reply.n, told = uint64(more), told+more
		}
		if roster := s.relays.roster(via); opening.wantsRoster && roster != lastRoster {
			reply.name, lastRoster = roster, roster
		}
		_ = c.SetDeadline(time.Now().Add(maxPatience))
		if _, err := c.Write(reply.encode()); err != nil {
			return
		}
	}
}

func (s *Server) answer(ctx context.Context, region string, req frame) ([]byte, error) {
	switch req.kind {
	case kindCall:
		return s.route(ctx, region, req.name, req.body)
	case kindChunk:
		return nil, s.uploads.add(region, req.name, req.n, req.body)
	case kindHave:
		return s.uploads.held(region, req.name), nil
	case kindUploaded:
		hash := string(req.body)
		body, err := s.uploads.assemble(region, hash, req.n)
		if err != nil {
			return nil, err
		}
		reply, err := s.route(ctx, region, req.name, body)
		if err == nil || errors.Is(err, errNoBase) || req.name != routeDeliver {
			s.uploads.remove(region, hash)
		}
		return reply, err
	}
	return nil, fmt.Errorf("unknown kind of request %d", req.kind)
}

func (s *Server) route(ctx context.Context, region, route string, body []byte) ([]byte, error) {
	call, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	switch route {
	case routeStatus:
		return s.status(call, region, body)
	case routeBusy:
		return s.busy(region), nil
	case routeWithdrawn:
		return s.withdrawn(body), nil
	case routeSince:
		return s.since(region), nil
	case routeVersion:
		return fmt.Append(nil, s.Version()), nil
	case routeRace:
		return nil, nil
	case routeDeliver:
		return nil, s.inTurn(call, region, func() error {
			ctx, cancel := context.WithTimeout(ctx, deliveryLimit)
			defer cancel()
			return s.deliver(ctx, region, body)
		})
	}
	if h := s.fetches[route]; h != nil {
		return h.servePart(call, region, body)
	}
	h := s.lanes[strings.TrimPrefix(route, lanePrefix)]
	if h == nil {
		return nil, fmt.Errorf("unknown route %q", route)
	}
	reply, err := s.callLane(call, h, region, body)
	if len(reply) > MaxLaneReply {
		return nil, fmt.Errorf("a reply of %d bytes is past the lane's limit of %d", len(reply), MaxLaneReply)
	}
	return reply, err
}

// inTurn runs one of a region's deliveries at a time, so that a retry does not repeat the work beside the first try.
func (s *Server) inTurn(ctx context.Context, region string, deliver func() error) error {
	stored, _ := s.turns.LoadOrStore(region, make(chan struct{}, 1))
	turn := stored.(chan struct{})
	s.deliveries(region).Add(1)
	defer s.deliveries(region).Add(-1)
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return errors.New("the center is still applying an earlier delivery")
	}
	s.running.Store(region, time.Now())
	defer s.running.Delete(region)
	defer time.AfterFunc(callLimit, func() {
		slog.Warn("a delivery is taking long; the region's later windows wait for it", "region", region)
	}).Stop()
	return deliver()
}

// deliveries counts those of a region that have their turn, or wait for it.
func (s *Server) deliveries(region string) *atomic.Int32 {
	count, _ := s.pending.LoadOrStore(region, new(atomic.Int32))
	return count.(*atomic.Int32)
}

func (s *Server) status(ctx context.Context, region string, body []byte) ([]byte, error) {
	var status Status
	if err := unpackJSON(body, &status); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, statusLimit)
	defer cancel()
	tip, err := s.receiver.Heard(ctx, region, status)
	if s.receiver.Elsewhere(region) {
		tip += elsewhere
	}
	return fmt.Append(nil, tip, clockAt, s.Now().UnixNano()), cmp.Or(err, s.checkVersion(status.Version))
}

func (s *Server) deliver(ctx context.Context, region string, body []byte) error {
	var rests []string
	began := time.Now()
	parcels, err := unpackDelivery(body, func(hash string) ([]byte, error) { return s.receiver.Model(ctx, region, hash) },
		func(p *SentWindow, base, names []byte, rest restRef) ([]byte, error) {
			rests = append(rests, rest.Name)
			return s.complete(ctx, region, p, base, names, rest)
		})
	rebuilt := time.Now()
	if err == nil {
		err = s.receiver.Deliver(ctx, region, parcels)
	}
	if err == nil && len(parcels) > 0 {
		last := parcels[len(parcels)-1].Start
		slog.Info("Took a delivery", "region", region, "window", last.UTC(), "windows", len(parcels), "rebuild_and_prepare", rebuilt.Sub(began).Round(time.Millisecond),
			"apply", time.Since(rebuilt).Round(time.Millisecond), "age", clock.Age(last.UnixNano()))
	}
	if err == nil || errors.Is(err, errNoBase) {
		for _, name := range rests {
			s.uploads.remove(region, name)
		}
	}
	if err != nil && !errors.Is(err, errNoBase) {
		s.complain.Do(func() { slog.Warn("cannot confirm a delivery", "region", region, "err", err) })
	}
	return err
}
