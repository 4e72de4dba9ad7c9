package shard

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
	"tracefold/internal/node/store"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// Fingerprints may go after intake has taken a resend, and before a shard has judged it. The request's digest can then still tell,
// but a slice does not say which request a span came in. So the shard asks a holder of the range, which has the whole frames.

const (
	// findResendsWithin is how long a holder looks in the digests for one range.
	findResendsWithin = firstTimeout / 2
	// mostResendFiles is how many files it looks in for one request. They are the oldest that may have it.
	mostResendFiles = 32
	// mostAsking is how long a worker waits for such answers in one window.
	mostAsking = 10 * time.Second
	// keptResends is how many answers a holder keeps for the other shards.
	keptResends = 256
)

// resends is the runs and profiles of one range whose requests an earlier window has counted.
type resends struct {
	ask    func() map[uint64]bool // nil once it was called
	hashes map[uint64]bool
	// always is set if fingerprints have gone since the range came. They may have been given up, so that no verdict waits for them.
	always bool
}

func (r *resends) has(hash uint64) bool {
	if r == nil {
		return false
	}
	if r.ask != nil {
		r.hashes, r.ask = r.ask(), nil
	}
	return r.hashes[hash]
}

func (r *resends) mustAsk() bool { return r != nil && r.always }

func runHash(trace span.TraceID, data []byte) uint64 {
	return xxh3.HashSeed(data, record.TraceLabel(trace))
}

func profileHash(identity uint64, end int64, body []byte) uint64 {
	return xxh3.HashSeed(body, record.ProfileLabel(identity, end).Own)
}

// absence follows whether some of a tenure's fingerprint files have no live holder.
type absence struct {
	young, old []string // the files
	lacks      [2]bool  // some of each
	noticed    int64    // when that last changed
}

func (a *absence) look(s *store.Store, now int64) {
	if lacks := [2]bool{s.Unavailable(a.young), s.Unavailable(a.old)}; lacks != a.lacks {
		a.lacks, a.noticed = lacks, now
	}
}

// began reports whether files are absent that intake may have relied on at a time. It notices within a few cuts, and then looks in the digests itself.
func (a *absence) began(after int64) bool {
	return a.lacks != [2]bool{} && after < a.noticed+int64(5*position.Every)
}

// resendsIn returns those of a range that was acknowledged after since.
func (p *puller) resendsIn(ctx context.Context, r position.Range, since int64) *resends {
	return &resends{always: p.absence.began(since), ask: func() map[uint64]bool {
		hashes, snap := map[uint64]bool{}, p.node.view.Current()
		req := sliceRequest{Range: rangeKey{r.Segment, r.From, r.To}, CountedBy: snap.State.WholeBefore(since)}
		if !slices.ContainsFunc(snap.Digests, endsBy(p.node.cfg.Schedule, req.CountedBy)) {
			return nil
		}
		for in := codec.NewReader(p.askAny(ctx, req, r.Holders)); in.Len() >= 8; {
			hashes[in.Uint64()] = true
		}
		return hashes
	}}
}

// endsBy returns a test for the files that have only requests from before a time. That is not known of those from another
// history, or of those without a label, as releases up to c298602d put the requests of a window's grace into its file.
func endsBy(s position.Schedule, t int64) func(*position.Digests) bool {
	return func(d *position.Digests) bool {
		return s.End(d.Window) <= t && d.LabelBytes > 0 && !d.TakenOver && !d.AtCenter
	}
}

// askAny returns the first answer of some holders, or nil. The spans then wait for their fingerprints like any others.
func (p *puller) askAny(ctx context.Context, req sliceRequest, holders []string) (answer []byte) {
	p.silencesMu.Lock()
	round := p.silences.round(holders, p.node.cluster.Live(), time.Now())
	p.silencesMu.Unlock()
	for _, to := range round {
		if p.asking >= mostAsking {
			break
		}
		var err error
		to.timeout = firstTimeout
		p.offCore(ctx, func() {
			began := time.Now()
			answer, _, err = p.fetchFrom(ctx, nil, to, req)
			p.asking += time.Since(began)
		})
		if err == nil {
			return answer
		}
	}
	return nil
}

// resendsKey is what a holder's answer depends on.
type resendsKey struct {
	rangeKey
	countedBy int64
}

// findResends returns the hashes of the runs and profiles in a range whose requests have their digests in windows that end by a time.
func (n *Node) findResends(ctx context.Context, key resendsKey) (hashes []byte, _ error) {
	if hashes, ok := n.resends.Get(key); ok {
		return hashes, nil
	}
	ctx, cancel := context.WithTimeout(ctx, findResendsWithin)
	defer cancel()
	snap, err := n.view.Await(ctx, func(s *position.Snapshot) bool { return s.State != nil && s.State.Next >= key.countedBy })
	if err != nil {
		return nil, err
	}
	earlier, byTick := endsBy(n.cfg.Schedule, key.countedBy), map[dedup.Tick][]*position.Digests{}
	files := func(end int64) []*position.Digests {
		list, known := byTick[dedup.TickOf(end)]
		for i := 0; !known && i < len(snap.Digests) && len(list) < mostResendFiles; i++ {
			if f := snap.Digests[i]; earlier(f) && f.File.MayHoldEnd(end) && !n.store.Away([]string{f.File.Name}) {
				list = append(list, f)
			}
		}
		byTick[dedup.TickOf(end)] = list
		return list
	}
	add := func(hash uint64) { hashes = binary.LittleEndian.AppendUint64(hashes, hash) }
	for frame, err := range n.slicer.segments.Frames(key.Segment, key.From, key.To) {
		if d, ok := record.FrameDigest(frame); ok && n.counted(ctx, files(d.End), d) {
			err = record.FrameItems(frame, func(_ *record.Dict, runs []record.Run) {
				for _, r := range runs {
					add(runHash(r.Trace, r.Data))
				}
			}, func(identity uint64, end int64, body []byte) { add(profileHash(identity, end, body)) })
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
	}
	n.resends.Add(key, hashes)
	return hashes, nil
}

// counted reports whether one of some files has a digest. It passes over those that cannot be read.
func (n *Node) counted(ctx context.Context, files []*position.Digests, d record.Digest) bool {
	read := func(name string, offset int64, size int) ([]byte, error) {
		return n.store.ReadAt(ctx, name, offset, int64(size))
	}
	return slices.ContainsFunc(files, func(f *position.Digests) bool {
		found, _ := n.finder.Has(read, &f.File, dedup.SpanKey(d.End, d.Fingerprint))
		return found
	})
}
