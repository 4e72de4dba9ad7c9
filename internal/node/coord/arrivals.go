package coord

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tracefold/internal/node/peer"
)

// What the group makes of nodes that are not its members yet.

const (
	namesakePath = "/coord/namesake"

	// expectFor is how long after its own start a voter counts nodes that it has heard from, and that have yet to join.
	expectFor = 15 * time.Second
)

// expect notes that a node has asked this voter while it was held with a disk that may have forgotten that node.
// Otherwise a voter that starts empty would take itself for the whole group, keep one copy, and recover from its own files alone.
func (c *Cluster) expect(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.expected, name) {
		c.expected = append(c.expected, name)
	}
}

// awaited returns how many of those count beside the known members. The caller holds the lock.
func (c *Cluster) awaited() (count int) {
	for _, name := range c.expected {
		if time.Since(c.joined) < expectFor && c.view[knownPrefix+name].rev == 0 {
			count++
		}
	}
	return count
}

// runner is one process that runs under a node's name.
type runner struct{ Name, Run, Addr string }

// checkNamesakes returns an error if a voter reaches another process under this node's name. A machine
// that was replaced can still call the others, and would otherwise take the name from its replacement.
func (n *node) checkNamesakes(ctx context.Context, s survey) error {
	for _, r := range s {
		if v, ok := n.list().find(r.Name); ok && v.Name != n.Name {
			call, cancel := context.WithTimeout(ctx, 3*surveyTimeout)
			addr, _ := peer.CallJSON[runner, string](call, n.Peer, v.Addr, namesakePath, runner{n.Name, n.report().Run, n.Addr}) // it has found none
			if cancel(); addr != "" {
				return fmt.Errorf("another process runs as %s, at %s; if this machine has been replaced, stop its node for good", n.Name, addr)
			}
		}
	}
	return nil
}

// serveNamesake returns where another process answers under the asker's name, or "".
func (n *node) serveNamesake(ctx context.Context, asker runner) (string, error) {
	addrs := []string{asker.Addr}
	for _, m := range n.cluster.Live() {
		if m.Name == asker.Name && m.Addr != asker.Addr {
			addrs = append(addrs, m.Addr)
		}
	}
	for _, addr := range addrs {
		call, cancel := context.WithTimeout(ctx, surveyTimeout)
		r, err := peer.CallJSON[hello, report](call, n.Peer, addr, reportPath, hello{Name: n.Name})
		if cancel(); err == nil && r.Name == asker.Name && r.Run != asker.Run {
			return addr, nil
		}
	}
	return "", nil
}
