package sums

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
)

// Boundaries is all the ends of one model.
type Boundaries struct{ Callees, Callers, Answers *Ends }

func (c Boundaries) lists() [3]*Ends { return [...]*Ends{c.Callees, c.Callers, c.Answers} }

// Party is a model in a step of one region's joins.
type Party struct {
	Region string // empty for the region whose step it is
	Start  time.Time
	// Came is the window of that region with whose model it was due.
	Came time.Time
	// Reach is how far from the start of one of that region's models this one may start, and be joined with it.
	Reach time.Duration
	// FirstNew is the first answer that no earlier step took in. The ends that came with the model count as answer 0.
	FirstNew, LastAnswer uint32
	Read                 func() (Boundaries, error)

	// Claimed finds the parents that some claims describe.
	Claimed func(*Claims) error
	// Keep reports whether its spans of a window count. It is only for the region's own models.
	Keep func(window time.Time) bool

	order    int
	wanted   bool                        // it is in reach of a model that has a gathered end
	found    bool                        // it has one itself
	searched int                         // how many of the batches it has been searched for
	groups   map[uint64]bool             // those that have been gathered
	sampled  map[likeCalls]bool          // see sample
	relays   map[stitch.Key][]stitch.Key // those that have not been descended
}

func (p *Party) own() bool { return p.Region == "" }

func (p *Party) hasNew() bool { return p.FirstNew <= p.LastAnswer }

// near reports whether p is in reach of a model of its own region, or of the one whose step it is.
func (p *Party) near(other *Party) bool {
	if !other.own() {
		return p.Region == other.Region && p.Start.Sub(other.Start).Abs() <= stitch.Reach
	}
	return p.Start.Sub(other.Start).Abs() <= p.Reach
}

// end is a model.Cut as a step has gathered it.
type end struct {
	*side
	party  *Party
	key    stitch.Key
	check  stitch.Check
	stamp  stitch.Stamp // plus one, or 0 if it has none
	group  uint64
	bucket uint16
	isNew  bool
	parent *end   // of a fragment with a claim, if it was found
	lead   *end   // of such a parent, if it is Led
	rivals []*end // likewise: the spans that it may be, if those differ

	underFlat bool // of such a fragment: its parent may have been counted flat
	foreign   bool // likewise: that may be in another service
}

// gathering finds the ends that the new ones bear on: those with their keys and, in the region's
// own models, those in the groups of these, and so on. In other regions it follows only the groups of
// Loose anchors, which lead to the spans that lead their calls. It reads a model at a time, and keeps only what it finds.
type gathering struct {
	parties []*Party
	batches [][]stitch.Key // each in order; no key is in two
	seen    map[stitch.Key]bool
	next    []stitch.Key
	ends    []*end
}

func gather(parties []*Party) ([]*end, error) {
	g := &gathering{parties: parties, seen: map[stitch.Key]bool{}}
	for i, p := range parties {
		p.order, p.groups, p.sampled = i, map[uint64]bool{}, map[likeCalls]bool{}
	}
	if err := g.begin(); err != nil {
		return nil, err
	}
	if err := g.searchAll(""); err != nil {
		return nil, err
	}
	own := len(g.batches)
	for i, p := range parties {
		if p.own() || i > 0 && parties[i-1].Region == p.Region {
			continue
		}
		if err := g.searchAll(p.Region); err != nil {
			return nil, err
		}
		for _, key := range slices.Concat(g.batches[own:]...) { // no other region needs them
			delete(g.seen, key)
		}
		g.batches = g.batches[:own]
	}
	return g.ends, nil
}

// searchAll searches a region's models until no key is wanted.
func (g *gathering) searchAll(region string) error {
	for more := true; more; {
		if more = false; len(g.next) > 0 {
			slices.Sort(g.next)
			g.batches, g.next = append(g.batches, g.next), nil
		}
		for _, p := range g.parties {
			if p.Region == region && p.wanted && p.searched < len(g.batches) {
				if err := g.search(p); err != nil {
					return err
				}
				more = true
			}
		}
	}
	return nil
}

