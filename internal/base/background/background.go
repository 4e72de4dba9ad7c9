// Package background keeps long computations out of the way of acknowledgements and queries.
//
// Go's scheduler has no priorities: once fitting and merging hold all of its
// processors, each hop of an acknowledgement waits 10 ms or more for one. So the
// process gets more processors than it has cores, and long computations run on
// threads that the kernel serves last.
//
// At the center, the long computations are what keeps data fresh. So there they get as much of a core as any other thread, except for those under Last.
package background

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	cores   = runtime.GOMAXPROCS(0)
	enabled atomic.Bool
	favored atomic.Bool
	turns   = make(chan struct{}, cores)
)

// Cores is how many cores the process may use. Unlike GOMAXPROCS, Enable does not change it.
func Cores() int { return cores }

// Enable makes Do take effect, for the rest of the process's life. It adds spare processors, of
// which each is also a worker of the garbage collector, at the usual priority.
func Enable(spare int) {
	enabled.Store(true)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(cores + spare)
	}
}

// Favor gives the threads of Do the usual weight, for the rest of the process's life. They still preempt no other thread.
func Favor() { favored.Store(true) }

// Last is Do for work that has the low priority even after Favor. So have the calls of Do, All and Each that fn makes itself.
func Last(fn func()) {
	if !enabled.Load() {
		fn()
		return
	}
	_ = onThreads(true, func() error { fn(); return nil })
}

// Do runs fn on a thread of low priority, and waits for it. Goroutines that fn
// starts have the usual priority. fn should share no lock with urgent work. Its panic becomes the caller's.
func Do(fn func()) {
	if !enabled.Load() {
		fn()
		return
	}
	_ = All(func() error { fn(); return nil })
}

// Worked returns how long the function that Do runs has had a core, which leaves out its waits for one.
// It must be called by that function. It reports false where that is not known.
func Worked() (time.Duration, bool) {
	if !enabled.Load() {
		return 0, false
	}
	return threadTime()
}

// InTurn is Do for work that comes in many pieces. The whole process runs one piece
// for each core at a time, so fn must not wait for another.
func InTurn(fn func()) {
	if enabled.Load() {
		turns <- struct{}{}
		defer func() { <-turns }()
	}
	Do(fn)
}

// All runs some functions side by side, each as Do does, and returns an error of theirs.
func All(fns ...func() error) error { return onThreads(!favored.Load() || threadIsLow(), fns...) }

func onThreads(low bool, fns ...func() error) error {
	var all errgroup.Group
	var fault atomic.Pointer[string]
	for _, fn := range fns {
		all.Go(func() error {
			defer func() {
				if r := recover(); r != nil {
					fault.Store(new(fmt.Sprintf("%v\n%s", r, debug.Stack())))
				}
			}()
			if enabled.Load() {
				runtime.LockOSThread() // for good, as only root may raise its priority again
				setThread(low)
			}
			return fn()
		})
	}
	err := all.Wait()
	if text := fault.Load(); text != nil {
		panic(*text)
	}
	return err
}

// Queue lets only so many computations run at once. Each holds one of Go's
// processors even while the kernel keeps it waiting.
type Queue chan struct{}

// NewQueue returns a queue with that many places, and at least one.
func NewQueue(places int) Queue { return make(Queue, max(places, 1)) }

// Compute returns what fn does, under Last and in its turn, unless ctx ends first.
func Compute[T any](ctx context.Context, q Queue, fn func() (T, error)) (result T, err error) {
	select {
	case q <- struct{}{}:
		defer func() { <-q }()
	case <-ctx.Done():
		return result, ctx.Err()
	}
	Last(func() { result, err = fn() })
	return result, err
}
