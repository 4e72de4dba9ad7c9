package coord

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"runtime/debug"
	"strings"

	"github.com/coreos/go-semver/semver"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	etcddb "go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tracefold/internal/base/codec"
)

// etcd's database has no checksums. Each value has ours, but that cannot show a record that is
// missing or has come back. So the database also holds a digest of all its keys, and one file
// is enough to tell whether it is whole.

// digestKey is in etcd's bucket "meta". Each voter writes its own, and it travels with a copy.
const digestKey = "tracefoldDigest"

// digest sums up the keys that exist at a revision.
type digest struct {
	Rev int64
	Sum uint64
}

// storedDigest is the value of digestKey.
type storedDigest struct {
	digest
	Applied uint64 // an entry of the log that had been applied by then
}

// contents is what a digest is kept from.
type contents struct {
	digest
	keys map[string]keySum
}

type keySum struct {
	sum   uint32
	lease int64
}

// change takes in a key that was written or deleted at rev.
func (c *contents) change(rev int64, kv *mvccpb.KeyValue, deleted bool) {
	key := string(kv.Key)
	c.Rev, c.Sum = rev, c.Sum-uint64(c.keys[key].sum)
	if deleted {
		delete(c.keys, key)
		return
	}
	var fields []byte
	for _, n := range []int64{kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease} {
		fields = binary.LittleEndian.AppendUint64(fields, uint64(n))
	}
	sum := codec.Checksum(append(fields, kv.Value[max(len(kv.Value)-4, 0):]...)) // the value ends with its checksum
	c.keys[key], c.Sum = keySum{sum, kv.Lease}, c.Sum+uint64(sum)
}

// checked is what a check of etcd's database has learnt.
type checked struct {
	contents
	applied   uint64 // the index of the last entry of the log
	members   int    // how many of them vote
	compacted int64
	stored    storedDigest // zero if no voter has written one
	leases    map[int64]bool
	receipts  map[string]string
}

// eachRecord visits a bucket of a stopped etcd's file, or of a running one's.
type eachRecord func(etcddb.Bucket, func(key, value []byte) error) error

// faultsAsErrors runs a read of the database, which is mapped into memory.
func faultsAsErrors(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("unreadable: %v", p)
		}
	}()
	return read()
}

// checkDatabase reads every record that etcd needs.
func checkDatabase(each eachRecord) (*checked, error) {
	d := &checked{contents: contents{keys: map[string]keySum{}}, leases: map[int64]bool{}, receipts: map[string]string{}}
	err := cmp.Or(each(schema.Meta, d.setting), each(schema.Cluster, d.setting), each(schema.Members, d.member), each(schema.Lease, d.lease))
	if err != nil {
		return nil, err
	}
	var sum uint64 // at the stored digest's revision
	err = each(schema.Key, func(key, value []byte) error {
		err := d.revision(key, value)
		if d.Rev <= d.stored.Rev {
			sum = d.Sum
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if d.stored.Rev >= d.compacted && sum != d.stored.Sum {
		return nil, fmt.Errorf("the keys at revision %d do not match their digest", d.stored.Rev)
	}
	for key, k := range d.keys {
		if k.lease != 0 && !d.leases[k.lease] {
			return nil, fmt.Errorf("the lease of %q is missing", key)
		}
	}
	d.Rev = max(d.Rev, d.compacted)
	return d, nil
}

func (d *checked) setting(key, value []byte) (err error) {
	switch string(key) {
	case digestKey:
		var e Entry
		if e, err = entryOf(&mvccpb.KeyValue{Key: key, Value: value}); err == nil {
			err = json.Unmarshal(e.Value, &d.stored)
		}
	case string(schema.MetaConsistentIndexKeyName):
		d.applied = binary.BigEndian.Uint64(value)
	case string(schema.ScheduledCompactKeyName):
		d.compacted = mvcc.BytesToRev(value).Main
	case string(schema.MetaConfStateName):
		err = json.Unmarshal(value, new(raftpb.ConfState))
	case string(schema.ClusterClusterVersionKeyName):
		_, err = semver.NewVersion(string(value))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}

func (d *checked) member(key, value []byte) error {
	var m membership.Member
	if err := json.Unmarshal(value, &m); err != nil || m.ID.String() != string(key) || len(m.PeerURLs) == 0 {
		return errors.Join(fmt.Errorf("the record of member %q makes no sense", key), err)
	}
	if !m.IsLearner {
		d.members++
	}
	return nil
}

func (d *checked) lease(key, value []byte) error {
	const longest = 60 // seconds
	var l leasepb.Lease
	if err := proto.Unmarshal(value, &l); err != nil || uint64(l.ID) != binary.BigEndian.Uint64(key) || max(l.TTL, l.RemainingTTL) > longest {
		return errors.Join(fmt.Errorf("the record of lease %x makes no sense", key), err)
	}
	d.leases[l.ID] = true
	return nil
}

func (d *checked) revision(key, value []byte) error {
	var kv mvccpb.KeyValue
	if err := proto.Unmarshal(value, &kv); err != nil {
		return err
	}
	rev, deleted := mvcc.BytesToRev(key).Main, mvcc.IsTombstone(key)
	if rev < d.Rev || !deleted && rev != kv.ModRevision {
		return fmt.Errorf("%q is filed under the wrong revision", kv.Key)
	}
	if d.change(rev, &kv, deleted); deleted {
		return nil
	}
	e, err := entryOf(&kv)
	if strings.HasPrefix(e.Key, receiptPrefix) {
		d.receipts[e.Key] = string(e.Value)
	}
	return err
}

// skipped reports whether the database claims to have applied a transaction that left no receipt in it.
// The digest cannot show that, as it may be a little older than the index of the last entry applied.
func (d *checked) skipped(e *raftpb.Entry) bool {
	var request pb.InternalRaftRequest
	if d.stored.Applied == 0 || e.GetIndex() <= d.stored.Applied || e.GetIndex() > d.applied ||
		e.GetType() != raftpb.EntryNormal || proto.Unmarshal(e.GetData(), &request) != nil {
		return false
	}
	key, serial, ok := receiptOf(request.GetTxn())
	return ok && d.receipts[key] <= serial
}
