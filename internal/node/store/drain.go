package store

import (
	"context"
	"slices"
)

// Needs counts the files that a draining member holds, and that have too few copies on the live nodes that stay.
// staying is how many members are not draining.
func (s *Store) Needs(ctx context.Context, id string, staying int) (files int, _ error) {
	if err := s.wait(ctx); err != nil {
		return 0, err
	}
	g := s.group(nil)
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, r := range s.records {
		if slices.Contains(r.holders, id) && g.census(r).live < min(wantedCopies, staying) {
			files++
		}
	}
	return files, nil
}
