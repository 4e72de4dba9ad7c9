package sums

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
)

// Boundaries is all the ends of one model.
type Boundaries struct {
	Callees, Callers *Ends
	Answers          Answers
	// LastAnswers has the number of the last answer in each of Answers.
	LastAnswers []uint32
}

// Party is a model in a step of one region's joins.
type Party struct {
	Region string // empty for the region whose step it is
	Start  time.Time
	// Came is the window of that region with whose model it was due.
	Came time.Time
	// Reach is how far from the start of one of that region's models this one may start, and be joined with it.
	Reach time.Duration
	// FirstNew is the first answer that no earlier step took in. The ends that came with the model count as answer 0.
	// Answers after LastAnswer are left out, so that a step can be taken again as it first was.
	FirstNew, LastAnswer uint32
	Open                 func() (Boundaries, error)

	// Claimed finds the parents that some claims describe.
	Claimed func(*Claims) error
	// Keep reports whether its spans of a window count. It is only for the region's own models.
	Keep func(window time.Time) bool

	cuts     Boundaries
	lists    []*Ends // all of cuts, once they are open
	order    int
	wanted   bool            // it is in reach of a model that has a gathered end
	found    bool            // it has one itself
	led      bool            // new ends of its region lead to a Loose anchor of it
	searched int             // how many of the rounds it has been searched for
	groups   *groupSet       // those that have been gathered
	sampled  map[uint64]bool // see sample
}

func (p *Party) own() bool { return p.Region == "" }

// near reports whether p is in reach of a model of its own region, or of the one whose step it is.
func (p *Party) near(other *Party) bool {
	if !other.own() {
		return p.Region == other.Region && p.Start.Sub(other.Start).Abs() <= stitch.Reach
	}
	return p.Start.Sub(other.Start).Abs() <= p.Reach
}

func (p *Party) open() (err error) {
	if p.lists == nil {
		if p.cuts, err = p.Open(); err == nil {
			p.lists = append([]*Ends{p.cuts.Callees, p.cuts.Callers}, p.cuts.Answers...)
		}
	}
	return err
}

// preload opens some parties side by side, and reads the keys of some lists of each. They may be on other nodes.
// A failure is left for the search to meet again.
func (g *gathering) preload(due func(*Party) bool, lists func(*Party) []*Ends) {
	const atOnce = 8
	var reads errgroup.Group
	reads.SetLimit(atOnce)
	for _, p := range g.parties {
		if !due(p) {
			continue
		}
		reads.Go(func() error {
			if err := p.open(); err != nil {
				return err
			}
			defer p.shrink()
			for _, l := range lists(p) {
				if _, err := l.section(prefixSection); err != nil {
					return err
				}
			}
			return nil
		})
	}
	_ = reads.Wait()
}

func (p *Party) allLists() []*Ends { return p.lists }

// looseTops returns the list that looseUnder searches, if it searches any.
func (p *Party) looseTops() []*Ends {
	if slices.ContainsFunc(p.lists[1:], func(l *Ends) bool { return l.loose > 0 }) {
		return p.lists[:1]
	}
	return nil
}

func (p *Party) release() {
	for _, l := range p.lists {
		l.release()
	}
}

func (p *Party) shrink() {
	for _, l := range p.lists {
		l.shrink()
	}
}

// newKeys appends the prefixes of the keys that no earlier step took in.
func (p *Party) newKeys(prefixes []uint64) (_ []uint64, err error) {
	if p.FirstNew > p.LastAnswer {
		return prefixes, nil
	}
	err = p.open()
	defer p.shrink()
	for i := 0; i < len(p.lists) && err == nil; i++ {
		if p.FirstNew == 0 || i >= 2 && p.cuts.LastAnswers[i-2] >= p.FirstNew {
			prefixes, err = p.lists[i].prefixesFrom(prefixes, p.FirstNew)
		}
	}
	return prefixes, err
}

// end is a model.Boundary as a step has gathered it.
type end struct {
	*side
	party  *Party
	key    stitch.Key
	check  stitch.Check
	stamp  stitch.Stamp // plus one, or 0 if it has none
	group  uint64
	number uint32 // of the answer that brought it
	at     uint32 // its place in its list
	bucket uint16

	// Of a fragment with a claim.
	underFlat bool   // its parent may have been counted flat
	foreign   bool   // that may be in another service
	parent    *end   // if it was found
	lead      *end   // of such a parent, if it is Led
	rivals    []*end // likewise: the spans that it may be, if those differ
}

