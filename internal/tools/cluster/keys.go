package cluster

import (
	"fmt"
	"path/filepath"
	"slices"

	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
)

// addKeys gives an edge the dropped keys and the dimensions of another, and reports whether it lacked any.
func addKeys(n *config.Node, from config.Node) bool {
	before := len(n.DropKeys) + len(n.Dimensions)
	if n.Role == pki.Edge {
		n.DropKeys, n.Dimensions = union(n.DropKeys, from.DropKeys), union(n.Dimensions, from.Dimensions)
	}
	return len(n.DropKeys)+len(n.Dimensions) > before
}

// AddKeys gives the layout's dropped keys and dimensions to the edges of its regions that are under dir already.
// It returns those whose files changed.
func (l Layout) AddKeys(dir string) (changed []string, _ error) {
	all, err := existing(dir)
	if err != nil {
		return nil, err
	}
	var lacking []written
	for _, n := range all {
		if slices.ContainsFunc(l.Regions, func(r Region) bool { return r.Name == n.Region }) && addKeys(&n.Node, l.Settings) {
			if err := n.Check(); err != nil {
				return nil, fmt.Errorf("%s: %w", n.Name, err)
			}
			lacking = append(lacking, n)
		}
	}
	for _, n := range lacking {
		for key, list := range map[string][]string{"drop_keys": n.DropKeys, "dimensions": n.Dimensions} {
			if len(list) == 0 {
				continue
			}
			if err := config.Set(filepath.Join(n.home, ConfigFile), key, list); err != nil {
				return nil, err
			}
		}
		changed = append(changed, n.Name)
	}
	return changed, nil
}

// keepKeys gives nodes the dropped keys and dimensions of their files under dir, which are about to be written anew.
func keepKeys(dir string, nodes []config.Node) error {
	all, err := existing(dir)
	for _, old := range all {
		if i := slices.IndexFunc(nodes, func(n config.Node) bool { return n.Name == old.Name }); i >= 0 {
			addKeys(&nodes[i], old.Node)
		}
	}
	return err
}
