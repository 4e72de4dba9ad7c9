package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// The copy of a named file is deleted only by release, once other holders have just read theirs from their disks.
// A failed read proves nothing. It makes the copy suspect, and such a copy still serves the blocks that are sound.

const vouchPath = "/store/vouch"

// verify reads the whole local copy from the disk, and rests after each piece. A copy that reads is no longer suspect.
func (s *Store) verify(ctx context.Context, name string, o Object, rest func(bytes int) time.Duration) error {
	_ = vfs.Evict(s.copies.disk, path(o.ID)) // the reads below judge the file
	err := s.readAll(ctx, name, o, rest)
	if err == nil && s.copies.setFailure(o.ID, nil) {
		s.markDirty(name)
	}
	return err
}

// readAll reads the local copy a piece at a time, perhaps from the page cache. rest may be nil.
func (s *Store) readAll(ctx context.Context, name string, o Object, rest func(bytes int) time.Duration) error {
	for offset := int64(0); offset == 0 || offset < o.Size; offset += scrubChunk {
		b, err := s.serveRead(ctx, newReadRequest(name, o, offset, scrubChunk))
		if err != nil {
			return err
		}
		if rest != nil && !clock.Sleep(ctx, rest(len(b))) {
			return ctx.Err()
		}
	}
	return nil
}

// suspect has repair look at a copy that failed a read.
func (s *Store) suspect(name string, object uint64, why error) {
	if s.copies.setFailure(object, why) {
		s.copies.damaged.CompareAndSwap(false, ruined(why))
		slog.Warn("a stored copy is damaged or cannot be read; it is kept until another can replace it", "name", name, "err", why)
		damagedTotal.Inc()
		s.markDirty(name)
	}
}

func (s *Store) markDirty(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dirty[name] = time.Now()
}

// serveVouch returns nil if this node has just read all of its copy, and is not about to release it.
func (s *Store) serveVouch(ctx context.Context, req readRequest) ([]byte, error) {
	if err := s.verify(ctx, req.Name, req.Object, nil); err != nil || s.copies.stays(req.ID) {
		return nil, err
	}
	return nil, errNoCopy
}

// Vouch has a member read all of its copy of a named file, unless it has lately done so for this node.
func (s *Store) Vouch(ctx context.Context, m coord.Member, name string) error {
	s.mu.RLock()
	r, named := s.records[name]
	proof := vouched{m.Session, r.ID}
	fresh := time.Since(s.vouched[proof]) < vouchedFor
	s.mu.RUnlock()
	if !named {
		return ErrNotFound
	}
	if fresh {
		return nil
	}
	if _, err := peer.CallBytes(ctx, s.node, m.Addr, vouchPath, readRequest{Name: name, Object: r.Object}); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.vouched[proof] = time.Now(); len(s.vouched) > 2*len(s.records) {
		maps.DeleteFunc(s.vouched, func(v vouched, at time.Time) bool { return !s.named[v.object] || time.Since(at) >= vouchedFor })
	}
	return nil
}

// vouchedFor lets a command that is repeated get through more files than it can read in one go.
const vouchedFor = time.Hour

type vouched struct {
	session string
	object  uint64
}

// release deletes this node's copy, if so many other holders vouch for theirs.
func (s *Store) release(ctx context.Context, t task, need int) error {
	self := s.cluster.Self().ID
	others := slices.DeleteFunc(s.cluster.Live(), func(m coord.Member) bool { return m.ID == self || !slices.Contains(t.holders, m.ID) })
	ctx, cancel := context.WithTimeout(ctx, timeout(t.Size))
	defer cancel()
	defer s.copies.claim(t.ID)() // so two nodes cannot each rely on the other
	sound, err := hedge(ctx, others, need, need, 5*patience(t.Size), func(m coord.Member) ([]byte, error) {
		return peer.CallBytes(ctx, s.node, m.Addr, vouchPath, readRequest{Name: t.name, Object: t.Object})
	})
	if len(sound) < need {
		return errors.Join(fmt.Errorf("only %d other nodes vouch for %s", len(sound), t.name), err)
	}
	s.copies.removeClaimed(t.ID)
	return nil
}

// mend settles a suspect copy. Unless it reads after all, it is written anew from whichever copy has each block.
// If the disk does not take that, the copy is released, so that another node makes one.
func (s *Store) mend(ctx context.Context, t task) error {
	if s.verify(ctx, t.name, t.Object, nil) == nil {
		return nil
	}
	content, err := s.askAll(ctx, newReadRequest(t.name, t.Object, 0, t.Size), t.holders)
	if err != nil {
		return err
	}
	s.copies.damaged.CompareAndSwap(false, !ruined(s.copies.failure(t.ID))) // the I/O error has not passed
	if s.copies.write(t.Object, Ticket{}, bytes.NewReader(content)) == nil {
		fetchedTotal.Inc()
	} else if err := s.release(ctx, t, 1); err != nil {
		return err
	}
	s.markDirty(t.name)
	return nil
}
