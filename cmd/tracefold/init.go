package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
	"tracefold/internal/tools/cluster"
)

func init() {
	register("Run", "init", "Write certificates and configuration for real hosts.", &initCmd{})
}

type initCmd struct {
	Dir      string        `required:"" help:"Where to write. It gets one directory for each node, to copy to that host."`
	Center   []string      `placeholder:"HOST,..." help:"The center's hosts: one, or three or more."`
	Region   []string      `sep:"none" placeholder:"NAME=HOST,..." help:"A region and its edge hosts. Repeat it for each region."`
	DataDir  string        `help:"Where each node keeps its data (default: as its group or the other regions do, or /var/lib/tracefold)."`
	ServeTLS *bool         `name:"serve-tls" negatable:"" help:"Put ingest and queries behind TLS on loopback hosts too. Other hosts always use TLS."`
	Listen   string        `placeholder:"IP" help:"Where nodes whose hosts are given by name listen, such as 0.0.0.0 (default: where the name resolves to on that host)."`
	Shared   []string      `name:"shared-name" sep:"none" placeholder:"REGION=NAME" help:"A DNS name for all edges of a region, or with center=NAME for the center, to put in their certificates."`
	Renew    bool          `xor:"only" help:"Only replace the certificates of the nodes and clients in --dir."`
	Withdraw []string      `xor:"only" sep:"none" placeholder:"FILE" help:"Only withdraw the certificate in this file. Repeat it for more."`
	Settings settingsFlags `embed:""`
}

func (c *initCmd) Run(command *kong.Context) error {
	var given []string // as opposed to those that have their defaults
	for _, step := range command.Path {
		if step.Flag != nil {
			given = append(given, step.Flag.Name)
		}
	}
	work, only := func() error { return c.write(given) }, ""
	switch {
	case c.Renew:
		work, only = c.renew, "renew"
	case len(c.Withdraw) > 0:
		work, only = c.withdraw, "withdraw"
	case len(c.Shared) > 0 && len(c.Center)+len(c.Region) == 0:
		work, only = func() error { return nil }, "shared-name"
	}
	for _, flag := range given {
		if only != "" && flag != only && flag != "dir" && flag != "shared-name" {
			return fmt.Errorf("--%s does nothing beside --%s: give it in a run of its own, with --center and --region", flag, only)
		}
	}
	if err := c.checkShared(); err != nil {
		return err
	}
	if err := work(); err != nil {
		return err
	}
	return c.share()
}

// checkShared fails if share would, so that a mistake is found before anything is written.
func (c *initCmd) checkShared() error {
	groups, err := cluster.Groups(c.Dir)
	for _, arg := range c.Region {
		region, _, _ := strings.Cut(arg, "=")
		groups = append(groups, region, pki.Center)
	}
	for _, arg := range c.Shared {
		group, name, _ := strings.Cut(arg, "=")
		switch {
		case err != nil:
			return err
		case group == "" || name == "":
			return fmt.Errorf("--shared-name %s: write it as REGION=NAME, or center=NAME", arg)
		case !slices.Contains(groups, group):
			return fmt.Errorf("--shared-name %s: %s has no region %q", arg, c.Dir, group)
		}
		if err := config.CheckSharedName(name); err != nil {
			return err
		}
	}
	return nil
}

func (c *initCmd) renew() error {
	n, err := cluster.Renew(c.Dir)
	if err == nil {
		fmt.Printf("Renewed %d nodes' certificates. Copy node.crt and node.key to each host; no restart is needed.\n", n)
		fmt.Printf("Give clients their new ones from %s. The old ones, in %s, work until they expire or are withdrawn.\n",
			filepath.Join(c.Dir, "clients"), filepath.Join(c.Dir, "authority", "replaced"))
	}
	return err
}

func (c *initCmd) withdraw() error {
	err := cluster.Withdraw(c.Dir, c.Withdraw)
	if err == nil {
		fmt.Printf("Copy %s to every node, beside its ca.crt; no restart is needed.\n", filepath.Join(c.Dir, "authority", pki.WithdrawnFile))
	}
	return err
}

