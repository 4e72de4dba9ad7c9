package sums

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/model"
	"tracefold/internal/model/names"
	"tracefold/internal/span"
)

// A model bounds its names, but each minute may bring new ones: operations with a slug in them, the hosts that a crawler calls,
// queues for one reply. A month of those would fit no node's memory. So a block folds the rarest as a model does, into the same catches.
// Totals stay exact, and readers mark whatever may have lost spans to a catch.

// limits is how much one block keeps apart.
type limits struct {
	keys       int // in a section, past which some are folded
	kept       int // how many are then kept
	operations int // likewise, of a service's operations
	nodes      int // services, hosts, databases and topics
}

const mostKeys, keptKeys, keptOperations, mostNodes = 1 << 19, 1 << 18, 1 << 16, 1 << 17

var blockLimits = limits{mostKeys, keptKeys, keptOperations, mostNodes}

// heaviest finds about the heaviest few of some things, which it knows by their hashes, in bounded memory.
type heaviest struct {
	few     int
	weights map[uint64]uint64
}

func newHeaviest(few int) *heaviest { return &heaviest{few, map[uint64]uint64{}} }

func (h *heaviest) add(hash, weight uint64) {
	if h.weights[hash] += weight; len(h.weights) > 4*h.few {
		h.prune(2 * h.few)
	}
}

func (h *heaviest) prune(to int) {
	type weighed struct{ hash, weight uint64 }
	all := make([]weighed, 0, len(h.weights))
	for hash, weight := range h.weights {
		all = append(all, weighed{hash, weight})
	}
	slices.SortFunc(all, func(a, b weighed) int { return cmp.Or(cmp.Compare(b.weight, a.weight), cmp.Compare(a.hash, b.hash)) })
	h.weights = make(map[uint64]uint64, to)
	for _, w := range all[:min(to, len(all))] {
		h.weights[w.hash] = w.weight
	}
}

// finish returns a test for the few.
func (h *heaviest) finish() (kept func(hash uint64) bool) {
	h.prune(h.few)
	return func(hash uint64) bool { _, ok := h.weights[hash]; return ok }
}

// rewrite changes the key of a row as it is added up, and reports what became of the row.
type rewrite func(*Key) fate

type fate int

const (
	exact     fate = iota // its key, which may have changed, says all that is to be said
	coarsened             // it has gone to a catch
	mayBeLow              // it has gone to a row that stands for unknown values
	left                  // it is left out
)

// then returns both rewrites in turn. The first may be nil.
func (first rewrite) then(second rewrite) rewrite {
	if first == nil {
		return second
	}
	return func(k *Key) fate { return max(first(k), second(k)) }
}

// unitOf returns a hash of what is kept or folded as one in a table. A row and those that withdraw spans from it have the same.
func unitOf(t Table, k *Key) uint64 {
	if t == Operations || t == Values {
		return xxh3.HashString(k.Name)
	}
	return xxh3.HashStringSeed(string(k.Dimensions), xxh3.HashString(k.Name))
}

// thin returns the rewrite for a section with too many keys, given the one that it has so far.
func (c *compaction) thin(t Table, service string, before rewrite) (rewrite, error) {
	units := newHeaviest(c.kept)
	if t == Operations {
		units.few = c.operations
	}
	err := c.eachRow(t, service, func(s *Source, r *Row) {
		if k := r.Key().with(s.impliedIn(t)); before == nil || before(&k) != left {
			units.add(unitOf(t, &k), r.Value(false).Count)
		}
	})
	kept := units.finish()
	switch t {
	case Operations:
		c.folded[service] = &foldedNames{kept: kept, steps: map[int64]bool{}}
		return before.then(c.folded[service].rewrite), err
	case Rows, Brief:
		return before.then(func(k *Key) fate {
			if !kept(unitOf(t, k)) {
				*k, _ = k.without(t, service, func(dimension string) bool { return dimension != span.DimSampling && dimension != span.DimAdded }, nil)
			}
			return exact
		}), err
	case Values:
		return before.then(func(k *Key) fate { return foldValue(k, kept) }), err
	case Deployments: // which only tell the center what it may expect, but for those that correct the count of polls
		return before.then(func(k *Key) fate {
			if k.Kind == consumersFollow || kept(unitOf(t, k)) {
				return exact
			}
			return left
		}), err
	}
	return before, err // the bound on nodes is that of the calls too
}

// foldValue is the rewrite for a row of Values. One whose attribute is left out makes all of the service's counts inexact.
func foldValue(k *Key, kept func(hash uint64) bool) fate {
	attribute, role, _ := ValueOf([]byte(k.Name))
	switch {
	case role == AllSpans:
		return mayBeLow
	case !kept(xxh3.HashString(valueName(string(attribute), WithKey, ""))):
		return left
	case kept(xxh3.HashString(k.Name)):
		return exact
	}
	k.Name = otherValues(string(attribute))
	return mayBeLow
}

