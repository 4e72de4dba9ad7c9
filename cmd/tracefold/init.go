package main

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"tracefold/internal/tools/cluster"
)

func init() {
	register("Run", "init", "Write certificates and configuration for real hosts.", &initCmd{})
}

type initCmd struct {
	Dir      string        `required:"" help:"Where to write. It gets one directory for each node, to copy to that host."`
	Center   []string      `placeholder:"HOST,..." help:"The center's hosts: one, or three or more."`
	Region   []string      `sep:"none" placeholder:"NAME=HOST,..." help:"A region and its edge hosts. Repeat it for each region."`
	DataDir  string        `default:"/var/lib/tracefold" help:"Where each node keeps its data."`
	ServeTLS bool          `name:"serve-tls" help:"Put ingest and queries behind TLS too."`
	Renew    bool          `help:"Only replace the certificates of the nodes in --dir."`
	Settings settingsFlags `embed:""`
}

func (c *initCmd) Run() error {
	if c.Renew {
		n, err := cluster.Renew(c.Dir)
		if err == nil {
			fmt.Printf("Renewed %d nodes' certificates. Copy node.crt and node.key to each host; no restart is needed.\n", n)
		}
		return err
	}
	layout, err := c.layout()
	if err != nil {
		return err
	}
	nodes, err := cluster.Missing(c.Dir, layout.Nodes())
	if err != nil {
		return err
	}
	if err := cluster.Write(c.Dir, nodes); err != nil {
		return err
	}
	for _, n := range nodes {
		host, _, _ := net.SplitHostPort(n.Peer)
		fmt.Printf("%s: copy %s there, and run `tracefold %s --config %s`\n",
			host, filepath.Join(c.Dir, n.Name), n.Role, filepath.Join(n.Name, cluster.ConfigFile))
	}
	changed, err := cluster.Introduce(c.Dir, nodes)
	if err != nil {
		return err
	}
	if len(changed) > 0 {
		fmt.Printf("The %s of these nodes changed; copy it again, and restart them one at a time: %s\n", cluster.ConfigFile, strings.Join(changed, ", "))
	}
	fmt.Printf("Wrote %d new nodes. Tokens and client certificates are in %s. Keep %s secret.\n",
		len(nodes), filepath.Join(c.Dir, "clients"), filepath.Join(c.Dir, "authority"))
	return nil
}

func (c *initCmd) layout() (l cluster.Layout, err error) {
	if len(c.Center) == 0 || len(c.Region) == 0 {
		return l, errors.New("give --center and at least one --region, or --renew")
	}
	l.Settings = c.Settings.settings()
	l.Settings.DataDir, l.Settings.TLS.Serve = c.DataDir, c.ServeTLS
	seen := map[string]bool{}
	hosts := func(names []string, http string) (list []cluster.Host) {
		for _, name := range names {
			name = strings.TrimSpace(name)
			if name == "" || seen[name] || strings.Contains(name, ":") && net.ParseIP(name) == nil {
				err = fmt.Errorf("host %q: give each node a host of its own, without a port", name)
			}
			seen[name] = true
			at := func(port string) string { return net.JoinHostPort(name, port) }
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
	return l, err
}
