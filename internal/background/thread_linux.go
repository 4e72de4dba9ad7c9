package background

import "golang.org/x/sys/unix"

// lowerThread is best effort: a sandbox may forbid it.
func lowerThread() {
	attr := unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: 10}
	if mode == "idle" {
		attr = unix.SchedAttr{Policy: unix.SCHED_IDLE}
	}
	_ = unix.SchedSetAttr(0, &attr, 0)
}
