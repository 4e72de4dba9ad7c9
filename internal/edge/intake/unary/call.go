package unary

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"math/bits"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"tracefold/internal/base/beat"
)

// Prefix is the size of what precedes a message: a flag for compression, and its length.
const Prefix = 5

// Call is one request. Reading it gives its message, with the prefix.
type Call struct {
	Method        string // "/package.Service/Method"
	Encoding      string
	Authorization string
	From          string
	TLS           *tls.ConnectionState // nil without TLS
	// Reply is the message of a successful answer, which only the handler may set. It must fit one frame of 16 KiB.
	Reply []byte
	// Holds is the most of its bytes that the server keeps for the handler.
	Holds int
	// Context ends when the client gives up, or the call is answered. In the handler it has the handler's task.
	Context context.Context //nolint:containedctx // as in an http.Request

	conn   *conn
	id     uint32
	cancel func()
	task   *beat.Task // the handler's

	// The connection's lock guards the rest.
	waiting   bool        // the handler waits for the client
	stalled   *time.Timer // from the first such wait
	buffer    *[]byte
	held      []byte // in buffer: come, and not yet read
	into      []byte // the rest of a Read that waits
	peeks     bool   // the handler waits in Peek
	received  int
	window    int   // what the client may still send
	granted   int64 // to us, besides the connection's callWindow
	ended     bool  // by the client
	abandoned bool  // so nothing is sent
	cutOff    bool
}

// buffers has a pool for each power of two.
var buffers [32]sync.Pool

