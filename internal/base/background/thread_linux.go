package background

import (
	"time"

	"golang.org/x/sys/unix"
)

// usualNice is that of the process.
var usualNice = threadNice()

func threadNice() int32 {
	if now, err := unix.SchedGetAttr(0, 0); err == nil {
		return now.Nice
	}
	return 0
}

// setThread keeps the thread from preempting others. If it is to be low, it gets about a tenth
// of their weight. Any less, and the collector would wait long for it to stop.
func setThread(low bool) {
	nice := threadNice()
	if low {
		nice = min(nice+10, 19)
	}
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: nice}, 0) // a sandbox may forbid it
}

func threadIsLow() bool { return threadNice() > usualNice }

func threadTime() (time.Duration, bool) {
	var t unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t)
	return time.Duration(t.Nano()), err == nil
}
