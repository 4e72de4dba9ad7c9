// Package digests keeps copies of the files by which regions recognise a request that is sent again.
//
// A region sends a file once the center has the models with those requests' spans, and reads it back
// if its own disks had no room for it, or were lost. The center never looks inside one.
// Each file is in the center's store, and has a record in etcd. One transaction names or removes both, so a crash leaves neither alone.
package digests

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/lru"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

const (
	keepFor = 48 * time.Hour
	// mostFiles bounds a region's records in etcd. Two days of one-minute windows have 2,880.
	mostFiles = 4096
	// mostRemoved is how many old files go with each new one.
	mostRemoved = 16
	// A file crosses the link in many parts, and each is asked for by itself.
	cacheBytes = 16 << 20
)

var format = codec.Format{Name: "record of request digests", Magic: "TFDG", Version: 1}

type record struct {
	Heading []byte
	Size    int64
	Kept    time.Time

	key string
}

// Keeper is a link.DigestKeeper.
type Keeper struct {
	kv    coord.KV
	store *store.Store
	now   func() time.Time
	room  func(context.Context) (int64, error)

	mu    sync.Mutex
	cache *lru.Cache[string, []byte]
}

// New returns a Keeper. room returns the bytes that each region's files may take.
func New(kv coord.KV, files *store.Store, now func() time.Time, room func(context.Context) (int64, error)) *Keeper {
	return &Keeper{kv: kv, store: files, now: now, room: room, cache: lru.New[string, []byte](cacheBytes)}
}

// key is both the key of a file's record and its name in the store.
func key(region, name string) string { return "digests/" + region + "/" + name }

func (k *Keeper) records(ctx context.Context, region string) ([]record, error) {
	entries, err := k.kv.List(ctx, key(region, ""))
	records := make([]record, len(entries))
	for i, e := range entries {
		_ = format.UnwrapJSON(e.Value, &records[i]) // one that cannot be read has no time, and so expires
		records[i].key = e.Key
	}
	return records, err
}

// Names returns those of a region's files, in order.
func (k *Keeper) Names(ctx context.Context, region string) (names []string, _ error) {
	entries, err := k.kv.List(ctx, key(region, ""))
	for _, e := range entries {
		names = append(names, strings.TrimPrefix(e.Key, key(region, "")))
	}
	return names, err
}

// Keep stores a file, and removes the region's oldest ones if they have expired or lack room.
func (k *Keeper) Keep(ctx context.Context, region, name string, heading, file []byte) error {
	added := record{Heading: heading, Size: int64(len(file)), Kept: k.now(), key: key(region, name)}
	records, err := k.records(ctx, region)
	if err != nil || slices.ContainsFunc(records, func(r record) bool { return r.key == added.key }) {
		return err
	}
	room, err := k.room(ctx)
	if err != nil || added.Size > room {
		return err
	}
	ref, err := k.store.Stage(ctx, added.key, file)
	if err != nil {
		return err
	}
	room -= added.Size
	for _, r := range records {
		room -= r.Size
	}
	ops := []coord.Op{ref.Op(), coord.Put(added.key, format.WrapJSON(added))}
	for i, r := range records[:min(len(records), mostRemoved)] {
		if room < 0 || len(records)-i >= mostFiles || added.Kept.Sub(r.Kept) > keepFor {
			ops, room = append(ops, coord.Delete(r.key), store.DeleteOp(r.key)), room+r.Size
		}
	}
	named, err := k.kv.Txn(ctx, []coord.Cond{coord.Unchanged(added.key, 0)}, ops...)
	if !named && err == nil { // a repeat of this call came first
		k.store.Discard(ref)
	}
	return err
}

// Heading returns a file's heading, or nil if there is no such file.
func (k *Keeper) Heading(ctx context.Context, region, name string) ([]byte, error) {
	var r record
	e, err := k.kv.Get(ctx, key(region, name))
	if err == nil && e.Rev != 0 {
		err = format.UnwrapJSON(e.Value, &r)
	}
	return r.Heading, err
}

// File returns a file, or nil if there is none or it is lost.
func (k *Keeper) File(ctx context.Context, region, name string) ([]byte, error) {
	k.mu.Lock()
	file, cached := k.cache.Get(key(region, name))
	k.mu.Unlock()
	if cached {
		return file, nil
	}
	file, err := k.store.Get(ctx, key(region, name))
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrLost) {
		return nil, nil
	}
	if err == nil {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.cache.Add(key(region, name), file, len(file))
	}
	return file, err
}
