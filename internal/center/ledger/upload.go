package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// With a bucket, one node at a time copies the ledger there, in rounds:
//
//  1. It reads all the ledger's keys at one moment. That is a snapshot.
//  2. It uploads the files that the snapshot names, and that the bucket lacks.
//  3. It uploads the snapshot.
//  4. It deletes earlier snapshots, and the objects that were there before step 1 and that the snapshot does not name.
//
// So the newest snapshot always has all its files, wherever a node dies. A node that has lost the role can do no harm either:
// no file is named again once the ledger has dropped it, and it knows of no object that is newer than its own snapshot.
// Files of a stored snapshot leave the disks when those fill. A center with an empty ledger starts from the newest snapshot.
// See docs/reference/bucket.md and journal/bucket.md.

const (
	filesPrefix     = "files/"
	snapshotsPrefix = "snapshots/"
	bucketKey       = "bucket/state"
	// uploadBytes is about the most that is uploaded at once, and uploadFiles the most files.
	// A full region's model takes 200 MB, and one connection to a bucket cannot be counted on for twelve of those a minute.
	uploadBytes, uploadFiles = 640 << 20, 16
)

var snapshotFormat = codec.Format{Name: "snapshot of the ledger", Magic: "TFLS", Version: 1}

var snapshotPacker, snapshotUnpacker = codec.Zstd(zstd.SpeedFastest, 1<<20, 4<<30)

var snapshotTime = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "tracefold_center_bucket_snapshot_seconds", Help: "When the ledger was last copied to the bucket with all its files, in Unix seconds."})

// snapshotID orders snapshots. A center takes a new term whenever it finds a bucket that it did not leave so itself.
type snapshotID struct {
	Term, Number int64
	ID           string // random, for each term
}

const snapshotName = snapshotsPrefix + "%010d-%015d-%s"

func (id snapshotID) name() string { return fmt.Sprintf(snapshotName, id.Term, id.Number, id.ID) }

// bucketState is the value of bucketKey.
type bucketState struct {
	snapshotID           // of the last that was begun
	Saved      time.Time `json:",omitzero"` // when the last that was finished was taken
	// Shared means that the bucket has had a history which this ledger did not start from. No object is then deleted that the ledger has not named.
	Shared bool `json:",omitempty"`
}

func (l *Ledger) bucketState(ctx context.Context) (s bucketState, found bool, _ error) {
	e, err := l.cluster.Get(ctx, bucketKey)
	if err != nil || e.Value == nil {
		return s, false, err
	}
	err = format.UnwrapJSON(e.Value, &s)
	return s, true, err
}

// newestSnapshot returns the zero value if the bucket has none.
func (l *Ledger) newestSnapshot(ctx context.Context) (id snapshotID, _ error) {
	names, err := l.cfg.Bucket.List(ctx, snapshotsPrefix)
	for _, name := range slices.Backward(names) {
		if _, scanErr := fmt.Sscanf(name, snapshotName, &id.Term, &id.Number, &id.ID); scanErr == nil {
			return id, err
		}
	}
	return snapshotID{}, err
}

// checkBucketRead fails while the ledger is empty, and the bucket may have a history that it must start from.
func (l *Ledger) checkBucketRead(ctx context.Context) error {
	if l.cfg.Bucket == nil || !l.Cached().empty() {
		return nil
	}
	if _, found, err := l.bucketState(ctx); found || err != nil {
		return err
	}
	return fmt.Errorf("%w: it has no history, and has yet to read any in its bucket", ErrUnavailable)
}

func (v *View) empty() bool {
	return !slices.ContainsFunc(v.Regions, func(r *Region) bool { return r.Epoch > 0 })
}

// uploader is one node's time in the role.
type uploader struct {
	*Ledger
	fence coord.Cond
	state bucketState
	// As of the last round: Limits.CacheBytes, and the size of the snapshot before it was compressed.
	cacheBytes, snapshotBytes int64

	mu sync.Mutex
	// objects has the files that are known to be in the bucket, each with whether it is this center's to delete.
	objects map[string]bool
	relist  bool // an upload has failed, and so may have left an object that is not among those
}

// tendBucket takes turns at the role, and keeps this node's metric current, until ctx ends.
func (l *Ledger) tendBucket(ctx context.Context) {
	var role sync.WaitGroup
	defer role.Wait()
	role.Go(func() { l.cluster.Lead(ctx, "bucket", l.upload) })
	for clock.Sleep(ctx, keepInterval) {
		if state, found, err := l.bucketState(ctx); found && err == nil {
			snapshotTime.Set(float64(max(state.Saved.Unix(), 0)))
		}
	}
}

