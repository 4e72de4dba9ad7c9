package edge

import (
	"context"
	"errors"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"tracefold/internal/base/codec"
	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
	"tracefold/internal/node/store"
	"tracefold/internal/span/record"
)

var errDigestsAway = errors.New("the nodes that know whether this old request was counted are away")

// Late requests put one end into many files, and a clock that stands still puts it into all. A request is always looked for in the
// oldest sureDigestFiles of them, and in up to mostDigestFiles while the node looks in no more than digestFilesPerSecond of those on average.
const sureDigestFiles, mostDigestFiles, digestFilesPerSecond = 32, 3000, 200

// digests tells the resend of a request that the region counted so long ago that the fingerprints of its spans may be gone.
// A fresh request has an end that no old file has, and so costs no read.
type digests struct {
	store   *store.Store
	center  func(context.Context, fileRange) ([]byte, error)
	finder  *dedup.Finder
	holders *lru.Cache[digestSearch, []*position.Digests]
	further *rate.Limiter // of the files past sureDigestFiles
	absent  *absentFingerprints
}

// digestSearch stands for the files that may have a tick, among the old ones up to some window.
type digestSearch struct {
	tick   dedup.Tick
	newest int64
	files  int // a region may take over older ones
}

func newDigests(s *store.Store, center func(context.Context, fileRange) ([]byte, error)) digests {
	holders, _ := lru.New[digestSearch, []*position.Digests](1024) // fails only for a size of zero
	return digests{s, center, dedup.NewFinder(), holders, rate.NewLimiter(digestFilesPerSecond, 4*mostDigestFiles), &absentFingerprints{store: s}}
}

// counted reports whether the region has counted a batch. It fails if only a file that is away can tell, and the batch cannot wait for it.
// If that file is lost, the batch counts, and its windows are marked like those of any data whose fingerprints are gone.
func (r digests) counted(ctx context.Context, snap *position.Snapshot, b *record.Batch) (counted bool, away error) {
	d, ok := b.Digest()
	absent, files := r.absent.at(snap), snap.OldDigests()
	if absent.young {
		files = snap.Digests
	}
	if files, away = r.mayHold(files, d.End), absent.refusal(b); !ok || len(files) == 0 {
		return false, away
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, lookUpWithin)
	defer cancel()
	for i, f := range files {
		// It stops in time, or a request that is in no file would be refused at every try.
		if i >= sureDigestFiles && (time.Since(began) > lookUpWithin/2 || !r.further.Allow()) {
			break
		}
		for _, d := range b.Digests() {
			found, err := r.finder.Has(r.readerOf(ctx, f), &f.File, dedup.SpanKey(d.End, d.Fingerprint))
			if found {
				return true, nil
			}
			if err != nil && !isLost(err) && (f.AtCenter || f.Window < snap.State.Forgotten) { // or else the shards still have the fingerprints
				away = errDigestsAway
			}
		}
	}
	return false, away
}

// reader does not wait for a file whose holders are all away.
func (r digests) reader(ctx context.Context) dedup.ReadFunc {
	return func(name string, offset int64, size int) ([]byte, error) {
		if r.store.Away([]string{name}) {
			return nil, store.ErrAway
		}
		return r.store.ReadAt(ctx, name, offset, int64(size))
	}
}

// readerOf reads the center's copy of a file that the region no longer has.
func (r digests) readerOf(ctx context.Context, f *position.Digests) dedup.ReadFunc {
	return func(name string, offset int64, size int) ([]byte, error) {
		if !f.AtCenter {
			if data, err := r.reader(ctx)(name, offset, size); !isLost(err) {
				return data, err
			}
		}
		return r.center(ctx, fileRange{name, offset, int64(size)})
	}
}

// isLost reports whether a read failed because its file is gone for good.
func isLost(err error) bool {
	return errors.Is(err, store.ErrLost) || errors.Is(err, store.ErrNotFound) || errors.Is(err, codec.ErrCorrupt) || errors.Is(err, errNoCenterCopy)
}

// mayHold returns the oldest of the files that may have a request with that end. A request is first sent soon after its end.
func (r digests) mayHold(old []*position.Digests, end int64) []*position.Digests {
	if len(old) == 0 {
		return nil
	}
	search := digestSearch{dedup.TickOf(end), old[len(old)-1].Window, len(old)}
	files, ok := r.holders.Get(search)
	if !ok {
		for _, f := range old {
			if len(files) < mostDigestFiles && f.File.MayHoldEnd(end) {
				files = append(files, f)
			}
		}
		r.holders.Add(search, files)
	}
	return files
}
