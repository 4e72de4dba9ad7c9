package test

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tracefold/internal/node/pki"
	"tracefold/internal/tools/cluster"
)

// kindsOfFile returns what a node stores, as paths in its data directory. The last two are mixtures, and hold any kind that is not named.
func kindsOfFile(n cluster.Process) []string {
	kinds := []string{"coord/state", "coord/lock", "coord/etcd/member/wal", "coord/etcd/member/snap", "store"}
	if n.Role == pki.Edge {
		kinds = append(kinds, "segments", "ring")
	}
	return append(kinds, "coord", ".")
}

// The ways in which files are damaged.
const (
	flipped    = "a flipped bit"
	short      = "cut short"
	missing    = "missing"
	forbidden  = "no permission"
	readErrors = "read errors"
	oldCopy    = "an old copy"
	foreign    = "another installation's copy"
)

var harms = []string{flipped, short, missing, forbidden, readErrors, oldCopy, foreign}

// filesAt lists the files at or below path. A running node deletes some meanwhile.
func filesAt(path string) (files []string) {
	_ = filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files = append(files, path)
		}
		return nil
	})
	return files
}

// unlessGone is must for files that a running node may have deleted.
func (s *system) unlessGone(err error) {
	if s.t.Helper(); !errors.Is(err, fs.ErrNotExist) {
		s.must(err)
	}
}

// drawByte returns the offset of a byte of a file that is not zero, as most of etcd's files is space set aside.
func drawByte(draw *rand.Rand, path string) (at int64, was byte, ok bool) {
	content, _ := os.ReadFile(path) // one that is gone has none
	used := len(content) - strings.Count(string(content), "\x00")
	skip := int(draw.Float64() * float64(used))
	for i, b := range content {
		if b == 0 {
			continue
		}
		if skip--; skip < 0 {
			return int64(i), b, true
		}
	}
	return 0, 0, false
}

func flipBit(draw *rand.Rand, path string) error {
	at, was, ok := drawByte(draw, path)
	if !ok {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{was ^ 1<<draw.IntN(8)}, at)
	return errors.Join(err, file.Close())
}

func cutShort(draw *rand.Rand, path string) error {
	at, _, _ := drawByte(draw, path)
	return os.Truncate(path, []int64{0, at, at &^ 4095}[draw.IntN(3)])
}

// copyOver copies files as cp -r does: over those that exist, and beside the rest.
func (s *system) copyOver(to, from string) {
	for _, path := range filesAt(from) {
		target := to + strings.TrimPrefix(path, from)
		content, err := os.ReadFile(path)
		if err == nil {
			err = errors.Join(os.MkdirAll(filepath.Dir(target), 0o700), os.WriteFile(target, content, 0o600))
		}
		s.unlessGone(err)
	}
}

// failReads makes a process's reads of files fail for a while.
func (s *system) failReads(pid string, files []string) {
	args := []string{"-p", pid}
	for _, path := range files {
		args = append(args, "-P", path)
	}
	s.failCalls(10*time.Second, "read,pread64", args...)
}
