package link

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
)

// The shipper keeps its role by progress. One that makes none asks for relief, the other nodes try the
// center, and the first that gets an answer takes over. So a cut of the whole link moves nothing.

const (
	// handoverKey is empty while the shipper asks, and then has the name of the node that offers.
	handoverKey = "link/relief"

	unreachedLimit = 15 * time.Second // without an answer from any center
	stuckLimit     = callLimit        // with answers, while no window moves; it doubles until one is confirmed
	// lastChance is how long after an offer the shipper may still get through, as when the link has just healed.
	lastChance = 5 * time.Second
	// standBack is how long a node leaves the role to the one that offered.
	standBack = 10 * time.Second
)

// moved notes that a window has come further.
func (t *term) moved() { t.lastMoved.Store(new(time.Now())) }

// trouble says why the shipper makes no progress, or is empty.
func (t *term) trouble() string {
	if _, waiting := t.spool.Usage(); waiting == 0 {
		t.moved()
	}
	switch {
	case time.Since(*t.lastAnswer.Load()) > max(unreachedLimit, time.Duration(t.patience.Load())):
		t.moved() // windows get their time anew once a center answers
		return "it reaches no center"
	case time.Since(*t.lastMoved.Load()) > stuckLimit<<min(t.gaveWay.Load(), 4):
		return "its windows do not move"
	}
	return ""
}

// awaitHandover returns when this node should give up the role, or ctx ends.
func (t *term) awaitHandover(ctx context.Context, fence coord.Cond) {
	asked := true // an earlier shipper may have
	write := func(op coord.Op) bool {
		done, _ := t.cluster.Txn(ctx, []coord.Cond{fence}, op) // it is tried again
		return done
	}
	for own, path := false, new(pathWatch); clock.Sleep(ctx, time.Second); {
		switch why := t.trouble(); {
		case why == "" && asked:
			asked, own = !write(coord.Delete(handoverKey)), false
		case why == "":
			if winner := t.outrun(ctx, fence, path); winner != "" {
				slog.Warn("The shipper gives way to a node with a much faster path to the center", "to", winner)
				return
			}
		case !own:
			asked, own = true, write(coord.Put(handoverKey, []byte{}))
		default:
			e, err := t.cluster.Get(ctx, handoverKey)
			if err == nil && len(e.Value) > 0 && clock.Sleep(ctx, lastChance) && t.trouble() != "" {
				slog.Warn("The shipper gives way to a node that reaches the center", "because", why, "to", string(e.Value))
				t.gaveWay.Add(1)
				return
			}
		}
	}
}

// follow returns a channel that holds the latest change of a key, until ctx ends.
func (s *Shipper) follow(ctx context.Context, key string) <-chan coord.Entry {
	latest := make(chan coord.Entry, 1)
	go s.cluster.Watch(ctx, key, func(_ bool, changed []coord.Entry) {
		var e coord.Entry
		if n := len(changed); n > 0 {
			e = changed[n-1]
		}
		select {
		case <-latest:
		default:
		}
		latest <- e
	})
	return latest
}

// offerHandover tries the center whenever the shipper asks, until ctx ends.
func (s *Shipper) offerHandover(ctx context.Context) {
	asks := s.follow(ctx, handoverKey)
	var turn <-chan time.Time
	for ask, next := (coord.Entry{}), 0; ; next++ {
		select {
		case <-ctx.Done():
			return
		case ask = <-asks:
		case <-turn:
			if !s.ships() && s.try(ctx, s.centers.anyAt(next), minPatience, func(to *session) error { _, _, err := to.heartbeat(); return err }) {
				s.offer(ctx, coord.Unchanged(handoverKey, ask.Rev))
			}
		}
		if turn = nil; ask.Value != nil && len(ask.Value) == 0 { // together the nodes try a quarter as often as the shipper
			mean := 4 * s.probeEvery() * time.Duration(max(s.cluster.Size()-1, 1))
			turn = time.After(mean/2 + rand.N(mean+1))
		}
	}
}

// offer names this node as the next shipper, if it is still asked.
func (s *Shipper) offer(ctx context.Context, asked coord.Cond) {
	_, _ = s.cluster.Txn(ctx, []coord.Cond{asked}, coord.Put(handoverKey, []byte(s.cluster.Self().Name))) // the shipper asks again
}

// ships reports whether this node holds the role.
func (s *Shipper) ships() bool {
	holder, _ := s.cluster.Holder(shipperRole)
	return holder.Name == s.cluster.Self().Name
}

// try reports whether send succeeds in time, in a session of its own.
func (s *Shipper) try(ctx context.Context, to target, within time.Duration, send func(*session) error) bool {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	t := s.newTerm(ctx)
	t.trusted.Store(new(time.Now().Add(within)))
	return send(t.newSession(ctx, to)) == nil
}

// meantForAnother reports whether another node has offered to take the role. It does so once for each offer,
// in case that node has died since.
func (s *Shipper) meantForAnother(ctx context.Context, passed *int64) bool {
	e, err := s.cluster.Get(ctx, handoverKey)
	if err != nil || len(e.Value) == 0 || string(e.Value) == s.cluster.Self().Name || e.Rev == *passed {
		return false
	}
	*passed = e.Rev
	return true
}
