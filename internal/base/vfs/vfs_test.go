package vfs

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestMemBehavesLikeOS(t *testing.T) {
	for name, disk := range map[string]FS{"os": OS(t.TempDir() + "/new"), "mem": NewMem()} {
		t.Run(name, func(t *testing.T) {
			check(t, disk.MkdirAll("a/b"), WriteAtomic(disk, "a/f", []byte("hello"), []byte(" you")))
			f := must(disk.Append("a/f"))
			check(t, f.Truncate(6))
			must(f.Write([]byte("all")))
			must(f.WriteAt([]byte("H"), 0))
			must(f.WriteAt([]byte("!"), 10))
			check(t, f.Sync(), f.Close(), disk.Rename("a/f", "a/g"))
			if got := string(must(ReadFile(disk, "a/g"))); got != "Hello all\x00!" {
				t.Errorf("read %q", got)
			}
			list := must(disk.List("a"))
			if len(list) != 2 || !list[0].Dir || list[1] != (Info{Name: "g", Size: 11}) {
				t.Errorf("listed %v", list)
			}
			open := must(disk.Open("a/g"))
			defer open.Close()
			check(t, disk.Remove("a/g"))
			must(open.ReadAt(make([]byte, 11), 0))
			_, openErr := disk.Open("a/g")
			_, createErr := disk.Create("x/y")
			_, listErr := disk.List("x")
			for _, err := range []error{openErr, createErr, listErr, disk.Remove("a/g")} {
				if !errors.Is(err, fs.ErrNotExist) {
					t.Errorf("a missing file gave %v", err)
				}
			}
			if free, total, err := disk.Space(); err != nil || free <= 0 || free > total {
				t.Errorf("%d of %d bytes free: %v", free, total, err)
			}
		})
	}
}

func TestCrashKeepsOnlyWhatIsSynced(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		disk := NewMem()
		f := must(disk.Create("f"))
		must(f.Write([]byte("safe")))
		check(t, f.Sync(), disk.SyncDir("."), must(disk.Create("unnamed")).Sync())
		must(f.Write([]byte("xy")))
		disk.Crash(seed)
		outcomes[string(must(ReadFile(disk, "f")))] = true
		if f.Sync() == nil || seed == 0 && !slices.Equal(disk.Files(), []string{"f"}) {
			t.Fatalf("a handle or an unsynced name survived: %v", disk.Files())
		}
	}
	if len(outcomes) != 3 || !outcomes["safe"] || !outcomes["safex"] || !outcomes["safexy"] {
		t.Fatalf("outcomes: %v", outcomes)
	}
}

func TestWriteAtomicSurvivesACrashAtEveryStep(t *testing.T) {
	for seed := range uint64(200) {
		disk, steps := NewMem(), seed%8
		check(t, WriteAtomic(disk, "f", []byte("old")))
		disk.SetFault(func(Op, string) error {
			if steps == 0 {
				return syscall.EIO
			}
			steps--
			return nil
		})
		err := WriteAtomic(disk, "f", []byte("newer"))
		disk.SetFault(nil)
		disk.Crash(seed)
		if got := string(must(ReadFile(disk, "f"))); got != "newer" && (got != "old" || err == nil) {
			t.Fatalf("seed %d: %q after %v", seed, got, err)
		}
	}
}

func TestFailedSyncLosesTheBytes(t *testing.T) {
	disk := NewMem()
	f := must(disk.Create("f"))
	must(f.Write([]byte("ab")))
	disk.SetFault(func(Op, string) error { return syscall.EIO })
	_ = f.Sync()
	disk.SetFault(nil)
	must(f.Write([]byte("c")))
	check(t, f.Sync(), disk.SyncDir("."))
	disk.Crash(0)
	if got := string(must(ReadFile(disk, "f"))); got != "\x00\x00c" {
		t.Fatalf("read %q", got)
	}
}

func TestFullDisk(t *testing.T) {
	disk := NewMem()
	disk.SetCapacity(10)
	check(t, WriteAtomic(disk, "f", make([]byte, 6)))
	if err := WriteAtomic(disk, "g", make([]byte, 6)); !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	check(t, disk.Remove("f"), WriteAtomic(disk, "g", make([]byte, 10)))
}