// begin wants the region's new keys, and those of its keys that are new in another region.
func (g *gathering) begin() error {
	theirs := map[*Party][][]stitch.Key{}
	for _, p := range g.parties {
		if !p.hasNew() {
			continue
		}
		cuts, err := p.Read()
		if err != nil {
			return err
		}
		var keys []stitch.Key
		for _, l := range cuts.lists() {
			for key, number := range l.Keys() {
				if number >= p.FirstNew {
					keys = append(keys, key)
				}
			}
		}
		if !p.own() {
			slices.Sort(keys)
			if err := g.descend(p, slices.Compact(keys), theirs); err != nil {
				return err
			}
			continue
		}
		for _, key := range keys {
			g.want(key)
		}
		groups := map[uint64]bool{}
		for i := 0; p.FirstNew == 0 && i < len(cuts.Callees.Claims); i++ {
			groups[cuts.Callees.claimed.group(i)] = true
		}
		if err := g.follow(p, cuts, groups); err != nil {
			return err
		}
		g.spread(p)
	}
	return g.probe(theirs)
}

// descend adds to theirs some keys of another region's model, and those of the Loose anchors under them, whose calls they may lead.
func (g *gathering) descend(from *Party, keys []stitch.Key, theirs map[*Party][][]stitch.Key) error {
	theirs[from] = append(theirs[from], keys)
	for _, p := range g.parties {
		if !p.near(from) {
			continue
		}
		if p.relays == nil {
			cuts, err := p.Read()
			if err == nil {
				p.relays, err = cuts.relays()
			}
			if err != nil {
				return err
			}
		}
		var under []stitch.Key
		for top, anchors := range p.relays {
			if _, ok := slices.BinarySearch(keys, top); ok {
				under = append(under, anchors...)
				delete(p.relays, top)
			}
		}
		if slices.Sort(under); len(under) > 0 {
			if err := g.descend(p, under, theirs); err != nil {
				return err
			}
		}
	}
	return nil
}

// relays returns the keys of a model's Loose anchors, by those of their fragments.
func (c Boundaries) relays() (map[stitch.Key][]stitch.Key, error) {
	byGroup, relays := map[uint64][]stitch.Key{}, map[stitch.Key][]stitch.Key{}
	for _, l := range []*Ends{c.Callers, c.Answers} {
		for i := range l.keyed.len() {
			if group := l.keyed.group(i); uint32(group) == 0 {
				s, err := l.side(l.keyed, i)
				if err != nil {
					return nil, err
				}
				if s.Loose {
					byGroup[group] = append(byGroup[group], l.keyed.key(i))
				}
			}
		}
	}
	for i, tops := 0, c.Callees.keyed; len(byGroup) > 0 && i < tops.len(); i++ {
		if anchors, ok := byGroup[tops.group(i)]; ok {
			relays[tops.key(i)] = append(relays[tops.key(i)], anchors...)
			delete(byGroup, tops.group(i))
		}
	}
	return relays, nil
}

func (g *gathering) probe(theirs map[*Party][][]stitch.Key) error {
	for _, p := range g.parties {
		var near [][]stitch.Key
		for other, keys := range theirs {
			if p.own() && other.near(p) {
				near = append(near, keys...)
			}
		}
		if len(near) == 0 {
			continue
		}
		cuts, err := p.Read()
		if err != nil {
			return err
		}
		for _, l := range cuts.lists() {
			for _, keys := range near {
				for i := range l.keyed.with(keys) {
					g.want(l.keyed.key(i))
					g.spread(p)
				}
			}
		}
	}
	return nil
}

func (g *gathering) want(key stitch.Key) {
	if !g.seen[key] {
		g.seen[key], g.next = true, append(g.next, key)
	}
}

// spread wants the models in reach of one.
func (g *gathering) spread(p *Party) {
	for i := 0; !p.found && i < len(g.parties); i++ {
		g.parties[i].wanted = g.parties[i].wanted || g.parties[i].near(p)
	}
	p.found = true
}

