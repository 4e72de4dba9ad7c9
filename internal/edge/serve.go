package edge

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/memory"
	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/leader"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/edge/tally"
	"tracefold/internal/node"
	"tracefold/internal/node/config"
)

// StatusPath serves a Status.
const StatusPath = "/tracefold/v1/status"

const (
	// defaultStopDelay is well over the 5 s between an SDK's requests, so that each is told to move.
	defaultStopDelay = 7 * time.Second
	// startWait is how long after its start a node that is not ready holds requests, and does not refuse them.
	startWait = 5 * time.Second
	// sealWait is the most that a node puts off its stop, for a window that is sealed to be committed.
	sealWait = 10 * time.Second
)

var errStopping = errors.New("this node is about to stop")

// RunNode runs a whole edge node. When stopping ends, it fails /readyz and
// takes data for a while longer, so that senders can move. An interrupt stops it at once.
func RunNode(stopping context.Context, cfg config.Node) error {
	ctx, stop := signal.NotifyContext(context.WithoutCancel(stopping), os.Interrupt)
	defer stop()
	var serving atomic.Bool
	stopIfClosed := func() {
		if stopping.Err() != nil && !serving.Load() {
			stop()
		}
	}
	defer context.AfterFunc(stopping, func() {
		slog.Info("Stopping", "reason", context.Cause(stopping))
		stopIfClosed()
	})()
	return node.Run(ctx, cfg, intake.Unavailable, segment.Holdings, func(ctx context.Context, env node.Env) error {
		e := New(env)
		g, ctx := errgroup.WithContext(ctx)
		g.Go(func() error { return e.Run(ctx) })
		g.Go(func() error { env.WatchDrains(ctx, duties{e.segments, e.view}); return nil })
		g.Go(func() error {
			defer stopIfClosed() // only now, so that the last requests can still be stored
			serving.Store(true)
			defer serving.Store(false)
			return e.listen(ctx, stopping)
		})
		return g.Wait()
	})
}

// listen serves the public ports until ctx ends, or until the stop delay has passed.
func (e *Edge) listen(ctx, stopping context.Context) error {
	env := e.env
	ctx, closePorts := context.WithCancel(ctx)
	defer closePorts()
	g, ctx := errgroup.WithContext(ctx)
	senders := new(drain)
	defer context.AfterFunc(stopping, func() {
		told := time.Now()
		e.PrepareToStop()
		if delay := cmp.Or(env.Config.StopDelay, defaultStopDelay); delay > 0 && clock.Sleep(ctx, delay) {
			senders.await(ctx)
		}
		e.stayForSeal(ctx, told)
		e.finishSeal(ctx)
		closePorts()
	})()

	guard, requests := env.Guard(), env.Memory.Open(memory.Requests)
	defer requests.Close()
	door := intake.New(intake.Config{
		DropKeys: env.Config.DropKeys, Dimensions: env.Config.Dimensions,
		Memory: requests, Allow: guard.Allow, OnBusy: e.Refused, Relay: e.Relay, Slim: e.slims, Sampled: e.real.Sampled, OnStored: e.OnStored,
	}, startingSink{e, sync.OnceFunc(func() { e.awaitReady(ctx) })})
	e.followDroppedKeys(ctx, g, door)
	e.ServeRelays(door)
	mux := env.Routes(func(ctx context.Context) error {
		if stopping.Err() != nil {
			return errStopping
		}
		// Being slow comes last, so that an operator who goes on despite it overlooks no other reason.
		return cmp.Or(e.Ready(ctx), e.segments.Filled(), env.HasItsData(), e.spared.ready())
	})
	mux.Handle("/", door.Handler())
	mux.Handle("GET "+tally.ScrapePath, env.MonitorGuard().Handler(e.live.Handler()))
	mux.Handle("GET "+StatusPath, env.MonitorGuard().Handler(http.HandlerFunc(e.serveStatus)))
	g.Go(func() error {
		ln, err := env.ListenOnBeat(env.Config.HTTP)
		if err != nil {
			return err
		}
		routes := env.Shield(mux)
		server := intake.HTTP(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if stopping.Err() != nil { // to close an idle connection later could lose a request that is on its way
				w.Header().Set("Connection", "close")
				if r.Method == http.MethodPost {
					senders.note()
				}
			}
			routes.ServeHTTP(w, r)
		}))
		server.TLS, server.HTTP2 = env.TLS(node.HTTPProtocols...), node.ServeHTTP
		server.MaxAge, server.Dismisses, server.StopWithin = node.ConnectionAge, e.dismisses, node.StopWithin
		return server.Serve(ctx, ln)
	})
	g.Go(func() error { return e.serveGRPC(ctx, door, senders) })
	return g.Wait()
}

// PrepareToStop tells the node that it will stop within seconds. It saves what work it can for the others.
func (e *Edge) PrepareToStop() { e.shards.PrepareToStop() }

// stayForSeal waits for a seal that was so near, when the node was told to stop, that a large region has left it its shard.
func (e *Edge) stayForSeal(ctx context.Context, told time.Time) {
	ctx, cancel := context.WithDeadline(ctx, told.Add(leader.HandOverBefore+position.Every))
	defer cancel()
	_, _ = e.view.Await(ctx, func(s *position.Snapshot) bool { return !leader.StaysForSeal(s, e.schedule, e.env.Config.Name) }) // it stops either way
}

// finishSeal waits a while for the commit of a window that is sealed. A shard that stops before
// that, and has no checkpoint, has the merge start again.
func (e *Edge) finishSeal(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, sealWait)
	defer cancel()
	_, _ = e.view.Await(ctx, func(s *position.Snapshot) bool { // it stops either way
		return s.State == nil || !e.schedule.Seals(s.Last().Time, s.State.Next)
	})
}

// startingSink holds the first requests until the node is ready. Some senders never try again.
type startingSink struct {
	*Edge
	await func()
}

func (s startingSink) Admit(t *intake.Ticket) error {
	s.await()
	return s.Edge.Admit(t)
}

func (e *Edge) awaitReady(ctx context.Context) {
	for e.Ready(ctx) != nil && ctx.Err() == nil && time.Since(e.started) < startWait {
		time.Sleep(10 * time.Millisecond)
	}
}

func (e *Edge) serveGRPC(ctx context.Context, door *intake.Server, senders *drain) error {
	ln, err := e.env.ListenOnBeat(e.env.Config.OTLPGRPC)
	if err != nil {
		return err
	}
	server := door.GRPC()
	server.TLS, server.StopWithin, server.MaxAge, server.Dismisses = e.env.TLS("h2"), node.StopWithin, node.ConnectionAge, e.dismisses
	return server.Serve(ctx, notingListener{ln, senders})
}

func (e *Edge) serveStatus(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(e.Status()) // the client may have gone
}
