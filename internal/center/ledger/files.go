package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"tracefold/internal/center/bucket"
	"tracefold/internal/node/store"
)

// tieredFiles is the store on the center's disks, with the bucket behind it if there is one.
type tieredFiles struct {
	*store.Store
	ledger *Ledger
	// evicted has some files that are known to have left the disks. To make sure of that, the store asks etcd at each read.
	evicted *lru.Cache[string, struct{}]
}

func newTieredFiles(disks *store.Store, l *Ledger) tieredFiles {
	evicted, _ := lru.New[string, struct{}](1 << 15) // the size is positive
	return tieredFiles{disks, l, evicted}
}

// Get is that of the store, but also finds a file that has left the disks.
func (f tieredFiles) Get(ctx context.Context, name string) ([]byte, error) {
	data, err := f.Store.Get(ctx, name)
	if f.ledger.cfg.Bucket != nil && notOnDisks(err) {
		return f.ledger.readBucket(ctx, name, 0, -1, err)
	}
	return data, err
}

// ReadAt is to the store's as Get is.
func (f tieredFiles) ReadAt(ctx context.Context, name string, offset, n int64) ([]byte, error) {
	if f.evicted.Contains(name) && !f.Named(name) {
		if data, err := f.ledger.cfg.Bucket.ReadAt(ctx, filesPrefix+name, offset, n); !errors.Is(err, bucket.ErrNoObject) {
			return data, err
		}
	}
	data, ofDisks := f.Store.ReadAt(ctx, name, offset, n)
	if f.ledger.cfg.Bucket == nil || !notOnDisks(ofDisks) {
		return data, ofDisks
	}
	data, err := f.ledger.readBucket(ctx, name, offset, n, ofDisks)
	if err == nil && errors.Is(ofDisks, store.ErrNotFound) {
		f.evicted.Add(name, struct{}{})
	}
	return data, err
}

func notOnDisks(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrLost) || errors.Is(err, store.ErrAway)
}

// readBucket reads a file that the disks have failed to give. A file counts as lost only on the word of the right
// bucket, since the ledger then forgets it. A bucket that is away, or empty, or another one, is only an error.
func (l *Ledger) readBucket(ctx context.Context, name string, offset, n int64, ofDisks error) ([]byte, error) {
	data, err := l.cfg.Bucket.ReadAt(ctx, filesPrefix+name, offset, n)
	switch {
	case !errors.Is(err, bucket.ErrNoObject):
		return data, err
	case !errors.Is(ofDisks, store.ErrNotFound): // it was never uploaded
		return nil, ofDisks
	}
	v, viewErr := l.View(ctx)
	if viewErr != nil || !slices.ContainsFunc(v.storedFiles(), func(f storedFile) bool { return f.name == name }) {
		return nil, cmp.Or(viewErr, ofDisks)
	}
	state, _, stateErr := l.bucketState(ctx)
	newest, listErr := l.newestSnapshot(ctx)
	if stateErr != nil || listErr != nil || newest.Term == 0 || newest.Term != state.Term || newest.ID != state.ID {
		return nil, errors.Join(err, stateErr, listErr)
	}
	return nil, fmt.Errorf("%w: %w", store.ErrLost, err)
}

// storedFile is one file of the store that the ledger names.
type storedFile struct {
	region      string
	name, whole string // of a part, and of its File
	bytes       int64
	// spent is the share of its usual life that is over. The most spent leave the disks first.
	spent float64
}

func (v *View) storedFiles() (all []storedFile) {
	present := v.Present()
	var r *Region
	add := func(f File, until time.Time, life time.Duration) {
		parts := f.parts()
		for _, name := range parts {
			all = append(all, storedFile{r.Name, name, f.Name, f.stored() / int64(len(parts)), float64(present.Sub(until)) / float64(life)})
		}
	}
	lives := append(DefaultLimits.RetainSteps[:], DefaultLimits.RetainSums)
	for _, r = range v.Regions {
		add(r.Horizon.Checkpoint, present, day)
		for _, rec := range slices.Concat(r.Records, r.Conflicts) {
			for _, f := range rec.files() {
				if f == rec.Model || f == rec.Full || f == rec.Retained {
					add(f, rec.End, DefaultLimits.RetainModels)
				} else {
					add(f, rec.End, lives[0])
				}
			}
		}
		for b := range r.blocks.all {
			add(b.File, b.end(), lives[b.Level])
		}
	}
	return all
}
