package link

import (
	"context"
	"encoding/json"
	"slices"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
)

// A trickle is progress too. So a shipper whose chunks go far below the link's rate has another node race it to the same
// center node, and then races itself to another. A racer wins only if it is much faster, so a link that is slow for all moves nothing.

const (
	// raceKey has a challenge, for as long as the shipper waits for an offer in handoverKey.
	raceKey = "link/race"

	// Chunks are timed over slowFor. Once all other nodes of both ends, or mostRacers of each, have lost in turn, the link is taken to be slow for all, for restFor.
	slowFor, mostRacers, restFor = 20 * time.Second, 4, 5 * time.Minute
	// A racer must be faster by this factor for raceFor, or carry enoughPercent of the link's rate, or all that the shipper leaves of it.
	// So a shipper is slow if it has under half, which is the most that models take.
	faster, enoughPercent, raceFor = 4, 60, 6 * time.Second
	// A racer whose empty call takes over startWithin stands in the shipper's queue, and would only take bytes from it. It has three round trips.
	startWithin = 1500 * time.Millisecond
)

// challenge asks a node to send so many bytes to a center within raceFor.
type challenge struct {
	Node   string `json:"node"`
	Center int    `json:"center"` // its address's place in Config.Centers
	// CenterNode is its name, if that address is shared.
	CenterNode string `json:"center_node,omitempty"`
	Bytes      int64  `json:"bytes"`
}

// outpaced ends a session because the path to another center node is much faster.
type outpaced struct{ by target }

func (outpaced) Error() string { return "the path to another center node is much faster" }

// flight is the chunks of a term.
type flight struct {
	session          atomic.Pointer[session] // that sends them
	underWay, landed atomic.Int64            // how many, and how many bytes
}

// pathWatch tells when a shipper's path is slow. It does no I/O, and reads no clock.
type pathWatch struct {
	timed, rest time.Duration // with chunks under way; and until they are timed again
	landed      int64         // before that time
	races, lost int           // in all, and since the last rest or win
}

// second takes what a second has shown. If the path is slow, it returns the bytes that a racer must send.
func (w *pathWatch) second(waiting, underWay bool, landed, bitsPerSecond int64) (bytes int64) {
	switch {
	case !waiting || w.rest > 0:
		w.timed, w.rest, w.landed = 0, max(w.rest-time.Second, 0), landed
	case underWay:
		w.timed += time.Second
	}
	if w.timed < slowFor {
		return 0
	}
	rate := max(landed-w.landed, minChunk) / int64(slowFor.Seconds())
	toWin := min(faster*rate, bitsPerSecond/8*enoughPercent/100, bitsPerSecond/8-rate)
	if w.timed, w.landed = 0, landed; toWin <= rate {
		return 0
	}
	return toWin * int64(raceFor.Seconds())
}

// outrun is called every second. If the path is slow, it runs the next races. It returns the node that has
// shown a much faster path, if any. For a much faster center node it ends the session.
func (t *term) outrun(ctx context.Context, fence coord.Cond, w *pathWatch) (winner string) {
	_, waiting := t.spool.Usage()
	bytes := w.second(waiting > 0, t.flight.underWay.Load() > 0, t.flight.landed.Load(), t.cfg.BitsPerSecond)
	if bytes == 0 {
		return ""
	}
	defer func() { w.landed = t.flight.landed.Load() }()
	slow := t.flight.session.Load()
	t.centers.widen()
	center, otherCenters := t.centers.again(slow.target()), t.centers.count()-1
	others := slices.DeleteFunc(slices.Clone(t.cluster.Live()), func(m coord.Member) bool { return m.Name == t.cluster.Self().Name || m.Draining })
	if w.races++; len(others) > 0 {
		if winner = t.challenge(ctx, fence, challenge{others[w.races%len(others)].Name, t.centers.index(center), center.node, bytes}); winner != "" {
			return winner
		}
	}
	if otherCenters > 0 {
		if other := t.centers.after(center, 1+w.races%otherCenters); t.wins(ctx, other, bytes) {
			w.lost = 0
			slow.end(outpaced{other})
			return ""
		}
	}
	if w.lost++; w.lost >= min(max(len(others), otherCenters), mostRacers) {
		w.lost, w.rest = 0, restFor
	}
	return ""
}

// challenge has another node race, and returns its name if it won.
func (t *term) challenge(ctx context.Context, fence coord.Cond, c challenge) (winner string) {
	value, _ := json.Marshal(c) // it cannot fail
	if done, _ := t.cluster.Txn(ctx, []coord.Cond{fence}, coord.Delete(handoverKey), coord.Put(raceKey, value)); !done {
		return ""
	}
	clock.Sleep(ctx, startWithin+raceFor+time.Second)
	_, _ = t.cluster.Txn(ctx, []coord.Cond{fence}, coord.Delete(raceKey)) // the next challenge replaces it
	e, _ := t.cluster.Get(ctx, handoverKey)                               // an error is no offer
	return string(e.Value)
}

// takeChallenges runs the races that this node is named for, until ctx ends.
func (s *Shipper) takeChallenges(ctx context.Context) {
	for asked := s.follow(ctx, raceKey); ; {
		select {
		case <-ctx.Done():
			return
		case e := <-asked:
			var c challenge
			if json.Unmarshal(e.Value, &c) == nil && c.Node == s.cluster.Self().Name && !s.ships() && s.wins(ctx, target{s.centers.anyAt(c.Center).addr, c.CenterNode}, c.Bytes) {
				s.offer(ctx, coord.Unchanged(raceKey, e.Rev))
			}
		}
	}
}

// wins reports whether this node can send so many bytes to a center node within raceFor.
func (s *Shipper) wins(ctx context.Context, to target, bytes int64) bool {
	sends := func(bytes int64, within time.Duration) bool {
		return s.try(ctx, to, within, func(racer *session) error {
			call, err := racer.upload(&message{route: routeRace, body: make([]byte, bytes)}, nil)
			if err == nil {
				_, err = call()
			}
			return err
		})
	}
	return sends(0, startWithin) && sends(bytes, raceFor)
}
