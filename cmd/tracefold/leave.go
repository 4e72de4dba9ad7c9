package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node"
	"tracefold/internal/node/config"
	"tracefold/internal/tools/kubernetes"
)

func init() {
	register("Operate", "leave", "Drain a node, and have its group remove it once it stops.", &leaveCmd{})
}

type leaveCmd struct {
	Config       string `required:"" help:"The configuration file of the running node that is to leave."`
	IfScaledDown bool   `help:"Do nothing unless the node is a Kubernetes pod, and its StatefulSet has shrunk to go on without it."`
}

func (c *leaveCmd) Run(ctx context.Context) error {
	cfg, err := config.Load(c.Config, "")
	if err != nil {
		return err
	}
	if c.IfScaledDown {
		away, err := kubernetes.ScaledAway(ctx, cfg.Name)
		for tries := 1; err != nil && tries < 5 && clock.Sleep(ctx, time.Second); tries++ {
			away, err = kubernetes.ScaledAway(ctx, cfg.Name)
		}
		if !away {
			return err
		}
	}
	remote, err := node.Dial(cfg)
	if err != nil {
		return err
	}
	first, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	if voters, err := remote.Voters(first); err != nil {
		return err
	} else if slices.Contains(voters, cfg.Name) {
		return fmt.Errorf("%s is a voter: first run `tracefold voters add` for another node, and `tracefold voters remove %[1]s`", cfg.Name)
	}
	return awaitDrained(ctx, cfg.Name, func(ctx context.Context) (node.Duties, error) {
		if err := remote.Leave(ctx, cfg.Name); err != nil { // each time, as a node that joins again stops leaving
			return node.Duties{}, err
		}
		return remote.Duties(ctx, cfg.Name)
	})
}

// awaitDrained prints a draining node's duties as they change, until there are none.
func awaitDrained(ctx context.Context, name string, ask func(context.Context) (node.Duties, error)) error {
	for last := ""; clock.Sleep(ctx, time.Second); {
		try, cancel := context.WithTimeout(ctx, commandTimeout)
		duties, err := ask(try)
		cancel()
		state := fmt.Sprintf("The group still needs %s for %v.", name, duties)
		if err != nil {
			state = fmt.Sprintf("Cannot tell how far %s has drained: %v", name, err)
		} else if duties == (node.Duties{}) {
			fmt.Printf("%s is drained, and may be stopped.\n", name)
			return nil
		}
		if state != last {
			fmt.Println(state)
		}
		last = state
	}
	return fmt.Errorf("%s goes on draining: %w", name, context.Cause(ctx))
}
