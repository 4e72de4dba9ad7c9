package segment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"maps"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/vfs"
)

const (
	directory = "segments"
	suffix    = ".seg"
	// keptDirectory has the copies whose records may have been lost, and that cannot be read again. Only an operator deletes them.
	keptDirectory = "segments.kept"

	// No disk takes ample bytes in ampleFor, so one with that much to spare is not asked again sooner.
	ample, ampleFor = 4 << 30, 250 * time.Millisecond
)

var (
	errShort = errors.New("this node does not have that much of the segment")
	errFull  = errors.New("no room for segments on this node's disk")
)

// holder is the set of copies on this node.
type holder struct {
	fs      vfs.FS
	opts    Options
	loaded  chan struct{} // closed once copies has every file
	bytes   atomic.Int64
	recent  atomic.Int64 // bytes that the copies remember
	filling atomic.Int64 // bytes that the fills under way may add; many begin at once

	started time.Time
	roomy   atomic.Int64 // for how long after started the disk is known to have room

	mu     sync.Mutex
	copies map[ID]*localCopy
}

func newHolder(fs vfs.FS, opts Options) *holder {
	return &holder{fs: fs, opts: opts, started: time.Now(), loaded: make(chan struct{}), copies: map[ID]*localCopy{}}
}

// load takes over the files of earlier runs. They are all final.
func (h *holder) load() error {
	if err := h.fs.MkdirAll(directory); err != nil {
		return err
	}
	files, err := h.fs.List(directory)
	if err != nil {
		return err
	}
	for _, file := range files {
		id, ok := strings.CutSuffix(file.Name, suffix)
		if !ok {
			continue
		}
		c, _ := h.add(ID(id))
		c.inherited = true
		if err := c.exclusive(context.Background(), func() error { return c.takeOver(file.Size) }); err != nil {
			return fmt.Errorf("load segment %s: %w", id, err)
		}
	}
	return nil
}

