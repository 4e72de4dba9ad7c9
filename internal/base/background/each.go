package background

import "sync/atomic"

// Each calls fn with each number under n, on up to Cores workers, each as Do does. It returns an error of theirs, and
// begins no more calls after one. A worker has a number under Cores, for its scratch space.
func Each(n int, fn func(worker, i int) error) error {
	var next atomic.Int64
	workers := make([]func() error, min(n, Cores()))
	for worker := range workers {
		workers[worker] = func() error {
			for i := next.Add(1) - 1; i < int64(n); i = next.Add(1) - 1 {
				if err := fn(worker, int(i)); err != nil {
					next.Store(int64(n))
					return err
				}
			}
			return nil
		}
	}
	return All(workers...)
}
