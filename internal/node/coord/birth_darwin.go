package coord

import (
	"fmt"
	"syscall"
)

// birth tells an open file from any copy of it, other than a copy of the whole device.
func birth(fd uintptr) (string, error) {
	var s syscall.Stat_t
	err := syscall.Fstat(int(fd), &s)
	return fmt.Sprint(s.Ino, s.Birthtimespec.Sec, s.Birthtimespec.Nsec), err
}
