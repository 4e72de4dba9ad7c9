package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/vfs"
)

// copies is the inventory of this node's disk. A copy is listed once it is durable.
type copies struct {
	disk vfs.FS
	// What load found: no copy, and fillingFile.
	startedEmpty, filling bool
	damaged               atomic.Bool // damage was met since the last hasty scrub began

	mu    sync.Mutex
	held  map[uint64]held
	busy  map[uint64]chan struct{} // being written or removed; closed when done
	bytes int64
}

type held struct {
	size    int64
	ticket  Ticket
	failure error // of a read, if the copy is suspect
	denied  bool  // a reader was once told that this node has no copy
}

func newCopies(disk vfs.FS) *copies {
	return &copies{disk: disk, held: map[uint64]held{}, busy: map[uint64]chan struct{}{}}
}

func (c *copies) load() error {
	if err := c.disk.MkdirAll(dir); err != nil {
		return err
	}
	files, err := c.disk.List(dir)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range files {
		if id, err := strconv.ParseUint(f.Name, 16, 64); err == nil {
			c.held[id] = held{size: f.Size}
			c.bytes += f.Size
		} else if dir+"/"+f.Name == fillingFile {
			c.filling = true
		} else if strings.HasSuffix(f.Name, vfs.TempSuffix) {
			_ = c.disk.Remove(dir + "/" + f.Name) // the next start tries again
		}
	}
	c.startedEmpty = len(c.held) == 0
	// A process that was killed may have left names that are not durable yet.
	return errors.Join(err, c.disk.SyncDir(dir))
}

// setTickets gives the copies of earlier runs a ticket that outlasts their own.
func (c *copies) setTickets(t Ticket) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, h := range c.held {
		c.held[id] = held{size: h.size, ticket: t}
	}
}

func (c *copies) ids() []uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.held))
}

func (c *copies) has(id uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, ok := c.held[id]
	return ok
}

// failure returns why a copy is suspect, or nil.
func (c *copies) failure(id uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.held[id].failure
}

// setFailure reports whether it has made a copy suspect, or ended that.
func (c *copies) setFailure(id uint64, err error) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	h, ok := c.held[id]
	if ok {
		c.held[id] = held{h.size, h.ticket, err, h.denied || errors.Is(err, errNoCopy)}
	}
	return ok && (h.failure == nil) != (err == nil)
}

// denied reports whether a copy that is on the disk may have passed for lost.
func (c *copies) denied(id uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.held[id].denied && !errors.Is(c.held[id].failure, fs.ErrNotExist)
}

// stays reports whether there is a copy that is not suspect, and that nobody is changing.
func (c *copies) stays(id uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	h, ok := c.held[id]
	return ok && h.failure == nil && c.busy[id] == nil
}

func (c *copies) usage() (bytes int64, files int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes, len(c.held)
}

func (c *copies) expired(ts tickets) (ids []uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, h := range c.held {
		if ts.expired(h.ticket) {
			ids = append(ids, id)
		}
	}
	return ids
}

// claim waits until nobody else changes the copy of id.
func (c *copies) claim(id uint64) (release func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.busy[id] != nil {
		done := c.busy[id]
		c.mu.Unlock()
		<-done
		c.mu.Lock()
	}
	done := make(chan struct{})
	c.busy[id] = done
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.busy, id)
		close(done)
	}
}

// write makes a durable copy, unless there is one that is not suspect.
func (c *copies) write(o Object, t Ticket, content io.Reader) error {
	if !o.valid() {
		return fmt.Errorf("%w: no file has that size", codec.ErrCorrupt)
	}
	defer c.claim(o.ID)()
	had := c.has(o.ID)
	if had && c.failure(o.ID) == nil {
		return nil
	}
	if err := checkRoom(c.disk, o.diskSize()); err != nil {
		return err
	}
	if err := writeCopy(c.disk, o, content); err != nil {
		if !had {
			_ = c.disk.Remove(path(o.ID)) // it exists if only the directory's sync failed
		}
		if errors.Is(err, fs.ErrNotExist) { // the directory was deleted, with every copy; the next write works
			c.damaged.Store(true)
			err = errors.Join(err, c.disk.MkdirAll(dir))
		}
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes += o.diskSize() - c.held[o.ID].size
	c.held[o.ID] = held{size: o.diskSize(), ticket: t}
	return nil
}

// remove deletes the copy of a file that has no name and can get none, and reports whether there was one.
func (c *copies) remove(id uint64) bool {
	defer c.claim(id)()
	return c.removeClaimed(id)
}

func (c *copies) removeClaimed(id uint64) bool {
	c.mu.Lock()
	h, ok := c.held[id]
	delete(c.held, id)
	c.bytes -= h.size
	c.mu.Unlock()
	if ok {
		if err := c.disk.Remove(path(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("cannot delete a stored copy", "err", err)
		}
	}
	return ok
}
