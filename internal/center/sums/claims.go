package sums

import (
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
	tops    []*end // of their fragments
}

// Found takes the parents that one model holds, in the order of List. One that it lacks has no Row. encodedDecks is the model's File.Decks.
func (cs *Claims) Found(parents []model.Cut, encodedDecks func() ([]byte, error)) error {
	var ds decks
	sides, same := map[model.Cut]*side{}, map[stitch.Claim]*end{}
	endOf := func(c model.Cut, piece stitch.Claim) *end {
		piece.Node, piece.Foreign, c.Lead = uint32(c.Group), false, nil
		if sides[c] == nil {
			sides[c] = new(new(graph).sideOf(c, ds))
		}
		id := xxh3.Hash(piece.Append(nil))
		e := &end{side: sides[c], party: cs.party, group: id | 1<<63}
		if e.Open {
			e.bucket = ds[deckOf(c.End)].card(id>>32 + uint64(c.Place))
		}
		return e
	}
	for i, c := range parents {
		if c.Row == nil {
			cs.tops[i].underFlat = cs.tops[i].underFlat || c.Coarsened
			continue
		}
		if (c.Open || c.Led && c.Lead.Open) && ds == nil {
			b, err := encodedDecks()
			if err == nil {
				ds, err = readDecks(b)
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
	w, written := new(endWriter), map[*end]bool{}
	for i, parent := range cs.parents {
		for e := parent; e != nil && !written[e]; e = e.lead {
			w.add(&model.Cut{Claim: &cs.List[i], Group: e.group, Bucket: e.bucket}, w.number(*e.side))
			written[e] = true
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
	same := map[stitch.Claim]*end{}
	for i, claim := range l.Claims {
		e, err := l.end(l.claimed, i)
		if err != nil {
			return err
		}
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
