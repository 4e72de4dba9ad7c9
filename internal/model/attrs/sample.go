package attrs

// addSample keeps the span just counted. A full sample drops every other span,
// and goes on at half the rate.
func (c *counts) addSample(class uint16, varied []uint16) {
	steady := c.steadyOf(&c.classes[class])
	c.sample = append(c.sample, class, uint16(len(steady)+len(varied)))
	for _, e := range steady {
		c.sample = append(c.sample, uint16(e))
	}
	c.sample = append(c.sample, varied...)
	if c.sampled++; c.sampled < maxSample {
		return
	}
	kept := c.sample[:0]
	for i, rest := 0, c.sample; len(rest) > 0; i++ {
		n := 2 + int(rest[1])
		if i%2 == 0 {
			kept = append(kept, rest[:n]...)
		}
		rest = rest[n:]
	}
	c.sample, c.sampled = kept, maxSample/2
	c.sampleShift++
}

// askAncestors notes, for each key of a span, whether the nearest ancestor that
// has the key has the same value.
func (c *counts) askAncestors(nodes []Node, at int) {
	n := &nodes[at]
	if n.Parent < 0 {
		return
	}
	if p := &nodes[n.Parent]; p.Service == n.Service && p.Span.Resource != nil && n.Span.Resource != nil {
		c.keys[resourceKey].note(sameService, p.Span.Resource.Hash == n.Span.Resource.Hash)
	}
	for _, a := range n.Span.Attrs[:min(len(n.Span.Attrs), 64)] {
		key, ok := c.keyIDs.get(a.KeyHash)
		if !ok || a.Opaque {
			continue
		}
	search:
		for up, step := n.Parent, 0; up >= 0 && step < maxAncestors; up, step = nodes[up].Parent, step+1 {
			theirs := nodes[up].Span.Attrs
			for _, b := range theirs[:min(len(theirs), 64)] {
				if b.KeyHash != a.KeyHash {
					continue
				}
				place := otherService
				if nodes[up].Service == n.Service {
					place = sameService
				}
				if !b.Opaque {
					c.keys[key].note(place, b.Hash == a.Hash)
				}
				break search
			}
		}
	}
}

func (k *fitKey) note(place int, same bool) {
	k.asked[place]++
	if same {
		k.followed[place]++
	}
}
