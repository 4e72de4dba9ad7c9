package regen

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/model"
)

// loadTables decodes the values of the new services of the trace at hand, side by side. One after another,
// that took over half of a search's time. A failure is left for opView.table to meet again.
func (e *engine) loadTables() {
	const atOnce = 8
	var services []*model.Service
	for i := range e.facts {
		if op := e.facts[i].op; op.values.Load() == nil && !op.service.HasTuples() && !slices.Contains(services, op.service) {
			services = append(services, op.service)
		}
	}
	if len(services) < 2 {
		return
	}
	var loads errgroup.Group
	loads.SetLimit(atOnce)
	for _, s := range services {
		loads.Go(func() error { return model.Guard(func() error { _, err := s.Tuples(); return err }) })
	}
	_ = loads.Wait()
}
