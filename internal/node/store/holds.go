package store

// Holds reports, from a cache, whether this node has a copy of a named file, and so reads it without asking another.
func (s *Store) Holds(name string) bool {
	s.mu.RLock()
	r, named := s.records[name]
	s.mu.RUnlock()
	return named && s.copies.has(r.ID)
}
