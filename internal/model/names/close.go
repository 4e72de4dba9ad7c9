package names

import (
	"maps"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// Each shard keeps to the caps, but a flood gives each shard other names and rows. So an owner that has too many
// closes the service: the further shards' new ones are folded as they are read, in a way that a Fold can say by hashes.

// closure is how far a Service is closed.
type closure struct {
	known   map[uint64]bool // the only names that it takes; nil while it is open
	spilled bool            // some went to OtherOperations
	bare    bool            // it takes no dimensions
}

// Closed reports whether some rows were folded as they came, so that Folded.Place does not know them.
func (s *Service) Closed() bool { return s.known != nil || s.bare }

// Bound comes before each Merge. It closes the service once it has more than most names, or twice as many rows. limit is the cap on names.
func (s *Service) Bound(most, limit int) {
	if s.known == nil && len(s.ops.all) > max(most, 2*limit) {
		s.rules.capNames(s.rules.gather(s.rows, s.rules.name), limit)
		s.known = maps.Clone(s.rules.templates)
		for _, op := range s.ops.all {
			s.known[op.Hash] = true
		}
	}
	s.bare = len(s.rows) > 2*max(most, rowsPerName*limit)
}

// mergeRules adds a shard's rules. Once names are closed, a new template could take names that were already counted as others.
func (s *Service) mergeRules(r *codec.Reader) {
	before := maps.Clone(s.rules.templates)
	s.rules.merge(r)
	for t := range s.rules.templates {
		if s.known != nil && !before[t] && !s.known[t] {
			delete(s.rules.templates, t)
			s.overflowed++ // which no operation has, so any may be low
		}
	}
}

// admit returns the operation that a shard's is counted under.
func (s *Service) admit(op *span.Op) *span.Op {
	if s.known == nil || s.known[op.Hash] {
		return op
	}
	if t := templateOf(op); s.known[t.Hash] {
		s.rules.templates[t.Hash] = true
		return t
	}
	s.spilled = true
	return span.NewOp(s.Name, OtherOperations, op.Kind)
}
