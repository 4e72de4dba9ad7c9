package node

import (
	"context"
	"errors"
	"slices"

	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

const (
	drainPath     = "/node/drain"
	forgetPath    = "/node/forget"
	readmitPath   = "/node/readmit"
	holderPath    = "/node/holder"
	forgottenPath = "/node/forgotten"
)

type drainRequest struct {
	Name     string `json:"name"`
	Draining bool   `json:"draining"`
}

func (e Env) serveMembers() {
	peer.HandleJSON(e.Peer, drainPath, func(ctx context.Context, r drainRequest) (struct{}, error) {
		return struct{}{}, e.Cluster.SetDraining(ctx, r.Name, r.Draining)
	})
	peer.HandleJSON(e.Peer, forgetPath, func(ctx context.Context, name string) (struct{}, error) {
		return struct{}{}, e.Cluster.Forget(ctx, name)
	})
	peer.HandleJSON(e.Peer, readmitPath, func(ctx context.Context, name string) (struct{}, error) {
		return struct{}{}, e.Cluster.Readmit(ctx, name)
	})
	peer.HandleJSON(e.Peer, forgottenPath, func(ctx context.Context, _ struct{}) ([]string, error) { return e.Cluster.Forgotten(ctx) })
	peer.HandleJSON(e.Peer, holderPath, func(_ context.Context, role string) (string, error) {
		m, ok := e.Cluster.Holder(role)
		if !ok {
			return "", errors.New("no node is the " + role + " at the moment")
		}
		return m.Addr, nil
	})
}

// Remote gives commands to a group through one of its running nodes, with that
// node's own certificate. So only who can read a node's key can give them.
type Remote struct {
	Peer   *peer.Node
	addr   string
	voters []coord.Voter
}

// Dial returns the remote of the node that cfg configures.
func Dial(cfg config.Node) (Remote, error) {
	creds, err := credentials(cfg)
	return Remote{peer.New(peer.TCP, creds), cfg.Peer, voters(cfg)}, err
}

// IsVoter reports whether the node's configuration lists name among the voters.
func (r Remote) IsVoter(name string) bool {
	return slices.ContainsFunc(r.voters, func(v coord.Voter) bool { return v.Name == name })
}

// Drain moves partitions and copies off a member, or lets them return.
func (r Remote) Drain(ctx context.Context, name string, draining bool) error {
	_, err := peer.CallJSON[drainRequest, struct{}](ctx, r.Peer, r.addr, drainPath, drainRequest{name, draining})
	return err
}

// Forget declares a member that is away to be gone with its disk.
func (r Remote) Forget(ctx context.Context, name string) error {
	_, err := peer.CallJSON[string, struct{}](ctx, r.Peer, r.addr, forgetPath, name)
	return err
}

// Readmit undoes Forget, so that the member's directory may join again.
func (r Remote) Readmit(ctx context.Context, name string) error {
	_, err := peer.CallJSON[string, struct{}](ctx, r.Peer, r.addr, readmitPath, name)
	return err
}

// Forgotten returns the names of the members that were forgotten, and not replaced.
func (r Remote) Forgotten(ctx context.Context) ([]string, error) {
	return peer.CallJSON[struct{}, []string](ctx, r.Peer, r.addr, forgottenPath, struct{}{})
}

// StopWaiting lets the voters start without the absent ones, and returns the names of those.
func (r Remote) StopWaiting(ctx context.Context) ([]string, error) {
	return coord.StopWaiting(ctx, r.Peer, r.voters)
}

// Holder returns the peer address of the node that has a role.
func (r Remote) Holder(ctx context.Context, role string) (string, error) {
	return peer.CallJSON[string, string](ctx, r.Peer, r.addr, holderPath, role)
}
