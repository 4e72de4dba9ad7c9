package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
)

const (
	drainPath       = "/node/drain"
	writeOffPath    = "/node/write-off"
	leftPath        = "/node/left"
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

func (e Env) serveMembers() {
	peer.HandleJSON(e.Peer, drainPath, func(ctx context.Context, r drainRequest) (struct{}, error) {
		return struct{}{}, e.Cluster.SetDraining(ctx, r.Name, r.Draining)
	})
	peer.HandleJSON(e.Peer, forgetPath, func(ctx context.Context, name string) (struct{}, error) {
		return struct{}{}, e.forget(ctx, name)
	})
	peer.HandleJSON(e.Peer, writeOffPath, func(ctx context.Context, name string) (struct{}, error) {
		return struct{}{}, e.Cluster.Forget(ctx, name)
	})
	peer.HandleJSON(e.Peer, leftPath, func(ctx context.Context, name string) (int, error) {
		files, err := e.dependents(ctx, name, true)
		if errors.Is(err, errUnproven) {
			return files, nil
		}
		return files, err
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

// forget forgets a member, unless data would go with it.
func (e Env) forget(ctx context.Context, name string) error {
	unchanged, err := e.Cluster.SameMembers(ctx) // or two members could each be forgotten for the other's copies
	if err != nil {
		return err
	}
	files, err := e.dependents(ctx, name, false)
	if err != nil {
		return err
	}
	if files > 0 {
		return fmt.Errorf("%s has data that no other node has, in %d files. Start it, and stop it only once `tracefold drain %[1]s` says that it may go. "+
			"If its disk is gone for good, run `tracefold forget --accept-loss %[1]s`", name, files)
	}
	return e.Cluster.Forget(ctx, name, unchanged...)
}

// safeCopies is how many holders a file needs to outlast the loss of a disk.
const safeCopies = 2

// vouchWithin is how long one command has copies read. It is well within the command's own limit.
const vouchWithin = 20 * time.Second

var errUnproven = errors.New("the node that has the only other copy of some files has yet to read them all; repeat this command")

// dependents counts the files that a member holds, and that have too few holders among the others to be read.
// For a drain only live ones count that are not draining, and a file needs safeCopies if so many members stay, live or not.
// A stored file's only other copy counts once its holder has read it.
func (e Env) dependents(ctx context.Context, name string, drain bool) (files int, _ error) {
	members, err := e.Cluster.Members(ctx)
	i := slices.IndexFunc(members, func(m coord.Member) bool { return m.Name == name })
	if err != nil || i < 0 {
		return 0, err
	}
	leaver, copies := members[i].ID, 1
	staying := slices.DeleteFunc(members, func(m coord.Member) bool { return m.Name == name || drain && m.Draining })
	if drain {
		copies = min(safeCopies, len(staying))
		staying = slices.DeleteFunc(staying, func(m coord.Member) bool { return m.Session == "" })
	}
	holdings, err := e.holdings(ctx)
	reading, cancel := context.WithTimeout(ctx, vouchWithin)
	defer cancel()
	for _, h := range holdings {
		if !slices.Contains(h.Holders, leaver) || h.Needs <= 0 {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(staying), func(m coord.Member) bool { return !slices.Contains(h.Holders, m.ID) })
		if len(others) < max(h.Needs, copies) {
			files++
		} else if len(others) == 1 && others[0].Session != "" && h.Name != "" {
			if failure := e.Store.Vouch(reading, others[0], h.Name); failure != nil && !errors.Is(failure, store.ErrNotFound) {
				files++
			}
		}
	}
	if err == nil && files > 0 && reading.Err() != nil {
		err = errUnproven
	}
	return files, err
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

// Left returns how many of a member's files are not yet safe on the live nodes that are not draining.
func (r Remote) Left(ctx context.Context, name string) (int, error) {
	return peer.CallJSON[string, int](ctx, r.Peer, r.addr, leftPath, name)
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
