package attrs

import (
	"slices"

	"tracefold/internal/span"
)

// heredity is, of some spans with an ancestor that has a key, how many had its value.
type heredity struct {
	hash            uint64     // of the key
	key             *span.Pair // any that has it; nil for the resource
	asked, followed [2]uint32  // by the ancestor's place
}

// askAncestors notes, for each key of a span, whether the nearest ancestor that
// has the key has the same value. It skips the attributes at some places.
func (s *service) askAncestors(nodes []Node, at int, skip uint64) {
	n := &nodes[at]
	if p := &nodes[n.Parent]; p.Service == n.Service && p.Span.Resource != nil && n.Span.Resource != nil {
		s.note(0, nil, sameService, p.Span.Resource.Hash == n.Span.Resource.Hash)
	}
	for i, a := range n.Span.Attrs[:min(len(n.Span.Attrs), 64)] {
		if skip>>i&1 != 0 || a.Opaque {
			continue
		}
		for up, step := n.Parent, 0; up >= 0 && step < maxAncestors; up, step = nodes[up].Parent, step+1 {
			theirs := findKey(nodes[up].Span.Attrs, a.KeyHash, i)
			if theirs == nil {
				continue
			}
			if !theirs.Opaque {
				s.note(a.KeyHash, a.Pair, otherService*bit(nodes[up].Service != n.Service), theirs.Hash == a.Hash)
			}
			break
		}
	}
}

// findKey returns the pair of a key, or nil. It tries a likely place first.
func findKey(attrs []span.Attr, key uint64, likely int) *span.Pair {
	if likely < len(attrs) && attrs[likely].KeyHash == key {
		return attrs[likely].Pair
	}
	for _, a := range attrs[:min(len(attrs), 64)] {
		if a.KeyHash == key {
			return a.Pair
		}
	}
	return nil
}

func (s *service) note(hash uint64, key *span.Pair, place int, same bool) {
	i := slices.IndexFunc(s.heredity, func(h heredity) bool { return h.hash == hash })
	if i < 0 {
		if i = len(s.heredity); i == maxKeys {
			return
		}
		s.heredity = append(s.heredity, heredity{hash: hash, key: key})
	}
	s.heredity[i].asked[place]++
	s.heredity[i].followed[place] += uint32(bit(same))
}