// foldedNames is what a block does to the operations of one service.
type foldedNames struct {
	kept  func(hash uint64) bool
	steps map[int64]bool // in which the catch has any of them
}

func (f *foldedNames) rewrite(k *Key) fate {
	if f.kept(xxh3.HashString(k.Name)) {
		return exact
	}
	k.Name = names.OtherOperations
	return coarsened
}

// catches is the names that take the rows of folded nodes.
var catches = []string{names.OtherServices, OtherPeers, OtherTopics}

// listServices sets c.services to those of the sources, or if they are too many, to the largest and the catches.
// The sizes of their sections stand for their spans.
func (c *compaction) listServices() {
	all := map[string]bool{}
	for _, s := range c.sources {
		for i := 0; i < s.Len() && len(all) <= c.nodes; i++ {
			all[s.Service(i)] = true
		}
	}
	if c.foldsNodes = len(all) > c.nodes; c.foldsNodes {
		kept := c.largestNodes()
		all = map[string]bool{}
		for _, s := range c.sources {
			for i := range s.Len() {
				if name := s.Service(i); kept(xxh3.HashString(name)) || slices.Contains([]string{WithoutExactCounts, CallerNotSeen, CalleeNotSeen}, name) {
					all[name] = true
				}
			}
		}
		for _, name := range catches {
			all[name] = true
		}
	}
	if len(c.lacking) > 0 {
		all[WithoutExactCounts] = true
	}
	c.services = slices.Sorted(maps.Keys(all))
}

// largestNodes chooses services and peers apart, so that a flood of either leaves the other its names.
func (c *compaction) largestNodes() func(hash uint64) bool {
	services, peers := newHeaviest(c.nodes/2), newHeaviest(c.nodes/2)
	for _, s := range c.sources {
		for i := range s.Len() {
			var bytes int64
			for t := range tables {
				if !t.isCopy() {
					bytes += s.Offset(t, i+1) - s.Offset(t, i)
				}
			}
			among := peers
			if s.Offset(Totals, i) < s.Offset(Totals, i+1) {
				among = services
			}
			among.add(xxh3.HashString(s.Service(i)), uint64(bytes))
		}
	}
	service, peer := services.finish(), peers.finish()
	return func(hash uint64) bool { return service(hash) || peer(hash) }
}

func (c *compaction) keeps(node string) bool {
	_, found := slices.BinarySearch(c.services, node)
	return found
}

// catchOf returns the name that takes one end of a row's calls, or outside the tables of calls, its service.
func catchOf(t Table, kind span.Kind, callee bool) string {
	switch {
	case !t.hasCalls():
	case callee && (kind == ToHost || kind == ToDatabase):
		return OtherPeers
	case callee && kind == ToTopic, !callee && kind == FromTopic:
		return OtherTopics
	}
	return names.OtherServices
}

// rewriteFor returns what the block's earlier decisions do to the rows of a section, or nil.
func (c *compaction) rewriteFor(t Table, service string) rewrite {
	switch {
	case t == Rows && c.folded[service] != nil:
		return c.folded[service].rewrite
	case t.hasCalls() && c.foldsNodes && service != WithoutExactCounts:
		return func(k *Key) fate {
			if c.keeps(k.Name) {
				return exact
			}
			k.Name = catchOf(t, k.Kind, !t.byCallee())
			return coarsened
		}
	}
	return nil
}

// eachFoldedRow calls fn with the rows of a table that a catch takes from the nodes that are not kept.
func (c *compaction) eachFoldedRow(t Table, catch string, fn func(*Source, *Row)) error {
	if !c.foldsNodes || t == Deployments || t == Suspects || !slices.Contains(catches, catch) || !t.hasCalls() && catch != names.OtherServices {
		return nil
	}
	for i := range c.sources {
		s := &c.sources[i]
		err := s.eachSection(t, func(node string, parts Parts) error {
			if c.keeps(node) {
				return nil
			}
			return c.scanParts(s, t, parts, func(r *Row) {
				if catchOf(t, r.Kind, t.byCallee()) == catch {
					c.refusedSteps[c.stepOf(r.Window)] = c.refusedSteps[c.stepOf(r.Window)] || t == Totals
					fn(s, r)
				}
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// addGaveUp adds to a service's section of GaveUp what the block itself has folded.
func (c *compaction) addGaveUp(service string) {
	add := func(what string, steps map[int64]bool) {
		for step, folded := range steps {
			if folded {
				c.tally.of(Key{Name: what}).at(step).add(&Value{Coarsened: true}, 1)
			}
		}
	}
	if f := c.folded[service]; f != nil {
		add(model.GaveUpNames, f.steps)
	}
	if service == names.OtherServices {
		add(model.GaveUpServices, c.refusedSteps)
	}
}
