package sums

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
)

// The fragments in the models of releases up to 1672ed94 may have a stitch.Claim in place of a key.

// noKey is the key of an end that a claim stands for.
const noKey = stitch.Key(1 << stitch.KeyBits)

// claimedPlaces returns those of the ends that have claims.
func (l *Ends) claimedPlaces() (places []int) {
	for i := range l.Claims {
		places = append(places, l.keyed+i)
	}
	return places
}

// followClaims gathers the groups with claims in a model that is open, and new to its region's joins.
func (g *gathering) followClaims(p *Party) error {
	ends, err := p.cuts.Callees.ends(p.cuts.Callees.claimedPlaces())
	if err != nil || len(ends) == 0 {
		return err
	}
	groups := new(groupSet)
	for _, e := range ends {
		groups.add(groupHash(e.group))
	}
	return g.follow(p, groups)
}

// gatherClaimed gathers a model's callees at some places, which have claims, with their parents.
func (g *gathering) gatherClaimed(p *Party, places []int) error {
	l := p.cuts.Callees
	ends, err := l.ends(places)
	if err != nil || len(ends) == 0 {
		return err
	}
	found := &Claims{party: p, fits: map[stitch.Claim][]*end{}}
	for i := range ends {
		e, claim := &ends[i], l.Claims[places[i]-l.keyed]
		e.party, e.key, e.foreign = p, noKey, claim.Foreign || claim.Name == 0 && e.Span.Kind.Serves()
		if g.ends = append(g.ends, e); e.Role == model.Top {
			found.tops, found.List, found.parents = append(found.tops, e), append(found.List, claim), append(found.parents, nil)
		}
	}
	err = p.Claimed(found)
	for i, top := range found.tops {
		top.parent = found.parents[i]
	}
	return err
}

// WindowsOfClaims is WindowsOfKeys for claims.
func (l *Ends) WindowsOfClaims(claims map[stitch.Claim]bool) ([]time.Time, error) {
	return windowsOf(l.ends(slices.DeleteFunc(l.claimedPlaces(), func(i int) bool { return !claims[l.Claims[i-l.keyed]] })))
}

// Claims is some fragments' claims, and the parents that have been found for them.
type Claims struct {
	List    []stitch.Claim
	party   *Party
	parents []*end
	tops    []*end                  // of their fragments
	fits    map[stitch.Claim][]*end // see withFit
}

// Found takes the parents that one model holds, in the order of List. One that it lacks has no Row. encodedPools is the model's File.Pools.
func (cs *Claims) Found(parents []model.Boundary, encodedPools func() ([]byte, error)) error {
	var ds pools
	sides, same := map[model.Boundary]*side{}, map[stitch.Claim]*end{}
	endOf := func(c model.Boundary, piece stitch.Claim) *end {
		piece.Node, piece.Foreign, c.Lead, c.Fits = uint32(c.Group), false, nil, nil
		if sides[c] == nil {
			sides[c] = new(new(graph).sideOf(c, ds))
		}
		id := xxh3.Hash(piece.Append(nil))
		e := &end{side: sides[c], party: cs.party, group: id | 1<<63}
		if e.Open {
			e.bucket = ds.get(poolOf(c.End)).duration(id>>32 + uint64(c.Place))
		}
		return e
	}
	withLead := func(c model.Boundary, claim stitch.Claim) *end {
		e := endOf(c, claim)
		if c.Led {
			e.lead = endOf(*c.Lead, claim)
		}
		return e
	}
	for i, c := range parents {
		if c.Row == nil {
			cs.tops[i].underFlat = cs.tops[i].underFlat || c.Coarsened
			continue
		}
		fits := parents[i : i+1]
		if c.Fits != nil {
			fits = *c.Fits
		}
		if ds == nil && slices.ContainsFunc(fits, func(c model.Boundary) bool { return c.Open || c.Led && c.Lead.Open }) {
			b, err := encodedPools()
			if err == nil {
				ds, err = readPools(b, nil)
			}
			if err != nil {
				return err
			}
		}
		switch claim := cs.List[i]; {
		case same[claim] != nil:
		case c.Fits == nil:
			same[claim] = withLead(c, claim)
			delete(cs.fits, claim)
		case cs.parents[i] != nil && cs.fits[claim] == nil: // an earlier model has the very span
			continue
		default:
			for _, fit := range fits {
				cs.fits[claim] = withFit(cs.fits[claim], withLead(fit, claim))
			}
			if same[claim] = cs.fits[claim][0]; len(cs.fits[claim]) > 1 {
				same[claim] = endOf(commonTo(c, cs.fits[claim]), claim)
				same[claim].rivals = cs.fits[claim]
			}
		}
		cs.parents[i] = same[cs.List[i]]
	}
	return nil
}

// Encode returns a list of the parents that have been found, or nil. Each is before its rivals, and each of those before its lead.
func (cs *Claims) Encode() []byte {
	w, written := new(listWriter), map[*end]bool{}
	for i, parent := range cs.parents {
		if parent == nil || written[parent] {
			continue
		}
		written[parent] = true
		for _, e := range append([]*end{parent}, parent.rivals...) {
			for ; e != nil; e = e.lead {
				w.add(entry{group: e.group, bucket: e.bucket, side: w.side(e.side)}, &cs.List[i])
			}
		}
	}
	return w.finish()
}

// Restore takes the parents from what Encode wrote for these claims, or for more.
func (cs *Claims) Restore(b []byte) error {
	l, err := OpenEnds(int64(len(b)), InMemory(b), false, time.Time{})
	if err != nil {
		return err
	}
	ends, err := l.ends(l.claimedPlaces())
	if err != nil {
		return err
	}
	var last *end
	same := map[stitch.Claim]*end{}
	for i, claim := range l.Claims {
		e := &ends[i]
		switch e.party = cs.party; {
		case same[claim] == nil:
			same[claim] = e
		case e.Role == model.Lead:
			last.lead = e
		default:
			same[claim].rivals = append(same[claim].rivals, e)
		}
		last = e
	}
	for i, claim := range cs.List {
		cs.parents[i] = same[claim]
	}
	return nil
}
