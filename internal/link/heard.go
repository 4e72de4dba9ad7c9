package link

import "time"

// CenterHeard returns when the center last told this node its time, or the zero time.
func (s *Shipper) CenterHeard() time.Time {
	if r := s.reading.Load(); r != nil {
		return r.heard
	}
	return time.Time{}
}
