package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"tracefold/internal/tools/cluster"
)

// The tests run side by side, and their senders give up after seconds. When they share a disk, one stall of it
// fails them all. So their files are in memory, unless the disk is what a test is about.

// sharedMemory must have roomNeeded free. A full run has 24 clusters at once, of about 400 MB each.
const (
	sharedMemory = "/dev/shm"
	roomNeeded   = 24 << 30
)

// keepFilesInMemory makes t.TempDir use memory, if the machine has enough and GOTMPDIR names no other place.
func keepFilesInMemory() error {
	var fs syscall.Statfs_t
	if os.Getenv("GOTMPDIR") != "" || syscall.Statfs(sharedMemory, &fs) != nil || fs.Bavail*uint64(fs.Bsize) < roomNeeded || !runsPrograms(sharedMemory) {
		return nil
	}
	return os.Setenv("GOTMPDIR", sharedMemory)
}

// runsPrograms reports whether a program in dir can be run. Containers often mount their shared memory with noexec.
func runsPrograms(dir string) bool {
	return exec.Command("sh", "-c", `f=$(mktemp "$0/tracefold-XXXXXX") && chmod +x "$f" && test -x "$f"; s=$?; rm -f "$f"; exit $s`, dir).Run() == nil
}

// upOnDisk is up for a test of what a real file system does, with its direct writes, its syncs and its reuse of inodes.
func upOnDisk(t *testing.T, local cluster.Local) *system {
	local.Dir = tempDirIn(t, os.TempDir())
	return up(t, local)
}

// dirBesideData returns an empty directory from which files can be moved or linked to a node's.
func (s *system) dirBesideData() string { return tempDirIn(s.t, filepath.Dir(s.dir)) }

func tempDirIn(t *testing.T, parent string) string {
	dir, err := os.MkdirTemp(parent, "tracefold-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}
