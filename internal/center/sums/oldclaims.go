package sums

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
)

// The fragments in the models of releases up to 732badbd may have a stitch.Claim in place of a key.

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
	found := &Claims{party: p}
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
	tops    []*end // of their fragments
}

// Found takes the parents that one model holds, in the order of List. One that it lacks has no Row. encodedPools is the model's File.Pools.
func (cs *Claims) Found(parents []model.Boundary, encodedPools func() ([]byte, error)) error {
	var ds pools
	sides, same := map[model.Boundary]*side{}, map[stitch.Claim]*end{}
	endOf := func(c model.Boundary, piece stitch.Claim) *end {
		piece.Node, piece.Foreign, c.Lead = uint32(c.Group), false, nil
		if sides[c] == nil {
			sides[c] = new(new(graph).sideOf(c, ds))
		}
		id := xxh3.Hash(piece.Append(nil))
		e := &end{side: sides[c], party: cs.party, group: id | 1<<63}
		if e.Open {
			e.bucket = ds[poolOf(c.End)].duration(id>>32 + uint64(c.Place))
		}
		return e
	}
	for i, c := range parents {
		if c.Row == nil {
			cs.tops[i].underFlat = cs.tops[i].underFlat || c.Coarsened
			continue
		}
		if (c.Open || c.Led && c.Lead.Open) && ds == nil {
			b, err := encodedPools()
			if err == nil {
				ds, err = readPools(b)
			}
			if err != nil {
				return err
			}
		}
		claim := cs.List[i]
		if same[claim] == nil {
			if same[claim] = endOf(c, claim); c.Led {
				same[claim].lead = endOf(*c.Lead, claim)
			}
		}
		cs.parents[i] = same[claim]
	}
	return nil
}

// Encode returns a list of the parents that have been found, each before its lead, or nil.
func (cs *Claims) Encode() []byte {
	w, written := new(listWriter), map[*end]bool{}
	for i, parent := range cs.parents {
		for e := parent; e != nil && !written[e]; e = e.lead {
			w.add(entry{group: e.group, bucket: e.bucket, side: w.side(e.side)}, &cs.List[i])
			written[e] = true
		}
	}
	return w.finish()
}

// Restore takes the parents from what Encode wrote for these claims, or for more.
func (cs *Claims) Restore(b []byte) error {
	l, err := OpenEnds(int64(len(b)), inMemory(b), false, time.Time{})
	if err != nil {
		return err
	}
	ends, err := l.ends(l.claimedPlaces())
	if err != nil {
		return err
	}
	same := map[stitch.Claim]*end{}
	for i, claim := range l.Claims {
		e := &ends[i]
		if e.party = cs.party; same[claim] == nil {
			same[claim] = e
		} else {
			same[claim].lead = e
		}
	}
	for i, claim := range cs.List {
		cs.parents[i] = same[claim]
	}
	return nil
}
