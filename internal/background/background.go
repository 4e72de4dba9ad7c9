// Package background keeps long computations out of the way of acknowledgements.
//
// Go's scheduler has no priorities: once fitting and merging hold all of its
// processors, each hop of an acknowledgement waits 10 ms or more for one. So the
// process gets more processors than it has cores, and long computations run on
// threads that the kernel serves last.
package background

import (
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
)

// spareProcessors are for a shard, a merge and the slices, beside a full set for everything else.
const spareProcessors = 3

var (
	cores   = runtime.GOMAXPROCS(0)
	enabled atomic.Bool
	mode    = os.Getenv("TF_BG")
	gate    = make(chan struct{}, cores)
)

// Cores is how many cores the process may use. Unlike GOMAXPROCS, Enable does not change it.
func Cores() int { return cores }

// Enable makes Do take effect, for the rest of the process's life.
func Enable() {
	enabled.Store(true)
	if os.Getenv("GOMAXPROCS") == "" {
		spare, err := strconv.Atoi(os.Getenv("TF_SPARE"))
		if err != nil {
			spare = spareProcessors
		}
		runtime.GOMAXPROCS(cores + spare)
	}
}

// Do runs fn on a thread of low priority, and waits for it. Goroutines that fn
// starts have the usual priority. fn should share no lock with urgent work.
func Do(fn func()) {
	if !enabled.Load() || mode == "gate" {
		fn()
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // for good, as only root may raise its priority again
		lowerThread()
		fn()
	}()
	<-done
}

// Turn waits for a core, in the rival design where at most one computation runs on each.
func Turn() (leave func()) {
	if mode != "gate" && mode != "both" {
		return func() {}
	}
	gate <- struct{}{}
	return func() { <-gate }
}
