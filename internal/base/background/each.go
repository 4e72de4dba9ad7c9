package background

import "sync/atomic"

var admitted = make(chan struct{}, cores)

// Admit waits until fewer calls are under way than there are cores, and returns what ends this one. It is for the items of an Each that only compute.
// A thread of low priority holds one of Go's processors even while the kernel keeps it waiting, so several calls of Each at once would leave none to urgent work.
func Admit() (done func()) {
	if !enabled.Load() {
		return func() {}
	}
	admitted <- struct{}{}
	return func() { <-admitted }
}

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
