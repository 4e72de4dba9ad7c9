package coord

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	etcddb "go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// A running voter keeps its database's digest from the changes that it applies, and so without
// trusting the disk. It checks the disk against that now and then, and before anyone copies it.

// compareEvery is how many revisions lie between the digests that voters compare.
const compareEvery = 16

// readRunning reads a running etcd's file, as of one moment.
func readRunning(db etcddb.Backend, read func(eachRecord) error) error {
	return faultsAsErrors(func() error {
		tx := db.ConcurrentReadTx()
		defer tx.RUnlock()
		return read(tx.UnsafeForEach)
	})
}

// checkRunning reads all of a running etcd's database.
func checkRunning(db etcddb.Backend) (d *checked, err error) {
	err = readRunning(db, func(each eachRecord) (err error) { d, err = checkDatabase(each); return err })
	return d, err
}

// checkPages checks the structure of a leader's file, which a voter that copies it must be able to open.
func (n *node) checkPages(s *server) error {
	file, err := os.Open(datadir.ToBackendFileName(n.disk.etcdDir()))
	if errors.Is(err, os.ErrNotExist) { // etcd still has it open, but nothing would be left after a restart
		n.damaged(s, err)
	}
	if err != nil {
		return err
	}
	defer file.Close()
	// No commit comes between the two, so the read keeps these pages from being used again.
	db := s.etcd.Server.Backend()
	db.BatchTx().LockOutsideApply()
	read := db.ConcurrentReadTx()
	defer read.RUnlock()
	all, root, err := pagesOf(file)
	if db.BatchTx().Unlock(); err != nil {
		return err
	}
	if err = faultsAsErrors(func() error { return all.tree(root, nil, nil) }); err != nil {
		n.damaged(s, err)
	}
	return err
}

// damaged ends the membership. What is then left on the disk is for inspect to judge.
func (n *node) damaged(s *server, err error) {
	n.failed(s, fmt.Errorf("its etcd data is damaged: %w", err))
}

// verify ends the membership unless the database is whole.
func (n *node) verify(s *server) error {
	db := s.etcd.Server.Backend()
	_, err := checkRunning(db)
	if err != nil && db == s.etcd.Server.Backend() {
		n.damaged(s, err)
	}
	return err
}

// audit keeps the digest until ctx ends.
func (n *node) audit(ctx context.Context, s *server) {
	for ctx.Err() == nil {
		// A leader's copy takes the place of the database, which is then closed.
		db := s.etcd.Server.Backend()
		if err := faultsAsErrors(func() error { return n.keepDigest(ctx, s, db) }); err != nil && db == s.etcd.Server.Backend() {
			n.damaged(s, err)
			return
		}
	}
}

// keepDigest returns nil if it has to begin again.
func (n *node) keepDigest(ctx context.Context, s *server, db etcddb.Backend) error {
	d, err := checkRunning(db)
	if err != nil {
		return err
	}
	changes := s.etcd.Server.Watchable().NewWatchStream()
	defer changes.Close()
	if _, err := changes.Watch(ctx, 0, []byte{0}, []byte{}, d.Rev+1); err != nil {
		return errors.Join(errGap, err)
	}
	due := time.Tick(s.history)
	for db == s.etcd.Server.Backend() {
		storeDigest(db, storedDigest{d.digest, s.etcd.Server.AppliedIndex()})
		select {
		case <-ctx.Done():
			return nil
		case <-due:
			if len(n.list().Voters) == 1 { // it has no other copy to take, so it carries on while it can
				continue
			}
			if _, err := checkRunning(db); err != nil {
				return err
			}
		case batch := <-changes.Chan():
			if batch.CompactRevision != 0 {
				return nil
			}
			for i, e := range batch.Events {
				rev := e.Kv.ModRevision
				d.change(rev, e.Kv, e.Type == mvccpb.Event_DELETE)
				if rev%compareEvery == 0 && (i+1 == len(batch.Events) || batch.Events[i+1].Kv.ModRevision != rev) {
					s.digest.Store(new(d.digest))
				}
			}
		}
	}
	return nil
}

// storeDigest reaches the disk with the changes that d sums up, or after them.
func storeDigest(db etcddb.Backend, d storedDigest) {
	tx := db.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	tx.UnsafePut(schema.Meta, []byte(digestKey), seal(digestKey, encode(d)))
}
