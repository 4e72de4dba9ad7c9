package main

import (
	"context"
	"fmt"
	"strings"

	"tracefold/internal/node"
)

func init() {
	register("Operate", "voters", "Show or change which nodes of a running group vote.", &struct {
		List   votersListCmd   `cmd:"" default:"withargs" help:"Show the voters."`
		Add    votersAddCmd    `cmd:"" help:"Make a running node a voter."`
		Remove votersRemoveCmd `cmd:"" help:"Make a voter an ordinary node. It may be down, if most of the others run."`
	}{})
}

type votersListCmd struct {
	Remote remoteFlags `embed:""`
}

func (c *votersListCmd) Run(ctx context.Context) error { return c.Remote.with(ctx, "", printVoters) }

type votersAddCmd struct {
	Remote remoteFlags `embed:""`
	Nodes  []string    `arg:"" help:"The nodes' names. They are added one after another."`
}

func (c *votersAddCmd) Run(ctx context.Context) error {
	return c.Remote.changeVoters(ctx, c.Nodes, node.Remote.AddVoter)
}

type votersRemoveCmd struct {
	Remote remoteFlags `embed:""`
	Nodes  []string    `arg:"" help:"The voters' names. They are removed one after another."`
}

func (c *votersRemoveCmd) Run(ctx context.Context) error {
	return c.Remote.changeVoters(ctx, c.Nodes, node.Remote.RemoveVoter)
}

func (f remoteFlags) changeVoters(ctx context.Context, names []string, change func(node.Remote, context.Context, string) error) error {
	for _, name := range names {
		if err := f.with(ctx, "", func(ctx context.Context, r node.Remote) error { return change(r, ctx, name) }); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return f.with(ctx, "", printVoters)
}

func printVoters(ctx context.Context, r node.Remote) error {
	names, err := r.Voters(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("The voters are %s.\n", strings.Join(names, ", "))
	if len(names)%2 == 0 {
		fmt.Printf("%d voters outlast no more failures than %d, so add or remove one more.\n", len(names), len(names)-1)
	}
	return nil
}