func (e *end) isNew() bool { return e.number >= e.party.FirstNew }

// gathering finds the ends that the new ones bear on: those with their keys and, in the region's
// own models, those in the groups of these, and so on. In other regions it follows only the groups of
// Loose anchors, which lead to the spans that lead their calls. It goes by the prefixes of keys, so it may find a few ends more.
type gathering struct {
	parties []*Party
	atOnce  int      // how many other regions are searched side by side
	seeds   []uint64 // the prefixes that it starts from

	// Of the batch at hand.
	rounds  []*keySet       // no prefix is in two
	seen    reuse.Numbers   // the prefixes of the region's own rounds
	relayed map[uint64]bool // those of the rounds that only the region at hand is searched for
	next    []uint64
	ends    []*end
}

// gather calls fn with the ends that so many new keys lead to at a time. An end of the region's own comes once, with all that it bears on.
func gather(parties []*Party, batchKeys int, fn func([]*end)) error {
	const keysForARegion, mostRegions = 1 << 18, 4 // the lists of each are in memory meanwhile
	g := &gathering{parties: parties, atOnce: min(max(batchKeys/keysForARegion, 1), mostRegions)}
	var regions []string
	for i, p := range parties {
		if p.order, p.sampled = i, map[uint64]bool{}; !p.own() && (i == 0 || parties[i-1].Region != p.Region) {
			regions = append(regions, p.Region)
		}
	}
	if err := g.begin(regions); err != nil {
		return err
	}
	seeds := slices.Compact(stitch.SortPrefixes(g.seeds))
	if g.seeds = nil; len(seeds) > batchKeys {
		if claims, err := g.hasClaims(); err != nil {
			return err
		} else if claims {
			batchKeys = len(seeds)
		}
	}
	for from := 0; from == 0 || from < len(seeds); from += batchKeys {
		if err := g.gatherBatch(seeds[from:min(from+batchKeys, len(seeds))], regions, from == 0); err != nil {
			return err
		}
		fn(g.ends)
	}
	return nil
}

