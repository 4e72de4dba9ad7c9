package coord

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

var errNoData = errors.New("there is no etcd data")

// position is a place in the raft log.
type position struct{ Term, Index uint64 }

// inspect reads all of a stopped etcd's data, and returns the end of its log. etcd
// itself answers most damage by ending the process, and overlooks some.
func inspect(dir string) (end position, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // the database is mapped
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("unreadable: %v", p)
		}
	}()
	if !wal.Exist(datadir.ToWALDir(dir)) {
		return end, errNoData
	}
	w, _, end, err := openLog(dir, wal.OpenForRead)
	if err != nil {
		return end, fmt.Errorf("the log: %w", err)
	}
	_ = w.Close() // it was only read
	applied, err := inspectDatabase(datadir.ToBackendFileName(dir))
	if err == nil && applied > end.Index {
		err = fmt.Errorf("the log ends at %d, but %d was applied", end.Index, applied)
	}
	return end, err
}

func openLog(dir string, open func(*zap.Logger, string, *walpb.Snapshot) (*wal.WAL, error)) (*wal.WAL, *raftpb.HardState, position, error) {
	dir = datadir.ToWALDir(dir)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if len(snapshots) == 0 {
		return nil, nil, position{}, errors.Join(errors.New("it has no start"), err)
	}
	snapshot := snapshots[len(snapshots)-1]
	end := position{snapshot.GetTerm(), snapshot.GetIndex()}
	w, err := open(zap.NewNop(), dir, snapshot)
	if err != nil {
		return nil, nil, end, err
	}
	_, hard, entries, err := w.ReadAll()
	if len(entries) > 0 {
		last := entries[len(entries)-1]
		end = position{last.GetTerm(), last.GetIndex()}
	}
	if err == nil && (hard.GetCommit() > end.Index || hard.GetCommit() == 0) {
		err = fmt.Errorf("it ends at %d, with %d committed", end.Index, hard.GetCommit())
	}
	if err != nil {
		return nil, nil, end, errors.Join(err, w.Close())
	}
	return w, hard, end, nil
}

// commitAll marks the whole log as committed. A forced new cluster drops the entries
// that are not, although the lost voters may have confirmed them to a client.
func commitAll(dir string) error {
	if !wal.Repair(zap.NewNop(), datadir.ToWALDir(dir)) {
		return errors.New("the torn end of etcd's log cannot be removed")
	}
	w, hard, end, err := openLog(dir, wal.Open)
	if err != nil {
		return err
	}
	hard.Commit = new(end.Index)
	return errors.Join(w.Save(hard, nil), w.Close()) // Close syncs
}

// inspectDatabase returns the index of the last entry applied.
func inspectDatabase(path string) (applied uint64, err error) {
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return 0, err
	}
	defer db.Close()
	err = db.View(func(tx *bolt.Tx) error {
		if b := tx.Bucket(schema.Meta.Name()).Get(schema.MetaConsistentIndexKeyName); b != nil {
			applied = binary.BigEndian.Uint64(b)
		}
		if err := tx.Bucket(schema.Key.Name()).ForEach(inspectRevision); err != nil {
			return err
		}
		var damage error
		for err := range tx.Check() {
			damage = err
		}
		return damage
	})
	return applied, err
}

func inspectRevision(key, value []byte) error {
	var kv mvccpb.KeyValue
	if err := proto.Unmarshal(value, &kv); err != nil || mvcc.IsTombstone(key) {
		return err
	}
	if mvcc.BytesToRev(key).Main != kv.ModRevision {
		return fmt.Errorf("%q is filed under the wrong revision", kv.Key)
	}
	_, err := entryOf(&kv)
	return err
}
