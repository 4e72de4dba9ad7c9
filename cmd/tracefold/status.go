package main

import (
	"context"
	"errors"
	"os"
	"time"

	"tracefold/internal/cluster"
	"tracefold/internal/pki"
	"tracefold/internal/status"
)

func init() { register("Operate", "status", "Show nodes, windows, spool and link use.", &statusCmd{}) }

type statusCmd struct {
	Center  string      `xor:"source" required:"" placeholder:"URL" help:"Ask a center about every region."`
	Edge    string      `xor:"source" required:"" placeholder:"URL" help:"Ask an edge's HTTP port about its region. This works while the link is cut."`
	Cluster string      `xor:"source" required:"" aliases:"dir" placeholder:"PATH" help:"Ask the centers of a local cluster, given its directory or cluster.json."`
	Client  clientFlags `embed:""`
}

func (c *statusCmd) Run(ctx context.Context) error {
	client, err := c.Client.httpClient()
	if err != nil {
		return err
	}
	client.Timeout = 10 * time.Second
	source := func(addr string) status.Source {
		return status.Source{URL: c.Client.url(addr), Client: client, Token: c.Client.Token}
	}
	switch {
	case c.Edge != "":
		return status.Edge(ctx, source(c.Edge), os.Stdout)
	case c.Center != "":
		return status.Center(ctx, source(c.Center), os.Stdout)
	}
	manifest, err := cluster.ReadManifest(c.Cluster)
	for _, center := range manifest.Select(pki.Center, "") {
		failure := status.Center(ctx, source(center.HTTP), os.Stdout)
		if failure == nil {
			return nil
		}
		err = errors.Join(err, failure)
	}
	return err
}
