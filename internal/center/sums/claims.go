package sums

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
)

// Claims is some fragments' claims, and the parents that have been found for them.
type Claims struct {
	List    []stitch.Claim
	party   *Party
	parents []*end
	tops    []*end                  // of their fragments
	fits    map[stitch.Claim][]*end // see withFit
}

// Found takes the parents that one model holds, in the order of List. One that it lacks has no Row. encodedDecks is the model's File.Decks.
func (cs *Claims) Found(parents []model.Boundary, encodedDecks func() ([]byte, error)) error {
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
			e.bucket = ds[poolOf(c.End)].duration(id>>32 + uint64(c.Place))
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
			b, err := encodedDecks()
			if err == nil {
				ds, err = readPools(b)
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
	w, written := new(endWriter), map[*end]bool{}
	for i, parent := range cs.parents {
		if parent == nil || written[parent] {
			continue
		}
		written[parent] = true
		for _, e := range append([]*end{parent}, parent.rivals...) {
			for ; e != nil; e = e.lead {
				w.add(&model.Boundary{Claim: &cs.List[i], Group: e.group, Bucket: e.bucket}, w.number(*e.side))
			}
		}
	}
	return w.finish()
}

// Restore takes the parents from what Encode wrote for these claims, or for more.
func (cs *Claims) Restore(b []byte) error {
	l, err := readEnds(b, false, time.Time{})
	if err != nil {
		return err
	}
	var last *end
	same := map[stitch.Claim]*end{}
	for i, claim := range l.Claims {
		e, err := l.end(l.claimed, i)
		if err != nil {
			return err
		}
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