// open starts a call.
func (c *conn) open(headers *http2.MetaHeadersFrame) error {
	if headers.StreamID%2 == 0 {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	call := &Call{From: c.from, TLS: c.state, conn: c, id: headers.StreamID, ended: headers.StreamEnded()}
	failure := call.parse(headers)
	beat.NoteRequest(c.socket)
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.flush()
	c.lastID, call.window, call.Holds = call.id, c.firstWindow, max(c.firstWindow, Window)
	if c.stage >= draining || len(c.calls) >= maxCalls {
		c.reset(call.id, http2.ErrCodeRefusedStream)
		return nil
	}
	c.calls[call.id] = call
	call.Context, call.cancel = context.WithCancel(context.Background())
	var handler Handler
	if failure == nil {
		c.mu.Unlock()
		if c.server.Dismisses != nil && c.server.Dismisses(c.made) {
			c.warn()
		}
		handler, failure = c.server.Open(call)
		c.mu.Lock()
	}
	if failure != nil {
		call.finish(failure)
		return nil
	}
	call.task = c.reader.Go(func(t *beat.Task) { // its turn comes once all that has arrived is read
		call.Context = t.Context(call.Context)
		call.answer(handler())
	})
	return nil
}

func (call *Call) parse(headers *http2.MetaHeadersFrame) *Failure {
	var method, contentType string
	for _, f := range headers.Fields {
		switch f.Name {
		case ":method":
			method = f.Value
		case ":path":
			call.Method = f.Value
		case "content-type":
			contentType = f.Value
		case "grpc-encoding":
			call.Encoding = f.Value
		case "authorization":
			call.Authorization = f.Value
		}
	}
	const invalidArgument = 3
	switch subtype, isGRPC := strings.CutPrefix(contentType, "application/grpc"); {
	case headers.Truncated:
		return &Failure{Code: invalidArgument, Message: "the headers are over 64 KiB", http: http.StatusRequestHeaderFieldsTooLarge}
	case method != http.MethodPost || !isGRPC || subtype != "" && subtype[0] != '+' && subtype[0] != ';':
		return &Failure{Code: invalidArgument, Message: "this port takes only gRPC", http: http.StatusUnsupportedMediaType}
	}
	return nil
}

// await lets go of the connection's lock until wake. Only the handler calls it.
func (call *Call) await() {
	if within := call.conn.server.ArriveWithin; call.stalled == nil && within > 0 {
		call.stalled = time.AfterFunc(within, call.CutOff)
	}
	call.waiting = true
	call.conn.mu.Unlock()
	call.task.Park()
	call.conn.mu.Lock()
	call.waiting = false
}

// wake has a handler that waits for the client look again.
func (call *Call) wake() {
	if call.waiting {
		call.conn.reader.Run().Wake(call.task)
	}
}

// receive takes a frame's data, which used size of the window.
func (call *Call) receive(data []byte, size int, last bool) {
	c := call.conn
	if call.window -= size; call.ended {
		c.reset(call.id, http2.ErrCodeStreamClosed)
		return
	} else if call.window < 0 && size > 0 {
		c.reset(call.id, http2.ErrCodeFlowControl)
		return
	}
	if padding := size - len(data); padding > 0 && !last {
		call.grant(padding)
	}
	waited := len(call.into) > 0
	n := copy(call.into, data)
	if call.into, data = call.into[n:], data[n:]; len(data) > 0 && !call.cutOff {
		call.hold(data)
	}
	call.received += size
	call.ended = last
	if last || waited && len(call.into) == 0 || call.peeks && len(call.held) >= narrowWindow {
		call.wake()
	}
}

// hold keeps data for the handler, in memory that suits the length of the message.
func (call *Call) hold(data []byte) {
	if need := len(call.held) + len(data); need > cap(call.held) {
		size := call.Holds
		if call.received == 0 && len(data) >= Prefix {
			size = min(size, Prefix+int(binary.BigEndian.Uint32(data[1:])))
		}
		class := bits.Len(uint(max(size, need) - 1))
		buffer, ok := buffers[class].Get().(*[]byte)
		if !ok {
			buffer = new(make([]byte, 1<<class))
		}
		held := (*buffer)[:copy(*buffer, call.held)]
		call.free()
		call.buffer, call.held = buffer, held
	}
	call.held = append(call.held, data...)
}

// Peek returns as much of a call's beginning as any client may send unasked, and leaves it to be read. So a call can be told
// from others without its body having to cross the network. It must come before any Read.
func (call *Call) Peek() ([]byte, error) {
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	for call.peeks = true; len(call.held) < narrowWindow && !call.ended && !call.cutOff; {
		call.await()
	}
	if call.peeks = false; len(call.held) < narrowWindow && !call.ended {
		return nil, context.Canceled
	}
	return bytes.Clone(call.held[:min(len(call.held), narrowWindow)]), nil
}

// Rest returns all that is left of the call without a copy, if all of it has come. The
// bytes are the handler's until it returns, and take as much memory as their capacity.
func (call *Call) Rest() (rest []byte, ok bool) {
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	if call.ended {
		rest, call.held = call.held, nil
	}
	return rest, call.ended
}

func (call *Call) grant(n int) {
	call.window += n
	_ = call.conn.framer.WriteWindowUpdate(call.id, uint32(n))
}

// Read fills b unless the call ends first. The client may send that much, and a Window more.
func (call *Call) Read(b []byte) (int, error) {
	c := call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	n := copy(b, call.held)
	if call.held = call.held[n:]; n > 0 && len(call.held) == 0 {
		call.free()
	}
	call.into = b[n:]
	for len(call.into) > 0 && !call.ended && !call.cutOff {
		if call.window < len(call.into) {
			call.grant(len(call.into) + Window - call.window)
			c.flush()
		} else {
			call.await()
		}
	}
	n, call.into = len(b)-len(call.into), nil
	switch {
	case n == len(b):
		return n, nil
	case call.ended:
		return n, io.EOF
	}
	return n, context.Canceled
}

func (call *Call) free() {
	if call.buffer != nil {
		buffers[bits.Len(uint(len(*call.buffer)-1))].Put(call.buffer)
	}
	call.buffer, call.held = nil, nil
}

// CutOff makes a Read that waits for the client fail, now or later.
func (call *Call) CutOff() {
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	call.cutOff = true
	call.wake()
}

// abandon ends a call that the client no longer waits for.
func (call *Call) abandon() {
	call.abandoned, call.cutOff = true, true
	call.cancel()
	call.conn.reader.Run().Wake(call.task) // whatever it waits for
}
