package model

import "tracefold/internal/base/background"

// Finish merges, plans, encodes and assembles in one process. The file keeps within
// the hard budget unless the counts alone take more.
func Finish(cfg Config, budget Budget, parts ...[Ranges][]byte) ([]byte, error) {
	build, err := mergeAll(cfg, parts, new([]byte))
	if err != nil {
		return nil, err
	}
	for try, limit := 1, budget.Hard; ; try++ {
		file, err := build(budget)
		if err != nil || limit == 0 || int64(len(file)) <= limit || budget.Hard == 1 {
			return file, err
		}
		// The plan's estimates can be off for good, so the steps grow, down to the coarsest model.
		step := min(0.98, float64(12-try)/8)
		budget.Hard = max(int64(step*float64(budget.Hard)*float64(limit)/float64(len(file))), 1)
	}
}

// mergeAll merges every range, and returns what makes a model of them. That sets spanIndex too.
func mergeAll(cfg Config, parts [][Ranges][]byte, spanIndex *[]byte) (build func(Budget) ([]byte, error), _ error) {
	mergers, offers := make([]*Merger, Ranges), make([][]byte, Ranges)
	err := background.Each(Ranges, func(_, r int) error {
		mergers[r] = NewMerger(cfg)
		for _, p := range parts {
			if err := mergers[r].Add(p[r]); err != nil {
				return err
			}
		}
		offers[r] = mergers[r].Offer()
		return nil
	})
	if err != nil {
		return nil, err
	}
	return func(budget Budget) ([]byte, error) {
		plan, err := Plan(offers, budget)
		bodies := make([]Body, len(mergers))
		for r := 0; r < len(mergers) && err == nil; r++ {
			bodies[r], err = mergers[r].Encode(plan)
		}
		if err != nil {
			return nil, err
		}
		var file []byte
		file, *spanIndex, err = Assemble(cfg, bodies)
		return file, err
	}, nil
}
