package coord

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// commitAll readies a log to lead alone, in a term that no earlier member has reached.
// A forced new cluster drops the entries that are not marked as committed, although other
// voters may have confirmed them to a client. It also leaves a learner a learner.
func (d *disk) commitAll(term uint64) error {
	if !wal.Repair(zap.NewNop(), datadir.ToWALDir(d.etcdDir())) {
		return errors.New("the torn end of etcd's log cannot be removed")
	}
	w, err := openLog(d.etcdDir(), wal.Open)
	if err != nil {
		return err
	}
	term, member := max(term, w.hard.GetTerm()+1), w.owner.GetNodeID()
	start := &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: w.start.GetConfState()}}
	if !slices.Contains(storage.GetEffectiveNodeIDsFromWALEntries(zap.NewNop(), start, w.entries), member) {
		if err := w.Close(); err != nil {
			return err
		}
		return d.commitAsNewMember(w, term)
	}
	self := membership.ConfigChangeContext{Member: membership.Member{ID: types.ID(member)}, IsPromote: true}
	change, err := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &member, Context: encode(self)})
	if index := w.end.Index + 1; err == nil {
		promotion := &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: change, Term: &term, Index: &index}
		err = w.Save(&raftpb.HardState{Term: &term, Commit: &index}, []*raftpb.Entry{promotion})
	}
	return errors.Join(err, w.Close()) // Close syncs
}

// commitAsNewMember is commitAll for a log whose member was removed. etcd never takes an id
// back, so the log is written again under a new one, which a forced new cluster then adds.
func (d *disk) commitAsNewMember(old openedLog, term uint64) error {
	old.owner.NodeID = new(rand.Uint64())
	owner, err := proto.Marshal(old.owner)
	if err != nil {
		return err
	}
	if err := d.holdAside(); err != nil {
		return err
	}
	if err := linkAll(d.asideDir(), []string{datadir.ToSnapDir(".")}, d.etcdDir()); err != nil {
		return err
	}
	w, err := wal.Create(zap.NewNop(), datadir.ToWALDir(d.etcdDir()), owner)
	if err != nil {
		return err
	}
	err = errors.Join(w.SaveSnapshot(old.start), w.Save(&raftpb.HardState{Term: &term, Commit: &old.end.Index}, old.entries), w.Close())
	if err != nil {
		return err
	}
	if err := d.update(func(s *state) { s.Joining = false }); err != nil {
		return err
	}
	return os.RemoveAll(d.asideDir())
}
