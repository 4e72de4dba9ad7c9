package vfs

import (
	"cmp"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// Op names a call, for SetFault.
type Op string

// The calls that a fault can hit.
const (
	OpCreate  Op = "create"
	OpOpen    Op = "open"
	OpRead    Op = "read"
	OpWrite   Op = "write"
	OpSync    Op = "sync"
	OpSyncDir Op = "syncdir"
	OpRename  Op = "rename"
	OpRemove  Op = "remove"
	OpList    Op = "list"
	OpMkdir   Op = "mkdir"
)

// Mem is a disk in memory, for tests. It knows which writes are synced.
type Mem struct {
	mu       sync.Mutex
	files    map[string]*inode
	durable  map[string]*inode // the names that survive a crash
	unsynced []rename          // changes of names since their directory's last sync
	dirs     map[string]bool
	used     int64
	capacity int64
	boot     int // handles of an earlier boot are dead
	fault    func(Op, string) error
	removed  func(string, []byte)
}

// rename is one change of names. A creation has no from, and a removal no to.
type rename struct {
	from, to string
	file     *inode
}

func (r rename) apply(files map[string]*inode) {
	delete(files, r.from)
	if r.to != "" {
		files[r.to] = r.file
	}
}

// NewMem returns an empty disk of 8 GiB.
func NewMem() *Mem {
	return &Mem{files: map[string]*inode{}, durable: map[string]*inode{}, dirs: map[string]bool{".": true}, capacity: 8 << 30}
}

// SetCapacity sets the size of the disk. Writes past it fail with syscall.ENOSPC.
func (m *Mem) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// SetFault makes every call run fault first, and fail with its error. It may sleep,
// as a slow disk does. A failed Sync leaves its bytes readable until the next crash,
// but never durable, as on Linux. Nil removes the fault.
func (m *Mem) SetFault(fault func(op Op, name string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = fault
}

// OnRemoval makes Remove and Rename call fn, once they are done, with the name that a file has lost and a copy of its data.
func (m *Mem) OnRemoval(fn func(name string, data []byte)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.removed = fn
}

// Peek returns a copy of a file's data, or nil. No fault hits it.
func (m *Mem) Peek(name string) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(cmp.Or(m.files[path.Clean(name)], new(inode)).data)
}

// Crash loses power. Of what was not synced, a part chosen by seed survives; seed 0
// keeps none of it. Open handles fail from now on.
func (m *Mem) Crash(seed uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	rng := rand.New(rand.NewPCG(seed, 0))
	keep := rng.IntN
	if seed == 0 {
		keep = func(int) int { return 0 }
	}
	for _, r := range m.unsynced[:keep(len(m.unsynced)+1)] {
		r.apply(m.durable)
	}
	m.files, m.unsynced, m.used = maps.Clone(m.durable), nil, 0
	for _, name := range slices.Sorted(maps.Keys(m.files)) {
		m.files[name].crash(keep)
		m.used += int64(len(m.files[name].data))
	}
	m.boot++
}

// Clone returns a backup: a new disk that holds, synced, what can be read now.
func (m *Mem) Clone() *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := NewMem()
	c.dirs, c.used, c.capacity = maps.Clone(m.dirs), m.used, m.capacity
	for name, f := range m.files {
		c.files[name] = &inode{data: slices.Clone(f.data), durable: slices.Clone(f.data)}
	}
	c.durable = maps.Clone(c.files)
	return c
}

// Flip inverts one bit of the byte at offset, and reports whether that byte exists.
func (m *Mem) Flip(name string, offset int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	f := m.files[path.Clean(name)]
	if f == nil || offset >= int64(len(f.data)) {
		return false
	}
	f.flip(offset)
	return true
}

// Rot is Flip beneath the page cache: reads show it only after Evict. The file must exist.
func (m *Mem) Rot(name string, offset int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f := m.files[path.Clean(name)]
	f.rotten = append(f.rotten, offset)
}

// RemoveAll deletes a directory that has only files, with those files, for good.
func (m *Mem) RemoveAll(dir string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	within := func(name string, _ *inode) bool { return path.Dir(name) == dir }
	for name, f := range m.files {
		if within(name, f) {
			m.rename(rename{from: name, file: f})
		}
	}
	m.unsynced = slices.DeleteFunc(m.unsynced, func(r rename) bool { return within(r.from, nil) || within(r.to, nil) })
	maps.DeleteFunc(m.durable, within)
	delete(m.dirs, dir)
}

