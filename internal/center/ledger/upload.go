package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// With a bucket, one node at a time copies the ledger there, in rounds:
//
//  1. It reads all the ledger's keys at one moment. That is a snapshot (snapshot.go).
//  2. It uploads the files that the snapshot names, and that the bucket lacks.
//  3. It uploads the snapshot.
//  4. If the disks are filling, it takes some of the snapshot's files off them (evict.go).
//  5. It deletes its earlier snapshots, and the objects that were there before step 1 and that no snapshot names (garbage.go).
//
// So the newest snapshot always has all its files, wherever a node dies. A node that has lost the role can do no harm either:
// no file is named again once the ledger has dropped it, and it knows of no object that is newer than its own snapshot.
// See docs/reference/bucket.md and journal/bucket.md.

const (
	bucketRole = "bucket"
	// uploadBytes is about the most that is uploaded at once, and uploadFiles the most files.
	// A full region's model takes 200 MB, and one connection to a bucket cannot be counted on for twelve of those a minute.
	uploadBytes, uploadFiles = 640 << 20, 16
	// relistAfter is how long a list of the bucket's files is trusted. An object that has gone is then uploaded again, if the disks have it.
	relistAfter = time.Hour
)

// uploader is one node's time in the role.
type uploader struct {
	*Ledger
	fence  coord.Cond
	state  bucketState
	health BucketStatus
	// doubt is why the bucket may be the wrong one, though it takes snapshots. Meanwhile no file leaves the disks, and state.Since stays.
	doubt error
	// As of the last round: Limits.CacheBytes, the size of the snapshot before it was compressed, and the keys that the regions dropped.
	cacheBytes, snapshotBytes int64
	dropped                   string

	// others has the snapshots of other histories that the last round found, each with the files that it names.
	others map[string][]storedFile

	mu sync.Mutex
	// objects has the files that are known to be in the bucket, each with whether it is this center's to delete.
	objects map[string]bool
	listed  time.Time // zero if an upload has failed, and so may have left an object that is not among those
}

// tendBucket takes turns at the role, and keeps this node's metric current, until ctx ends.
func (l *Ledger) tendBucket(ctx context.Context) {
	var role sync.WaitGroup
	defer role.Wait()
	role.Go(func() { l.cluster.Lead(ctx, bucketRole, l.upload) })
	l.publishSnapshotTime(ctx)
}

// uploadInterval is the longest time from the start of one round to the next, if rounds are quick.
func (c Config) uploadInterval() time.Duration {
	return min(max(2*cmp.Or(c.Window, time.Minute), keepInterval/2), 2*time.Minute)
}

// upload runs rounds. After a few failures it gives way, as the fault may be this node's.
func (l *Ledger) upload(ctx context.Context, fence coord.Cond) {
	u := &uploader{Ledger: l, fence: fence}
	u.takeOver(ctx)
	for failures := 0; ctx.Err() == nil && (failures < 10 || len(l.cluster.Live()) == 1); {
		began := time.Now()
		switch err := u.round(ctx); {
		case err == nil:
			failures = 0
			u.report(ctx, u.doubt)
			u.rest(ctx, began.Add(l.cfg.uploadInterval()))
		case errors.Is(err, errOvertaken):
			clock.Sleep(ctx, time.Second)
		case ctx.Err() == nil:
			failures++
			u.report(ctx, err)
			clock.Sleep(ctx, keepInterval/2)
		}
	}
}

// rest waits until a time, or until the new files take an eighth of what the disks may keep. Files leave those only in a round,
// and twelve busy regions fill small disks within two windows. A round is not worth it for less than its snapshot takes.
// A key that is newly dropped ends the wait too, or a center that is rebuilt meanwhile would show it until its region reports.
func (u *uploader) rest(ctx context.Context, until time.Time) {
	const look = 5 * time.Second
	for clock.Sleep(ctx, min(time.Until(until), look)) && time.Now().Before(until) {
		if u.cacheBytes > 0 && u.newBytes() > max(u.cacheBytes/8, 4*u.snapshotBytes) || u.Cached().droppedKeys() != u.dropped {
			return
		}
	}
}

func (v *View) droppedKeys() string {
	var all []byte
	for _, r := range v.Regions {
		all = fmt.Appendln(all, r.Name, r.Dropped().Keys())
	}
	return string(all)
}

// newBytes returns the size of the files that the bucket lacks.
func (u *uploader) newBytes() (n int64) {
	for _, f := range u.Cached().storedFiles() {
		if _, there := u.objects[f.name]; !there {
			n += f.bytes
		}
	}
	return n
}

func (u *uploader) round(ctx context.Context) error {
	if err := u.open(ctx); err != nil {
		return err
	}
	// The number comes first, so that a later number is of a later moment.
	if u.state.Number++; u.saveState(ctx) != nil {
		return errOvertaken
	}
	taken := u.Now()
	s, err := u.takeSnapshot(ctx)
	if err != nil {
		return err
	}
	if err := u.uploadFiles(ctx, s.files); err != nil {
		return err
	}
	data, bytes := s.encode()
	if err := u.cfg.Bucket.Put(ctx, u.state.name(), data); err != nil {
		return err
	}
	u.state.Saved, u.snapshotBytes, u.dropped = taken, bytes, s.view.droppedKeys()
	if u.doubt == nil {
		u.state.Since = u.state.name()
	}
	if err := u.saveState(ctx); err != nil {
		return err
	}
	return errors.Join(u.evict(ctx, s.files), u.deleteGarbage(ctx, s.files))
}

