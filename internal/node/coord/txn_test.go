package coord

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// Each try goes through the log whole, and slows the others.
func TestALargeTransactionIsGivenLongerBeforeItIsTriedAgain(t *testing.T) {
	for size, want := range map[int]int64{1: 3, 2 << 20: 1} {
		synctest.Test(t, func(t *testing.T) {
			var tries atomic.Int64
			inASecond := func(ctx context.Context, _ string, req, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
				tries.Add(1)
				select {
				case <-time.After(time.Second):
				case <-ctx.Done():
					return ctx.Err()
				}
				receipt := req.(*pb.TxnRequest).Failure[0].GetRequestTxn().Success[0].GetRequestPut()
				found := &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: receipt.Key, Value: receipt.Value, ModRevision: 7}}}
				reply.(*pb.TxnResponse).Responses = []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: found}}}
				return nil
			}
			conn := must(grpc.NewClient("passthrough:///none", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(inASecond)))
			defer conn.Close()
			n := &node{Config: Config{Seed: []Voter{{Name: "a"}}}, disk: new(disk), cluster: new(Cluster)}
			n.disk.saved.Store(new(state))
			c := &client{life: t.Context(), node: n, conns: map[string]*grpc.ClientConn{"a": conn}, preferred: "a"}
			if rev, err := c.txn(t.Context(), nil, []Op{Put("k", make([]byte, size))}); rev != 7 || tries.Load() != want {
				t.Errorf("%d bytes were tried %d times, want %d: revision %d, %v", size, tries.Load(), want, rev, err)
			}
		})
	}
}