// search gathers a model's ends with the keys that it has not been searched for.
func (g *gathering) search(p *Party) error {
	cuts, err := p.Read()
	if err != nil {
		return err
	}
	groups, decks := map[uint64]bool{}, map[likeCalls]int{}
	for _, l := range cuts.lists() {
		for _, keys := range g.batches[p.searched:] {
			for i := range l.keyed.with(keys) {
				e, err := l.end(l.keyed, i)
				if err != nil {
					return err
				}
				e.party, e.isNew = p, l.number(i) >= p.FirstNew
				if p.own() && e.Role <= model.Lead && e.Open && e.varied && !e.mixed && !p.sampled[e.like()] {
					p.sampled[e.like()], decks[e.like()] = true, poolSample
				}
				if g.ends = append(g.ends, e); (p.own() || e.Loose) && !p.groups[e.group] {
					groups[e.group] = true
					g.spread(p)
				}
			}
		}
	}
	p.searched = len(g.batches)
	if err := g.sample(p, cuts, decks); err != nil {
		return err
	}
	return g.follow(p, cuts, groups)
}

// poolSample is how many of a pool's earlier callers a step takes in again. Nearly all that came from a
// span index were joined, and one is enough: if their callees differed, an earlier step has flagged them.
const poolSample = 16

// sample wants so many earlier keys of each of some decks, so that the step sees whether their durations go to several services.
func (g *gathering) sample(p *Party, cuts Boundaries, decks map[likeCalls]int) error {
	for _, l := range []*Ends{cuts.Answers, cuts.Callers} {
		for i := 0; i < l.keyed.len() && len(decks) > 0; i++ {
			if l.number(i) >= p.FirstNew {
				continue
			}
			s, err := l.side(l.keyed, i)
			if err != nil {
				return err
			}
			if !s.Open || !s.varied || g.seen[l.keyed.key(i)] {
				continue
			}
			if like := s.like(); decks[like] > 0 {
				decks[like]--
				g.want(l.keyed.key(i))
			}
		}
	}
	return nil
}

// follow wants the keys of some of a model's groups, and gathers their ends that have claims.
func (g *gathering) follow(p *Party, cuts Boundaries, groups map[uint64]bool) error {
	if len(groups) == 0 {
		return nil
	}
	for group := range groups {
		p.groups[group] = true
	}
	for _, l := range cuts.lists() {
		for i := range l.keyed.len() {
			if groups[l.keyed.group(i)] {
				g.want(l.keyed.key(i))
			}
		}
	}
	var tops []*end
	var claims []stitch.Claim
	for i, claim := range cuts.Callees.Claims {
		if !groups[cuts.Callees.claimed.group(i)] {
			continue
		}
		e, err := cuts.Callees.end(cuts.Callees.claimed, i)
		if err != nil {
			return err
		}
		e.party, e.isNew, e.key = p, p.FirstNew == 0, noKey
		e.foreign = claim.Foreign || claim.Name == 0 && e.Span.Kind.Serves()
		if g.ends = append(g.ends, e); e.Role == model.Top {
			tops, claims = append(tops, e), append(claims, claim)
		}
	}
	if len(claims) == 0 {
		return nil
	}
	found := &Claims{List: claims, party: p, tops: tops, parents: make([]*end, len(claims)), fits: map[stitch.Claim][]*end{}}
	err := p.Claimed(found)
	for i, top := range tops {
		top.parent = found.parents[i]
	}
	return err
}

// noKey is the key of an end that a claim stands for.
const noKey = stitch.Withheld

// compareEnds is an order that does not depend on when ends were found.
func compareEnds(a, b *end) int {
	return cmp.Or(cmp.Compare(a.party.order, b.party.order), cmp.Compare(a.group, b.group), cmp.Compare(a.key, b.key), cmp.Compare(a.Role, b.Role))
}
