package fidelity

import (
	"fmt"
	"slices"
	"strings"

	"tracefold/internal/span"
)

// inheritance counts the children that have a value beside their parent's, and those of them that have the same one.
type inheritance struct{ pairs, same int64 }

func (c *inheritance) add(child, parent *span.Pair) {
	if child == nil || parent == nil || child.Opaque || parent.Opaque {
		return
	}
	if c.pairs++; child.Value == parent.Value {
		c.same++
	}
}

func (c *inheritance) share() float64 { return float64(c.same) / float64(c.pairs) }

// addTenants compares each attribute of a span whose key names a tenant with its parent's of that key.
func (c *inheritance) addTenants(child, parent *Span) {
	for _, own := range child.Attrs {
		if !strings.Contains(own.Key, "tenant") {
			continue
		}
		if at := slices.IndexFunc(parent.Attrs, func(a span.Attr) bool { return a.Key == own.Key }); at >= 0 {
			c.add(own.Pair, parent.Attrs[at].Pair)
		}
	}
}

func podOf(s *Span) *span.Pair {
	if s.Resource != nil {
		if at := slices.IndexFunc(s.Resource.Attrs, func(p *span.Pair) bool { return p.Key == "k8s.pod.name" }); at >= 0 {
			return s.Resource.Attrs[at]
		}
	}
	return nil
}

func (t *Tally) addInherited(tree []int32) {
	for _, i := range tree[1:] {
		s, p := &t.spans[i], &t.spans[t.forest.Parent(i)]
		if t.tenants.addTenants(s, p); s.Op.ServiceHash == p.Op.ServiceHash {
			t.pods.add(podOf(s), podOf(p))
		}
	}
}

// inherited gives each share of children with their parent's value as a part of the real share.
func (out figures) inherited(want, got *Tally) {
	for m, c := range map[*measure][2]inheritance{sameTenant: {want.tenants, got.tenants}, samePod: {want.pods, got.pods}} {
		if w, g := c[0], c[1]; w.same > 0 && g.pairs > 0 {
			out[m] = figure{min(g.share()/w.share(), 1), fmt.Sprintf("%d of %d differ, real %d", g.pairs-g.same, g.pairs, w.pairs-w.same)}
		}
	}
}
