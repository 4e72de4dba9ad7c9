package ledger

import "tracefold/internal/node/coord"

// Upgrade returns the center's group version and its nodes' builds, as this node last saw them.
func (l *Ledger) Upgrade() coord.Upgrade { return l.cluster.CachedUpgrade() }
