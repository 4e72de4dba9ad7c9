package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"tracefold/internal/node/pki"
	"tracefold/internal/tools/cluster"
)

// bareSender sends one span a request to one edge, and like some SDKs never tries again.
type bareSender struct {
	url  string
	http *http.Client
	grpc *grpc.ClientConn
}

func (s *system) bareSender(edge cluster.Process) *bareSender {
	conn, err := grpc.NewClient(edge.OTLPGRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	s.must(err)
	s.t.Cleanup(func() { conn.Close() })
	return &bareSender{"http://" + edge.HTTP, &http.Client{Transport: new(http.Transport), Timeout: 20 * time.Second}, conn}
}

// send sends a span over each protocol.
func (b *bareSender) send(ctx context.Context) error {
	request := func() ptraceotlp.ExportRequest {
		r, id := ptraceotlp.NewExportRequest(), pcommon.TraceID{}
		_, _ = rand.Read(id[:])
		s := r.Traces().ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		s.SetTraceID(id)
		s.SetStartTimestamp(pcommon.NewTimestampFromTime(time.Now()))
		s.SetEndTimestamp(s.StartTimestamp())
		return r
	}
	body, _ := request().MarshalProto()
	resp, err := b.http.Post(b.url+"/v1/traces", "application/x-protobuf", bytes.NewReader(body))
	if err != nil {
		return err
	}
	if resp.Body.Close(); resp.StatusCode != http.StatusOK {
		return errors.New(resp.Status)
	}
	ctx, cancel := context.WithTimeout(ctx, b.http.Timeout)
	defer cancel()
	_, err = ptraceotlp.NewGRPCClient(b.grpc).Export(ctx, request())
	return err
}

func (b *bareSender) ready() bool {
	resp, err := b.http.Get(b.url + "/readyz")
	return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
}

func listens(addr string) bool {
	conn, err := net.Dial("tcp", addr)
	return err == nil && conn.Close() == nil
}

// Each edge has a sender that follows /readyz as a load balancer does, a second late. On
// the way up it does not wait for that: it sends as soon as the ports are open.
func TestARollingRestartRefusesNothing(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	edges := s.Select(pki.Edge, "r1")
	var acknowledged atomic.Int64
	keepSending := func(edge cluster.Process) (stop func()) {
		var stopped atomic.Bool
		var wg sync.WaitGroup
		b := s.bareSender(edge)
		wg.Go(func() {
			for ; !stopped.Load(); pace(20 * time.Millisecond) {
				if err := b.send(t.Context()); err != nil {
					t.Errorf("%s: %v", edge.Name, err)
					return
				}
				acknowledged.Add(2)
			}
		})
		return func() { stopped.Store(true); wg.Wait() }
	}
	stops := make([]func(), len(edges))
	for i, edge := range edges {
		stops[i] = keepSending(edge)
	}
	stopAll := func() {
		for _, stop := range stops {
			stop()
		}
	}
	defer stopAll()
	for i, edge := range edges {
		probe := s.bareSender(edge)
		s.must(s.Signal(edge, syscall.SIGTERM))
		s.await("/readyz fails", func() bool { return !probe.ready() })
		trafficFlows(time.Second)
		stops[i]()
		s.await("the process ends", func() bool { return syscall.Kill(edge.PID, 0) != nil })
		_, err := s.Start(edge)
		s.must(err)
		s.await("the ports open", func() bool { return listens(edge.HTTP) && listens(edge.OTLPGRPC) })
		stops[i] = keepSending(edge)
		s.await("it is ready", probe.ready)
	}
	stopAll()
	s.awaitSpans(acknowledged.Load())
}

func (s *system) awaitSpans(want int64) {
	s.t.Helper()
	s.await(fmt.Sprint("the center has ", want, " spans"), func() bool {
		var answer struct{ Windows []struct{ Spans int64 } }
		s.get("/tracefold/v1/windows", &answer)
		var got int64
		for _, w := range answer.Windows {
			got += w.Spans
		}
		return got == want
	})
}

func TestIdleConnectionsCannotTakeEveryFileDescriptor(t *testing.T) {
	const files = 512
	s := up(t, cluster.Local{Regions: 1, Edges: 1, Centers: 1})
	edge := s.Select(pki.Edge, "r1")[0]
	s.kill(edge)
	edge.Command = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, files), "sh"}, edge.Command...)
	s.restart(edge)
	for i := range 2 * files {
		conn, err := net.Dial("tcp", []string{edge.HTTP, edge.OTLPGRPC}[i%2])
		s.must(err)
		defer conn.Close()
	}
	const senders = 40
	for range senders {
		s.must(s.bareSender(edge).send(t.Context()))
		pace(50 * time.Millisecond) // so that the node has to open new segments
	}
	s.awaitSpans(2 * senders)
}
