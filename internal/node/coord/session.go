package coord

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"tracefold/internal/base/clock"
)

const (
	leaseLife  = 4 * time.Second
	renewEvery = 700 * time.Millisecond
)

// presence is the value of the keys that live as long as a lease.
type presence struct {
	Name    string
	Session string
	Lease   leaseID
}

// session is one lease of this node. Its fields are guarded by the Cluster's lock.
type session struct {
	presence
	// sure ends when the lease may have run out. A later renewal replaces it.
	sure   context.Context
	unsure context.CancelFunc
	timer  *time.Timer
	until  time.Time // when the timer is due. After a pause of the process, it may have yet to fire
}

// extend notes that a renewal sent at the given time succeeded, and reports whether
// the session had been in doubt.
func (s *session) extend(sent time.Time) (wasUnsure bool) {
	s.until = sent.Add(leaseLife)
	left := time.Until(s.until)
	if s.timer != nil && s.timer.Stop() {
		s.timer.Reset(left)
		return false
	}
	s.sure, s.unsure = context.WithCancel(context.Background())
	s.timer = time.AfterFunc(left, s.unsure)
	return true
}

func (s *session) close() {
	s.timer.Stop()
	s.unsure()
}

// MayBeForgotten reports whether the group's only voter is another node, and has been silent for so long that a new machine
// may serve in its place. That one would know nothing of this node or its files. See listenFor.
func (c *Cluster) MayBeForgotten() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	voters := c.view[votersKey].list.Voters
	return len(voters) == 1 && voters[0].Name != c.self.Name && time.Now().After(c.session.until)
}

// newID returns name with a random suffix.
func newID(name string) string { return name + "-" + strings.ToLower(rand.Text()[:10]) }

// join registers the node and keeps it registered. An ID that joins for the first time
// replaces any other of its name. It returns once the cache shows the node, or the
// Cluster has ended.
func (c *Cluster) join(first bool) {
	c.tasks.Go(func() { c.backend.watch(c.life, ownPrefix, c.observe) })
	c.tasks.Go(func() {
		for c.life.Err() == nil {
			s, err := c.register(first)
			switch {
			case err == nil:
				first = false
				c.keepAlive(s)
			case errors.Is(err, ErrRejoin):
				c.end(err)
			default:
				slog.Debug("cannot register yet", "err", err)
				clock.Sleep(c.life, retryEvery)
			}
		}
	})
	c.await(c.life, func() bool {
		return c.session != nil && c.view[livePrefix+c.self.Name].holder == c.session.presence
	})
}

// await waits until ready, which runs under the lock, and reports whether ctx is alive.
func (c *Cluster) await(ctx context.Context, ready func() bool) bool {
	for ctx.Err() == nil {
		c.mu.Lock()
		ok, changed := ready(), c.changed
		c.mu.Unlock()
		if ok {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}

func (c *Cluster) register(first bool) (*session, error) {
	ctx, self := c.life, c.Self()
	known, knownErr := c.Get(ctx, knownPrefix+self.Name)
	live, liveErr := c.Get(ctx, livePrefix+self.Name)
	guard, guardErr := c.versionGuard(ctx)
	if err := errors.Join(knownErr, liveErr, guardErr); err != nil {
		return nil, err
	}
	record := decode[Member](known)
	if !first && record.ID != self.ID {
		return nil, fmt.Errorf("%w: it was forgotten or replaced", ErrRejoin)
	}
	if live.Rev != 0 {
		// An earlier run's lease: ending it frees its roles now.
		if err := c.backend.revoke(ctx, decode[presence](live).Lease); err != nil {
			return nil, err
		}
	}
	sent := time.Now()
	lease, err := c.backend.grant(ctx)
	if err != nil {
		return nil, err
	}
	// The session outlasts a lease, so that the node goes on with any work that was not given to others meanwhile.
	s := &session{presence: presence{self.Name, cmp.Or(self.Session, newID(self.Name)), lease}}
	if record.Leaving && self.Session == "" || record.ID != self.ID { // it has been started again, or replaced, so it is wanted
		record.Draining, record.Leaving = false, false
	}
	self.Session, self.Draining, self.Leaving = "", record.Draining, record.Leaving
	ok, err := c.Txn(ctx, []Cond{Unchanged(known.Key, known.Rev), Unchanged(live.Key, 0)},
		append(guard, Put(known.Key, encode(self)), s.put(live.Key))...)
	if !ok {
		return nil, errors.Join(errors.New("the registration did not commit"), err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteRenewal()
	s.extend(sent)
	c.session, c.self.Session, c.joined = s, s.Session, cmp.Or(c.joined, time.Now())
	c.notify()
	return s, nil
}

func (p presence) put(key string) Op { return Op{key: key, value: encode(p), lease: p.Lease} }

// hears reports whether etcd's answers arrive. A node that is unsure of its lease has stopped acting
// in its roles, so renewals that reach etcd unanswered would keep those from everybody.
func (c *Cluster) hears(s *session) bool {
	c.mu.Lock()
	sure := s.sure
	c.mu.Unlock()
	if sure.Err() == nil {
		return true
	}
	_, err := c.Get(c.life, livePrefix+s.Name)
	return err == nil
}

// keepAlive renews s until it is lost or the node leaves.
func (c *Cluster) keepAlive(s *session) {
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		s.close()
	}()
	for pause := renewEvery; clock.Sleep(c.life, pause); {
		if !c.hears(s) {
			pause = retryEvery
			continue
		}
		sent := time.Now()
		err := c.backend.renew(c.life, s.Lease)
		if errors.Is(err, errLeaseLost) {
			slog.Warn("the node lost its lease, and registers again", "node", s.Name)
			return
		}
		pause = retryEvery
		if err != nil {
			continue
		}
		pause = renewEvery
		c.mu.Lock()
		if c.noteRenewal(); s.extend(sent) {
			c.notify()
		}
		c.mu.Unlock()
	}
}
