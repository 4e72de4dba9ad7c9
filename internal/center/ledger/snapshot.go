package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/base/codec"
	"tracefold/internal/node/coord"
)

// A snapshot in the bucket has the keys of the ledger at one moment, and those of Config.Beside. A center with an empty ledger starts from the newest one.

const (
	snapshotsPrefix = "snapshots/"
	filesPrefix     = "files/"
	bucketStateKey  = "bucket/state"

	// These keys are part of every View. The first has the installation that the objects are named for, and is written once the bucket has been read.
	bucketKey = prefix + "bucket"
	// evictedKey is there once some files are only in the bucket.
	evictedKey = prefix + "evicted"
	// rebuiltKey is written by the transaction that completes the ledger from a snapshot.
	rebuiltKey = prefix + "rebuilt"
)

var snapshotFormat = codec.Format{Name: "snapshot of the ledger", Magic: "TFLS", Version: 1}

var snapshotPacker, snapshotUnpacker = codec.Zstd(zstd.SpeedFastest, 1<<20, 4<<30)

var errBucketUnread = fmt.Errorf("%w: it has no history, and has yet to read any in its bucket; `tracefold status` says why", ErrUnavailable)

// Beside is some state of the center that is not the ledger's, and that snapshots hold too.
type Beside struct {
	Prefix string // of its keys in etcd
	// Files means that each key is also the name of a file in the store. Such files never leave the disks, and ReadFile finds them after a rebuild.
	Files bool
}

// bucketUse is what a View knows of the bucket.
type bucketUse struct {
	installation string // empty until the bucket has been read
	evicted      bool
}

// noteBucket takes in a change, if it is of a key about the bucket.
func (v *View) noteBucket(e coord.Entry) bool {
	switch e.Key {
	case bucketKey:
		v.bucket.installation = string(e.Value)
	case evictedKey:
		v.bucket.evicted = true
	case rebuiltKey:
		v.copied = max(v.copied, e.Rev)
	default:
		return false
	}
	return true
}

// NeedsBucket reports whether some of history has ever been only in a bucket.
func (v *View) NeedsBucket() bool { return v.bucket.evicted }

func (v *View) empty() bool {
	return !slices.ContainsFunc(v.Regions, func(r *Region) bool { return r.Epoch > 0 })
}

// checkBucketRead fails while the ledger is empty, and the bucket may have a history that it must start from.
func (l *Ledger) checkBucketRead(v *View) error {
	if l.cfg.Bucket != nil && v.bucket.installation == "" && v.empty() {
		return errBucketUnread
	}
	return nil
}

// snapshotID orders an installation's snapshots. A center takes a new term when it first reads its bucket, and when it finds that its own state has gone back.
type snapshotID struct {
	Term, Number int64
	ID           string // random, for each term
	Installation string
}

const snapshotName = snapshotsPrefix + "%010d-%015d-%12s-%s"

func (id snapshotID) name() string {
	return fmt.Sprintf(snapshotName, id.Term, id.Number, id.ID, id.Installation)
}

