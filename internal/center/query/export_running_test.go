package query

// RunningSums returns how many the engine keeps, and their bytes.
func (e *Engine) RunningSums() (n int, bytes int64) {
	e.running.mu.Lock()
	defer e.running.mu.Unlock()
	for _, r := range e.running.all {
		bytes += r.bytes
	}
	return len(e.running.all), bytes
}
