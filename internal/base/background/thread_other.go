//go:build !linux

package background

import "time"

func setThread(bool) {}

func threadIsLow() bool { return false }

func threadTime() (time.Duration, bool) { return 0, false }

// RelaxTimers does nothing but on Linux.
func RelaxTimers() {}