func (u *uploader) saveState(ctx context.Context, more ...coord.Op) error {
	done, err := u.cluster.Txn(ctx, []coord.Cond{u.fence}, append(more, coord.Put(bucketStateKey, format.WrapJSON(u.state)))...)
	if !done && err == nil {
		err = errOvertaken
	}
	return err
}

// recognize compares the bucket with what the center knows of it, and starts an empty ledger from it.
func (u *uploader) recognize(ctx context.Context) (err error) {
	if u.state, err = u.bucketState(ctx); err == nil && u.state.Since == "" {
		err = u.cfg.Bucket.Create(ctx)
	}
	if err != nil {
		return err
	}
	ids, err := u.snapshots(ctx)
	if err != nil {
		return err
	}
	newest, err := u.newestSnapshot(ids, u.state)
	if err != nil {
		return err
	}
	if u.doubt = u.state.checkNoLaterTerm(ids); u.doubt != nil {
		v, err := u.latest(ctx)
		switch {
		case err != nil:
			return err
		case v.empty(): // it has nothing to lose
			u.doubt = nil
		case slices.ContainsFunc(ids, func(id snapshotID) bool { return id.ID == u.state.ID && id.Number > u.state.Number }):
			return u.doubt // the center has gone back too, and its snapshots would replace that later one
		default:
			return nil
		}
	}
	if u.state.Term == 0 || newest.name() > u.state.name() {
		return u.beginTerm(ctx, newest)
	}
	return nil
}

// open prepares a round. It lists the bucket's files if the last list is old, or may be of another bucket.
func (u *uploader) open(ctx context.Context) error {
	doubted := u.doubt != nil
	err := u.recognize(ctx)
	if err != nil || doubted != (u.doubt != nil) {
		u.listed = time.Time{}
	}
	if err != nil || u.objects != nil && time.Since(u.listed) < relistAfter {
		return err
	}
	names, err := u.cfg.Bucket.List(ctx, u.object(""))
	if err != nil {
		return err
	}
	_, others, err := u.sortSnapshots(ctx)
	if err != nil {
		return err
	}
	objects := map[string]bool{}
	for _, name := range names {
		name = strings.TrimPrefix(name, u.object(""))
		// The center of another history may still run, and have uploaded files for its next snapshot.
		objects[name] = len(others) == 0 || u.objects[name]
	}
	u.objects, u.listed = objects, time.Now()
	return nil
}

func (u *uploader) object(file string) string { return objectName(u.state.Installation, file) }

// uploadFiles uploads those that the bucket lacks. The smallest go first, as the ledger soon replaces some of them.
// If it has, the error is errOvertaken, and the next round has less to do.
func (u *uploader) uploadFiles(ctx context.Context, files []storedFile) error {
	var missing []storedFile
	for _, f := range files {
		if _, there := u.objects[f.name]; there {
			u.objects[f.name] = true
		} else {
			missing = append(missing, f)
		}
	}
	slices.SortFunc(missing, func(a, b storedFile) int { return cmp.Compare(a.bytes, b.bytes) })
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(uploadFiles)
	var unread atomic.Pointer[error]
	memory := semaphore.NewWeighted(uploadBytes)
	for _, f := range missing {
		uploads.Go(func() error {
			if err := memory.Acquire(ctx, min(f.bytes, uploadBytes)); err != nil {
				return err
			}
			defer memory.Release(min(f.bytes, uploadBytes))
			data, err := u.content(ctx, f)
			if err != nil {
				if err = u.skip(ctx, f, err); err != nil {
					unread.Store(&err)
				}
				return nil
			}
			if err = u.cfg.Bucket.Put(ctx, u.object(f.name), data); err == nil {
				u.mu.Lock()
				defer u.mu.Unlock()
				u.objects[f.name] = true
			}
			return err
		})
	}
	if err := uploads.Wait(); err != nil {
		u.listed = time.Time{}
		return err
	}
	return *cmp.Or(unread.Load(), new(error))
}

// content returns what is to be uploaded. A label that is lost becomes an empty one.
func (u *uploader) content(ctx context.Context, f storedFile) ([]byte, error) {
	file, isLabel := strings.CutSuffix(f.name, labelSuffix)
	if !isLabel || f.beside() {
		return u.files.Get(ctx, f.name)
	}
	label, err := u.files.Label(ctx, file)
	if errors.Is(err, store.ErrLost) {
		return nil, nil
	}
	return label, err
}

// skip returns the error of a round in which a file could not be read.
func (u *uploader) skip(ctx context.Context, f storedFile, err error) error {
	lost, gone := errors.Is(err, store.ErrLost), errors.Is(err, store.ErrNotFound)
	switch {
	case f.beside() && (lost || gone):
		return nil
	case lost:
		return cmp.Or(u.Repair(ctx, f.region, f.whole), errOvertaken)
	case gone:
		return errOvertaken
	}
	return err
}
