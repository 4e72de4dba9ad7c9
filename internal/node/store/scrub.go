package store

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"tracefold/internal/base/clock"
)

const (
	scrubFirst   = 20 * time.Second // after a start
	scrubRest    = time.Minute      // between passes
	scrubChunk   = 1 << 20
	scrubPerByte = 500 * time.Nanosecond // 2 MB/s
	scrubPerRead = 20 * time.Millisecond
	// scrubWithin bounds the pauses of one pass, so that a large store is read faster.
	scrubWithin = 12 * time.Hour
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
			err := s.verify(ctx, name, o, func(bytes int) time.Duration { return s.scrubPause(bytes, hasty) })
			if ctx.Err() != nil {
				return
			}
			if err != nil && !errors.Is(err, errNoCopy) {
				slog.Warn("cannot read a stored copy", "name", name, "err", err)
			}
		}
	}
}

// restScrub waits for d, or until damage is found. It reports false if ctx ends.
func (s *Store) restScrub(ctx context.Context, d time.Duration) bool {
	for end := time.Now().Add(d); clock.Sleep(ctx, time.Second); {
		if !time.Now().Before(end) || s.copies.damaged.Load() {
			break
		}
	}
	return ctx.Err() == nil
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

func (s *Store) scrubPause(bytes int, hasty bool) time.Duration {
	least := time.Duration(bytes) * hastyPerByte
	if hasty {
		return least
	}
	stored, files := s.copies.usage()
	pass := time.Duration(int64(files)+stored/scrubChunk)*scrubPerRead + time.Duration(stored)*scrubPerByte
	return max(least, (scrubPerRead+time.Duration(bytes)*scrubPerByte)/(1+pass/scrubWithin))
}
