package edge

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"tracefold/internal/base/background"
	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/pace"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/store"
	"tracefold/internal/span/record"
)

// Fingerprints must expire while a region refuses data, or they would fill its disks for good. A sender that missed
// an answer must not be kept waiting until its own have gone. So a node that refuses takes resends all the same.
const (
	// siftSpans is how many spans a second, for each core, a node reads only to find resends, while its cores are needed. That is about a tenth of a core.
	siftSpans = 10_000
	// A request and a profile cost about as much as so many spans.
	requestSpans, profileSpans = 20, pace.ProfileSpans
	// lookUpWithin is how long a request waits for the fingerprint files.
	lookUpWithin = 2 * time.Second
	// Requests that are only in part resends may fill 1/mixedPart of a disk's reserve in a horizon, at about mixedSpanBytes for each span.
	mixedPart, mixedSpanBytes = 32, 128
)

// resends tells the requests that a region has counted already.
type resends struct {
	store  *store.Store
	finder *dedup.Finder
	effort *rate.Limiter // in spans
	mixed  *rate.Limiter // likewise
}

func newResends(s *store.Store, b budget) resends {
	spans, mixed := siftSpans*background.Cores(), int(b.reserve/mixedPart/mixedSpanBytes)
	return resends{s, dedup.NewFinder(), rate.NewLimiter(rate.Limit(spans), spans), rate.NewLimiter(rate.Limit(float64(mixed)/spool.Horizon.Seconds()), mixed)}
}

// affordable reports whether a node whose cores are needed elsewhere may read one more request.
func (r resends) affordable() bool { return r.effort.Tokens() > 0 }

// admit reports whether to take a batch in spite of a refusal. It does if half of its samples are resent, or if any is and there is room for the rest, which may be new.
func (r resends) admit(ctx context.Context, snap *position.Snapshot, b *record.Batch) bool {
	spans := b.Spans() + profileSpans*len(b.Profiles())
	r.effort.ReserveN(time.Now(), min(requestSpans+spans, r.effort.Burst()))
	known, all := r.known(ctx, snap, b)
	return 2*known >= all || known > 0 && r.mixed.AllowN(time.Now(), min(spans, r.mixed.Burst()))
}

// known returns how many of a batch's samples are in committed windows that are within their horizon.
func (r resends) known(ctx context.Context, snap *position.Snapshot, b *record.Batch) (known, all int) {
	ctx, cancel := context.WithTimeout(ctx, lookUpWithin)
	defer cancel()
	vote := func(partition int, keys ...dedup.Key) {
		if all++; slices.ContainsFunc(keys, func(k dedup.Key) bool { return r.counted(ctx, snap, partition, k) }) {
			known++
		}
	}
	for _, s := range b.Samples() {
		var keys []dedup.Key
		for _, fp := range s.Fingerprints {
			keys = append(keys, dedup.SpanKey(s.End, fp))
		}
		vote(s.Partition, keys...)
	}
	for _, p := range b.SampleProfiles() {
		keys := shard.AliasKeys(p.Body)
		for _, identity := range p.Identities() {
			keys = append(keys, shard.ProfileKey(identity, p.End, p.Body))
		}
		vote(p.Partition(), keys...)
	}
	return known, all
}

// counted passes over a file that cannot be read. The sender will ask again.
func (r resends) counted(ctx context.Context, snap *position.Snapshot, partition int, k dedup.Key) bool {
	read := func(name string, offset int64, size int) ([]byte, error) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		return r.store.ReadAt(ctx, name, offset, int64(size))
	}
	for _, window := range snap.Recent() {
		for _, f := range window.Files {
			if !f.Partitions.Has(partition) {
				continue
			}
			if found, _ := r.finder.Has(read, &f.File, k); found {
				return true
			}
		}
	}
	return false
}
