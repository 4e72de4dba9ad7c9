package link

import (
	"slices"
	"strings"

	"tracefold/internal/node/coord"
)

// RegionDrops returns the keys that must not leave a region: a node's own, and those that any other member drops, even one that is away.
// So one edge with old settings shows nothing that the others hide. The result is never nil.
func RegionDrops(cluster *coord.Cluster, own []string) []string {
	keys := append([]string{}, own...)
	for _, m := range cluster.Known() {
		keys = slices.AppendSeq(keys, strings.FieldsFuncSeq(m.DropKeys, func(r rune) bool { return r == '\n' }))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
