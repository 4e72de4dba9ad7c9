package query

import (
	"context"
	"slices"

	"tracefold/internal/center/ledger"
)

// badClocks returns those of a service, or of all if it is empty.
func (s *selection) badClocks(service string) (all []ledger.BadClock) {
	for _, sc := range s.scopes {
		all = append(all, sc.BadClocks(sc.from, sc.to, service)...)
	}
	return all
}

// badClocksIn returns those of the services that q adds up. For calls, that is the services at both ends.
func (s *selection) badClocksIn(ctx context.Context, q SumsQuery) ([]ledger.BadClock, error) {
	if !q.calls() {
		return slices.DeleteFunc(s.badClocks(q.Service), func(b ledger.BadClock) bool {
			return b.Service != "" && q.MatchService != nil && !q.MatchService(b.Service)
		}), nil
	}
	all := s.badClocks("")
	if len(all) == 0 {
		return nil, nil
	}
	q.By, q.ByDimensions, q.Step, q.CountsOnly = ByService|ByName, nil, 0, true
	calls, err := s.engine.series(ctx, s, q)
	ends := map[string]bool{"": true}
	for _, call := range calls {
		ends[call.Service], ends[call.Name] = true, true
	}
	return slices.DeleteFunc(all, func(b ledger.BadClock) bool { return !ends[b.Service] }), err
}
