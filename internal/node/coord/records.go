package coord

import (
	"bytes"
	"runtime/debug"
	"sync"

	etcddb "go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"k8s.io/utils/third_party/forked/golang/btree"
)

// etcd decides each transaction's conditions by its own database, and checks nothing that it reads
// there. A voter with a flipped bit would then commit what the others refuse, and tell its clients so.
// So a running etcd reads its keys from memory. The file is written as before, for the next start.

// record is one revision of a key, as in etcd's bucket "key".
type record struct{ revision, value []byte }

type records = btree.BTree[record]

func isKeys(b etcddb.Bucket) bool { return b.ID() == schema.Key.ID() }

// remembered is a database whose records are read from memory.
type remembered struct {
	etcddb.Backend

	mu  sync.Mutex
	all *records
}

// remember has etcd read its keys from memory, unless it does already. Only the goroutine that
// applies the log may call it: it is the one that writes keys, and that replaces the database with a leader's.
func (n *node) remember(s *server) {
	db := s.etcd.Server.Backend()
	if db == s.remembered {
		return
	}
	s.remembered = db
	r := &remembered{Backend: db, all: btree.New(32, func(a, b record) bool { return bytes.Compare(a.revision, b.revision) < 0 })}
	err := readRunning(db, func(each eachRecord) error {
		_, err := checkDatabase(func(b etcddb.Bucket, visit func(key, value []byte) error) error {
			return each(b, func(key, value []byte) error {
				if isKeys(b) { // the copy is what gets checked
					key, value = bytes.Clone(key), bytes.Clone(value)
					r.all.ReplaceOrInsert(record{key, value})
				}
				return visit(key, value)
			})
		})
		return err
	})
	if err == nil {
		err = s.etcd.Server.KV().Restore(r)
	}
	if err != nil {
		n.damaged(s, err)
	}
}

// snapshot returns the records as they are now. It shares their memory.
func (r *remembered) snapshot() *records {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.all.Clone()
}

func (r *remembered) ReadTx() etcddb.ReadTx { return readTx{r.Backend.ReadTx(), r.snapshot()} }

func (r *remembered) ConcurrentReadTx() etcddb.ReadTx {
	return readTx{r.Backend.ConcurrentReadTx(), r.snapshot()}
}

// BatchTx is used by the goroutines that apply and compact, whose panics etcd logs as fatal. See fatalHook.
func (r *remembered) BatchTx() etcddb.BatchTx {
	debug.SetPanicOnFault(true)
	return batchTx{r.Backend.BatchTx(), r}
}

type readTx struct {
	etcddb.ReadTx
	all *records
}

func (tx readTx) UnsafeRange(b etcddb.Bucket, from, end []byte, limit int64) (keys, values [][]byte) {
	if !isKeys(b) {
		return tx.ReadTx.UnsafeRange(b, from, end, limit)
	}
	return rangeOf(tx.all, from, end, limit)
}

type batchTx struct {
	etcddb.BatchTx
	db *remembered
}

func (tx batchTx) UnsafeRange(b etcddb.Bucket, from, end []byte, limit int64) (keys, values [][]byte) {
	if !isKeys(b) {
		return tx.BatchTx.UnsafeRange(b, from, end, limit)
	}
	tx.db.mu.Lock()
	defer tx.db.mu.Unlock()
	return rangeOf(tx.db.all, from, end, limit)
}

// UnsafeSeqPut is how etcd adds a record. It never changes one.
func (tx batchTx) UnsafeSeqPut(b etcddb.Bucket, key, value []byte) {
	if tx.BatchTx.UnsafeSeqPut(b, key, value); isKeys(b) {
		tx.db.mu.Lock()
		defer tx.db.mu.Unlock()
		tx.db.all.ReplaceOrInsert(record{key, value})
	}
}

func (tx batchTx) UnsafeDelete(b etcddb.Bucket, key []byte) {
	if tx.BatchTx.UnsafeDelete(b, key); isKeys(b) {
		tx.db.mu.Lock()
		defer tx.db.mu.Unlock()
		tx.db.all.Delete(record{revision: key})
	}
}

// rangeOf returns the records from one revision up to another, or just the one if end is nil. A limit of 0 is none.
func rangeOf(all *records, from, end []byte, limit int64) (keys, values [][]byte) {
	add := func(r record) bool {
		keys, values = append(keys, r.revision), append(values, r.value)
		return int64(len(keys)) != limit
	}
	if len(end) > 0 {
		all.AscendRange(record{revision: from}, record{revision: end}, add)
	} else if r, ok := all.Get(record{revision: from}); ok {
		add(r)
	}
	return keys, values
}
