package main

import (
	"context"

	"tracefold/internal/center"
	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
)

func init() {
	register("Run", "center", "Run one node of the center.", &centerCmd{})
}

type centerCmd struct {
	Config string `required:"" placeholder:"FILE" help:"The node's configuration, as init writes it."`
}

func (c *centerCmd) Run(ctx context.Context) error {
	cfg, err := config.Load(c.Config, pki.Center)
	if err != nil {
		return err
	}
	return center.RunNode(ctx, cfg)
}
