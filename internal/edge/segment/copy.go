package segment

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/vfs"
)

// copyState is what a holder says of its copy. The zero value is that of a
// holder with no copy.
type copyState struct {
	// Intact is a frame boundary up to which the copy is synced and not known to be damaged.
	Intact int64 `json:"i,omitempty"`
	// Claim is at least as much as the holder ever confirmed, if it is Proven. Intact <= Claim.
	Claim int64 `json:"c,omitempty"`
	// Proven says that this process wrote the copy, or that its file says how much was confirmed and is that long.
	Proven bool `json:"p,omitempty"`
	// Unread says that an I/O error hides what follows Intact. It may be sound.
	Unread bool `json:"u,omitempty"`
	// Final says that the copy will never take another append.
	Final bool `json:"f,omitempty"`
	// Holed says that it has a hole. A copy that an earlier run left says so once it is verified.
	Holed bool `json:"h,omitempty"`
}

// localCopy is one segment's file on this node. Frames are synced, then the header is synced with their
// end, and only then are they confirmed. So a bad frame below that length is damage, and one above it a torn tail.
type localCopy struct {
	h  *holder
	id ID
	// doubted is set, before the holder is ready, if the segment's record may have been lost. See status.Doubted.
	doubted        bool
	inherited      bool // an earlier run left it; set before the holder is ready
	began, resumed atomic.Int64

	turn      chan struct{} // held while the file changes; unlike mu, across I/O
	size      int64         // of the file
	recovered bool          // found at start-up, and not yet scanned
	loaded    bool          // if recovered: its header and trailer have been read
	hidden    int64         // what state.Intact was before an I/O error
	removed   bool

	mu       sync.Mutex
	state    copyState
	synced   int64     // more than state.Intact only if the copy is damaged
	stream   io.Closer // the writer's connection, until the copy is final
	verified time.Time
	recent   []*recentRun // oldest first, without gaps
}

var (
	errFinal   = errors.New("the copy takes no more appends")
	errRemoved = errors.New("the copy was deleted")
)

func pathOf(id ID) string { return path.Join(directory, string(id)+suffix) }

func (c *localCopy) path() string { return pathOf(c.id) }

func (c *localCopy) snapshot() (state copyState, synced int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state, c.synced
}

// syncedFor returns how much of the copy can be read, for one who needs it up to an offset.
// After a power loss the header may lag, so a copy that may have that much is scanned first.
func (c *localCopy) syncedFor(ctx context.Context, to int64) int64 {
	if state, synced := c.snapshot(); synced < to && to <= state.Claim {
		_ = c.exclusive(ctx, func() error { // if it fails, the copy stays short
			if !c.recovered {
				return nil
			}
			return c.verify()
		})
	}
	_, synced := c.snapshot()
	return synced
}

// exclusive runs fn while nothing else changes the file.
func (c *localCopy) exclusive(ctx context.Context, fn func() error) error {
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
		if c.removed {
			return errRemoved
		}
		return fn()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// finish ends appends for good. Like all that follows, it needs the turn, so no
// append is under way that could still be confirmed.
func (c *localCopy) finish() {
	c.mu.Lock()
	stream := c.stream
	c.state.Final, c.stream = true, nil
	c.mu.Unlock()
	if stream != nil {
		stream.Close()
	}
}

// create makes the file, with a durable name and header.
func (c *localCopy) create() (vfs.File, error) {
	f, err := c.h.fs.Create(c.path())
	if errors.Is(err, fs.ErrNotExist) && c.h.fs.MkdirAll(directory) == nil { // it was deleted
		f, err = c.h.fs.Create(c.path())
	}
	if err != nil {
		return nil, err
	}
	c.grow(markSize)
	if _, err = f.WriteAt(appendMark(nil, fileFormat, 0), 0); err == nil {
		if err = f.Sync(); err == nil {
			err = c.h.fs.SyncDir(directory)
		}
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (c *localCopy) grow(size int64) {
	if size > c.size {
		c.h.bytes.Add(size - c.size)
		c.size = size
	}
}

// sync makes the copy intact up to end. The caller must just have written all
// from state.Intact to there: after a failed sync the kernel may call pages
// clean that never reached the disk, so only a new write can be trusted.
// It fails if the file was deleted meanwhile.
func (c *localCopy) sync(f vfs.File, end int64, writeHeader func([]byte) error) error {
	if err := f.Sync(); err != nil {
		return err
	}
	_, synced := c.snapshot()
	synced = max(synced, end)
	if err := writeHeader(appendMark(nil, fileFormat, synced)); err != nil {
		return err
	}
	if err := cmp.Or(f.Sync(), f.Named()); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.synced = synced
	c.state.Intact = end
	c.state.Claim = max(c.state.Claim, end)
	return nil
}

// append writes and syncs the frames from the writer, which were last added to out.
func (c *localCopy) append(f vfs.File, out *vfs.Appender, frames []byte) error {
	state, from := c.snapshot()
	if state.Final {
		return errFinal
	}
	to := from + int64(len(frames))
	end, run := trailer{from, to}.bytes(c.id), newRun(from, frames)
	c.grow(out.Padded(len(end)))
	if err := out.Flush(end); err != nil {
		return err
	}
	syncs.Inc()
	if err := c.sync(f, to, out.WriteStart); err != nil {
		return err
	}
	c.remember(run)
	return nil
}

// read yields the verified frames in [from, to).
func (c *localCopy) read(from, to int64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if from >= to {
			return
		}
		f, err := c.h.fs.Open(c.path())
		if err != nil {
			yield(nil, err)
			return
		}
		defer f.Close()
		readRuns(f, c.id, from, to)(yield)
	}
}

// extend writes runs of frames from an offset up to which the copy is intact,
// and syncs them. It keeps what came before an error. Since all copies are
// prefixes of one string, writing in place can spoil nothing.
func (c *localCopy) extend(from int64, runs iter.Seq2[[]byte, error]) error {
	f, err := c.h.fs.Append(c.path())
	if errors.Is(err, fs.ErrNotExist) && from == 0 {
		f, err = c.create()
	}
	if err != nil {
		return err
	}
	defer f.Close()
	end := from
	var failure error
	for run, err := range runs {
		if err == nil {
			c.noteHoles(run)
			c.grow(markSize + end + int64(len(run)))
			_, err = f.WriteAt(run, markSize+end)
		}
		failure = err
		if err != nil {
			break
		}
		end += int64(len(run))
	}
	if end == from {
		return failure
	}
	return errors.Join(failure, c.sync(f, end, func(header []byte) error { _, err := f.WriteAt(header, 0); return err }))
}
