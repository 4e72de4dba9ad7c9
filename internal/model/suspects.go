package model

import "tracefold/internal/model/values"

// Suspects returns the values that go with the service's failures. A model of version 2 has none.
// It does not keep the table that it decodes, since its caller goes through all services once.
func (s *Service) Suspects() ([]values.Suspect, error) {
	rows, err := s.Rows()
	if err != nil || s.model.old {
		return nil, err
	}
	r, err := s.decodeValues()
	if table, ok := r.(*values.Table); ok && err == nil {
		return table.Suspects(rows), nil
	}
	return nil, err
}
