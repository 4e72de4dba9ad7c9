package coord

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tracefold/internal/base/vfs"
	"tracefold/internal/testenv"
)

// onSmallDisk returns a group of one voter, and its directory.
func onSmallDisk(t *testing.T, size string) (*group, string) {
	g := newGroup(t, "a")
	dir := g.dataDir("a")
	check(t, os.Mkdir(dir, 0o700))
	if out, err := exec.Command("mount", "-t", "tmpfs", "-o", "size="+size, "tmpfs", dir).CombinedOutput(); err != nil {
		testenv.Lacks(t, "cannot mount a small disk: %v: %s", err, out)
	}
	t.Cleanup(func() { check(t, exec.Command("umount", "--lazy", dir).Run()) })
	return g, dir
}

// Half of the database is unused, and the disk has no room for a copy of the other half.
// It runs alone: under the race detector it moves so much memory that, on two cores, other tests starve it.
func TestARestartOnANearlyFullDisk(t *testing.T) {
	g, dir := onSmallDisk(t, "900m")
	g.start("a")
	const half = 80 // MiB
	for i := range 2 * half {
		g.put("a", fmt.Sprint("big/", i), string(make([]byte, 1<<20)))
	}
	for i := range half {
		must(g.node("a").Txn(t.Context(), nil, Delete(fmt.Sprint("big/", i))))
	}
	eventually(t, "the old revisions are freed", func() bool {
		g.put("a", "k", "first")
		return g.server("a").etcd.Server.Backend().SizeInUse() < (half+8)<<20
	})
	g.stop("a")
	free, _, err := vfs.OS(dir).Space()
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "filler"), make([]byte, free-50<<20), 0o600))
	g.start("a")
	g.expect("a", "k", "first")
}

// Whichever of them has the best log, the other two must not wait for it.
func TestAVoterThatCannotWriteDoesNotHoldUpTheStart(t *testing.T) {
	g := three(t)
	g.stop("d", "a", "b", "c")
	check(t, os.MkdirAll(filepath.Join(g.dataDir("a"), "coord", stateFile+vfs.TempSuffix, "in the way"), 0o700))
	g.launch("a")
	g.start("b", "c")
	g.expect("b", "k", "first")
	check(t, os.RemoveAll(filepath.Join(g.dataDir("a"), "coord", stateFile+vfs.TempSuffix)))
	g.expect("a", "k", "first")
	g.expectUnproven("a", 0, 0)
}

// Another program takes every byte that comes free, the ballast too.
func TestALoneVoterOnAFullDiskGoesOnAnswering(t *testing.T) {
	t.Parallel()
	g, dir := onSmallDisk(t, "300m")
	g.start("a")
	g.put("a", "k", "first")
	filler := filepath.Join(dir, "filler")
	file := must(os.Create(filler))
	eventually(t, "the ballast is taken too", func() bool {
		gone := !exists(g.coordDir("a", "ballast"))
		_, _ = file.Write(make([]byte, 300<<20)) // until the disk is full
		return gone
	})
	check(t, file.Close())
	for range 1100 { // past etcd's next snapshot
		_, _ = g.node("a").Txn(t.Context(), nil, Put("tick", nil))
	}
	g.expect("a", "k", "first")
	check(t, os.Remove(filler))
	g.put("a", "k", "second")
}
