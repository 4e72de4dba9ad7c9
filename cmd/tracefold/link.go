package main

import (
	"context"
	"fmt"
	"net"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/link/shaper"
	"tracefold/internal/node"
	"tracefold/internal/node/access"
	"tracefold/internal/node/config"
	"tracefold/internal/node/peer"
)

func init() { register("Test", "link", "Run a link shaper: rate, delay, cut and heal.", &linkCmd{}) }

type linkCmd struct {
	Forward []string      `required:"" placeholder:"LISTEN=TARGET" help:"An address to listen on, and the center's link address that it leads to."`
	Rate    config.Rate   `default:"20mbit" help:"Rate in each direction, for all connections together."`
	Delay   time.Duration `help:"Delay in each direction."`
	Control string        `default:"127.0.0.1:7404" help:"Loopback address that takes POST /cut and POST /heal, and shows byte counts at /."`
}

func (c *linkCmd) Run(ctx context.Context) error {
	if !config.Loopback(c.Control) {
		return fmt.Errorf("--control %s: it has no authentication, so it must be a loopback address", c.Control)
	}
	link := shaper.New(peer.TCP, shaper.Conditions{BitsPerSecond: int64(c.Rate), Delay: c.Delay})
	g, ctx := errgroup.WithContext(ctx)
	for _, pair := range c.Forward {
		listen, target, ok := strings.Cut(pair, "=")
		if !ok {
			return fmt.Errorf("--forward %s: write it as LISTEN=TARGET", pair)
		}
		ln, err := net.Listen("tcp", listen)
		if err != nil {
			return err
		}
		g.Go(func() error { return link.Forward(ctx, ln, target) })
	}
	ln, err := net.Listen("tcp", c.Control)
	if err != nil {
		return err
	}
	g.Go(func() error { return node.ServeHTTP(ctx, ln, access.LocalOnly(link.Handler(), nil)) })
	return g.Wait()
}
