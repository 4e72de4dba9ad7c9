package testenv

import (
	"time"

	"golang.org/x/sys/unix"
)

// CPUTime returns what the process has used so far. Unlike wall time, it changes little on a busy machine.
func CPUTime() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

// ThreadTime is CPUTime for the caller's thread, which must be locked to its goroutine.
func ThreadTime() time.Duration { return readClock(unix.CLOCK_THREAD_CPUTIME_ID) }

func readClock(id int32) time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(id, &t); err != nil {
		panic(err)
	}
	return time.Duration(t.Nano())
}