// upload runs rounds. After a few failures it gives way, as the fault may be this node's.
func (l *Ledger) upload(ctx context.Context, fence coord.Cond) {
	u := &uploader{Ledger: l, fence: fence}
	interval := min(max(2*cmp.Or(l.cfg.Window, time.Minute), keepInterval/2), 2*time.Minute)
	for failures := 0; ctx.Err() == nil && (failures < 10 || len(l.cluster.Live()) == 1); {
		began := time.Now()
		switch err := u.round(ctx); {
		case err == nil:
			failures = 0
			u.rest(ctx, began.Add(interval))
		case errors.Is(err, errOvertaken):
			clock.Sleep(ctx, time.Second)
		case ctx.Err() == nil:
			failures++
			slog.Warn("cannot copy history to the bucket", "err", err)
			clock.Sleep(ctx, keepInterval/2)
		}
	}
}

// rest waits until a time, or until the new files take an eighth of what the disks may keep. Files leave those only in a round,
// and twelve busy regions fill small disks within two windows. A round is not worth it for less than its snapshot takes.
func (u *uploader) rest(ctx context.Context, until time.Time) {
	const look = 5 * time.Second
	for clock.Sleep(ctx, min(time.Until(until), look)) && time.Now().Before(until) {
		if u.cacheBytes > 0 && u.newBytes() > max(u.cacheBytes/8, 4*u.snapshotBytes) {
			return
		}
	}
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
	entries, err := u.cluster.List(ctx, regionPrefix)
	v := emptyView(u.cfg).with(entries, u.cfg)
	if err = cmp.Or(err, v.err); err != nil {
		return err
	}
	files := v.storedFiles()
	slices.SortFunc(files, func(a, b storedFile) int { return cmp.Compare(a.spent, b.spent) })
	if err := u.uploadFiles(ctx, files); err != nil {
		return err
	}
	if err := u.cfg.Bucket.Put(ctx, u.state.name(), encodeSnapshot(entries)); err != nil {
		return err
	}
	u.state.Saved, u.snapshotBytes = taken, 0
	for _, e := range entries {
		u.snapshotBytes += int64(len(e.Value))
	}
	if err := u.saveState(ctx); err != nil {
		return err
	}
	return errors.Join(u.evict(ctx, files), u.deleteGarbage(ctx, files))
}

func (u *uploader) saveState(ctx context.Context, more ...coord.Op) error {
	done, err := u.cluster.Txn(ctx, []coord.Cond{u.fence}, append(more, coord.Put(bucketKey, format.WrapJSON(u.state)))...)
	if !done && err == nil {
		err = errOvertaken
	}
	return err
}

// open compares the bucket with what the center knows of it, and starts an empty ledger from it.
func (u *uploader) open(ctx context.Context) error {
	state, known, err := u.bucketState(ctx)
	if err == nil && !known {
		err = u.cfg.Bucket.Create(ctx)
	}
	if err != nil {
		return err
	}
	newest, err := u.newestSnapshot(ctx)
	if err != nil {
		return err
	}
	if newest.ID != state.ID && newest.name() < state.name() && !state.Saved.IsZero() {
		u.objects = nil
		return fmt.Errorf("it lacks this center's history, so it may be the wrong one; if that history is gone for good, create an empty object named %s", state.name())
	}
	if u.state = state; !known || newest.name() > state.name() {
		u.state = bucketState{snapshotID: snapshotID{Term: newest.Term + 1, ID: rand.Text()[:12]}, Shared: newest.Term > 0}
		if err := u.beginTerm(ctx, newest); err != nil {
			return err
		}
	}
	if u.objects != nil {
		return nil
	}
	names, err := u.cfg.Bucket.List(ctx, filesPrefix)
	if err != nil {
		return err
	}
	u.objects = map[string]bool{}
	for _, name := range names {
		u.objects[strings.TrimPrefix(name, filesPrefix)] = !u.state.Shared
	}
	return nil
}

