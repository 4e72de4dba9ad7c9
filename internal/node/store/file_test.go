package store

import (
	"bytes"
	"testing"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/vfs"
)

func TestOnlyTheRightContentMakesACopy(t *testing.T) {
	for _, spare := range []bool{false, true} {
		for _, size := range []int{1, vfs.SyncEvery, 2*vfs.SyncEvery + 5, 9 * vfs.SyncEvery} { // the last has over a block of checksums
			tryContents(t, size, spare)
		}
	}
}

func tryContents(t *testing.T, size int, spare bool) {
	t.Helper()
	disk, want := vfs.NewMem(), bytes.Repeat([]byte("abcdefg"), size)[:size]
	o := Object{ID: 1, Size: int64(size), Sum: xxh3.Hash(want)}
	if err := disk.MkdirAll(dir); err != nil {
		t.Fatal(err)
	}
	for _, wrong := range [][]byte{want[1:], append(want[:size:size], 0), append([]byte{0}, want[1:]...)} {
		if writeCopy(disk, o, bytes.NewReader(wrong), spare) == nil || len(disk.Files()) > 0 {
			t.Errorf("%d bytes in place of %d left %v", len(wrong), size, disk.Files())
		}
	}
	err := writeCopy(disk, o, bytes.NewReader(want), spare)
	disk.Crash(0)
	if got, readErr := readCopy(disk, o, 0, o.Size); err != nil || readErr != nil || !bytes.Equal(got, want) {
		t.Errorf("%d bytes: %v, %v", size, err, readErr)
	}
	if file := must(vfs.ReadFile(disk, path(o.ID))); int64(len(file)) != o.diskSize() {
		t.Errorf("%d bytes take %d", size, len(file))
	}
}
