// Package cluster lays out an installation's certificates and configuration
// files, and runs a whole one on this machine.
package cluster

import (
	"fmt"

	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
)

// ConfigFile is the name of each node's configuration, in its own directory.
const ConfigFile = "node.yaml"

const tokenFile, monitorTokenFile = "token", "monitor.token"

// DefaultDataDir is where a node keeps its data, unless it or its group is given another place.
const DefaultDataDir = "/var/lib/tracefold"

// Host is the addresses of one node. Those that its role lacks are ignored.
type Host struct {
	Peer, Raft, HTTP, OTLPGRPC, Link string
}

// Region is the edges of one region.
type Region struct {
	Name    string
	Edges   []Host
	Centers []string // how it reaches the centers; by default their Link addresses
}

// Layout is a whole installation.
type Layout struct {
	Regions []Region
	Centers []Host
	// Settings holds what all nodes share. Each takes the fields of its role.
	Settings config.Node
}

// Nodes returns the configuration of every node, centers first.
func (l Layout) Nodes() []config.Node {
	s := l.Settings
	common := config.Node{
		Installation: s.Installation, DataDir: s.DataDir, Listen: s.Listen,
		Window: s.Window, Grace: s.Grace, DiskBytes: s.DiskBytes, MemoryBytes: s.MemoryBytes,
		TLS: config.TLS{CA: "ca.crt", Cert: "node.crt", Key: "node.key", Serve: s.TLS.Serve},
	}
	center := common
	center.Role, center.RetainModels, center.RetainSums = pki.Center, s.RetainModels, s.RetainSums
	center.RemoteWrite, center.Alertmanager, center.Bucket = s.RemoteWrite, s.Alertmanager, s.Bucket
	for _, r := range l.Regions {
		center.Regions = append(center.Regions, r.Name)
	}
	nodes := group(center, "center", l.Centers)
	for _, r := range l.Regions {
		edge := common
		edge.Role, edge.Region, edge.Centers = pki.Edge, r.Name, r.Centers
		edge.SampleOneIn, edge.RecallBytes, edge.ShardRate = s.SampleOneIn, s.RecallBytes, s.ShardRate
		edge.LinkRate = s.LinkRate
		edge.SpoolBytes = s.SpoolBytes
		edge.DropKeys, edge.Dimensions = s.DropKeys, s.Dimensions
		edge.MaxError = s.MaxError
		if r.Centers == nil {
			for _, h := range l.Centers {
				edge.Centers = append(edge.Centers, h.Link)
			}
		}
		nodes = append(nodes, group(edge, r.Name+"-edge", r.Edges)...)
	}
	return nodes
}

// group returns one node for each host. The first one, three or five vote.
func group(template config.Node, prefix string, hosts []Host) (nodes []config.Node) {
	name := func(i int) string { return fmt.Sprintf("%s-%d", prefix, i+1) }
	voters := 1
	switch {
	case len(hosts) >= 10:
		voters = 5
	case len(hosts) >= 3:
		voters = 3
	}
	for i, h := range hosts[:min(voters, len(hosts))] {
		template.Voters = append(template.Voters, config.Voter{Name: name(i), Peer: h.Peer, Raft: h.Raft})
	}
	for i, h := range hosts {
		n := template
		n.Name, n.Peer, n.HTTP = name(i), h.Peer, h.HTTP
		if i >= voters && n.RaftAddr() != h.Raft {
			n.Raft = h.Raft
		}
		if n.Role == pki.Edge {
			n.OTLPGRPC = h.OTLPGRPC
		} else {
			n.Link = h.Link
		}
		nodes = append(nodes, withTokens(n))
	}
	return nodes
}

// withTokens gives a node token files if it serves TLS, since it would otherwise take only certificates.
func withTokens(n config.Node) config.Node {
	if n.TLS.Serve || !config.Loopback(n.HTTP) {
		n.TokenFile, n.MonitorTokenFile = tokenFile, monitorTokenFile
	}
	return n
}
