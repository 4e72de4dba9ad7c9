package coord

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/vfs"
)

const stateFile = "state"

var stateFormat = codec.Format{Name: "node state", Magic: "TFNS", Version: 1}

// state is what a node knows about its own disk.
type state struct {
	Name   string
	ID     string // Member.ID
	Joined bool   // the group has registered ID
	// Beat rises every two seconds, on disk first and then at the voters. So a disk
	// that is behind what a voter has seen is an old copy.
	Beat int64

	// The rest is for voters.
	Seen  map[string]int64 // the highest Beat of each node
	Epoch int64            // which founding of the group the etcd data belongs to
	Trust trust
	Seat  string // its raft address and the voters' names, when it joined
	Birth string // of the lock file, when it joined. It differs in a copy of the directory
}

// trust says what a voter's etcd data is good for.
type trust int

const (
	useless trust = iota // absent, damaged, or that of a learner or a removed member
	salvage              // it may have forgotten votes and entries, so it can only seed a new epoch
	sound                // it may vote
)

func (s *state) renew() { s.ID, s.Joined = newID(s.Name), false }

// encode writes the state twice, since one flipped bit should not cost a node its identity.
func (s state) encode() []byte {
	b := stateFormat.Wrap(nil, encode(s))
	return append(b, b...)
}

func decodeState(b []byte) (s state, err error) {
	body, err := stateFormat.Unwrap(b[:len(b)/2])
	if errors.Is(err, codec.ErrCorrupt) {
		body, err = stateFormat.Unwrap(b[len(b)/2:])
	}
	if err != nil {
		return s, err
	}
	return s, json.Unmarshal(body, &s)
}

// disk is the locked directory of this package.
type disk struct {
	dir   string
	lock  *fileutil.LockedFile
	birth string

	writing sync.Mutex
	saved   atomic.Pointer[state] // readers never wait for a slow disk
}

func openDisk(dir, name string) (*disk, error) {
	if err := vfs.OS(dir).MkdirAll("."); err != nil {
		return nil, err
	}
	lock, err := fileutil.TryLockFile(filepath.Join(dir, "lock"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("%s may be in use by another process: %w", dir, err)
	}
	d := &disk{dir: dir, lock: lock}
	if d.birth, err = birth(lock.Fd()); err == nil {
		err = d.load(name)
	}
	if err != nil {
		d.close()
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, stateFile), err)
	}
	return d, nil
}

func (d *disk) load(name string) error {
	var s state
	b, err := vfs.ReadFile(vfs.OS(d.dir), stateFile)
	if err == nil {
		s, err = decodeState(b)
	}
	d.saved.Store(&s)
	switch {
	case errors.Is(err, codec.ErrCorrupt):
		slog.Warn("the node's state is damaged, so it takes a new identity", "err", err)
		fallthrough
	case errors.Is(err, fs.ErrNotExist):
		return d.update(func(s *state) { *s = state{Name: name, ID: newID(name), Trust: salvage} })
	case err != nil:
		return err
	case s.Name != name:
		return fmt.Errorf("this is the disk of node %q, not of %q", s.Name, name)
	}
	return vfs.OS(d.dir).SyncDir(".") // a killed process may have left the rename unsynced
}

// get returns the durable state. Its map must not be changed.
func (d *disk) get() state { return *d.saved.Load() }

// update changes the state durably, or not at all.
func (d *disk) update(change func(*state)) error {
	d.writing.Lock()
	defer d.writing.Unlock()
	s := d.get()
	s.Seen = maps.Clone(s.Seen)
	change(&s)
	if err := vfs.WriteAtomic(vfs.OS(d.dir), stateFile, s.encode()); err != nil {
		return fmt.Errorf("saving the node's state: %w", err)
	}
	d.saved.Store(&s)
	return nil
}

// copied reports whether the etcd data was written in another directory.
func (d *disk) copied() bool { return cmp.Or(d.get().Birth, d.birth) != d.birth }

func (d *disk) etcdDir() string { return filepath.Join(d.dir, "etcd") }

func (d *disk) close() { _ = d.lock.Close() }
