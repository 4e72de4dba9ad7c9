package model

import (
	"cmp"
	"slices"
	"sync/atomic"

	"tracefold/internal/model/values"
)

// Suspects returns the values that go with the service's failures. A model of version 2 has none.
// It does not keep the table that it decodes, since its caller goes through all services once.
func (s *Service) Suspects() ([]values.Suspect, error) {
	rows, err := s.Rows()
	if err != nil || s.model.old {
		return nil, err
	}
	if arrange := s.model.arranging.Load(); arrange != nil && !s.model.hidden.asked {
		all, _ := (*arrange)()
		if at, ok := slices.BinarySearchFunc(all, s.FirstRow, func(a arrangement, row uint32) int { return cmp.Compare(a.service.FirstRow, row) }); ok && all[at].service == s {
			return all[at].suspects, nil
		}
	}
	r, err := s.decodeValues(new(atomic.Int64))
	if table, ok := r.(*values.Table); ok && err == nil {
		return table.Suspects(rows), nil
	}
	return nil, err
}
