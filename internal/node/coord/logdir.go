package coord

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"tracefold/internal/base/vfs"
)

// The moves of a voter's etcd directory. A crash may come between any two calls.

func (d *disk) etcdDir() string  { return filepath.Join(d.dir, "etcd") }
func (d *disk) asideDir() string { return filepath.Join(d.dir, "etcd.old") }

func (d *disk) move(from, to string) error {
	if err := errors.Join(os.RemoveAll(to), os.Rename(from, to)); err != nil {
		return err
	}
	return vfs.OS(d.dir).SyncDir(".")
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// setLogAside makes way for a leader's database of the given size. If the disk has no
// room for both, the old log goes now: the leader has all of it that was committed.
func (d *disk) setLogAside(size int64) error {
	free, _, err := vfs.OS(d.dir).Space()
	if err != nil {
		return err
	}
	if free < size+startBytes {
		slog.Warn("the disk has no room to keep the old etcd data while the new arrives", "free", free)
		if err := d.update(func(s *state) { s.Trust = useless }); err != nil {
			return err
		}
		if err := os.RemoveAll(d.etcdDir()); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(d.etcdDir(), 0o700); err != nil {
		return err
	}
	return d.holdAside()
}

// holdAside moves the log to where tidy takes it back from, until Joining is cleared.
func (d *disk) holdAside() error {
	if err := d.update(func(s *state) { s.Joining = true }); err != nil {
		return err
	}
	return d.move(d.etcdDir(), d.asideDir())
}

// tidy undoes a join that did not catch up, and removes what an interrupted one left.
func (d *disk) tidy() error {
	if d.get().Joining && exists(d.asideDir()) {
		if err := d.move(d.asideDir(), d.etcdDir()); err != nil {
			return err
		}
	}
	left, _ := filepath.Glob(filepath.Join(datadir.ToSnapDir(d.etcdDir()), "db.tmp.*")) // of defragmenting
	var err error
	for _, path := range append(left, d.asideDir()) {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// setDamagedAside keeps data that cannot be used, as it may be the group's last copy.
func (d *disk) setDamagedAside() error {
	if !exists(datadir.ToMemberDir(d.etcdDir())) {
		return nil
	}
	aside := d.etcdDir() + ".damaged"
	slog.Error("no voter has usable etcd data, so the group starts empty", "damaged_data", aside)
	return d.move(d.etcdDir(), aside)
}

// linkAll makes the directory to, with a hard link to each file under the given directories of root.
func linkAll(root string, dirs []string, to string) error {
	temp := to + vfs.TempSuffix
	if err := errors.Join(os.RemoveAll(temp), vfs.OS(temp).MkdirAll(".")); err != nil {
		return err
	}
	disk := vfs.OS(temp)
	for _, dir := range dirs {
		var made []string
		err := fs.WalkDir(os.DirFS(root), dir, func(name string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case entry.IsDir():
				made = append(made, name)
				return disk.MkdirAll(name)
			}
			return os.Link(filepath.Join(root, name), filepath.Join(temp, name))
		})
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		for _, name := range made {
			err = errors.Join(err, disk.SyncDir(name))
		}
		if err != nil {
			return err
		}
	}
	if err := os.Rename(temp, to); err != nil {
		return err
	}
	return vfs.OS(filepath.Dir(to)).SyncDir(".")
}
