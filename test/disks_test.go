package test

import (
	"bytes"
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
	"tracefold/test/audit"
)

// damage flips a bit in about every 2 KiB of the first MiB of each of a node's files.
func (s *system) damage(n cluster.Process) {
	// A running node deletes files meanwhile, so errors are expected.
	_ = filepath.WalkDir(n.DataDir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil
		}
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return nil
		}
		defer file.Close()
		content := make([]byte, 1<<20)
		size, _ := file.ReadAt(content, 0)
		for from := 0; from < size; from += 2048 {
			at := from + rand.IntN(min(2048, size-from))
			_, _ = file.WriteAt([]byte{content[at] ^ 1<<rand.IntN(8)}, int64(at))
		}
		return nil
	})
}

func TestEveryFileOfAStoppedNodeDamaged(t *testing.T) {
	s := upOnDisk(t, cluster.Local{Regions: 1, Edges: 3, Centers: 3})
	s.audited(audit.Config{}, func(*audit.Audit) {
		s.cutUntilSpooled(2 * window)
		victims := []cluster.Process{s.leader(), s.centers()[0]}
		s.kill(victims...)
		for _, n := range victims {
			s.damage(n)
		}
		s.restart(victims...)
		s.link("r1", "heal")
	})
}

func TestEveryFileOfARunningNodeDamaged(t *testing.T) {
	s := upOnDisk(t, cluster.Local{Regions: 1, Edges: 3, Centers: 3})
	s.audited(audit.Config{}, func(*audit.Audit) {
		s.cutUntilSpooled(2 * window)
		victims := []cluster.Process{s.leader(), s.centers()[0]}
		for _, n := range victims {
			s.damage(n)
		}
		s.link("r1", "heal")
		faultLasts(settle)
		s.killIfRunning(victims...) // damage to its database may have ended a voter already
		s.restart(victims...)
	})
}

// moveToSmallDisk restarts a node on a file system of its own.
func (s *system) moveToSmallDisk(n cluster.Process) {
	s.kill(n)
	s.mountSmallDisk(n)
	s.restart(n)
}

func (s *system) mountSmallDisk(n cluster.Process) {
	s.mount(n, "-t", "tmpfs", "-o", "size=600m", "tmpfs")
}

// mount puts a stopped node's files on a new file system. That takes root, on Linux.
func (s *system) mount(n cluster.Process, args ...string) {
	saved := filepath.Join(s.t.TempDir(), "data")
	s.must(os.CopyFS(saved, os.DirFS(n.DataDir)))
	if out, err := exec.Command("mount", append(args, n.DataDir)...).CombinedOutput(); err != nil {
		testenv.Lacks(s.t, "cannot mount a small disk: %v: %s", err, out)
	}
	s.t.Cleanup(func() { s.must(exec.Command("umount", "--lazy", n.DataDir).Run()) })
	s.must(os.CopyFS(n.DataDir, os.DirFS(saved)))
}

// fill keeps the nodes' disks full for d.
func (s *system) fill(d time.Duration, nodes ...cluster.Process) {
	defer s.keepFull(nodes...)()
	faultLasts(d)
}

// keepFull takes every free byte of the nodes' disks, and keeps taking what comes free.
func (s *system) keepFull(nodes ...cluster.Process) (lift func()) {
	ctx, stop := context.WithCancel(s.t.Context())
	var fillers sync.WaitGroup
	for _, n := range nodes {
		file, err := os.Create(filepath.Join(n.DataDir, "filler"))
		s.must(err)
		fillers.Go(func() {
			for block, more := make([]byte, 1<<20), true; more; more = clock.Sleep(ctx, time.Second) {
				for err := error(nil); err == nil; {
					_, err = file.Write(block)
				}
			}
			s.must(file.Close())
			s.must(os.Remove(file.Name()))
		})
	}
	return func() { stop(); fillers.Wait() }
}

func TestFullDisks(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	for _, n := range append(s.edges(), s.centers()...) {
		s.moveToSmallDisk(n)
	}
	record := s.audited(audit.Config{}, func(*audit.Audit) {
		s.fill(3*window, s.leader(), s.centers()[0])
		s.fill(3*window, s.edges()...)
	})
	if !slices.ContainsFunc(record.Attempts, func(try audit.Attempt) bool { return try.Outcome == audit.Refused }) {
		t.Error("no request was pushed back")
	}
}

// failSyncs makes every fsync of the nodes fail for d.
func (s *system) failSyncs(d time.Duration, nodes ...cluster.Process) {
	var args []string
	for _, n := range nodes {
		args = append(args, "-p", strconv.Itoa(n.PID))
	}
	s.failCalls(d, "fsync,fdatasync", args...)
}

// failCalls makes those system calls fail for d, where strace's args select them.
func (s *system) failCalls(d time.Duration, calls string, args ...string) {
	ctx, cancel := context.WithTimeout(s.t.Context(), d)
	defer cancel()
	s.tamper(ctx, calls, "error=EIO", args...)
}

// tamper has strace inject a fault into those system calls until ctx ends. That takes the right to use it.
func (s *system) tamper(ctx context.Context, calls, fault string, args ...string) {
	args = append(args, "-f", "-qq", "-o", os.DevNull, "-e", "trace="+calls, "-e", "inject="+calls+":"+fault)
	cmd := exec.CommandContext(ctx, testenv.Program(s.t, "strace"), args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	if out, err := cmd.CombinedOutput(); err != nil && ctx.Err() == nil {
		testenv.Lacks(s.t, "cannot tamper with %s: %v: %s", calls, err, out)
	}
}

// Nothing restarts the nodes here: they must come back by themselves, in the same processes.
func TestFailedSyncs(t *testing.T) {
	s := upOnDisk(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	awaitAll := func() {
		for _, n := range s.Nodes {
			s.must(s.AwaitReady(t.Context(), n))
		}
	}
	s.audited(audit.Config{}, func(*audit.Audit) {
		s.failSyncs(2*window, s.leader(), s.centers()[0])
		betweenFaults(2 * window)
		awaitAll()
		s.failSyncs(window, s.edges()...)
		trafficFlows(window)
		awaitAll()
	})
	for _, n := range append(s.edges(), s.centers()...) {
		if log, _ := os.ReadFile(n.Log); !bytes.Contains(log, []byte("etcd failed")) {
			t.Errorf("%s does not say that its etcd failed", n.Name)
		}
	}
}
