package store

// Named reports, from a cache, whether a file has a name.
func (s *Store) Named(name string) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, ok := s.records[name]
	return ok
}

// Size returns, from a cache, the size of a named file's data.
func (s *Store) Size(name string) (bytes int64, named bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	r, named := s.records[name]
	return r.DataSize(), named
}
