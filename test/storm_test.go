package test

import (
	"context"
	"crypto/tls"
	"flag"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"tracefold/internal/base/clock"
	"tracefold/internal/tools/cluster"
)

var stormSenders = flag.Int("storm-senders", 100, "how many senders TestAStormOfReconnectsLosesNothing has, each with two connections")

// Every sender goes through a balancer that asks /readyz once a second. It sends over TLS every 5 s, and never tries again.
func TestAStormOfReconnectsLosesNothing(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	edges := s.edges()
	sender := filepath.Join(filepath.Dir(configPath(edges[0])), "../clients/sender")
	pair, err := tls.LoadX509KeyPair(sender+".crt", sender+".key")
	s.must(err)
	settings := &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{pair}}
	ready := make([]atomic.Bool, len(edges))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	start := func(i int) {
		_, err := s.Start(edges[i])
		s.must(err)
	}
	s.kill(edges...)
	for i, edge := range edges {
		text, err := os.ReadFile(configPath(edge))
		s.must(err)
		s.must(os.WriteFile(configPath(edge), []byte(strings.Replace(string(text), "tls:\n", "tls:\n    serve: true\n", 1)), 0o600))
		start(i)
		probe := &bareSender{url: "https://" + edge.HTTP, http: &http.Client{Transport: &http.Transport{TLSClientConfig: settings}, Timeout: 5 * time.Second}}
		tasks.Go(func() {
			for clock.Sleep(ctx, time.Second) {
				ready[i].Store(probe.ready())
			}
		})
	}
	s.await("all are ready", func() bool { return ready[0].Load() && ready[1].Load() && ready[2].Load() })
	balance := func(ctx context.Context, addr func(cluster.Process) string) (net.Conn, error) {
		i := rand.IntN(len(edges))
		for tries := 0; !ready[i].Load() && tries < 100; tries++ {
			i = rand.IntN(len(edges))
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr(edges[i]))
	}

	const period = 5 * time.Second
	var acknowledged, failed atomic.Int64
	var senders, connected sync.WaitGroup
	sending, finish := context.WithCancel(ctx)
	defer finish()
	for range *stormSenders {
		conn, err := grpc.NewClient("passthrough:///edges", grpc.WithTransportCredentials(credentials.NewTLS(settings)),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				return balance(ctx, func(p cluster.Process) string { return p.OTLPGRPC })
			}))
		s.must(err)
		defer conn.Close()
		b := &bareSender{url: "https://edges", grpc: conn, http: &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{TLSClientConfig: settings,
			DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
				return balance(ctx, func(p cluster.Process) string { return p.HTTP })
			}}}}
		connected.Add(1)
		senders.Go(func() {
			hasSent := sync.OnceFunc(connected.Done)
			for wait := rand.N(2 * period); clock.Sleep(sending, wait); wait = period {
				if err := b.send(ctx); err == nil {
					acknowledged.Add(2)
				} else if failed.Add(1) <= 40 {
					t.Error(time.Now().UTC().Format(time.TimeOnly), err)
				}
				hasSent()
			}
		})
	}
	trafficFlows(2 * period)
	connected.Wait()
	for i, edge := range edges {
		t.Log(time.Now().UTC().Format(time.TimeOnly), "stopping", edge.Name)
		s.must(s.Signal(edge, syscall.SIGTERM))
		s.awaitLog(edge, "Stopped")
		s.await("it is down", func() bool { return !ready[i].Load() })
		s.killIfRunning(edge)
		start(i)
		s.await("it is ready", ready[i].Load)
	}
	finish()
	senders.Wait()
	if t.Logf("%d requests were acknowledged, and %d failed", acknowledged.Load(), failed.Load()); failed.Load() == 0 {
		s.awaitSpans(acknowledged.Load())
	}
}
