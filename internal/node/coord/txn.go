package coord

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

// A transaction may be sent to several voters, yet must run once. So it leaves a
// receipt: its serial number and its outcome, in a key that its node uses for one
// transaction at a time. A copy that finds its own serial there, or a later one, does nothing.
//
// The keys sort before every printable one, so no caller's prefix covers them.
const receiptPrefix = "\x01"

// slots hands out the receipt keys and the serial numbers.
type slots struct {
	run   int64 // a revision from this run's start; above those of earlier runs
	count uint64
	made  int
	free  []int
}

// begin must succeed before the first transaction.
func (c *client) begin(ctx context.Context) (err error) {
	c.slots.run, err = call(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (int64, error) {
		resp, err := pb.NewKVClient(conn).Put(ctx, putRequest(Put(receiptPrefix+c.name, nil)))
		return resp.GetHeader().GetRevision(), err
	})
	return err
}

func (c *client) takeSlot() (key string, serial []byte, release func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &c.slots
	if len(s.free) == 0 {
		s.free = append(s.free, s.made)
		s.made++
	}
	slot := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	s.count++
	serial = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(s.run)), s.count)
	return fmt.Sprintf("%s%s\x00%d", receiptPrefix, c.name, slot), serial, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		s.free = append(s.free, slot)
	}
}

func (c *client) txn(ctx context.Context, conds []Cond, ops []Op) (int64, error) {
	if l := c.node.list(); len(l.Voters) == 1 && l.has(c.name) && c.node.disk.exhausted() { // a failed write would stop etcd, and so the group's reads too
		return 0, fmt.Errorf("etcd takes no more writes: %w", syscall.ENOSPC)
	}
	key, serial, release := c.takeSlot()
	defer release()
	defer time.AfterFunc(slowCommit, c.node.suspectLeader).Stop()
	applied, refused := Put(key, append(bytes.Clone(serial), 1)), Put(key, append(bytes.Clone(serial), 0))
	inner := &pb.TxnRequest{Success: []*pb.RequestOp{request(applied)}, Failure: []*pb.RequestOp{request(refused)}}
	for _, cond := range conds {
		inner.Compare = append(inner.Compare, &pb.Compare{Key: []byte(cond.key), Target: pb.Compare_MOD,
			Result: pb.Compare_EQUAL, TargetUnion: &pb.Compare_ModRevision{ModRevision: cond.rev}})
	}
	for _, op := range ops {
		inner.Success = append(inner.Success, request(op))
	}
	readReceipt := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(key)}}}
	once := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte(key), Target: pb.Compare_VALUE, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_Value{Value: serial}}},
		Success: []*pb.RequestOp{readReceipt},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: inner}}, readReceipt},
	}
	// Each try goes through the log whole, so quick tries of a large one would keep slow voters from finishing any.
	patience := hedgeAfter * time.Duration(1+sizeOf(ops)/(512<<10))
	return hedged(ctx, c, patience, func(ctx context.Context, conn *grpc.ClientConn) (int64, error) {
		resp, err := pb.NewKVClient(conn).Txn(ctx, once)
		if err != nil {
			return 0, leaseError(err)
		}
		receipt, err := entryOf(resp.Responses[len(resp.Responses)-1].GetResponseRange().Kvs[0])
		switch {
		case err != nil || bytes.Equal(receipt.Value, refused.value):
			return 0, err
		case bytes.Equal(receipt.Value, applied.value):
			return receipt.Rev, nil
		}
		return 0, errors.New("another process has joined under this node's name")
	})
}

// receiptOf returns the key and serial of the receipt that a transaction is sure to leave. One with a lease can fail without.
func receiptOf(once *pb.TxnRequest) (key, serial string, ok bool) {
	if len(once.GetCompare()) != 1 || len(once.Failure) == 0 {
		return "", "", false
	}
	leased := slices.ContainsFunc(once.Failure[0].GetRequestTxn().GetSuccess(), func(op *pb.RequestOp) bool { return op.GetRequestPut().GetLease() != 0 })
	key = string(once.Compare[0].Key)
	return key, string(once.Compare[0].GetValue()), !leased && strings.HasPrefix(key, receiptPrefix)
}

func putRequest(op Op) *pb.PutRequest {
	return &pb.PutRequest{Key: []byte(op.key), Value: seal(op.key, op.value), Lease: int64(op.lease)}
}

func request(op Op) *pb.RequestOp {
	if op.value != nil {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: putRequest(op)}}
	}
	key, _ := keyRange(op.key, false)
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: []byte(op.end)}}}
}

func keyRange(key string, prefix bool) (from, end []byte) {
	if prefix {
		end = []byte(clientv3.GetPrefixRangeEnd(key))
	}
	return []byte(max(key, "\x02")), end
}
