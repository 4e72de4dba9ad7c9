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
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/lru"
	"tracefold/internal/center/ledger"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

const (
	// Prefix begins both the keys of records in etcd and the names of files in the store.
	Prefix  = "digests/"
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
	Epoch   int64 `json:",omitempty"` // the center's, when the file was stored

	key string
}

// Ledger is a *ledger.Ledger.
type Ledger interface {
	Now() time.Time
	// View fails until a center that is being rebuilt has its records back.
	View(context.Context) (*ledger.View, error)
	// ReadFile also finds a file that only the bucket has.
	ReadFile(ctx context.Context, name string) ([]byte, error)
}

// Keeper is a link.DigestKeeper.
type Keeper struct {
	kv     *coord.Cluster
	store  *store.Store
	ledger Ledger
	room   func(context.Context) (int64, error)

	mu    sync.Mutex
	cache *lru.Cache[string, []byte]

	measuring rate.Sometimes
	bytes     atomic.Int64
}

// New returns a Keeper. room returns the bytes that each region's files may take.
func New(kv *coord.Cluster, files *store.Store, l Ledger, room func(context.Context) (int64, error)) *Keeper {
	return &Keeper{kv: kv, store: files, ledger: l, room: room, cache: lru.New[string, []byte](cacheBytes), measuring: rate.Sometimes{Interval: time.Minute}}
}

// key is both the key of a file's record and its name in the store.
func key(region, name string) string { return Prefix + region + "/" + name }

// Bytes returns the size of one copy of all regions' files, as it was up to a minute ago.
func (k *Keeper) Bytes(ctx context.Context) int64 {
	k.measuring.Do(func() {
		records, err := k.records(ctx, Prefix)
		var bytes int64
		for _, r := range records {
			bytes += r.Size
		}
		if err == nil {
			k.bytes.Store(bytes)
		}
	})
	return k.bytes.Load()
}

func (k *Keeper) records(ctx context.Context, prefix string) ([]record, error) {
	entries, err := k.kv.List(ctx, prefix)
	records := make([]record, len(entries))
	for i, e := range entries {
		_ = format.UnwrapJSON(e.Value, &records[i]) // one that cannot be read has no time, and so expires
		records[i].key = e.Key
	}
	return records, err
}

// Headings returns those of a region's files, by name.
func (k *Keeper) Headings(ctx context.Context, region string) (map[string][]byte, error) {
	if err := k.salvage(ctx, key(region, "")); err != nil {
		return nil, err
	}
	records, err := k.records(ctx, key(region, ""))
	headings := map[string][]byte{}
	for _, r := range records {
		headings[strings.TrimPrefix(r.key, key(region, ""))] = r.Heading
	}
	return headings, err
}

// Keep stores a file, and removes the region's oldest ones if they have expired or lack room.
func (k *Keeper) Keep(ctx context.Context, region, name string, heading, file []byte) error {
	added := record{Heading: heading, Size: int64(len(file)), Kept: k.ledger.Now(), Epoch: k.kv.Epoch(), key: key(region, name)}
	records, err := k.records(ctx, key(region, ""))
	if err != nil || slices.ContainsFunc(records, func(r record) bool { return r.key == added.key }) {
		return err
	}
	room, err := k.room(ctx)
	if err != nil || added.Size > room {
		return err
	}
	ref, err := k.store.StageLabelled(ctx, added.key, file, format.WrapJSON(added))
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

// File returns a file, or nil if there is none or it is lost.
func (k *Keeper) File(ctx context.Context, region, name string) ([]byte, error) {
	k.mu.Lock()
	file, cached := k.cache.Get(key(region, name))
	k.mu.Unlock()
	if cached {
		return file, nil
	}
	file, err := k.ledger.ReadFile(ctx, key(region, name))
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
