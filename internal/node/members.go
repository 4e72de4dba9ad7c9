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
	drainPath       = "/node/drain"
	writeOffPath    = "/node/write-off"
	idPath          = "/node/id"
	dutiesPath      = "/node/duties"
	leavePath       = "/node/leave"
	forgetPath      = "/node/forget"
	readmitPath     = "/node/readmit"
	holderPath      = "/node/holder"
	votersPath      = "/node/voters"
	addVoterPath    = "/node/add-voter"
	removeVoterPath = "/node/remove-voter"
)

type drainRequest struct {
	Name     string `json:"name"`
	Draining bool   `json:"draining"`
}

// serveMembers answers the operator's commands, and keeps this node's inventory for as long as it is a member.
func (e *Env) serveMembers() {
	e.custody = newCustody(*e)
	e.Store.SetAnnounce(e.custody.announce)
	go e.custody.run(e.Cluster.Context())
	peer.HandleJSON(e.Peer, inventoryPath, e.custody.serveInventory)
	peer.HandleJSON(e.Peer, idPath, func(context.Context, struct{}) (string, error) { return e.Cluster.Self().ID, nil })
	peer.HandleJSON(e.Peer, dutiesPath, e.custody.drainDuties)
	peer.HandleJSON(e.Peer, drainPath, func(ctx context.Context, r drainRequest) (struct{}, error) {
		// An operator may run drain to see how far a leaving node has got, which must not end its leaving.
		members, err := e.Cluster.Members(ctx)
		if err != nil || r.Draining && slices.ContainsFunc(members, func(m coord.Member) bool { return m.Name == r.Name && m.Leaving }) {
			return struct{}{}, err
		}
		return struct{}{}, e.Cluster.SetDraining(ctx, r.Name, r.Draining)
	})
	peer.HandleJSON(e.Peer, forgetPath, func(ctx context.Context, name string) (struct{}, error) {
		return struct{}{}, e.custody.forget(ctx, name)
	})
	peer.HandleJSON(e.Peer, writeOffPath, func(ctx context.Context, name string) (struct{}, error) {
		return struct{}{}, e.Cluster.Forget(ctx, name)
	})
	peer.HandleJSON(e.Peer, leavePath, func(ctx context.Context, name string) (struct{}, error) {
		return struct{}{}, e.Cluster.SetLeaving(ctx, name)
	})
	peer.HandleJSON(e.Peer, readmitPath, func(ctx context.Context, name string) (struct{}, error) {
		return struct{}{}, e.Cluster.Readmit(ctx, name)
	})
	peer.HandleJSON(e.Peer, votersPath, func(ctx context.Context, _ struct{}) ([]string, error) { return e.Cluster.LatestVoters(ctx) })
	peer.HandleJSON(e.Peer, addVoterPath, func(ctx context.Context, name string) (struct{}, error) {
		return struct{}{}, e.Cluster.AddVoter(ctx, name)
	})
	peer.HandleJSON(e.Peer, removeVoterPath, func(ctx context.Context, name string) (struct{}, error) {
		return struct{}{}, e.Cluster.RemoveVoter(ctx, name)
	})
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
	if err != nil {
		return Remote{}, err
	}
	return Remote{peer.New(peer.TCP, creds), cfg.Peer, voters(cfg)}, nil
}

// Voters returns the names of the group's voters.
func (r Remote) Voters(ctx context.Context) ([]string, error) {
	return peer.CallJSON[struct{}, []string](ctx, r.Peer, r.addr, votersPath, struct{}{})
}

// AddVoter makes a live member a voter.
func (r Remote) AddVoter(ctx context.Context, name string) error {
	_, err := peer.CallJSON[string, struct{}](ctx, r.Peer, r.addr, addVoterPath, name)
	return err
}

// RemoveVoter makes a voter an ordinary member.
func (r Remote) RemoveVoter(ctx context.Context, name string) error {
	_, err := peer.CallJSON[string, struct{}](ctx, r.Peer, r.addr, removeVoterPath, name)
	return err
}

// Drain moves partitions and copies off a member, or lets them return.
func (r Remote) Drain(ctx context.Context, name string, draining bool) error {
	_, err := peer.CallJSON[drainRequest, struct{}](ctx, r.Peer, r.addr, drainPath, drainRequest{name, draining})
	return err
}

// Leave drains a member, which the group then removes once it has stopped.
func (r Remote) Leave(ctx context.Context, name string) error {
	_, err := peer.CallJSON[string, struct{}](ctx, r.Peer, r.addr, leavePath, name)
	return err
}

// Duties returns what the group still needs a draining member for.
func (r Remote) Duties(ctx context.Context, name string) (Duties, error) {
	return peer.CallJSON[string, Duties](ctx, r.Peer, r.addr, dutiesPath, name)
}

// WriteOff is Forget, even if data goes with the member.
func (r Remote) WriteOff(ctx context.Context, name string) error {
	_, err := peer.CallJSON[string, struct{}](ctx, r.Peer, r.addr, writeOffPath, name)
	return err
}

// Forget declares a member that is away to be gone with its disk. It fails if the member has data that no other has.
func (r Remote) Forget(ctx context.Context, name string) error {
	_, err := peer.CallJSON[string, struct{}](ctx, r.Peer, r.addr, forgetPath, name)
	return err
}

// Readmit undoes Forget, so that the member's directory may join again.
func (r Remote) Readmit(ctx context.Context, name string) error {
	_, err := peer.CallJSON[string, struct{}](ctx, r.Peer, r.addr, readmitPath, name)
	return err
}

// StopWaiting lets the voters start without the absent ones. If those are a majority, remove must name them.
func (r Remote) StopWaiting(ctx context.Context, remove []string) (coord.GivenUp, error) {
	return coord.StopWaiting(ctx, r.Peer, r.addr, r.voters, remove...)
}

// Holder returns the peer address of the node that has a role.
func (r Remote) Holder(ctx context.Context, role string) (string, error) {
	return peer.CallJSON[string, string](ctx, r.Peer, r.addr, holderPath, role)
}
