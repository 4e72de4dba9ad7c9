package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/codec"
	"tracefold/internal/center/bucket"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// A bucket's answer to an upload does not prove that it has the object, and hours may have passed since.
// So a file leaves the disks only once a stored snapshot names it, and all of it has just been read back.

const (
	// proofBytes is how much of an object is read back at a time.
	proofBytes = 8 << 20
	// proofsBytes is about the most that one round reads back, so that a first eviction from large disks does not hold up the next snapshot.
	proofsBytes = 32 << 30
)

// evict takes some of a stored snapshot's files off the disks, until the rest fit. It also has the store forget those that only the bucket still has.
func (u *uploader) evict(ctx context.Context, files []storedFile) error {
	if u.cfg.Limits == nil || u.doubt != nil {
		return nil
	}
	limits, err := u.cfg.Limits(ctx)
	if u.cacheBytes = limits.CacheBytes; err != nil || limits.CacheBytes == 0 {
		return nil // expiry logs the error
	}
	slices.SortStableFunc(files, func(a, b storedFile) int { return cmp.Compare(a.spent, b.spent) })
	var leaving []storedFile
	var kept int64
	for _, f := range files {
		if f.beside() || !u.files.Named(f.name) {
			continue
		}
		names := []string{f.name}
		if kept += f.bytes; kept > limits.CacheBytes || u.files.Unavailable(names) && !u.files.Away(names) {
			leaving = append(leaving, f)
		}
	}
	var deletions [][]coord.Op
	var proofs errgroup.Group
	proofs.SetLimit(uploadFiles)
	proving, stop := context.WithCancel(ctx)
	defer stop()
	var read int64
	for _, f := range slices.Backward(leaving) {
		if read += f.bytes; read > proofsBytes || proving.Err() != nil {
			break
		}
		proofs.Go(func() error {
			name, err := u.prove(proving, f)
			u.mu.Lock()
			defer u.mu.Unlock()
			switch {
			case err == nil:
				deletions = append(deletions, []coord.Op{store.DeleteOp(f.name)})
			case errors.Is(err, store.ErrNotFound): // the ledger has dropped it
				return nil
			case errors.Is(err, bucket.ErrNoObject) || errors.Is(err, codec.ErrCorrupt):
				delete(u.objects, name) // so the next round uploads it again
			default:
				defer stop()
			}
			return err
		})
	}
	failure := proofs.Wait()
	if len(deletions) > 0 && !u.Cached().NeedsBucket() {
		deletions = slices.Insert(deletions, 0, []coord.Op{coord.Put(evictedKey, []byte{1}), coord.Put(tickKey, []byte{1})})
	}
	_, err = coord.Split(ctx, u.cluster, []coord.Cond{u.fence}, deletions)
	return cmp.Or(failure, err)
}

// prove reads back a file, and its label if that is uploaded. Each page has a checksum that was made from the disks' copy.
// If it fails, it also returns the name of what it was reading.
func (u *uploader) prove(ctx context.Context, f storedFile) (name string, _ error) {
	size, named := u.files.Size(f.name)
	if !named {
		return f.name, store.ErrNotFound
	}
	for offset := int64(0); offset <= size; offset += proofBytes {
		data, err := u.cfg.Bucket.ReadAt(ctx, u.object(f.name), offset, proofBytes)
		if err == nil && int64(len(data)) != min(size-offset, proofBytes) {
			err = fmt.Errorf("%w: the bucket's %s is not of %d bytes", codec.ErrCorrupt, f.name, size)
		}
		if err != nil {
			return f.name, err
		}
	}
	if !f.labelled {
		return "", nil
	}
	name = f.name + labelSuffix
	stored, err := u.cfg.Bucket.ReadAt(ctx, u.object(name), 0, -1)
	if err != nil {
		return name, err
	}
	label, err := u.files.Store.Label(ctx, f.name)
	if errors.Is(err, store.ErrLost) {
		return "", nil
	} else if err == nil && !bytes.Equal(label, stored) {
		err = fmt.Errorf("%w: the bucket's %s differs", codec.ErrCorrupt, name)
	}
	return name, err
}

// nameAgain returns the nameless files that the ledger does not take to be in the bucket. It gives the others their
// names back, so that they too leave the disks only on proof. There are many if etcd was lost, and the ledger rebuilt from a snapshot.
func (l *Ledger) nameAgain(ctx context.Context, v *View, own []store.Orphan) (others []store.Orphan) {
	if !v.NeedsBucket() {
		return own
	}
	regions := map[string]string{} // by file
	for _, f := range v.storedFiles() {
		if !l.files.Named(f.name) {
			regions[f.name] = f.region
		}
	}
	others = slices.DeleteFunc(slices.Clone(own), func(o store.Orphan) bool { return regions[o.Name] != "" })
	if len(others) == len(own) {
		return others
	}
	all, _ := l.files.Orphans(ctx, labelledPrefixes("/")...) // it fails only as ctx ends
	pieces := map[string][][]coord.Op{}
	for _, o := range all {
		if region := regions[o.Name]; region != "" {
			pieces[region] = append(pieces[region], []coord.Op{o.Op()})
		}
	}
	for region, ops := range pieces {
		_, _ = coord.Split(ctx, l.cluster, []coord.Cond{v.Region(region).sameHorizon()}, ops) // or at the next look
	}
	return others
}
