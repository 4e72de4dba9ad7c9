package store

import (
	"bytes"
	"testing"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/vfs"
)

func TestOnlyTheRightContentMakesACopy(t *testing.T) {
	for _, size := range []int{1, vfs.SyncEvery, 2*vfs.SyncEvery + 5} {
		disk, want := vfs.NewMem(), bytes.Repeat([]byte("abcdefg"), size)[:size]
		o := Object{ID: 1, Size: int64(size), Sum: xxh3.Hash(want)}
		if err := disk.MkdirAll(dir); err != nil {
			t.Fatal(err)
		}
		for _, wrong := range [][]byte{want[1:], append(want[:size:size], 0), append([]byte{0}, want[1:]...)} {
			if writeCopy(disk, o, bytes.NewReader(wrong)) == nil || len(disk.Files()) > 0 {
				t.Errorf("%d bytes in place of %d left %v", len(wrong), size, disk.Files())
			}
		}
		err := writeCopy(disk, o, bytes.NewReader(want))
		disk.Crash(0)
		if got, readErr := readCopy(disk, o, 0, o.Size); err != nil || readErr != nil || !bytes.Equal(got, want) {
			t.Errorf("%d bytes: %v, %v", size, err, readErr)
		}
	}
}
