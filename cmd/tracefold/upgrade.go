package main

import (
	"context"
	"fmt"
	"os"

	"tracefold/internal/node"
	"tracefold/internal/tools/status"
)

func init() {
	register("Operate", "upgrade", "Follow and finish the upgrade of a region or the center.", &struct {
		Status upgradeStatusCmd `cmd:"" help:"Show the group's version and each node's build."`
		Finish upgradeFinishCmd `cmd:"" help:"Have the group write its new build's formats. After that, no node can go back."`
	}{})
}

type upgradeStatusCmd struct {
	Remote remoteFlags `embed:""`
}

func (c *upgradeStatusCmd) Run(ctx context.Context) error {
	return c.Remote.with(ctx, "", func(ctx context.Context, r node.Remote) error {
		u, err := r.Upgrade(ctx)
		if err != nil {
			return err
		}
		return status.Upgrade(os.Stdout, u)
	})
}

type upgradeFinishCmd struct {
	Remote remoteFlags `embed:""`
}

func (c *upgradeFinishCmd) Run(ctx context.Context) error {
	return c.Remote.with(ctx, "", func(ctx context.Context, r node.Remote) error {
		f, err := r.FinishUpgrade(ctx)
		switch {
		case err != nil:
		case f.To == f.From:
			fmt.Printf("The group is at version %d, the newest that its nodes support. There is nothing to finish.\n", f.To)
		default:
			fmt.Printf("The group is now at version %d. Its nodes write the newer formats, and cannot go back.\n", f.To)
		}
		return err
	})
}