// beginTerm records a new term, in the transaction that completes an empty ledger from the newest snapshot.
func (u *uploader) beginTerm(ctx context.Context, newest snapshotID) error {
	v, err := u.View(ctx)
	if u.objects = nil; err != nil {
		return err
	}
	if newest.Term == 0 {
		return u.saveState(ctx)
	}
	if !v.empty() {
		slog.Error("The bucket has a later history than this center. It is neither read nor deleted", "snapshot", newest.name())
		return u.saveState(ctx)
	}
	data, err := u.cfg.Bucket.ReadAt(ctx, newest.name(), 0, -1)
	if err != nil {
		return err
	}
	slog.Warn("Rebuilding the ledger from the bucket", "snapshot", newest.name())
	first, last, err := decodeSnapshot(data)
	if err != nil {
		return err
	}
	if done, err := coord.Split(ctx, u.cluster, []coord.Cond{u.fence}, first); !done {
		return cmp.Or(err, errOvertaken)
	}
	u.state.Shared = false
	return u.saveState(ctx, append(last, coord.Put(tickKey, []byte{1}))...)
}

func encodeSnapshot(entries []coord.Entry) []byte {
	var b []byte
	for _, e := range entries {
		b = codec.AppendBytes(codec.AppendBytes(b, e.Key), e.Value)
	}
	return snapshotFormat.Wrap(nil, snapshotPacker.EncodeAll(b, nil))
}

// decodeSnapshot returns the operations that put a snapshot's keys back. Nothing shows until the last ones, which must go together.
func decodeSnapshot(data []byte) (first [][]coord.Op, last []coord.Op, err error) {
	if data, err = snapshotFormat.Unwrap(data); err == nil {
		data, err = snapshotUnpacker.DecodeAll(data, nil)
	}
	in := codec.NewReader(data)
	for err == nil && in.Len() > 0 {
		key := string(in.Bytes())
		put := coord.Put(key, in.Bytes())
		if err = in.Err(); strings.HasSuffix(key, "/") { // a region has one key of that kind, as it has one head
			last = append(last, put)
		} else {
			first = append(first, []coord.Op{put})
		}
	}
	return first, last, err
}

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
			data, err := u.files.Get(ctx, f.name)
			if err != nil {
				unread.Store(new(u.skip(ctx, f, err)))
				return nil
			}
			if err = u.cfg.Bucket.Put(ctx, filesPrefix+f.name, data); err == nil {
				u.mu.Lock()
				defer u.mu.Unlock()
				u.objects[f.name] = true
			}
			return err
		})
	}
	if err := uploads.Wait(); err != nil {
		u.relist = true
		return err
	}
	return *cmp.Or(unread.Load(), new(error))
}

// skip returns the error of a round in which a file could not be read.
func (u *uploader) skip(ctx context.Context, f storedFile, err error) error {
	switch {
	case errors.Is(err, store.ErrLost):
		return cmp.Or(u.Repair(ctx, f.region, f.whole), errOvertaken)
	case errors.Is(err, store.ErrNotFound):
		return errOvertaken
	}
	return err
}

// evict takes files that the bucket has off the disks, from the end of a list, until the rest fit.
func (u *uploader) evict(ctx context.Context, files []storedFile) error {
	if u.cfg.Limits == nil {
		return nil
	}
	limits, err := u.cfg.Limits(ctx)
	if u.cacheBytes = limits.CacheBytes; err != nil || limits.CacheBytes == 0 {
		return err
	}
	var deletions [][]coord.Op
	var kept int64
	for _, f := range files {
		if !u.files.Named(f.name) {
			continue
		}
		if kept += f.bytes; kept > limits.CacheBytes {
			deletions = append(deletions, []coord.Op{store.DeleteOp(f.name)})
		}
	}
	_, err = coord.Split(ctx, u.cluster, []coord.Cond{u.fence}, deletions)
	return err
}

// deleteGarbage deletes what the snapshot that was just stored does not need, given its files.
func (u *uploader) deleteGarbage(ctx context.Context, files []storedFile) error {
	snapshots, err := u.cfg.Bucket.List(ctx, snapshotsPrefix)
	if err != nil {
		return err
	}
	garbage := slices.DeleteFunc(snapshots, func(name string) bool {
		return name >= u.state.name() || u.state.Shared && !strings.HasSuffix(name, u.state.ID)
	})
	needed := map[string]bool{}
	for _, f := range files {
		needed[f.name] = true
	}
	for name, own := range u.objects {
		if own && !needed[name] {
			garbage = append(garbage, filesPrefix+name)
			delete(u.objects, name)
		}
	}
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.SetLimit(uploadFiles)
	for _, name := range garbage {
		deletions.Go(func() error { return u.cfg.Bucket.Delete(ctx, name) })
	}
	if err = deletions.Wait(); err != nil || u.relist {
		u.objects, u.relist = nil, false
	}
	return err
}
