//go:build !linux

package clock

import "time"

// Asleep returns 0, as only Linux is asked how long the machine has been suspended.
func Asleep() time.Duration { return 0 }
