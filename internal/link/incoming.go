package link

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/model/text"
)

// stallLimit is how long Receiver.Prepare may wait while no chunk comes, since other regions may wait for it.
const stallLimit = 3 * time.Second

func isStall(idle time.Duration) bool { return idle > stallLimit }

// restRef names the upload that has a model without its names.
type restRef struct {
	Name         string
	Bytes, Chunk int
}

// incoming is a model that has its names, and whose rest is still on the link.
type incoming struct {
	draft      *text.Draft
	chunkBytes int
	chunk      func(n int) []byte

	mu     sync.Mutex
	filled []bool // by chunk
	latest time.Time
}

// complete has the receiver prepare a model while its rest comes, and returns it when it is whole. It is not checked yet.
func (s *Server) complete(ctx context.Context, region string, p *SentWindow, base, names []byte, rest restRef) ([]byte, error) {
	if rest.Chunk < minChunk || rest.Chunk > maxChunk || rest.Bytes < 0 || rest.Bytes > MaxMessage {
		return nil, fmt.Errorf("%w: an upload of %d bytes in chunks of %d", codec.ErrCorrupt, rest.Bytes, rest.Chunk)
	}
	in := &incoming{chunkBytes: rest.Chunk, chunk: s.uploads.follow(region, rest.Name), filled: make([]bool, (rest.Bytes+rest.Chunk-1)/rest.Chunk)}
	if in.chunk == nil {
		return nil, errMissing
	}
	var err error
	if in.draft, err = model.PatchNames(base, names, rest.Bytes); err != nil || int64(len(in.draft.Bytes)) != p.ModelBytes {
		return nil, errNoBase
	}
	var stalled atomic.Bool
	prepared := s.receiver.Prepare(ctx, region, p.Entry, func(offset, n int64) ([]byte, error) {
		if stalled.Load() || !in.await(ctx, int(offset), int(offset+n), isStall) {
			stalled.Store(true)
			return nil, errMissing
		}
		return in.draft.Bytes[offset : offset+n : offset+n], nil
	})
	// Its shipper may be dead. The chunks are kept, so little is lost by giving way.
	if !in.await(ctx, 0, len(in.draft.Bytes), func(idle time.Duration) bool {
		return idle > callLimit || isStall(idle) && s.deliveries(region).Load() > 1
	}) {
		return nil, errMissing
	}
	p.LinkBytes += int64(rest.Bytes)
	if !stalled.Load() {
		p.Prepared = prepared
	}
	return in.draft.Bytes, nil
}

// await fills in a stretch of the model. It gives up when no chunk has come for too long.
func (in *incoming) await(ctx context.Context, from, to int, tooLong func(idle time.Duration) bool) bool {
	first, end := in.draft.InRest(from)/in.chunkBytes, (in.draft.InRest(to)+in.chunkBytes-1)/in.chunkBytes
	for {
		done, latest := in.fill(first, end)
		if done || tooLong(time.Since(latest)) || !clock.Sleep(ctx, 20*time.Millisecond) {
			return done
		}
	}
}

// fill reports whether the chunks from first up to end are in the draft, and when the last new one was found.
func (in *incoming) fill(first, end int) (done bool, latest time.Time) {
	in.mu.Lock()
	defer in.mu.Unlock()
	missing := func() bool { return slices.Contains(in.filled[first:end], false) }
	if !missing() {
		return true, in.latest
	}
	for n, filled := range in.filled {
		if filled {
			continue
		}
		if b := in.chunk(n); b != nil {
			in.draft.Fill(n*in.chunkBytes, b[:min(len(b), in.chunkBytes)])
			in.filled[n], in.latest = true, time.Now()
		}
	}
	return !missing(), in.latest
}
