package query

import "tracefold/internal/center/sums"

// RunningSums returns how many the engine keeps, and their bytes.
func (e *Engine) RunningSums() (n int, bytes int64) {
	e.running.mu.Lock()
	defer e.running.mu.Unlock()
	for _, r := range e.running.all {
		bytes += r.bytes
	}
	return len(e.running.all), bytes
}

// RunningTotals returns what tells apart the totals of a table's running sums.
func (e *Engine) RunningTotals(table sums.Table) (all []any) {
	e.running.mu.Lock()
	defer e.running.mu.Unlock()
	for _, r := range e.running.all {
		if r.total != nil && r.Table == table && r.Service == "" {
			all = append(all, r.total)
		}
	}
	return all
}
