package supply

import (
	"context"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/span/exact"
)

const (
	mirrorPath = "/real/mirror"
	// mirrorAfter is how long a piece of the sample is on one node only, so that one call takes many.
	mirrorAfter = 250 * time.Millisecond
)

// mirror copies the node's sample to its neighbour, which takes it as its own,
// until ctx ends. The shipper drops whichever copy it gets second.
func (n *Node) mirror(ctx context.Context) {
	var mirrored string // the partners with which all but n.fresh is on two nodes
	for {
		changed := n.cluster.Changed()
		to, partners := n.partners()
		if pieces := n.unmirrored(partners != mirrored); to.Session != "" && len(pieces) > 0 {
			call, cancel := context.WithTimeout(ctx, searchTime)
			_, err := peer.CallData(call, n.peer, to.Addr, mirrorPath, struct{}{}, exact.PackPlain(nil, pieces))
			cancel()
			if err != nil {
				mirrored = ""
				if !clock.Sleep(ctx, time.Second) {
					return
				}
				continue
			}
		}
		mirrored = partners
		select {
		case <-n.sampled:
		case <-changed:
		case <-ctx.Done():
		}
		if !clock.Sleep(ctx, mirrorAfter) {
			return
		}
	}
}

// partners returns the node's neighbour, and the sessions of that one and of those whose
// neighbour it is. When they change, some of what it holds may have no other copy.
func (n *Node) partners() (to coord.Member, sessions string) {
	live, self := n.cluster.Live(), n.cluster.Self()
	for i, m := range live {
		if next := neighbour(live, i); m.ID == self.ID {
			to = next
			sessions += next.Session
		} else if next.ID == self.ID {
			sessions += m.Session
		}
	}
	return to, sessions
}

// neighbour returns the next member, in another zone if there is one, or a zero Member if there is no other.
func neighbour(live []coord.Member, i int) (next coord.Member) {
	for step := 1; step < len(live); step++ {
		if m := live[(i+step)%len(live)]; m.Zone != live[i].Zone {
			return m
		} else if step == 1 {
			next = m
		}
	}
	return next
}

// unmirrored returns what the node has sampled since the last call, or all that it holds.
func (n *Node) unmirrored(all bool) []exact.Piece {
	n.mu.Lock()
	defer n.mu.Unlock()
	pieces := n.fresh.pieces
	n.fresh = newPool(0, poolBytes)
	if all {
		pieces = slices.Clone(n.open.pieces)
		if n.handed != nil {
			pieces = append(pieces, n.handed.pieces...)
		}
	}
	return pieces
}

func (n *Node) serveMirror(_ context.Context, _ struct{}, data []byte) ([]byte, error) {
	pieces, err := exact.Unpack(data, new(any))
	n.mu.Lock()
	defer n.mu.Unlock()
	n.open.add(pieces...)
	return nil, err
}
