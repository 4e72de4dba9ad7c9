package link

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/model/text"
)

// stallLimit is how long a delivery may wait while no chunk comes, if another of its region is waiting behind it.
const stallLimit = 3 * time.Second

// restRef names the upload that has a model without its names.
type restRef struct {
	Name         string
	Bytes, Chunk int
	Parts        []restPart `json:",omitempty"` // releases up to 1672ed94 send one, from chunk 0 on, and do not list it
}

// restPart is a part of a model in its upload. It has chunks of its own, numbered from First on.
type restPart struct {
	First uint64
	Bytes int
}

func (r *restRef) chunks(p restPart) int { return (p.Bytes + r.Chunk - 1) / r.Chunk }

// restChunk is one chunk of an upload, and where it begins among the bytes of all parts.
type restChunk struct {
	number   uint64
	at, size int
	filled   bool
}

// list returns the upload's chunks in the order of the model.
func (r *restRef) list() (all []restChunk, _ error) {
	parts, end := r.Parts, 0
	if parts == nil {
		parts = []restPart{{0, r.Bytes}}
	}
	sound := minChunk <= r.Chunk && r.Chunk <= maxChunk && r.Bytes <= MaxMessage
	for _, p := range parts {
		sound = sound && 0 <= p.Bytes && p.Bytes <= r.Bytes-end
		for n := 0; sound && n < r.chunks(p); n++ {
			all = append(all, restChunk{number: p.First + uint64(n), at: end + n*r.Chunk, size: min(r.Chunk, p.Bytes-n*r.Chunk)})
		}
		end += p.Bytes
	}
	if !sound || end != r.Bytes {
		return nil, fmt.Errorf("%w: an upload of %d bytes in chunks of %d", codec.ErrCorrupt, r.Bytes, r.Chunk)
	}
	return all, nil
}

// incoming is a model that has its names, and whose rest is still on the link.
type incoming struct {
	draft *text.Draft
	chunk func(n uint64) []byte

	mu     sync.Mutex
	chunks []restChunk
	latest time.Time
}

// complete has the receiver prepare a model while its rest comes, and returns it when it is whole. It is not checked yet.
func (s *Server) complete(ctx context.Context, region string, p *SentWindow, base, names []byte, rest restRef) ([]byte, error) {
	chunks, err := rest.list()
	if err != nil {
		return nil, err
	}
	in := &incoming{chunk: s.uploads.follow(region, rest.Name), chunks: chunks, latest: time.Now()}
	if in.chunk == nil {
		return nil, errMissing
	}
	if in.draft, err = model.PatchNames(base, names, rest.Bytes); err != nil || int64(len(in.draft.Bytes)) != p.ModelBytes {
		return nil, errNoBase
	}
	// Its shipper may be dead. The chunks are kept, so little is lost by giving way. A short stall must not cost the receiver its work, though.
	isStall := func(idle time.Duration) bool {
		return idle > callLimit || idle > stallLimit && s.deliveries(region).Load() > 1
	}
	var stalled atomic.Bool
	prepared := s.receiver.Prepare(ctx, region, p.Entry, func(offset, n int64) ([]byte, error) {
		if stalled.Load() || !in.await(ctx, int(offset), int(offset+n), isStall) {
			stalled.Store(true)
			return nil, errMissing
		}
		return in.draft.Bytes[offset : offset+n : offset+n], nil
	})
	if !in.await(ctx, 0, len(in.draft.Bytes), isStall) {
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
	from, to = in.draft.InRest(from), in.draft.InRest(to)
	first := sort.Search(len(in.chunks), func(i int) bool { return in.chunks[i].at+in.chunks[i].size > from })
	end := sort.Search(len(in.chunks), func(i int) bool { return in.chunks[i].at >= to })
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
	missing := func() bool {
		return slices.ContainsFunc(in.chunks[first:end], func(c restChunk) bool { return !c.filled })
	}
	if !missing() {
		return true, in.latest
	}
	for i := range in.chunks {
		if c := &in.chunks[i]; !c.filled {
			if b := in.chunk(c.number); b != nil {
				in.draft.Fill(c.at, b[:min(len(b), c.size)])
				c.filled, in.latest = true, time.Now()
			}
		}
	}
	return !missing(), in.latest
}
