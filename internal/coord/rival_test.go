package coord

import (
	"context"
	"net"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
)

// BenchmarkSilentVoter writes for 20 s from a node that is no voter, while one voter
// stops answering it. It compares this package's client with etcd's own.
func BenchmarkSilentVoter(b *testing.B) {
	for _, kind := range []string{"hedged", "clientv3"} {
		b.Run(kind, func(b *testing.B) {
			g := newGroup(b, "a", "b", "c")
			g.start("a", "b", "c", "d")
			d := g.node("d")
			write := func(ctx context.Context) error { _, err := d.Txn(ctx, nil, Put("k", nil)); return err }
			if kind == "clientv3" {
				dial := func(ctx context.Context, addr string) (net.Conn, error) {
					return d.node.Peer.DialStream(ctx, addr, etcdPath)
				}
				stock := must(clientv3.New(clientv3.Config{Endpoints: []string{"a:1", "b:1", "c:1"}, Logger: zap.NewNop(),
					DialKeepAliveTime: time.Second, DialKeepAliveTimeout: time.Second, DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)}}))
				defer stock.Close()
				write = func(ctx context.Context) error { _, err := stock.Put(ctx, "k", ""); return err }
			}
			time.Sleep(time.Second)
			began := time.Now()
			for range 500 {
				check(b, write(b.Context()))
			}
			b.ReportMetric(time.Since(began).Seconds()*1000/500, "healthy-ms/write")
			voter, _ := d.backend.(*client).first()
			g.network.Isolate(g.voters[voter].Name)
			var failed float64
			var stalled time.Duration
			for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(b.Context(), time.Second)
				began := time.Now()
				if write(ctx) != nil {
					failed++
				}
				if cancel(); time.Since(began) > 100*time.Millisecond {
					stalled += time.Since(began)
				}
			}
			b.ReportMetric(failed, "unknown-outcomes")
			b.ReportMetric(stalled.Seconds(), "stalled-s")
		})
	}
}
