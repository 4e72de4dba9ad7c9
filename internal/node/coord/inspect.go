package coord

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcddb "go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

var errNoData = errors.New("there is no etcd data")

// raftLog is what a stopped etcd's data holds. Its positions lack their bootstrap.
type raftLog struct {
	end, committed position
	members        int // how many of them vote, at the least
}

// errUnread marks a failure to read, which says nothing about the data.
var errUnread = errors.New("cannot read etcd's data")

// inspect reads all of a stopped etcd's data. etcd itself answers most damage by
// ending the process, and overlooks some. It also reports a failed read as damage or
// as absence, so a finding counts only if it repeats after every byte could be read.
func inspect(dir string) (log raftLog, err error) {
	try := func() (err error) { log, err = inspectOnce(dir); return err }
	if faultsAsErrors(try) == nil {
		return log, nil
	}
	if err := readThrough(dir); err != nil {
		return raftLog{}, fmt.Errorf("%w: %w", errUnread, err)
	}
	err = faultsAsErrors(try)
	for _, passing := range []error{syscall.EIO, syscall.ENOMEM, syscall.EMFILE, syscall.ENFILE, syscall.ESTALE, fs.ErrPermission, bolterrors.ErrTimeout} {
		if errors.Is(err, passing) {
			return raftLog{}, fmt.Errorf("%w: %w", errUnread, err)
		}
	}
	return log, err
}

// readThrough reads every file under dir, which need not exist.
func readThrough(dir string) error {
	if !exists(dir) {
		return nil
	}
	return fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		f, err := os.Open(filepath.Join(dir, path))
		if err != nil {
			return err
		}
		defer f.Close()
		_, err = io.Copy(io.Discard, f)
		return err
	})
}

func inspectOnce(dir string) (log raftLog, err error) {
	if !wal.Exist(datadir.ToWALDir(dir)) {
		return log, errNoData
	}
	w, err := openLog(dir, wal.OpenForRead)
	if err != nil {
		return log, fmt.Errorf("the log: %w", err)
	}
	_ = w.Close() // it was only read
	db, err := inspectDatabase(datadir.ToBackendFileName(dir))
	if err != nil {
		return log, fmt.Errorf("%s: %w", datadir.ToBackendFileName(dir), err)
	}
	applied := db.applied
	if applied > w.end.Index {
		err = fmt.Errorf("the log ends at %d, but %d was applied", w.end.Index, applied)
	}
	log = raftLog{end: w.end, members: db.members}
	for _, e := range w.entries {
		if e.GetIndex() <= max(applied, w.hard.GetCommit()) {
			log.committed = position{Term: e.GetTerm(), Index: e.GetIndex()}
		}
		if db.skipped(e) {
			err = fmt.Errorf("entry %d of the log counts as applied, but was not", e.GetIndex())
		}
		if e.GetIndex() > applied && e.GetType() == raftpb.EntryConfChange {
			log.members-- // it may remove one
		}
	}
	return log, err
}

// openedLog is etcd's write-ahead log, read from its last snapshot on.
type openedLog struct {
	*wal.WAL
	owner   *pb.Metadata
	start   *walpb.Snapshot
	hard    *raftpb.HardState
	entries []*raftpb.Entry
	end     position
}

func openLog(dir string, open func(*zap.Logger, string, *walpb.Snapshot) (*wal.WAL, error)) (w openedLog, err error) {
	dir = datadir.ToWALDir(dir)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if len(snapshots) == 0 {
		return w, errors.Join(errors.New("it has no start"), err)
	}
	snapshot := snapshots[len(snapshots)-1]
	w.end = position{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}
	if w.WAL, err = open(zap.NewNop(), dir, snapshot); err != nil {
		return w, err
	}
	var head []byte
	w.owner, w.start = new(pb.Metadata), snapshot
	if head, w.hard, w.entries, err = w.ReadAll(); err == nil {
		err = proto.Unmarshal(head, w.owner)
	}
	if len(w.entries) > 0 {
		last := w.entries[len(w.entries)-1]
		w.end = position{Term: last.GetTerm(), Index: last.GetIndex()}
	}
	if commit := w.hard.GetCommit(); err == nil && (commit > w.end.Index || commit == 0) {
		err = fmt.Errorf("it ends at %d, with %d committed", w.end.Index, commit)
	}
	if err != nil {
		err = errors.Join(err, w.Close())
	}
	return w, err
}

func inspectDatabase(path string) (d *checked, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return nil, err
	}
	defer db.Close()
	err = db.View(func(tx *bolt.Tx) (err error) {
		size := uint64(db.Info().PageSize)
		all := pages{file, size, uint64(tx.Size()) / size, map[uint64]bool{}}
		if err := all.tree(uint64(tx.Cursor().Bucket().Root()), nil, nil); err != nil {
			return err
		}
		d, err = checkDatabase(func(b etcddb.Bucket, visit func(key, value []byte) error) error {
			return tx.Bucket(b.Name()).ForEach(visit)
		})
		return err
	})
	return d, err
}
