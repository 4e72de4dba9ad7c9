package leader

import (
	"context"
	"slices"

	"tracefold/internal/edge/segment"
	"tracefold/internal/node/peer"
)

const declareLostPath = "/leader/declare-lost"

// Lost is what a region has stopped waiting for.
type Lost struct {
	Nodes    []string     `json:"nodes"`
	Segments []segment.ID `json:"segments"`
}

// DeclareLost asks the leader, at addr, to forget every node that is away, and
// to give up the segments that cannot be closed or read.
func DeclareLost(ctx context.Context, n *peer.Node, addr string) (Lost, error) {
	return peer.CallJSON[struct{}, Lost](ctx, n, addr, declareLostPath, struct{}{})
}

// declareLost changes nothing once the leader's term is over, as each write is fenced.
func (l *leader) declareLost(ctx context.Context) (lost Lost, err error) {
	for _, m := range l.Cluster.Known() {
		if m.Session == "" {
			if err := l.Cluster.Forget(ctx, m.Name, l.fence); err != nil {
				return lost, err
			}
			lost.Nodes = append(lost.Nodes, m.Name)
		}
	}
	awaited := slices.Concat(l.View.Current().Awaited(), l.repairer.Waiting())
	slices.Sort(awaited)
	for _, id := range slices.Compact(awaited) {
		if err := l.repairer.Abandon(ctx, id); err != nil {
			return lost, err
		}
		lost.Segments = append(lost.Segments, id)
	}
	return lost, nil
}
