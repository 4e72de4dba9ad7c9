package leader

import (
	"cmp"
	"context"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// Shards, owners and the leader all exchange data, so one bad path between two of them holds up the region. While work is
// late, each node tries its paths to the others. The leader sets apart a few nodes, so that all paths between the rest are sound.

const (
	echoPath = "/leader/echo"
	// A try fails unless echoBytes go there and back within tryEvery.
	echoBytes, tryEvery = 32 << 10, 2 * time.Second
	// A path is bad if badTries of its last keptTries have failed.
	badTries, keptTries = 3, 5
	// newTries is how many paths without a failure a node tries at once.
	newTries = 8
	// quarantineAfter gives both ends of every bad path the time to report it.
	quarantineAfter = 2 * tryEvery
)

// Paths is what one node knows of its paths to the others. It is safe for concurrent use.
type Paths struct {
	cluster *coord.Cluster
	peer    *peer.Node

	mu     sync.Mutex
	failed map[string]uint // by session: a bit for each of the last tries
}

// NewPaths answers the tries of other nodes at once, and makes its own once it is Run.
func NewPaths(cluster *coord.Cluster, p *peer.Node) *Paths {
	peer.HandleData(p, echoPath, func(_ context.Context, _ struct{}, data []byte) ([]byte, error) { return data, nil })
	return &Paths{cluster: cluster, peer: p}
}

// Run tries the paths that failed lately, and the others in turn while late says so, until ctx ends.
func (p *Paths) Run(ctx context.Context, late func() bool) {
	data := make([]byte, echoBytes)
	for tick, turn := time.Tick(tryEvery), 0; ; turn += newTries {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		live, all := p.cluster.Live(), late()
		failed := make([]uint, len(live))
		round, cancel := context.WithTimeout(ctx, tryEvery)
		var tries sync.WaitGroup
		for i, m := range live {
			failed[i] = p.failed[m.Session] // only Run changes it
			if m.Addr == p.peer.Addr() || failed[i] == 0 && (!all || (i+turn)%len(live) >= newTries) {
				continue
			}
			tries.Go(func() {
				failed[i] = failed[i] << 1 % (1 << keptTries)
				if _, err := peer.CallData(round, p.peer, m.Addr, echoPath, struct{}{}, data); err != nil {
					failed[i]++
				}
			})
		}
		tries.Wait()
		cancel()
		p.mu.Lock()
		p.failed = map[string]uint{}
		for i, m := range live {
			p.failed[m.Session] = failed[i]
		}
		p.mu.Unlock()
	}
}

// Bad returns the sessions to which the path is bad.
func (p *Paths) Bad() (sessions []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for session, failed := range p.failed {
		if bits.OnesCount(failed) >= badTries {
			sessions = append(sessions, session)
		}
	}
	return sessions
}

// Detour returns the leader's address if the path to a node is bad and that to the leader is not, or else "".
func (p *Paths) Detour(to coord.Member) string {
	if bad := p.Bad(); slices.Contains(bad, to.Session) {
		if leader, ok := p.leader(); ok && !slices.Contains(bad, leader.Session) {
			return leader.Addr
		}
	}
	return ""
}

// leader returns the live member that leads.
func (p *Paths) leader() (coord.Member, bool) {
	holder, _ := p.cluster.Holder(Role)
	for _, m := range p.cluster.Live() {
		if m.Name == holder.Name {
			return m, true
		}
	}
	return coord.Member{}, false
}

// toQuarantine returns few sessions that have an end of every bad path. bad has the last report of each node that has made one.
// It returns none unless most of the live nodes have, and are left, as the fault is then not that of a few.
func toQuarantine(live []string, bad map[string][]string, leader string) (apart []string) {
	ends := map[string]map[string]bool{}
	for _, session := range live {
		ends[session] = map[string]bool{}
	}
	for from, list := range bad {
		for _, to := range list {
			if ends[to] != nil {
				ends[from][to], ends[to][from] = true, true
			}
		}
	}
	worth := func(session string) int {
		switch _, answers := bad[session]; {
		case session == leader:
			return 2
		case answers:
			return 1
		}
		return 0
	}
	for 2*len(bad) > len(live) && 2*len(ends) > len(live) {
		worst := slices.MaxFunc(slices.Collect(maps.Keys(ends)), func(a, b string) int {
			return cmp.Or(cmp.Compare(len(ends[a]), len(ends[b])), cmp.Compare(worth(b), worth(a)), cmp.Compare(a, b))
		})
		if len(ends[worst]) == 0 {
			return apart
		}
		for other := range ends[worst] {
			delete(ends[other], worst)
		}
		delete(ends, worst)
		apart = append(apart, worst)
	}
	return nil
}
