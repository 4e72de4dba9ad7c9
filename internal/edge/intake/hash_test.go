package intake

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
)

// hashingSink tells requests apart before it refuses them, as an edge does in a flood.
type hashingSink struct {
	*memorySink
	hash    atomic.Uint64 // of the last
	refuses atomic.Bool
}

func (s *hashingSink) Admit(t *Ticket) error {
	if s.hash.Store(t.Content.Hash()); s.refuses.Load() {
		return NodeOnly("not now")
	}
	return nil
}

type countingConn struct {
	net.Conn
	written *atomic.Int64
}

func (c countingConn) Write(b []byte) (int, error) {
	c.written.Add(int64(len(b)))
	return c.Conn.Write(b)
}

// D602.
func TestARefusedCallIsKnownAgainThoughItsBodyNeverCame(t *testing.T) {
	sink, written := &hashingSink{memorySink: newMemorySink()}, new(atomic.Int64)
	e := start(t, Config{}, sink)
	e.conn = dial(t, e.addr, grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return countingConn{conn, written}, err
	}))
	sizes, hashes := []int{1, 500, 501, 3000}, map[uint64]int{}
	sink.refuses.Store(true)
	for round := range 3 { // the sender has the usual window in the first
		for _, spans := range sizes {
			before := written.Load()
			if err := e.export(t.Context(), asProtobuf(traces(spans, 100))); err == nil {
				t.Fatal("a refused request was acknowledged")
			}
			if sent := written.Load() - before; round == 2 && sent > 8<<10 {
				t.Errorf("a refused request of %d spans put %d bytes on the wire", spans, sent)
			}
			hashes[sink.hash.Load()] = spans
		}
	}
	if len(hashes) != len(sizes) {
		t.Errorf("the requests had these hashes: %v", hashes)
	}
	sink.refuses.Store(false)
	for _, spans := range sizes {
		err := e.export(t.Context(), asProtobuf(traces(spans, 100)))
		if stored, _ := sink.drain(); err != nil || len(stored) != spans || hashes[sink.hash.Load()] != spans {
			t.Errorf("of %d spans, %d were stored, and they were taken for a request of %d: %v", spans, len(stored), hashes[sink.hash.Load()], err)
		}
	}
}
