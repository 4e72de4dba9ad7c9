package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// OS returns the real file system under dir. MkdirAll(".") creates dir itself.
func OS(dir string) FS { return osFS(dir) }

type osFS string

func (o osFS) path(name string) string { return filepath.Join(string(o), name) }

func (o osFS) open(name string, flag int) (File, error) {
	f, err := os.OpenFile(o.path(name), flag, 0o600)
	if err != nil {
		return nil, err
	}
	if flag == os.O_RDWR {
		if _, err := f.Seek(0, io.SeekEnd); err != nil {
			return nil, errors.Join(err, f.Close())
		}
	}
	return osFile{f}, nil
}

func (o osFS) Create(name string) (File, error) {
	return o.open(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}
func (o osFS) Open(name string) (File, error)   { return o.open(name, os.O_RDONLY) }
func (o osFS) Append(name string) (File, error) { return o.open(name, os.O_RDWR) }
func (o osFS) Remove(name string) error         { return remove(o.path(name)) }
func (o osFS) Rename(from, to string) error     { return os.Rename(o.path(from), o.path(to)) }
func (o osFS) MkdirAll(dir string) error        { return makeDir(o.path(dir)) }
func (o osFS) SyncDir(dir string) error         { return syncDir(o.path(dir)) }

func (o osFS) List(dir string) ([]Info, error) {
	entries, err := os.ReadDir(o.path(dir))
	if err != nil {
		return nil, err
	}
	infos := make([]Info, 0, len(entries))
	for _, e := range entries {
		info, err := e.Info()
		if errors.Is(err, fs.ErrNotExist) {
			continue // removed meanwhile
		}
		if err != nil {
			return nil, err
		}
		infos = append(infos, Info{Name: e.Name(), Size: info.Size(), Dir: e.IsDir()})
	}
	return infos, nil
}

func (o osFS) Space() (free, total int64, err error) {
	var s syscall.Statfs_t
	if err := syscall.Statfs(string(o), &s); err != nil {
		return 0, 0, &fs.PathError{Op: "statfs", Path: string(o), Err: err}
	}
	block := blockSize(&s)
	return int64(s.Bavail*block) + beingFreed(&s), int64(s.Blocks * block), nil
}

func makeDir(dir string) error {
	if info, err := os.Stat(dir); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(dir)
	if parent != dir {
		if err := makeDir(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(parent)
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) Named() error {
	own, err := f.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(f.Name())
	if err == nil && !os.SameFile(own, named) {
		return &fs.PathError{Op: "stat", Path: f.Name(), Err: fs.ErrNotExist}
	}
	return err
}

func (f osFile) Truncate(size int64) error {
	if err := f.File.Truncate(size); err != nil {
		return err
	}
	_, err := f.Seek(size, io.SeekStart)
	return err
}
