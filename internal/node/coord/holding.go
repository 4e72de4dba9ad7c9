package coord

import "context"

// Holding is what etcd says of one file that members keep copies of.
type Holding struct {
	File    string   // the path of a copy within a data directory
	Name    string   // in the store, if it is a file of that
	Holders []string // by Member.ID
	// Needs is how many of the holders it takes to be sure of all the data.
	Needs int
}

// SameMembers returns conditions that hold until one of the present members is forgotten, replaced or changed.
func (c *Cluster) SameMembers(ctx context.Context) (conds []Cond, _ error) {
	entries, err := c.List(ctx, knownPrefix)
	for _, e := range entries {
		conds = append(conds, Unchanged(e.Key, e.Rev))
	}
	return conds, err
}
