package coord

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"
)

// A rival is a voter with another list of voters, so the two lists could each make a quorum.
// A voter neither opens nor runs the group while it hears a rival with a better claim to the data.

// listenFor is long enough for every running voter to ask once.
const listenFor = beatEvery + 2*surveyTimeout

type rival struct {
	report
	at time.Time // when it was last heard
}

// hear notes whether a node, which has asked or answered, is a rival.
func (n *node) hear(r report) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if list := names(r.Voters); slices.Contains(list, r.Name) && !slices.Equal(list, names(n.Voters)) {
		n.rivals[r.Name] = rival{r, time.Now()}
	} else {
		delete(n.rivals, r.Name)
	}
}

// yieldsTo reports whether a rival has the better claim.
func (r report) yieldsTo(rival report) bool {
	switch {
	case rival.Alien || !rival.Served:
		return false
	case !r.usable():
		return rival.usable()
	case r.shares(rival) && r.Seated != rival.Seated:
		return r.Seated < rival.Seated
	case r.outgrownBy(rival) || rival.outgrownBy(r):
		return r.outgrownBy(rival)
	case r.Serving && rival.Serving && len(r.Voters) != len(rival.Voters):
		return len(r.Voters) < len(rival.Voters)
	}
	return rival.Serving && (!r.Serving || r.Log.Opening > rival.Log.Opening)
}

// shares reports whether both directories may come from one group.
func (r report) shares(other report) bool { return !r.outside(other.Group) && !other.outside(r.Group) }

// betterRival returns a rival to which this voter must yield.
func (n *node) betterRival(self report) (report, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.rivals, func(_ string, r rival) bool { return time.Since(r.at) > listenFor })
	for _, r := range n.rivals {
		if self.yieldsTo(r.report) || self.outgrownBy(r.report) && slices.Equal(self.Former, names(r.Voters)) {
			return r.report, true
		}
	}
	return report{}, false
}

// yield says why this voter must stand back for a rival, or returns nil. Its disk is then suspect,
// so that it goes on waiting for the rival if that falls silent.
func (n *node) yield() error {
	self := n.report()
	r, found := n.betterRival(self)
	if !found {
		return nil
	}
	why := fmt.Errorf("%w, but %s, which has the group's data, has %v and this node %v", errOtherVoters, r.Name, names(r.Voters), names(n.Voters))
	superseded := self.shares(r) && self.Seated < r.Seated
	if self.usable() && (self.sound() || superseded && (!self.Old || self.Log.Opening >= r.Seated)) {
		slog.Warn("the group has gone on under other voters, so this disk may be out of date", "node", n.Name, "voters", names(r.Voters))
		err := n.disk.update(func(s *state) {
			if s.Trust = min(s.Trust, suspect); superseded {
				// Whatever it has opened since is a fork, which must not outrank the group's log.
				s.Old, s.Opening, s.Epoch = true, min(s.Opening, r.Seated-1), min(s.Epoch, r.Seated-1)
			}
		})
		if err == nil {
			n.cluster.end(fmt.Errorf("%w: %w", ErrRejoin, why))
		}
	}
	if self.outgrownBy(r) {
		n.grow(r.Voters)
	}
	return why
}

// listening reports whether a lone voter must still wait for rivals. It asks nobody, and
// unless its disk is sound, it cannot know that the group has no other voters.
func (n *node) listening() bool {
	return len(n.Voters) == 1 && !n.report().sound() && time.Since(n.began) < listenFor
}
