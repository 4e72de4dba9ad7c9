package coord

import "time"

// When etcd's leader stalls for a few seconds, for lack of CPU or on a slow disk, leases cannot be renewed, and most of them end
// together. The nodes are well, and register again as soon as etcd answers. To take them for dead would throw away all their work.
// So a node that sees signs of such a stall goes on counting the others as live for a while. See journal/lapsed-leases.md.
const (
	// lateAfter is how long a node must have gone without a renewal of its own, to suspect a stall.
	lateAfter = leaseLife / 2
	// A busy etcd may renew some leases in time and not others. So in a large group, it is also a sign of a stall if more than
	// one lease in togetherOneIn ends within the time of together. No end is believed there until that time has passed.
	togetherOneIn, together = 10, 2 * time.Second
	// returnWithin is how long the others have to register again, from the last sign. A large group takes longer.
	returnWithin = 3 * time.Second
	// mostExcused bounds that for a node whose renewals are always late.
	mostExcused = 4 * leaseLife
)

// lapses has the members that count as live without a lease. The Cluster's lock guards it.
type lapses struct {
	since   map[string]time.Time // by session
	stalled time.Time            // when there last was a sign of a stall
}

// renewalIsLate reports whether this node has lately failed to renew its lease.
func (c *Cluster) renewalIsLate() bool {
	return c.session != nil && time.Until(c.session.until) < leaseLife-lateAfter
}

// noteRenewal is called when etcd has renewed or granted this node's lease, before the session is told.
func (c *Cluster) noteRenewal() {
	if c.renewalIsLate() {
		c.lapses.stalled = time.Now()
	}
	if len(c.lapses.since) > 0 {
		c.updateKnown()
		c.notify()
	}
}

// updateKnown lists the members in the view. One whose lease has ended keeps its session for as long as a stall of etcd may be the cause.
func (c *Cluster) updateKnown() {
	sessions, earlier := map[string]string{}, c.lapses.since
	for _, m := range c.known {
		sessions[m.ID] = m.Session
	}
	c.known, c.lapses.since = c.view.members(), map[string]time.Time{}
	excusedFor, recent := c.excusedFor(), 0
	for i, m := range c.known {
		session := sessions[m.ID]
		if m.Session != "" || session == "" {
			continue
		}
		since, excused := earlier[session]
		if !excused {
			since = time.Now()
		}
		if time.Since(since) < excusedFor {
			c.known[i].Session, c.lapses.since[session] = session, since
		}
		if time.Since(since) < together {
			recent++
		}
	}
	if len(c.known) > LargeGroup && recent*togetherOneIn > len(c.known) {
		c.lapses.stalled = time.Now()
	}
}

// excusedFor returns how long ago a member's lease may have ended, for it to count as live now.
func (c *Cluster) excusedFor() time.Duration {
	switch {
	case c.renewalIsLate() || time.Since(c.lapses.stalled) < patienceIn(len(c.known), returnWithin):
		return mostExcused
	case len(c.known) > LargeGroup:
		return together
	}
	return 0
}