// hasClaims reports whether one of the region's own models has any. A claim leads to its parent, but a parent does not lead
// to its claims, so batches could overlap.
func (g *gathering) hasClaims() (bool, error) {
	for _, p := range g.parties {
		if !p.own() {
			continue
		}
		err := p.open()
		if p.shrink(); err != nil || len(p.cuts.Callees.Claims) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// gatherBatch sets g.ends to those that some prefixes lead to, and the claims if it is the first batch.
func (g *gathering) gatherBatch(prefixes []uint64, others []string, first bool) error {
	g.rounds, g.relayed, g.ends = nil, nil, nil
	g.seen.Reset(len(prefixes))
	for _, prefix := range prefixes {
		g.want(prefix)
	}
	for _, p := range g.parties {
		p.searched, p.groups = 0, new(groupSet)
	}
	for _, p := range g.parties {
		if first && p.own() && p.FirstNew == 0 {
			if err := g.followClaims(p); err != nil {
				return err
			}
		}
	}
	if err := g.searchAll(""); err != nil {
		return err
	}
	theirs, err := inEach(others, g.atOnce, func(region string) ([]*end, error) {
		// What is found in one region, no other needs. This only reads g.seen.
		apart := &gathering{parties: g.parties, rounds: slices.Clip(g.rounds), seen: g.seen, relayed: map[uint64]bool{}}
		err := apart.searchAll(region)
		return apart.ends, err
	})
	g.ends = append(g.ends, theirs...)
	return err
}

// inEach returns all that fn finds in some other regions, so many at once. fn must touch only the parties of its region.
func inEach[T any](regions []string, atOnce int, fn func(region string) ([]T, error)) ([]T, error) {
	var searches errgroup.Group
	searches.SetLimit(atOnce)
	found := make([][]T, len(regions))
	for i, region := range regions {
		searches.Go(func() (err error) { found[i], err = fn(region); return err })
	}
	err := searches.Wait()
	return slices.Concat(found...), err
}

// searchAll searches a region's models until no key is wanted.
func (g *gathering) searchAll(region string) error {
	defer g.release(region)
	for more := true; more; {
		if more = false; len(g.next) > 0 {
			g.rounds, g.next = append(g.rounds, newKeySet(g.next)), nil
		}
		due := func(p *Party) bool { return p.Region == region && p.wanted && p.searched < len(g.rounds) }
		g.preload(due, (*Party).allLists)
		for _, p := range g.parties {
			if due(p) {
				if err := g.search(p); err != nil {
					return err
				}
				more = true
			}
		}
	}
	return nil
}

func (g *gathering) release(region string) {
	for _, p := range g.parties {
		if p.Region == region {
			p.release()
		}
	}
}

// newKeys returns the prefixes of a region's.
func (g *gathering) newKeys(region string) (prefixes []uint64, err error) {
	for i := 0; i < len(g.parties) && err == nil; i++ {
		if p := g.parties[i]; p.Region == region {
			prefixes, err = p.newKeys(prefixes)
		}
	}
	return prefixes, err
}

// begin finds the seeds: the region's new keys, and those of its keys that are new in the other regions.
func (g *gathering) begin(others []string) (err error) {
	if g.seeds, err = g.newKeys(""); err != nil {
		return err
	}
	for _, p := range g.parties {
		if p.own() && p.FirstNew <= p.LastAnswer {
			g.spread(p)
		}
	}
	theirs, err := inEach(others, g.atOnce, func(region string) ([]uint64, error) {
		defer g.release(region)
		prefixes, err := g.newKeys(region)
		if err != nil {
			return nil, err
		}
		return g.descend(region, prefixes)
	})
	if err != nil {
		return err
	}
	return g.probe(newKeySet(theirs))
}

// descend returns some prefixes of another region's keys, and those of the Loose anchors under them, whose calls they may lead.
func (g *gathering) descend(region string, prefixes []uint64) (all []uint64, _ error) {
	due := func(p *Party) bool { // a span leads nothing that is out of its reach
		return p.Region == region && slices.ContainsFunc(g.parties, func(other *Party) bool { return other.Region == region && other.hasNews() && p.near(other) })
	}
	for seen := map[uint64]bool{}; len(prefixes) > 0; {
		all = append(all, prefixes...)
		tops := newKeySet(prefixes)
		prefixes = nil
		g.preload(due, (*Party).looseTops)
		for _, p := range g.parties {
			if !due(p) {
				continue
			}
			anchors, err := p.looseUnder(tops)
			if err != nil {
				return nil, err
			}
			for _, a := range anchors {
				p.led = p.led || a.Loose
				if prefix := a.key.Prefix(); a.Loose && !seen[prefix] {
					seen[prefix], prefixes = true, append(prefixes, prefix)
				}
			}
		}
	}
	return all, nil
}

// looseUnder returns callers that include the Loose anchors in the fragments with some keys.
func (p *Party) looseUnder(tops *keySet) (anchors []end, _ error) {
	if err := p.open(); err != nil {
		return nil, err
	}
	defer p.shrink()
	var groups *groupSet
	for _, l := range p.lists[1:] {
		if l.loose == 0 {
			continue
		}
		var places []int
		var err error
		if groups == nil {
			groups, err = p.cuts.Callees.groupsWith(tops)
		}
		if err == nil && groups.len > 0 {
			places, err = l.inGroups(groups)
		}
		if err != nil {
			return nil, err
		}
		ends, err := l.ends(places)
		if anchors = append(anchors, ends...); err != nil {
			return nil, err
		}
	}
	return anchors, nil
}

// probe adds to the seeds those of some keys that the region's own models have.
func (g *gathering) probe(theirs *keySet) error {
	due := func(p *Party) bool { return p.own() && len(theirs.sorted) > 0 && g.nearNews(p) }
	g.preload(due, (*Party).allLists)
	for _, p := range g.parties {
		if !due(p) {
			continue
		}
		if err := p.open(); err != nil {
			return err
		}
		for _, l := range p.lists {
			places, err := l.with(theirs)
			if err != nil {
				return err
			}
			for _, i := range places {
				g.seeds = append(g.seeds, stitch.PrefixAt(l.loaded[prefixSection], i))
				g.spread(p)
			}
		}
	}
	return nil
}

// hasNews reports whether the model has new ends, or such ends lead to it.
func (p *Party) hasNews() bool { return p.FirstNew <= p.LastAnswer || p.led }

// nearNews reports whether one of the region's models is in reach of another region's that has new ends, or of one that such ends lead to.
func (g *gathering) nearNews(p *Party) bool {
	for _, other := range g.parties {
		if !other.own() && other.hasNews() && other.near(p) {
			return true
		}
	}
	return false
}

func (g *gathering) want(prefix uint64) {
	switch {
	case g.seen.Find(prefix) != 0 || g.relayed[prefix]:
		return
	case g.relayed != nil:
		g.relayed[prefix] = true
	default:
		g.seen.Add(prefix, 1)
	}
	g.next = append(g.next, prefix)
}

// spread wants the models in reach of one.
func (g *gathering) spread(p *Party) {
	for i := 0; !p.found && i < len(g.parties); i++ {
		if g.parties[i].near(p) {
			g.parties[i].wanted = true
		}
	}
	p.found = true
}

// search gathers a model's ends with the keys that it has not been searched for.
func (g *gathering) search(p *Party) error {
	if err := p.open(); err != nil {
		return err
	}
	defer p.shrink()
	groups, pools := new(groupSet), map[uint64]int{}
	for _, l := range p.lists {
		for _, keys := range g.rounds[p.searched:] {
			places, err := l.with(keys)
			if err != nil {
				return err
			}
			if p.own() {
				places = l.takeOnce(places)
			}
			ends, err := l.ends(places)
			if err != nil {
				return err
			}
			for i := range ends {
				e := &ends[i]
				if e.number > p.LastAnswer {
					continue
				}
				if e.party = p; p.own() && p.FirstNew > 0 && e.sampledAs != 0 && !p.sampled[e.sampledAs] {
					p.sampled[e.sampledAs], pools[e.sampledAs] = true, poolSample
				}
				if g.ends = append(g.ends, e); (p.own() || e.Loose) && !p.groups.has(groupHash(e.group)) {
					groups.add(groupHash(e.group))
					g.spread(p)
				}
			}
		}
	}
	p.searched = len(g.rounds)
	return cmp.Or(g.sample(p, pools), g.follow(p, groups))
}

// poolSample is how many of a pool's earlier callers a step takes in again. Nearly all that came from a
// span index were joined, and one is enough: if their callees differed, an earlier step has flagged them.
const poolSample = 16

// sample wants so many earlier keys of each of some pools, so that the step sees whether their durations go to several services.
func (g *gathering) sample(p *Party, pools map[uint64]int) error {
	for i := len(p.lists) - 1; i > 0 && len(pools) > 0; i-- {
		err := p.lists[i].eachSample(func(pool uint64, number uint32, prefix uint64) {
			if number < p.FirstNew && pools[pool] > 0 && g.seen.Find(prefix) == 0 {
				pools[pool]--
				g.want(prefix)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// follow wants the keys of some of a model's groups, and gathers their ends that have claims.
func (g *gathering) follow(p *Party, groups *groupSet) error {
	if groups.len == 0 {
		return nil
	}
	var claimed []int
	for _, l := range p.lists {
		places, err := l.inGroups(groups)
		if err != nil {
			return err
		}
		prefixes, err := l.section(prefixSection)
		if err != nil {
			return err
		}
		for _, i := range places {
			if p.groups.add(l.groupHash(i)); i < l.keyed {
				g.want(stitch.PrefixAt(prefixes, i))
			} else if l == p.cuts.Callees {
				claimed = append(claimed, i)
			}
		}
	}
	return g.gatherClaimed(p, claimed)
}

// sortEnds sorts by compareEnds. It copies out what mostly decides that, as each end is somewhere else in memory.
func sortEnds(ends []*end) {
	type keyed struct {
		piece uint64
		*end
	}
	all := make([]keyed, len(ends))
	for i, e := range ends {
		all[i] = keyed{uint64(e.party.order)<<32 | e.group>>32, e}
	}
	slices.SortFunc(all, func(a, b keyed) int {
		if a.piece != b.piece {
			return cmp.Compare(a.piece, b.piece)
		}
		return compareEnds(a.end, b.end)
	})
	for i := range all {
		ends[i] = all[i].end
	}
}

// compareEnds is an order that does not depend on when ends were found.
func compareEnds(a, b *end) int {
	if a.party != b.party {
		return a.party.order - b.party.order
	}
	if a.group != b.group {
		return cmp.Compare(a.group, b.group)
	}
	return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.Role, b.Role), cmp.Compare(a.at, b.at))
}
