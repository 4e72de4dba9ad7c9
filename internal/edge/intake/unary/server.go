// Package unary serves gRPC calls of one message whose answer is short, over HTTP/2.
//
// It takes the place of grpc-go's server, which costs an edge 7 to 10% more
// (journal/carrying.md). A connection and each of its calls are tasks of package beat, and an idle connection
// has no buffer. A call's bytes are asked for only as its handler gives memory for them.
package unary

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"tracefold/internal/base/beat"
)

const (
	// Window is how many of a call's bytes a new client may send unasked. It is HTTP/2's default.
	Window = 1<<16 - 1

	maxCalls       = 256 // on one connection
	maxHeaderBytes = 64 << 10
	maxFrame       = 16 << 10
	connWindow     = 16 << 20 // given back on receipt, so it bounds nothing

	startWithin = time.Minute            // a connection's handshake and preface
	stalledFor  = 30 * time.Second       // a client that reads nothing
	pongEvery   = 250 * time.Millisecond // well within any client's keep-alive timeout
)

// A Handler reads a call and returns its answer, which is nil for success.
type Handler func() *Failure

// Server is safe to Serve on one listener.
type Server struct {
	// Open sees a call's headers, before any more of its connection is read. It returns the call's
	// handler, which will run in any case, or else a failure. Then the call's bytes are discarded.
	Open func(*Call) (Handler, *Failure)
	// TLS may be nil.
	TLS *tls.Config
	// MaxAge, if set, says after how long a new connection's client is asked to make another.
	MaxAge func() time.Duration
	// Dismisses, if set, says at each request whether the client of a connection that was made at some time is asked sooner.
	Dismisses func(made time.Time) bool
	// ArriveWithin, if set, is how long a handler may wait for its call's bytes. Then the call is cut off.
	ArriveWithin time.Duration
	// StopWithin is how long calls may take to finish when serving ends.
	StopWithin time.Duration
	// Rejected, if set, is told of a client that fails TLS with an error, or whose first bytes are not HTTP/2.
	Rejected func(from, first string, err error)
}

// Serve returns when ln fails or ctx ends, and all calls have finished. It closes ln.
func (s *Server) Serve(ctx context.Context, ln net.Listener) error {
	return beat.Serve(ctx, ln, s.serve)
}
