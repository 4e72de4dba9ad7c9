package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
)

// portsFile keeps a local cluster's ports, which its data depends on.
const portsFile = "ports.json"

// Local describes a cluster on this machine.
type Local struct {
	Dir                     string
	Binary                  string // tracefold
	Regions, Edges, Centers int
	Delay                   time.Duration // of each link, each way
	Settings                config.Node
	// Ingest has the HTTP and OTLPGRPC addresses that the first edge takes, each if it is free.
	Ingest Host
	// UI is the address that the first center takes for its pages and queries, if it is free.
	UI string
	// CenterDiskBytes, if set, is the centers' disk budget in place of the one in Settings.
	CenterDiskBytes config.Bytes
}

// ports is the addresses of a local cluster.
type ports struct {
	Regions  []Region
	Centers  []Host
	Controls []string // of each region's link
}

// prepare writes the cluster's files, unless it is running, and returns its processes.
func (l Local) prepare(ctx context.Context, claims *Claims) ([]Process, error) {
	if l.Regions < 1 || l.Edges < 1 || l.Centers < 1 {
		return nil, errors.New("a cluster needs at least one region, one edge and one center")
	}
	p, err := l.ports(claims)
	if err != nil {
		return nil, err
	}
	l.Settings.DataDir = "data"
	nodes := Layout{p.Regions, p.Centers, l.Settings}.Nodes()
	var list []Process
	for i, n := range nodes {
		if n.Role == pki.Center {
			nodes[i].DiskBytes = cmp.Or(l.CenterDiskBytes, n.DiskBytes)
		}
		home := filepath.Join(l.Dir, n.Name)
		list = append(list, Process{
			Name: n.Name, Role: n.Role, Region: n.Region, DataDir: filepath.Join(home, n.DataDir),
			Command:  []string{l.Binary, n.Role, "--config", filepath.Join(home, ConfigFile)},
			OTLPGRPC: n.OTLPGRPC, HTTP: n.HTTP,
		})
	}
	rate, _ := l.Settings.LinkRate.MarshalText() // never fails
	for i, r := range p.Regions {
		command := []string{l.Binary, RoleLink, "--rate", string(rate), "--delay", l.Delay.String(), "--control", p.Controls[i]}
		for j, near := range r.Centers {
			command = append(command, "--forward", near+"="+p.Centers[j].Link)
		}
		list = append(list, Process{Name: r.Name + "-link", Role: RoleLink, Region: r.Name, Command: command, HTTP: p.Controls[i]})
	}
	for i := range list {
		list[i].Log = filepath.Join(l.Dir, list[i].Name+".log")
		if ready(ctx, list[i]) {
			return nil, fmt.Errorf("%s of the cluster in %s is still running", list[i].Name, l.Dir)
		}
	}
	if err := keepProtections(l.Dir, nodes); err != nil {
		return nil, err
	}
	return list, Write(l.Dir, nodes)
}

// ports returns the addresses that the directory already has, or chooses some.
func (l Local) ports(claims *Claims) (p ports, err error) {
	path := filepath.Join(l.Dir, portsFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if p, err = l.choosePorts(claims); err != nil {
			return p, err
		}
		text, _ = json.Marshal(p) // plain strings
		return p, os.WriteFile(path, text, 0o644)
	}
	if err == nil {
		err = json.Unmarshal(text, &p)
	}
	if err == nil && (len(p.Regions) != l.Regions || len(p.Regions[0].Edges) != l.Edges || len(p.Centers) != l.Centers) {
		err = fmt.Errorf("%s holds a cluster with other numbers of regions, edges or centers: give the same numbers, or another directory", l.Dir)
	}
	return p, err
}

func (l Local) choosePorts(claims *Claims) (p ports, err error) {
	free := func() (addr string) {
		if err == nil {
			addr, err = claims.Free()
		}
		return addr
	}
	for range l.Centers {
		p.Centers = append(p.Centers, Host{Peer: free(), Raft: free(), HTTP: free(), Link: free()})
	}
	for i := range l.Regions {
		r := Region{Name: fmt.Sprintf("r%d", i+1)}
		for range l.Edges {
			r.Edges = append(r.Edges, Host{Peer: free(), Raft: free(), HTTP: free(), OTLPGRPC: free()})
		}
		for range l.Centers {
			r.Centers = append(r.Centers, free())
		}
		p.Regions, p.Controls = append(p.Regions, r), append(p.Controls, free())
	}
	first := &p.Regions[0].Edges[0]
	first.HTTP, first.OTLPGRPC = cmp.Or(ifFree(l.Ingest.HTTP), first.HTTP), cmp.Or(ifFree(l.Ingest.OTLPGRPC), first.OTLPGRPC)
	p.Centers[0].HTTP = cmp.Or(ifFree(l.UI), p.Centers[0].HTTP)
	return p, err
}

// keepProtections gives nodes what their files under dir say of dropped keys, dimensions and who may come in.
// Those files are about to be written anew.
func keepProtections(dir string, nodes []config.Node) error {
	all, err := existing(dir)
	for _, old := range all {
		if i := slices.IndexFunc(nodes, func(n config.Node) bool { return n.Name == old.Name }); i >= 0 {
			n, old := &nodes[i], old.asWritten()
			n.DropKeys, n.Dimensions = union(n.DropKeys, old.DropKeys), union(n.Dimensions, old.Dimensions)
			n.SignIn, n.ViewerTokenFile = old.SignIn, old.ViewerTokenFile
			n.TokenFile, n.MonitorTokenFile = cmp.Or(old.TokenFile, n.TokenFile), cmp.Or(old.MonitorTokenFile, n.MonitorTokenFile)
		}
	}
	return err
}