func (c *initCmd) share() error {
	for _, arg := range c.Shared {
		region, name, _ := strings.Cut(arg, "=")
		if region == pki.Center {
			region = ""
		}
		changed, err := cluster.Share(c.Dir, region, name)
		if err != nil {
			return err
		}
		if len(changed) > 0 {
			fmt.Printf("The node.crt and node.key of these nodes now hold %s: %s\n", name, strings.Join(changed, ", "))
		}
	}
	return nil
}

func (c *initCmd) write(given []string) error {
	layout, err := c.layout()
	if err != nil {
		return err
	}
	u, err := layout.Update(c.Dir, given)
	if err != nil {
		return err
	}
	for _, n := range u.Added {
		host, _, _ := net.SplitHostPort(n.Peer)
		fmt.Printf("%s: copy %s there, and run `tracefold %s --config %s`\n",
			host, filepath.Join(c.Dir, n.Name), n.Role, filepath.Join(n.Name, cluster.ConfigFile))
	}
	if len(u.OnlyAdded) > 0 {
		fmt.Printf("Only the new nodes have taken %s. The older ones keep their values.\n", strings.Join(u.OnlyAdded, ", "))
	}
	restart := "restart them one at a time"
	if u.Together {
		restart = "restart each region's edges together, and the center's nodes one at a time"
	}
	if len(u.Changed) > 0 {
		fmt.Printf("Changed %s in the %s of these nodes; copy it again, and %s: %s\n",
			strings.Join(u.Keys, ", "), cluster.ConfigFile, restart, strings.Join(u.Changed, ", "))
	}
	if len(u.Introduced) > 0 {
		fmt.Printf("The %s of these nodes changed; once the new nodes run, copy it again, and %s: %s\n", cluster.ConfigFile, restart, strings.Join(u.Introduced, ", "))
	}
	fmt.Printf("Wrote %d new nodes. Tokens and client certificates are in %s. Keep %s secret.\n",
		len(u.Added), filepath.Join(c.Dir, "clients"), filepath.Join(c.Dir, "authority"))
	return nil
}

func (c *initCmd) layout() (l cluster.Layout, err error) {
	if len(c.Center) == 0 || len(c.Region) == 0 {
		return l, errors.New("give --center and at least one --region, or --renew, --withdraw or --shared-name")
	}
	l.Settings = c.Settings.settings()
	l.Settings.DataDir = cmp.Or(c.DataDir, cluster.DefaultDataDir)
	seen := map[string]bool{}
	hosts := func(names []string, http string) (list []cluster.Host) {
		for _, name := range names {
			name = strings.TrimSpace(name)
			if name == "" || seen[name] || strings.Contains(name, ":") && net.ParseIP(name) == nil {
				err = fmt.Errorf("host %q: give each node a host of its own, without a port", name)
			}
			seen[name] = true
			at := func(port string) string { return net.JoinHostPort(name, port) }
			if c.ServeTLS != nil && !*c.ServeTLS && !config.Loopback(at(http)) {
				err = fmt.Errorf("--no-serve-tls: host %s is not loopback, so it always uses TLS; give its clients clients/ca.crt", name)
			}
			list = append(list, cluster.Host{Peer: at("7401"), Raft: at("7402"), Link: at("7403"), OTLPGRPC: at("4317"), HTTP: at(http)})
		}
		return list
	}
	l.Centers = hosts(c.Center, "7400")
	for _, arg := range c.Region {
		name, list, ok := strings.Cut(arg, "=")
		if !ok || slices.ContainsFunc(l.Regions, func(r cluster.Region) bool { return r.Name == name }) {
			return l, fmt.Errorf("--region %s: give each region once, as NAME=HOST,HOST,HOST", arg)
		}
		l.Regions = append(l.Regions, cluster.Region{Name: name, Edges: hosts(strings.Split(list, ","), "4318")})
	}
	l.Settings.TLS.Serve = c.ServeTLS != nil && *c.ServeTLS
	l.Settings.Listen = c.Listen
	return l, err
}