// Files returns the sorted names of all files.
func (m *Mem) Files() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.files))
}

// do runs the fault and then, under the lock, the call.
func (m *Mem) do(op Op, name string, call func(name string) error) error {
	name = path.Clean(name)
	m.mu.Lock()
	fault := m.fault
	m.mu.Unlock()
	var err error
	if fault != nil {
		err = fault(op, name)
	}
	if err == nil {
		m.mu.Lock()
		err = call(name)
		m.mu.Unlock()
	}
	if err != nil {
		return &fs.PathError{Op: string(op), Path: name, Err: err}
	}
	return nil
}

func (m *Mem) rename(r rename) {
	gone := m.files[r.to]
	if r.to == "" {
		gone = r.file
	}
	if gone != nil {
		m.used -= int64(len(gone.data))
	}
	r.apply(m.files)
	m.unsynced = append(m.unsynced, r)
}

// Create implements FS.
func (m *Mem) Create(name string) (f File, err error) {
	err = m.do(OpCreate, name, func(name string) error {
		if !m.dirs[path.Dir(name)] {
			return syscall.ENOENT
		}
		if m.files[name] == nil {
			m.rename(rename{to: name, file: &inode{}})
		}
		h := &memFile{fs: m, name: name, inode: m.files[name], boot: m.boot, writable: true}
		f = h
		return h.change(change{truncate: true})
	})
	return f, err
}

// Open implements FS.
func (m *Mem) Open(name string) (File, error) { return m.open(name, false) }

// Append implements FS.
func (m *Mem) Append(name string) (File, error) { return m.open(name, true) }

func (m *Mem) open(name string, writable bool) (f File, err error) {
	err = m.do(OpOpen, name, func(name string) error {
		n := m.files[name]
		if n == nil {
			return syscall.ENOENT
		}
		f = &memFile{fs: m, name: name, inode: n, boot: m.boot, writable: writable, pos: int64(len(n.data))}
		return nil
	})
	return f, err
}

// Remove implements FS.
func (m *Mem) Remove(name string) error { return m.move(OpRemove, name, "") }

// Rename implements FS.
func (m *Mem) Rename(from, to string) error { return m.move(OpRename, from, path.Clean(to)) }

func (m *Mem) move(op Op, from, to string) error {
	report := func() {}
	defer func() { report() }()
	return m.do(op, from, func(from string) error {
		if m.files[from] == nil || !m.dirs[path.Dir(to)] {
			return syscall.ENOENT
		}
		if from != to {
			if fn := m.removed; fn != nil {
				data := slices.Clone(m.files[from].data)
				report = func() { fn(from, data) }
			}
			m.rename(rename{from, to, m.files[from]})
		}
		return nil
	})
}

// List implements FS.
func (m *Mem) List(dir string) (infos []Info, err error) {
	err = m.do(OpList, dir, func(dir string) error {
		if !m.dirs[dir] {
			return syscall.ENOENT
		}
		for name, f := range m.files {
			if path.Dir(name) == dir {
				infos = append(infos, Info{Name: path.Base(name), Size: int64(len(f.data))})
			}
		}
		for name := range m.dirs {
			if name != "." && path.Dir(name) == dir {
				infos = append(infos, Info{Name: path.Base(name), Dir: true})
			}
		}
		return nil
	})
	slices.SortFunc(infos, func(a, b Info) int { return strings.Compare(a.Name, b.Name) })
	return infos, err
}

// MkdirAll implements FS.
func (m *Mem) MkdirAll(dir string) error {
	return m.do(OpMkdir, dir, func(dir string) error {
		for ; !m.dirs[dir]; dir = path.Dir(dir) {
			m.dirs[dir] = true
		}
		return nil
	})
}

// SyncDir implements FS.
func (m *Mem) SyncDir(dir string) error {
	return m.do(OpSyncDir, dir, func(dir string) error {
		if !m.dirs[dir] {
			return syscall.ENOENT
		}
		m.unsynced = slices.DeleteFunc(m.unsynced, func(r rename) bool {
			here := r.from != "" && path.Dir(r.from) == dir || r.to != "" && path.Dir(r.to) == dir
			if here {
				r.apply(m.durable)
			}
			return here
		})
		return nil
	})
}

// Space implements FS.
func (m *Mem) Space() (free, total int64, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(m.capacity-m.used, 0), m.capacity, nil
}
