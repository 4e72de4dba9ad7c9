package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/tools/kubernetes"
)

func init() {
	register("Operate", "leave", "Drain a node, and have its group remove it once it stops.", &leaveCmd{})
}

type leaveCmd struct {
	Config       string `required:"" help:"The configuration file of the running node that is to leave."`
	IfScaledDown bool   `help:"For a Kubernetes pod that is about to stop: leave only if its StatefulSet has shrunk to go on without it. Otherwise wait while another of its pods is away, for up to five minutes."`
}

func (c *leaveCmd) Run(ctx context.Context) error {
	cfg, err := config.Load(c.Config, "")
	if err != nil {
		return err
	}
	remote, err := node.Dial(cfg)
	if err != nil {
		return err
	}
	if c.IfScaledDown {
		pods, err := kubernetes.Pods(ctx, cfg.Name)
		for tries := 1; err != nil && tries < 5 && clock.Sleep(ctx, time.Second); tries++ {
			pods, err = kubernetes.Pods(ctx, cfg.Name)
		}
		if len(pods) == 0 { // the whole group stops, and every pod keeps its place
			return err
		} else if slices.Contains(pods, cfg.Name) {
			awaitPods(ctx, pods, remote.Upgrade)
			return nil
		}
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

// podsWait bounds awaitPods, so that a pod which never returns only slows a rolling update.
const podsWait = 5 * time.Minute

// awaitPods returns once none of some pods is away. A rolling update waits for the pods that it has replaced, but stops the next one
// even if another is down, and that could be the second voter of three. A node that cannot tell is of no use to its group, so it does not wait.
func awaitPods(ctx context.Context, pods []string, ask func(context.Context) (coord.Upgrade, error)) {
	ctx, cancel := context.WithTimeout(ctx, podsWait)
	defer cancel()
	for last := ""; ; {
		try, cancel := context.WithTimeout(ctx, commandTimeout)
		group, err := ask(try)
		cancel()
		away := slices.IndexFunc(group.Nodes, func(n coord.NodeBuild) bool { return n.Away && slices.Contains(pods, n.Name) })
		if err != nil || away < 0 {
			return
		}
		if name := group.Nodes[away].Name; name != last {
			fmt.Printf("This pod stays until %s is back.\n", name)
			last = name
		}
		if !clock.Sleep(ctx, time.Second) {
			return
		}
	}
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
