package node

import (
	"context"

	"tracefold/internal/base/version"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

const (
	upgradePath = "/node/upgrade"
	finishPath  = "/node/finish-upgrade"
)

// Finished is a group's version before and after FinishUpgrade. They are the same if no node supports a later one.
type Finished struct{ From, To version.Number }

// ServeUpgrade answers the operator's commands on upgrades. allow, unless it is nil, may refuse a version that all members support.
func (e Env) ServeUpgrade(allow func(context.Context, version.Number) error) {
	peer.HandleJSON(e.Peer, upgradePath, func(ctx context.Context, _ struct{}) (coord.Upgrade, error) { return e.Cluster.Upgrade(ctx) })
	peer.HandleJSON(e.Peer, finishPath, func(ctx context.Context, _ struct{}) (f Finished, err error) {
		f.From, f.To, err = e.Cluster.FinishUpgrade(ctx, allow)
		return f, err
	})
}

// Upgrade returns the group's version and its members' builds.
func (r Remote) Upgrade(ctx context.Context) (coord.Upgrade, error) {
	return peer.CallJSON[struct{}, coord.Upgrade](ctx, r.Peer, r.addr, upgradePath, struct{}{})
}

// FinishUpgrade raises the group's version, after which no node can go back to the older build.
func (r Remote) FinishUpgrade(ctx context.Context) (Finished, error) {
	return peer.CallJSON[struct{}, Finished](ctx, r.Peer, r.addr, finishPath, struct{}{})
}
