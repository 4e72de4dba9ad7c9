package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
)

// written is a node that has its directory.
type written struct {
	config.Node
	home string
}

// existing returns the nodes under dir, which need not exist.
func existing(dir string) (nodes []written, err error) {
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		home := filepath.Join(dir, entry.Name())
		path := filepath.Join(home, ConfigFile)
		if _, err := os.Stat(path); err != nil {
			continue
		}
		n, err := config.Load(path, "")
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, written{n, home})
	}
	return nodes, nil
}

// Missing returns the nodes that dir does not have yet. One that joins a group
// takes that group's voters and settings, which may have been edited, but a lone
// voter gets company. A new region takes the window and grace of the others, and their protections.
func Missing(dir string, nodes []config.Node) (missing []config.Node, err error) {
	have, err := existing(dir)
	if err != nil {
		return nil, err
	}
	for _, n := range nodes {
		if i := slices.IndexFunc(have, func(old written) bool { return filepath.Base(old.home) == n.Name }); i >= 0 {
			if have[i].Peer != n.Peer {
				return nil, fmt.Errorf("%s is at %s, not %s: keep the order of the hosts, dead ones too, and add new ones at the end", n.Name, have[i].Peer, n.Peer)
			}
		} else {
			missing = append(missing, joining(n, have))
		}
	}
	return missing, nil
}

func joining(n config.Node, have []written) config.Node {
	// The center is the group without a region.
	if i := slices.IndexFunc(have, func(old written) bool { return old.Region == n.Region }); i >= 0 {
		old := have[i].Node
		old.Name = n.Name
		old.Voters = grown(old.Voters, n.Voters)
		old.Zone = ""
		old.Peer = n.Peer
		old.HTTP = n.HTTP
		old.OTLPGRPC = n.OTLPGRPC
		old.Link = n.Link
		n.TLS.Serve = old.TLS.Serve
		if inHome, err := filepath.Rel(have[i].home, old.DataDir); n.DataDir != DefaultDataDir {
			old.DataDir = n.DataDir
		} else if err == nil && filepath.IsLocal(inHome) {
			old.DataDir = inHome // as it was written
		}
		old.TLS, old.TokenFile = n.TLS, n.TokenFile
		if old.MonitorTokenFile != "" {
			old.MonitorTokenFile = n.MonitorTokenFile
		}
		return old
	}
	for _, old := range have {
		n.Window = old.Window
		n.Grace = old.Grace
		n.TLS.Serve = n.TLS.Serve || old.TLS.Serve
		n.DropKeys = union(n.DropKeys, old.DropKeys)
		n.Dimensions = union(n.Dimensions, old.Dimensions)
	}
	return n
}

// grown returns the voters of a group that has some, and would have others if it were new.
// The nodes themselves go from one voter to more while they run, and in no other case.
func grown(have, ideal []config.Voter) []config.Voter {
	if len(have) > 1 || len(ideal) == 1 {
		return have
	}
	others := slices.DeleteFunc(slices.Clone(ideal), func(v config.Voter) bool { return v.Name == have[0].Name })
	return slices.Concat(have, others)[:len(ideal)]
}

// Introduce tells the nodes under dir of the regions, centers and voters among added,
// which are written already. It returns the other nodes whose files changed.
func Introduce(dir string, added []config.Node) (changed []string, err error) {
	all, err := existing(dir)
	if err != nil {
		return nil, err
	}
	isNew := func(n written) bool {
		return slices.ContainsFunc(added, func(a config.Node) bool { return a.Name == n.Name })
	}
	var regions, oldRegions, links []string
	for _, n := range all {
		switch {
		case n.Role == pki.Edge:
			regions = union(regions, []string{n.Region})
			if !isNew(n) {
				oldRegions = union(oldRegions, []string{n.Region})
			}
		case isNew(n):
			links = append(links, n.Link)
		}
	}
	grew := len(regions) > max(len(oldRegions), 1)
	for _, n := range all {
		edits := map[string]any{}
		if list := union(n.Regions, regions); n.Role == pki.Center && grew && len(list) > len(n.Regions) {
			edits["regions"] = list
		}
		if list := union(n.Centers, links); n.Role == pki.Edge && len(list) > len(n.Centers) {
			edits["centers"] = list
		}
		for _, a := range added {
			if a.Region == n.Region && len(a.Voters) > len(n.Voters) {
				edits["voters"] = a.Voters
			}
		}
		for key, value := range edits {
			if err := config.Set(filepath.Join(n.home, ConfigFile), key, value); err != nil {
				return nil, err
			}
		}
		if len(edits) > 0 && !isNew(n) {
			changed = append(changed, n.Name)
		}
	}
	return changed, nil
}

// union returns a, and then what only b has.
func union(a, b []string) []string {
	a = slices.Clone(a)
	for _, s := range b {
		if !slices.Contains(a, s) {
			a = append(a, s)
		}
	}
	return a
}
