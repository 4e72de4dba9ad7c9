package background

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// RelaxTimers spares most of the short sleeps with which Go's runtime polls, which are half of a busy
// node's thread switches (journal/carrying.md and beat.md):
//
//   - The kernel may end each of the process's sleeps up to a millisecond late.
//   - The runtime's monitor looks every 10 ms. Usually it sleeps while the process is idle, and starts again at every 20 µs.
//     It stays awake only to trace the scheduler, so that is asked for, at the longest interval: one line in 24 days.
//
// Both must be set before the runtime starts. So it starts the
// program again in this process, and must be called before that has done anything.
func RelaxTimers() {
	const done = "TRACEFOLD_TIMERS_RELAXED"
	_, relaxed := os.LookupEnv(done)
	program, err := os.Executable()
	if err != nil || relaxed {
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0, 0, 0) // without any of this, the node only takes more CPU
	_ = os.Setenv("GODEBUG", fmt.Sprintf("schedtrace=%d,%s", math.MaxInt32, os.Getenv("GODEBUG")))
	_ = unix.Exec(program, os.Args, append(os.Environ(), done+"=1"))
}
