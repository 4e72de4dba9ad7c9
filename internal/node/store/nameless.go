package store

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tracefold/internal/node/coord"
)

const (
	// namingTime is how long orphans are expected to get their names back, from the last sign of that.
	namingTime = 2 * awaitFor
	// A member that takes longer than noOrphansWithin to list its orphans probably has some.
	noOrphansWithin = 2 * time.Second
)

// nameless is the other nodes' orphans, as an empty node in a group without records knows them.
// If it replaces the group's only voter, those are all that it must catch up on, and their holders join after it.
type nameless struct {
	mu    sync.Mutex
	until time.Time                // zero unless the node is such a one
	asked map[string]chan struct{} // by member ID; closed once it has answered
	names []string
}

// expect goes on waiting for orphans. The caller holds n.mu.
func (n *nameless) expect() { n.until = time.Now().Add(namingTime) }

func (n *nameless) begin() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.asked = map[string]chan struct{}{}
	n.expect()
}

// meet asks the members that are new. It returns the answers to wait for, and whether orphans are still expected.
func (n *nameless) meet(s *Store) (answers []chan struct{}, expected bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Now().After(n.until) {
		n.names = nil
		return nil, false
	}
	for _, m := range s.cluster.Live() {
		if n.asked[m.ID] == nil && m.ID != s.cluster.Self().ID {
			n.asked[m.ID] = make(chan struct{})
			go n.ask(s, m)
		}
	}
	return slices.Collect(maps.Values(n.asked)), true
}

func (n *nameless) ask(s *Store, m coord.Member) {
	orphans, err := s.orphansOf(s.life, m, []string{""})
	n.mu.Lock()
	defer n.mu.Unlock()
	if close(n.asked[m.ID]); err != nil {
		delete(n.asked, m.ID)
	}
	for _, o := range orphans {
		if o.Name != foreign && o.Name != "" {
			n.names = append(n.names, o.Name)
			n.expect()
		}
	}
}

// some reports whether a live member has, or may have, files that wait for their names.
func (n *nameless) some(s *Store) bool {
	ctx, cancel := context.WithTimeout(s.life, noOrphansWithin)
	defer cancel()
	answers, _ := n.meet(s)
	for _, answer := range answers {
		select {
		case <-answer:
		case <-ctx.Done():
			return true
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.names) > 0
}

// named returns the names that have been given back since its last call, and how many are left.
func (n *nameless) named(s *Store) (named []string, left int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	s.mu.RLock()
	defer s.mu.RUnlock()
	n.names = slices.DeleteFunc(n.names, func(name string) bool {
		_, ok := s.records[name]
		if ok {
			named = append(named, name)
			n.expect()
		}
		return ok
	})
	return named, len(n.names)
}