// snapshots lists those in the bucket, newest first.
func (l *Ledger) snapshots(ctx context.Context) (ids []snapshotID, _ error) {
	names, err := l.cfg.Bucket.List(ctx, snapshotsPrefix)
	for _, name := range slices.Backward(names) {
		var id snapshotID
		if _, scanErr := fmt.Sscanf(name, snapshotName, &id.Term, &id.Number, &id.ID, &id.Installation); scanErr == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// newestOf returns the first snapshot whose installation is wanted, or the zero value.
func newestOf(ids []snapshotID, wanted func(installation string) bool) snapshotID {
	if i := slices.IndexFunc(ids, func(id snapshotID) bool { return wanted(id.Installation) }); i >= 0 {
		return ids[i]
	}
	return snapshotID{}
}

// bucketState is the value of bucketStateKey.
type bucketState struct {
	snapshotID           // of the last that was begun
	Saved      time.Time `json:",omitzero"` // when the last that was finished was taken
	// Since names a snapshot that the bucket has had. The right bucket has that one, or a later one.
	Since string `json:",omitempty"`
	// From is the ID of the snapshot that this term's ledger was rebuilt from, if it was.
	From string `json:",omitempty"`
}

func (l *Ledger) bucketState(ctx context.Context) (s bucketState, _ error) {
	e, err := l.cluster.Get(ctx, bucketStateKey)
	if err == nil && e.Value != nil {
		err = format.UnwrapJSON(e.Value, &s)
	}
	return s, err
}

// checkNoLaterTerm fails if some snapshots include one of a term that is neither the center's nor before it.
// A rehearsal's bucket has such a snapshot, and so has the right one after a rebuild elsewhere. Only an operator can tell them apart.
func (s bucketState) checkNoLaterTerm(ids []snapshotID) error {
	for _, id := range ids {
		known := id.ID == s.ID || strings.Contains(s.Since, id.ID)
		if s.Since != "" && id.Installation == s.Installation && !known && (id.Term >= s.Term || id.name() > s.Since) {
			return fmt.Errorf("the bucket has another center's history, so it may be the wrong one, and no file leaves the disks; "+
				"if it is the right one and this center's history is wanted, delete %s", id.name())
		}
	}
	return nil
}

// checkRightBucket fails unless the bucket is certainly the one that the center's files left the disks for.
func (l *Ledger) checkRightBucket(ctx context.Context) error {
	s, err := l.bucketState(ctx)
	if err != nil {
		return err
	}
	ids, err := l.snapshots(ctx)
	if err != nil {
		return err
	}
	_, err = l.newestSnapshot(ids, s)
	return cmp.Or(err, s.checkNoLaterTerm(ids))
}

// newestSnapshot returns the newest snapshot of this center's installation, or the zero value. It fails if the bucket cannot be the one that a state is of.
func (l *Ledger) newestSnapshot(ids []snapshotID, s bucketState) (_ snapshotID, err error) {
	ours := l.cfg.owns
	if s.Term > 0 {
		ours = func(installation string) bool { return installation == s.Installation }
	}
	newest := newestOf(ids, ours)
	switch {
	case s.Since != "" && newest.name() < s.Since:
		err = fmt.Errorf("the bucket lacks this center's history, so it may be the wrong one; if that history is gone for good, create an empty object named %s", s.Since)
	case newest.Term == 0 && len(ids) > 0:
		err = fmt.Errorf("the bucket holds the history of another installation, %s, and this center's is %s; give it a bucket or a path of its own. "+
			"If that history is meant to be used here, start an empty center with `installation: %[1]s` in its configuration", ids[0].Installation, l.cfg.installation())
	}
	return newest, err
}

// beginTerm records a new term. If the ledger is empty, it first fills that from the newest snapshot.
func (u *uploader) beginTerm(ctx context.Context, newest snapshotID) error {
	v, err := u.latest(ctx)
	if err != nil {
		return err
	}
	u.objects = nil
	u.state = bucketState{snapshotID: snapshotID{Term: newest.Term + 1, ID: rand.Text()[:12], Installation: cmp.Or(newest.Installation, u.cfg.installation())}}
	last := []coord.Op{coord.Put(bucketKey, []byte(u.state.Installation)), coord.Put(tickKey, []byte{1})}
	if newest.Term == 0 {
		if err := u.checkUnused(ctx); err != nil {
			return err
		}
		return u.saveState(ctx, last...)
	}
	if u.state.Since = newest.name(); !v.empty() {
		slog.Error("The bucket has a later history than this center. It is neither read nor deleted", "snapshot", newest.name())
		return u.saveState(ctx, last...)
	}
	entries, err := u.readSnapshot(ctx, newest.name())
	if err != nil {
		return err
	}
	slog.Warn("Rebuilding the ledger from the bucket", "snapshot", newest.name())
	u.state.From = newest.ID
	// The ledger counts as empty until it has the heads, which must go together.
	var heads []coord.Op
	var others [][]coord.Op
	for _, e := range entries {
		if put := coord.Put(e.Key, e.Value); kindOf(e.Key) == kindHead {
			heads = append(heads, put)
		} else {
			others = append(others, []coord.Op{put})
		}
	}
	if done, err := coord.Split(ctx, u.cluster, []coord.Cond{u.fence}, others); !done {
		return cmp.Or(err, errOvertaken)
	}
	return u.saveState(ctx, slices.Concat(last, heads, []coord.Op{coord.Put(rebuiltKey, []byte{1}), coord.Put(evictedKey, []byte{1})})...)
}

// checkUnused fails if a bucket without a snapshot has files. A copy of a bucket gets its snapshot last, and to begin there would delete all that came before it.
func (u *uploader) checkUnused(ctx context.Context) error {
	names, err := u.cfg.Bucket.List(ctx, filesPrefix)
	if err == nil && len(names) > 0 {
		err = fmt.Errorf("the bucket has %d files of a history, but no snapshot, as while it is being copied; if the snapshot is gone for good, delete the objects under %s", len(names), filesPrefix)
	}
	return err
}

// snapshot is what one round uploads.
type snapshot struct {
	entries []coord.Entry
	view    *View
	files   []storedFile
}

// takeSnapshot reads the ledger last. So a file of digests is only in a snapshot that counts its requests.
func (l *Ledger) takeSnapshot(ctx context.Context) (snapshot, error) {
	var all []coord.Entry
	for _, b := range append(slices.Clip(l.cfg.Beside), Beside{Prefix: regionPrefix}) {
		entries, err := l.cluster.List(ctx, b.Prefix)
		if err != nil {
			return snapshot{}, err
		}
		all = append(all, entries...)
	}
	return l.snapshotOf(all)
}

// snapshotOf finds the files that some keys name.
func (l *Ledger) snapshotOf(entries []coord.Entry) (snapshot, error) {
	s := snapshot{entries: entries}
	var ledger []coord.Entry
	for _, e := range entries {
		if strings.HasPrefix(e.Key, regionPrefix) {
			ledger = append(ledger, e)
		} else if slices.ContainsFunc(l.cfg.Beside, func(b Beside) bool { return b.Files && strings.HasPrefix(e.Key, b.Prefix) }) {
			bytes, _ := l.files.Size(e.Key)
			s.files = append(s.files, storedFile{name: e.Key, bytes: bytes})
		}
	}
	s.view = emptyView(l.cfg).with(ledger, l.cfg)
	s.files = append(s.files, s.view.storedFiles()...)
	return s, s.view.err
}

// kindOf returns the kind of a key of the ledger, or nothing for any other key.
func kindOf(key string) string {
	if rest, ok := strings.CutPrefix(key, regionPrefix); ok {
		return strings.Split(rest+"/", "/")[1]
	}
	return ""
}

// encode also returns the size before compression.
func (s snapshot) encode() (data []byte, bytes int64) {
	for _, e := range s.entries {
		if kindOf(e.Key) != kindTold { // a rebuilt center has yet to be told what it had confirmed
			data = codec.AppendBytes(codec.AppendBytes(data, e.Key), e.Value)
		}
	}
	return snapshotFormat.Wrap(nil, snapshotPacker.EncodeAll(data, nil)), int64(len(data))
}

// readSnapshot returns the keys of one in the bucket.
func (l *Ledger) readSnapshot(ctx context.Context, name string) (entries []coord.Entry, _ error) {
	data, err := l.cfg.Bucket.ReadAt(ctx, name, 0, -1)
	if err != nil {
		return nil, err
	}
	if data, err = snapshotFormat.Unwrap(data); err == nil {
		data, err = snapshotUnpacker.DecodeAll(data, nil)
	}
	for in := codec.NewReader(data); err == nil && in.Len() > 0; err = in.Err() {
		entries = append(entries, coord.Entry{Key: string(in.Bytes()), Value: in.Bytes()})
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return entries, nil
}
