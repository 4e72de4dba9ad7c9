package vfs

import (
	"os"
	"syscall"
)

func blockSize(s *syscall.Statfs_t) uint64 { return uint64(s.Bsize) }

// Evict does nothing, as macOS has no such call.
func (osFile) Evict() error { return nil }

// Direct does nothing either.
func (osFile) Direct() {}

func (osFile) WriteBack() {}

func remove(path string) error { return os.Remove(path) }

func beingFreed(*syscall.Statfs_t) int64 { return 0 }
