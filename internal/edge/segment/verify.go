package segment

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"syscall"
	"time"

	"tracefold/internal/base/codec"
)

// isDamage tells an error that shows bytes to be gone from one that may pass, as an I/O error may.
func isDamage(err error) bool {
	return errors.Is(err, codec.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// unlessDamage returns err if it leaves open what the file holds.
func unlessDamage(err error) error {
	if isDamage(err) {
		return nil
	}
	return err
}

// takeOver starts from a file left by an earlier run. It fails only if that is of another version.
func (c *localCopy) takeOver(size int64) error {
	c.grow(size)
	c.recovered = true
	c.mu.Lock()
	c.state, c.verified = copyState{Claim: max(size-markSize, 0), Final: true}, time.Time{}
	c.mu.Unlock()
	err := c.load()
	if errors.Is(err, codec.ErrVersion) {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state.Unread = err != nil // verify tries again
	return nil
}

// load reads the header and the trailer of a recovered file, unless it has done so.
func (c *localCopy) load() error {
	if !c.recovered || c.loaded {
		return nil
	}
	f, err := c.h.fs.Open(c.path())
	if err != nil {
		return unlessDamage(err)
	}
	defer f.Close()
	synced, headerErr := readMark(io.NewSectionReader(f, 0, markSize), fileFormat)
	t, ends, trailerErr := readTrailer(f, c.id, c.size)
	if err := cmp.Or(unlessDamage(headerErr), unlessDamage(trailerErr)); err != nil {
		return err
	}
	c.loaded = true
	c.mu.Lock()
	defer c.mu.Unlock()
	if ends {
		synced = max(synced, t.from)
	}
	c.synced = max(c.synced, synced)
	if c.synced <= c.size-markSize {
		c.state.Intact, c.state.Proven = c.synced, ends || headerErr == nil
	}
	if ends && headerErr != nil { // the last write may have been confirmed too
		c.synced = max(c.synced, t.to)
	}
	c.state.Claim = max(c.state.Claim, c.synced)
	return nil
}

// verify reads the whole copy and brings its state up to date. A copy that is
// damaged or unread becomes final, and the Repairer has it rewritten from another.
func (c *localCopy) verify() error {
	unread := c.load()
	state, synced := c.snapshot()
	sound := max(state.Intact, c.hidden)
	end, intact := sound, int64(0)
	if c.recovered {
		end = state.Claim
	}
	for run, err := range c.read(0, end) {
		unread = cmp.Or(unread, unlessDamage(err))
		intact += int64(len(run))
		c.noteHoles(run)
	}
	if unread != nil && !errors.Is(unread, syscall.EIO) { // it says nothing of the disk
		return unread
	}
	if intact < min(end, synced) {
		c.finish()
	}
	if unread != nil && !state.Unread {
		slog.Warn("cannot read a segment's copy", "segment", c.id, "offset", intact, "error", unread)
	} else if unread == nil && intact < min(end, synced) {
		slog.Warn("a segment's copy is damaged", "segment", c.id, "offset", intact, "synced", synced)
		damagedCopies.Inc()
	}
	if intact > synced {
		// A crash came before their header. Earlier releases confirmed such frames.
		if err := c.extend(synced, c.read(synced, intact)); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.recovered && unread == nil { // the rest is padding, or a torn tail
		c.state.Claim = max(intact, synced)
	}
	c.state.Intact, c.state.Unread = intact, unread != nil
	if unread != nil {
		c.hidden, c.verified = sound, time.Time{}
	} else {
		c.recovered, c.hidden, c.verified = false, 0, time.Now()
	}
	return nil
}
