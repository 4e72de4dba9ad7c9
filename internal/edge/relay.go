package edge

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"tracefold/internal/edge/intake"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// Some senders never try again, so a refusal would have to mark the window. A spared node therefore refuses nothing for
// being slow. It has another node take the requests that it has no time for, and answers their senders once that has.

const (
	relayPath = "/edge/relay"
	// relayWithin leaves an SDK, which waits for 10 s, enough time for the spared node to take the request itself.
	relayWithin = 3 * time.Second
	// shunFor is how long a node gets no more requests after it has not answered one.
	shunFor = 10 * time.Second
)

type relayed struct {
	intake.Relayed
	// Came is the region's time when the request reached the spared node, which may have been paused since.
	Came int64 `json:"came"`
}

// relayTargets chooses the nodes that take a spared node's requests.
type relayTargets struct {
	mu      sync.Mutex
	turn    int
	shunned map[string]time.Time // by name: until when
}

// next returns the working nodes in turn, or false if there is none.
func (r *relayTargets) next(live []coord.Member, now time.Time) (coord.Member, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	live = slices.DeleteFunc(live, func(m coord.Member) bool { return m.Spared != "" || m.Draining || now.Before(r.shunned[m.Name]) })
	if len(live) == 0 {
		return coord.Member{}, false
	}
	r.turn++
	return live[r.turn%len(live)], true
}

func (r *relayTargets) shun(name string, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.shunned == nil {
		r.shunned = map[string]time.Time{}
	}
	r.shunned[name] = now.Add(shunFor)
}

// Relay is intake.Config's.
func (e *Edge) Relay() intake.Relay {
	if !e.spared.lacksTime() || e.pauses.stale(time.Now()) || !e.inTouch() {
		return nil
	}
	came := e.view.Current().Now()
	to, ok := e.spared.targets.next(e.env.Cluster.Live(), time.Now())
	if !ok {
		return nil
	}
	return func(ctx context.Context, r intake.Relayed, body []byte) error {
		call, cancel := context.WithTimeout(ctx, relayWithin)
		defer cancel()
		pushback, err := peer.CallData(call, e.env.Peer, to.Addr, relayPath, relayed{r, came}, body)
		if _, answered := errors.AsType[*peer.Error](err); err != nil && !answered && ctx.Err() == nil {
			e.spared.targets.shun(to.Name, time.Now())
		}
		if len(pushback) > 0 {
			return intake.RegionWide(pushback)
		}
		return err
	}
}

// ServeRelays has a door take the requests of spared nodes. The answer is empty, or says why the region has pushed one back.
func (e *Edge) ServeRelays(door *intake.Server) {
	peer.HandleUpload(e.env.Peer, relayPath, func(ctx context.Context, r relayed, body io.Reader) ([]byte, error) {
		// The spared node then takes the request, so these refusals must not mark the window, as the door's would.
		if err := cmp.Or(e.Ready(ctx), e.admission.lacksDisk()); err != nil {
			return nil, err
		}
		if time.Duration(e.view.Current().Now()-r.Came) > staleAfter {
			return nil, errStale
		}
		err := door.TakeRelayed(ctx, r.Relayed, body)
		if pushback, ok := errors.AsType[intake.RegionWide](err); ok {
			return []byte(pushback), nil
		}
		return nil, err
	})
}