// ready waits for load: until then the node would deny copies that it has.
func (h *holder) ready(ctx context.Context) error {
	select {
	case <-h.loaded:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (h *holder) get(id ID) *localCopy {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.copies[id]
}

// add returns id's copy, and whether it is new. A new one has no file yet.
func (h *holder) add(id ID) (*localCopy, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if c := h.copies[id]; c != nil {
		return c, false
	}
	c := &localCopy{id: id, h: h, turn: make(chan struct{}, 1), verified: time.Now()}
	h.copies[id] = c
	return c, true
}

func (h *holder) all() map[ID]*localCopy {
	h.mu.Lock()
	defer h.mu.Unlock()
	return maps.Clone(h.copies)
}

// room fails if more bytes would take the copies over their budget, or the disk
// into its reserve.
func (h *holder) room(more int64) error {
	if h.bytes.Load()+more > h.opts.MaxBytes {
		return errFull
	}
	if h.opts.Reserve == 0 || time.Since(h.started) < time.Duration(h.roomy.Load()) {
		return nil
	}
	free, _, err := h.fs.Space()
	if err == nil && free-more < h.opts.Reserve {
		return errFull
	}
	if err == nil && free-more > h.opts.Reserve+ample {
		h.roomy.Store(int64(time.Since(h.started) + ampleFor))
	}
	return err
}

// roomToClose is room for a copy that a segment needs to be closed, since only a closed one is ever deleted. It ignores the budget,
// and may take a sixth of the reserve. The rest is for etcd and for commits, without which nothing is deleted either.
// A disk that is shorter than that still gives a quarter of what it has, as the segment's last frames count only with a second copy.
func (h *holder) roomToClose(more int64) error {
	free, _, err := h.fs.Space()
	if err == nil && free-more < min(h.opts.Reserve/6*5, free/4*3) {
		return errFull
	}
	return err
}

// runs yields the verified frames in [from, to), and notes any damage it meets.
func (h *holder) runs(ctx context.Context, id ID, from, to int64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if from == to {
			return
		}
		c, synced := h.get(id), int64(0)
		if c != nil {
			synced = c.syncedFor(ctx, to)
		}
		if from < 0 || from > to || to > synced {
			yield(nil, fmt.Errorf("segment %s, bytes %d to %d: %w", id, from, to, errShort))
			return
		}
		remembered, since, done := c.recall(from, to)
		defer done()
		for run, err := range c.read(from, since) {
			if state, _ := c.snapshot(); err != nil && from < state.Intact {
				err = errors.Join(err, c.exclusive(ctx, c.verify))
			}
			if !yield(run, err) || err != nil {
				return
			}
			from += int64(len(run))
		}
		for _, run := range remembered {
			if !yield(run, nil) {
				return
			}
		}
	}
}

// fence makes id's copy final and returns its verified state. The fence lasts:
// a restart makes every copy final, and the record, fenced beforehand, keeps a
// node that has no copy from starting one.
func (h *holder) fence(ctx context.Context, id ID) (copyState, error) {
	c := h.get(id)
	if c == nil {
		return copyState{}, nil
	}
	err := c.exclusive(ctx, func() error {
		c.finish()
		return c.verify()
	})
	state, _ := c.snapshot()
	return state, err
}

// fill extends a copy toward req.Length with what fetch yields from an offset on.
func (h *holder) fill(ctx context.Context, req fillRequest, fetch func(from int64) iter.Seq2[[]byte, error]) (copyState, error) {
	c, _ := h.add(req.ID)
	err := c.exclusive(ctx, func() error {
		c.finish()
		room := h.room
		if req.Closing {
			room = h.roomToClose
		}
		if more := markSize + req.Length - c.size; more > 0 {
			defer h.filling.Add(-more)
			if err := room(h.filling.Add(more)); err != nil {
				return err
			}
		}
		if err := c.verify(); err != nil {
			return err
		}
		if state, _ := c.snapshot(); state.Intact < req.Length {
			return c.extend(state.Intact, fetch(state.Intact))
		}
		return nil
	})
	state, _ := c.snapshot()
	return state, err
}

// remove deletes the copy of a segment that is no longer registered. With keep,
// one that has any frames is moved to keptDirectory instead.
func (h *holder) remove(ctx context.Context, id ID, keep bool) error {
	c := h.get(id)
	if c == nil {
		return nil
	}
	return c.exclusive(ctx, func() error {
		c.finish()
		discard := h.fs.Remove
		if keep && c.size > markSize {
			discard = h.setAside
		}
		if err := discard(c.path()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		c.mu.Lock()
		c.state, c.synced = copyState{Final: true}, 0
		c.mu.Unlock()
		h.bytes.Add(-c.size)
		c.size, c.removed = 0, true
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.copies, id)
		return nil
	})
}

func (h *holder) setAside(file string) error {
	to := path.Join(keptDirectory, path.Base(file))
	if err := h.fs.MkdirAll(keptDirectory); err != nil {
		return err
	}
	if err := h.fs.Rename(file, to); err != nil {
		return err
	}
	slog.Warn("keeping a segment from before etcd lost data, as its spans may be in no model", "file", to)
	return h.fs.SyncDir(keptDirectory)
}

// scrub verifies the copies left by an earlier run, and then any that stays for
// long, since nothing else reads two copies out of three.
func (h *holder) scrub(ctx context.Context) {
	for clock.Sleep(ctx, h.opts.Scrub/30) {
		for id, c := range h.all() {
			c.mu.Lock()
			due := c.state.Final && time.Since(c.verified) >= h.opts.Scrub
			c.mu.Unlock()
			if !due {
				continue
			}
			began := time.Now()
			_ = vfs.Evict(h.fs, c.path()) // or it would verify the page cache; verify reports a file that is gone
			if err := c.exclusive(ctx, c.verify); err != nil && ctx.Err() == nil && !errors.Is(err, errRemoved) {
				slog.Warn("cannot verify a segment's copy", "segment", id, "error", err)
			}
			clock.Sleep(ctx, 9*time.Since(began)) // after a restart all copies are due, and the replay needs the machine
		}
	}
}
