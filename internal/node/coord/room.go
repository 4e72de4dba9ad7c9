package coord

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"tracefold/internal/base/vfs"
)

// etcd ends the process when a write fails. So a voter keeps space in hand, against
// another program filling the disk.
const (
	ballastBytes  = 32 << 20 // given up once the disk is full
	headroomBytes = 8 << 20  // allocated past the end of the database, for the moments until then
	startBytes    = 24 << 20 // what etcd needs free to start
	leastBytes    = 1 << 20  // what it needs free for its next snapshot
	slackBytes    = 64 << 20 // how much of its database may be unused
)

const ballastFile = "ballast"

// keepRoom holds the ballast while there is space and frees it when there is none.
// It fails if too little is free even so.
func (d *disk) keepRoom() error {
	ballast := filepath.Join(d.dir, ballastFile)
	free, _, err := vfs.OS(d.dir).Space()
	switch {
	case err != nil:
		return err
	case free > 4*ballastBytes:
		return allocate(ballast, os.O_CREATE, ballastBytes)
	case free > startBytes:
		return nil
	case os.Remove(ballast) == nil:
		slog.Warn("the disk is full, so etcd now lives on its reserve", "dir", d.dir)
		return nil
	}
	return fmt.Errorf("the disk is full: etcd needs %d MiB free in %s", startBytes>>20, d.dir)
}

// exhausted reports whether the disk is full, although the ballast has been given up.
func (d *disk) exhausted() bool {
	free := func() bool {
		free, _, err := vfs.OS(d.dir).Space()
		return err != nil || free > leastBytes
	}
	return !free() && (d.keepRoom() != nil || !free())
}

// reserve is keepRoom for a running etcd. It does what it can.
func (d *disk) reserve(s *server) {
	_ = d.keepRoom()
	_ = allocate(datadir.ToBackendFileName(d.etcdDir()), 0, s.etcd.Server.Backend().Size()+headroomBytes)
}

// shrink rewrites a database that is largely unused, if the disk has room for the copy.
func (d *disk) shrink(s *server) {
	db := s.etcd.Server.Backend()
	free, _, err := vfs.OS(d.dir).Space()
	if err == nil && db.Size()-db.SizeInUse() > slackBytes && free > 2*db.SizeInUse()+startBytes {
		err = s.etcd.Server.Defragment()
	}
	if err != nil {
		slog.Warn("cannot shrink etcd's database", "err", err)
	}
}

// allocate gives a file blocks for size bytes, without changing its length.
func allocate(path string, flag int, size int64) error {
	var stat syscall.Stat_t
	if syscall.Stat(path, &stat) == nil && stat.Blocks*512 >= size {
		return nil // macOS would add size to what is there
	}
	f, err := os.OpenFile(path, os.O_WRONLY|flag, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(fileutil.Preallocate(f, size, false), f.Close())
}
