package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tracefold/internal/edge/leader"
	"tracefold/internal/node"
	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
)

func init() {
	register("Operate", "drain", "Move work and copies off a node, so that it can be stopped for good.", &drainCmd{})
	register("Operate", "forget", "Declare that a node which is away is gone with its disk.", &forgetCmd{})
	register("Operate", "stop-waiting", "Start a group without a voter that may have more data, and accept the loss.", &stopWaitingCmd{})
	register("Operate", "declare-lost", "Forget all of a region's nodes that are away, and stop waiting for their data.", &declareLostCmd{})
}

// commandTimeout is how long a command waits for a group's answer.
const commandTimeout = 30 * time.Second

type remoteFlags struct {
	Config string `required:"" help:"The configuration file of any running node of the region or center."`
}

// with runs fn on the group of a node of the given role, or of any if it is "".
func (f remoteFlags) with(ctx context.Context, role string, fn func(context.Context, node.Remote) error) error {
	cfg, err := config.Load(f.Config, role)
	if err != nil {
		return err
	}
	remote, err := node.Dial(cfg)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	return fn(ctx, remote)
}

// remove is with for a step of removing a node. A voter stays one, which the operator must know.
func (f remoteFlags) remove(ctx context.Context, name string, step func(context.Context, node.Remote) error) error {
	return f.with(ctx, "", func(ctx context.Context, r node.Remote) error {
		if err := step(ctx, r); err != nil {
			return err
		}
		voters, err := r.Voters(ctx)
		if slices.Contains(voters, name) {
			fmt.Printf("%s is still a voter. While it is away the group has one voter less to spare, and shows it as down. "+
				"Start another machine under its name, or run `tracefold voters remove %[1]s`, and `tracefold voters add` for another node.\n", name)
		}
		return err
	})
}

type drainCmd struct {
	Remote remoteFlags `embed:""`
	Node   string      `arg:"" help:"The node's name."`
	Undo   bool        `xor:"undo" help:"Let the node take work again."`
	Wait   bool        `xor:"undo" help:"Show what is left, and return once the node is drained."`
}

func (c *drainCmd) Run(ctx context.Context) error {
	if c.Undo {
		return c.Remote.with(ctx, "", func(ctx context.Context, r node.Remote) error { return r.Drain(ctx, c.Node, false) })
	}
	var remote node.Remote
	err := c.Remote.remove(ctx, c.Node, func(ctx context.Context, r node.Remote) error {
		remote = r
		if err := r.Drain(ctx, c.Node, true); err != nil {
			return err
		}
		d, err := r.Duties(ctx, c.Node)
		switch {
		case err != nil:
		case d.Files > 0:
			fmt.Printf("%s is draining, and %d files still depend on it. Keep it running, and repeat this command to see how many are left.\n", c.Node, d.Files)
		case d.Unlisted:
			fmt.Printf("%s is draining, and has yet to list what it holds. Keep it running, and repeat this command.\n", c.Node)
		default:
			fmt.Printf("%s is draining, and the nodes that stay have all its data, so it may go.\n", c.Node)
		}
		return err
	})
	if err != nil || !c.Wait {
		return err
	}
	return awaitDrained(ctx, c.Node, func(ctx context.Context) (node.Duties, error) { return remote.Duties(ctx, c.Node) })
}

type forgetCmd struct {
	Remote     remoteFlags `embed:""`
	Node       string      `arg:"" help:"The node's name."`
	Undo       bool        `xor:"undo" help:"Let the node join again with its old directory."`
	AcceptLoss bool        `xor:"undo" help:"Forget the node even if it has data that no other node has. That data is lost."`
}

func (c *forgetCmd) Run(ctx context.Context) error {
	if c.Undo {
		return c.Remote.with(ctx, "", func(ctx context.Context, r node.Remote) error { return r.Readmit(ctx, c.Node) })
	}
	return c.Remote.remove(ctx, c.Node, func(ctx context.Context, r node.Remote) error {
		if c.AcceptLoss {
			return r.WriteOff(ctx, c.Node)
		}
		return r.Forget(ctx, c.Node)
	})
}

type stopWaitingCmd struct {
	Remote remoteFlags `embed:""`
	Remove []string    `placeholder:"NAME,..." help:"Voters that are gone for good. It is needed only if they are a majority."`
}

func (c *stopWaitingCmd) Run(ctx context.Context) error {
	return c.Remote.with(ctx, "", func(ctx context.Context, r node.Remote) error {
		given, err := r.StopWaiting(ctx, c.Remove)
		if err == nil {
			fmt.Printf("The voters start without %v. Whatever only those have is lost, and its windows are marked as incomplete.\n", given.Voters)
		}
		if given.Removed {
			fmt.Println("Those are no longer voters. Run `tracefold forget --accept-loss` for each that is gone for good. One that returns must find the group running, or have an empty data directory.")
		}
		return err
	})
}

type declareLostCmd struct {
	Remote remoteFlags `embed:""`
}

func (c *declareLostCmd) Run(ctx context.Context) error {
	return c.Remote.with(ctx, pki.Edge, func(ctx context.Context, r node.Remote) error {
		addr, err := r.Holder(ctx, leader.Role)
		if err != nil {
			return err
		}
		lost, err := leader.DeclareLost(ctx, r.Peer, addr)
		if err == nil {
			fmt.Printf("Forgot the nodes %v, and gave up %d segments.\n", lost.Nodes, len(lost.Segments))
		}
		return err
	})
}
