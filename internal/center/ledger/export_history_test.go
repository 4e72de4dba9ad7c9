package ledger

import (
	"context"

	"tracefold/internal/node/coord"
)

// Load reads a whole ledger, as a node does when it starts.
func Load(ctx context.Context, cluster *coord.Cluster) (*View, error) {
	entries, err := cluster.List(ctx, prefix)
	return emptyView(Config{}).with(entries, Config{}), err
}

// StoredFiles returns how many files of the store the ledger names.
func (v *View) StoredFiles() int { return len(v.storedFiles()) }
