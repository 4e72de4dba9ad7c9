package edge

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
)

// After its stop delay, a node keeps its ports open until no sender has come for quietFor, but at most for drainWait.
// On a busy node some wait for seconds to be accepted, and closing the port would reset them.
const quietFor, drainWait = 1500 * time.Millisecond, 5 * time.Second

// drain notes when a sender last came: with a request over HTTP, or with a new connection over gRPC.
type drain struct{ last atomic.Pointer[time.Time] }

func (d *drain) note() { d.last.Store(new(time.Now())) }

func (d *drain) await(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, drainWait)
	defer cancel()
	for last := d.last.Load(); last != nil && time.Since(*last) < quietFor && clock.Sleep(ctx, quietFor/10); {
		last = d.last.Load()
	}
}

// notingListener tells a drain of each connection.
type notingListener struct {
	net.Listener
	*drain
}

func (l notingListener) Accept() (net.Conn, error) {
	defer l.note()
	return l.Listener.Accept()
}
