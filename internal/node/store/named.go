package store

import (
	"cmp"
	"context"

	"tracefold/internal/base/codec"
)

// Named reports, from a cache, whether a file has a name.
func (s *Store) Named(name string) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, ok := s.records[name]
	return ok
}

// Label returns the label that a named file was staged with.
func (s *Store) Label(ctx context.Context, name string) ([]byte, error) {
	if err := s.wait(ctx); err != nil {
		return nil, err
	}
	r, err := s.lookup(ctx, name)
	if err != nil || r.LabelSize == 0 {
		return nil, err
	}
	b, err := s.askAll(ctx, newReadRequest(name, r.Object, r.DataSize(), r.LabelSize), r.holders)
	in := codec.NewReader(b)
	_, label := in.Bytes(), in.Bytes()
	return label, cmp.Or(err, in.Err())
}
