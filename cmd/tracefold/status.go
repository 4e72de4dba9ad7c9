package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"tracefold/internal/node/access"
	"tracefold/internal/node/pki"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/status"
)

func init() { register("Operate", "status", "Show nodes, windows, spool and link use.", &statusCmd{}) }

type statusCmd struct {
	Center  string      `xor:"source" placeholder:"URL" help:"Ask a center about every region (default: the demo's, http://127.0.0.1:7400)."`
	Edge    string      `xor:"source" placeholder:"URL" help:"Ask an edge's HTTP port about its region. This works while the link is cut."`
	Cluster string      `xor:"source" placeholder:"PATH" help:"Ask the centers of a local cluster, given its directory or cluster.json."`
	Client  clientFlags `embed:""`
}

func (c *statusCmd) Run(ctx context.Context) error {
	switch {
	case c.Edge != "":
		return c.ask(ctx, c.Edge, status.Edge)
	case c.Cluster == "":
		return c.ask(ctx, cmp.Or(c.Center, "127.0.0.1:7400"), status.Center)
	}
	manifest, err := cluster.ReadManifest(c.Cluster)
	if err != nil {
		return err
	}
	failures := []error{fmt.Errorf("no center of %s answered", c.Cluster)}
	for _, center := range manifest.Select(pki.Center, "") {
		err := c.ask(ctx, center.HTTP, status.Center)
		if err == nil {
			return nil
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

func (c *statusCmd) ask(ctx context.Context, addr string, show func(context.Context, access.Client, io.Writer) error) error {
	node, err := c.Client.node(addr)
	if err != nil {
		return err
	}
	node.HTTP.Timeout = 10 * time.Second
	return show(ctx, node, os.Stdout)
}
