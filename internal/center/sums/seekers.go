package sums

import (
	"time"

	"tracefold/internal/model"
	"tracefold/internal/span"
)

// WindowsOfSeekers returns those of the clients that ask for a server with their own id.
func (l *Ends) WindowsOfSeekers() ([]time.Time, error) {
	var seekers []end
	err := l.eachSide(func(s *side) {
		if s.Role == model.Seeker && s.Span.Kind == span.KindClient {
			seekers = append(seekers, end{side: s})
		}
	})
	return windowsOf(seekers, err)
}
