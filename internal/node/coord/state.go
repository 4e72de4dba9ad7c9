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
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/vfs"
)

const (
	stateFile = "state"
	lockFile  = "lock"
)

var stateFormat = codec.Format{Name: "node state", Magic: "TFNS", Version: 3, Oldest: 1}

// state is what a node knows about its own disk.
type state struct {
	Name   string
	ID     string // Member.ID
	Joined bool   // the group has registered ID
	// Beat rises every two seconds, on disk first and then at the voters. So a disk
	// that is behind what a voter has seen is an old copy.
	Beat   int64
	Saw    position // the furthest that it has seen committed
	Former string   // the ID that it last joined with, if that was replaced
	Birth  string   // of the state file itself, and so wrong in a copy

	Group     int64     // the number of the bootstrap that began its group, or that first ran this format
	Authority string    // which signed its certificate when it last was a member
	List      voterList // the latest that it knows of; without Voters until it has met its group
	Abandoned int64     `json:",omitempty"` // the bootstrap of a second history that it took part in, until the group knows
	earlierVoters

	// The rest is for voters.
	Seen      map[string]int64 // the highest Beat of each node
	Epoch     int64            // see Cluster.Epoch
	Bootstrap int64            `json:"Opening"`   // which the etcd data belongs to
	Promised  int64            `json:"Pledged"`   // it joins no bootstrap before this one
	Current   time.Time        `json:",omitzero"` // when its etcd last had a leader
	Trust     trust
	Old       bool              // the directory is copied or provably old, and has not caught up
	Copied    bool              // it is the former
	Joining   bool              // its log is the one set aside, if there is one
	Starting  bool              // it has begun a bootstrap, and its etcd has not run since
	Unwritten map[string][]byte `json:",omitempty"` // see account
}

// trust says what a voter's etcd data is good for.
type trust int

const (
	useless trust = iota // absent or damaged
	suspect              // it may have forgotten entries, so it says nothing of what was committed
	trusted
)

func (s *state) renew() {
	if s.Joined {
		s.Former = s.ID
	}
	s.ID, s.Joined = newID(s.Name), false
}

func (s *state) distrust() { s.Trust, s.Old = min(s.Trust, suspect), true }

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
	locks []*fileutil.LockedFile

	writing sync.Mutex
	saved   atomic.Pointer[state] // readers never wait for a slow disk
	took    atomic.Int64          // how long the last update did
}

// slow reports whether the disk would fail a trial.
func (d *disk) slow() bool { return time.Duration(d.took.Load()) > quickTrial }

func openDisk(dir, name string) (*disk, error) {
	if err := vfs.OS(dir).MkdirAll("."); err != nil {
		return nil, err
	}
	d := &disk{dir: dir}
	if err := d.lock(lockFile); err != nil {
		return nil, err
	}
	if err := d.load(name); err != nil {
		d.close()
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, stateFile), err)
	}
	return d, nil
}

func (d *disk) lock(name string) error {
	lock, err := fileutil.TryLockFile(filepath.Join(d.dir, name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("%s may be in use by another process: %w", d.dir, err)
	}
	d.locks = append(d.locks, lock)
	return nil
}

// upgrade rewrites the state of an earlier release, which then refuses the directory. The first
// recorded the lock file's birth, so that file is replaced: its state, put back, must show as a copy.
func (d *disk) upgrade() error {
	temp := lockFile + vfs.TempSuffix
	if err := cmp.Or(d.update(func(*state) {}), d.lock(temp)); err != nil {
		return err
	}
	return os.Rename(filepath.Join(d.dir, temp), filepath.Join(d.dir, lockFile))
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
		return d.update(func(s *state) { *s = state{Name: name, ID: newID(name), Trust: suspect} })
	case err != nil:
		return err
	case s.Name != name:
		return fmt.Errorf("this is the disk of node %q, not of %q", s.Name, name)
	}
	own, ownErr := birth(filepath.Join(d.dir, stateFile))
	lock, lockErr := birth(filepath.Join(d.dir, lockFile)) // which the first release recorded
	if err := errors.Join(ownErr, lockErr); err != nil {
		return err
	}
	if s.Birth != "" && s.Birth != own && s.Birth != lock {
		s.Copied = true
		s.distrust()
	}
	s.Bootstrap = max(s.Bootstrap, s.Epoch) // the first release has only epochs
	s.Promised = max(s.Promised, s.Bootstrap)
	if s.Group == 0 {
		if err := d.upgrade(); err != nil {
			return err
		}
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
	defer func(began time.Time) { d.took.Store(int64(time.Since(began))) }(time.Now())
	if err := d.save(&s); err != nil {
		return fmt.Errorf("saving the node's state: %w", err)
	}
	d.saved.Store(&s)
	return nil
}

func (d *disk) save(s *state) (err error) {
	// WriteAtomic reuses this file, so its birth is that of the state.
	temp := filepath.Join(d.dir, stateFile+vfs.TempSuffix)
	if err := os.WriteFile(temp, nil, 0o600); err != nil {
		return err
	}
	if s.Birth, err = birth(temp); err != nil {
		return err
	}
	return vfs.WriteAtomic(vfs.OS(d.dir), stateFile, s.encode())
}

func (d *disk) close() {
	for _, lock := range d.locks {
		_ = lock.Close()
	}
}
