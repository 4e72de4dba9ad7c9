package sums

import (
	"github.com/zeebo/xxh3"

	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
)

// Claims is some fragments' claims, and the parents that have been found for them.
type Claims struct {
	List    []stitch.Claim
	party   *Party
	parents []*end
}

// Found takes the parents that one model holds, in the order of List. One that it lacks has no Row. encodedDecks is the model's File.Decks.
func (cs *Claims) Found(parents []model.Cut, encodedDecks func() ([]byte, error)) error {
	var ds decks
	sides, same := map[model.Cut]*side{}, map[stitch.Claim]*end{}
	for i, c := range parents {
		if c.Row == nil {
			continue
		}
		if c.Open && ds == nil {
			b, err := encodedDecks()
			if err == nil {
				ds, err = readDecks(b)
			}
			if err != nil {
				return err
			}
		}
		if sides[c] == nil {
			sides[c] = new(new(graph).sideOf(c, ds))
		}
		claim := cs.List[i]
		if same[claim] == nil {
			id := xxh3.Hash(claim.Append(nil))
			same[claim] = &end{side: sides[c], party: cs.party, group: id | 1<<63}
			if sides[c].Open {
				same[claim].bucket = ds[deckOf(c.End)].card(id >> 32)
			}
		}
		cs.parents[i] = same[claim]
	}
	return nil
}
