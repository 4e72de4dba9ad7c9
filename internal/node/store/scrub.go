package store

import (
	"context"
	"errors"
	"log/slog"
	"syscall"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/vfs"
)

const (
	scrubFirst   = 20 * time.Second // after a start
	scrubRest    = time.Minute      // between passes
	scrubChunk   = 1 << 20
	scrubPerByte = 500 * time.Nanosecond // 2 MB/s
	scrubPerRead = 20 * time.Millisecond
	// hastyPerByte is 50 MB/s, with no pause between files.
	hastyPerByte = 20 * time.Nanosecond
)

// scrub reads every local copy, slowly and for ever. Reading is what finds damage.
// Damage seldom comes alone, so once any read has found some, a hasty pass begins at once.
// Until then the damaged copies count as sound, and another disk's fault could take the last one.
func (s *Store) scrub(ctx context.Context) {
	for rest := scrubFirst; s.restScrub(ctx, rest); rest = scrubRest {
		hasty := s.copies.damaged.Swap(false)
		for name, o := range s.localFiles() {
			if !hasty && s.copies.damaged.Load() {
				break
			}
			switch err := s.scrubFile(ctx, name, o, hasty); {
			case ctx.Err() != nil:
				return
			case errors.Is(err, syscall.EIO) && s.readable(ctx, name):
				s.condemn(name, o.ID, err)
			case errors.Is(err, syscall.EIO), err != nil && !errors.Is(err, errNoCopy):
				slog.Warn("cannot read a stored copy", "name", name, "err", err)
			}
		}
	}
}

// restScrub waits for d, or until damage is found. It reports false if ctx ends.
func (s *Store) restScrub(ctx context.Context, d time.Duration) bool {
	for end := time.Now().Add(d); time.Now().Before(end) && !s.copies.damaged.Load(); {
		if !clock.Sleep(ctx, time.Second) {
			break
		}
	}
	return ctx.Err() == nil
}

// readable reports whether some node can deliver the whole file.
func (s *Store) readable(ctx context.Context, name string) bool {
	_, err := s.Get(ctx, name)
	return err == nil
}

func (s *Store) localFiles() map[string]Object {
	s.mu.RLock()
	defer s.mu.RUnlock()
	files := map[string]Object{}
	for name, r := range s.records {
		if s.copies.has(r.ID) {
			files[name] = r.Object
		}
	}
	return files
}

func (s *Store) scrubFile(ctx context.Context, name string, o Object, hasty bool) error {
	_ = vfs.Evict(s.copies.disk, path(o.ID)) // the reads below judge the file
	for offset := int64(0); offset == 0 || offset < o.Size; offset += scrubChunk {
		b, err := s.serveRead(ctx, newReadRequest(name, o, offset, scrubChunk))
		if err != nil {
			return err
		}
		pause := scrubPerRead + time.Duration(len(b))*scrubPerByte
		if hasty {
			pause = time.Duration(len(b)) * hastyPerByte
		}
		if !clock.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
	return nil
}
