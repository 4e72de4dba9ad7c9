package coord

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birth tells an open file from any copy of it, other than a copy of the whole device.
func birth(fd uintptr) (string, error) {
	var s unix.Statx_t
	err := unix.Statx(int(fd), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &s)
	return fmt.Sprint(s.Ino, s.Btime.Sec, s.Btime.Nsec), err
}
