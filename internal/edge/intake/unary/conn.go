package unary

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"tracefold/internal/base/beat"
	"tracefold/internal/base/clock"
)

// conn is one client's connection. Whoever has frames to send adds them to out and calls flush.
type conn struct {
	server *Server
	reader *beat.Task
	socket net.Conn
	wire   net.Conn // the socket, or TLS over it
	from   string
	made   time.Time
	state  *tls.ConnectionState
	framer *http2.Framer // its writes go to out, and cannot fail

	mu         sync.Mutex
	calls      map[uint32]*Call
	lastID     uint32
	consumed   int   // of our window
	window     int64 // the client's
	callWindow int64 // what the client gives each call to begin with
	stage      stage
	out, spare bytes.Buffer
	flushing   bool

	firstWindow, asked int // what we give each call to begin with, and what our last settings said
	unacknowledged     int // settings of ours
	pushedBack         time.Time
	ponged             time.Time // when the last ping was answered, or will be
	probed             bool
}

type stage int

const (
	starting stage = iota
	serving
	warned   // the client has been told to leave; calls on their way are still taken
	draining // no new call is taken
	closed
)

// farewell marks the ping that follows the warning.
var farewell = [8]byte{'f', 'a', 'r', 'e', 'w', 'e', 'l', 'l'}

const notHTTP2 = "HTTP/1.1 505 HTTP Version Not Supported\r\nConnection: close\r\n\r\nThis port takes gRPC. Send HTTP to the node's HTTP port.\n"

func (s *Server) serve(ctx context.Context, t *beat.Task, socket net.Conn) {
	c := &conn{server: s, reader: t, socket: socket, wire: socket, from: socket.RemoteAddr().String(), made: time.Now(),
		calls: map[uint32]*Call{}, window: Window, callWindow: Window, firstWindow: Window, asked: Window, unacknowledged: 1}
	beat.Attach(socket, t, c.betweenCalls)
	defer c.close()
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(s.StopWithin, func() { socket.Close() })
		c.warn()
	})()
	if c.greet(ctx) != nil {
		return
	}
	if s.MaxAge != nil {
		defer time.AfterFunc(s.MaxAge(), c.warn).Stop()
	}
	var err error
	for err == nil {
		err = c.readFrame()
	}
	code, broken := errors.AsType[http2.ConnectionError](err)
	if errors.Is(err, http2.ErrFrameTooLarge) {
		code, broken = http2.ConnectionError(http2.ErrCodeFrameSize), true
	}
	if broken {
		c.mu.Lock()
		defer c.mu.Unlock()
		_ = c.framer.WriteGoAway(c.lastID, http2.ErrCode(code), nil)
		c.flush()
	}
}

// arriving reports whether a handler waits for more of its call.
func (c *conn) arriving() bool {
	for _, call := range c.calls {
		if !call.ended && !call.cutOff {
			return true
		}
	}
	return false
}

func (c *conn) betweenCalls() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stage == serving && !c.arriving()
}

func (c *conn) greet(ctx context.Context) error {
	_ = c.socket.SetDeadline(time.Now().Add(startWithin)) // if it is closed, reading fails too
	if c.server.TLS != nil {
		secure := tls.Server(c.socket, c.server.TLS)
		if err := secure.Handshake(); err != nil {
			c.rejected("", err)
			return err
		}
		c.wire, c.state = secure, new(secure.ConnectionState())
	}
	c.framer = http2.NewFramer(&c.out, c.wire)
	c.framer.SetMaxReadFrameSize(maxFrame)
	c.framer.ReadMetaHeaders, c.framer.MaxHeaderListSize = hpack.NewDecoder(4096, nil), maxHeaderBytes
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.wire, preface); err != nil {
		return err
	}
	if string(preface) != http2.ClientPreface {
		c.rejected(string(preface), nil)
		_, _ = io.WriteString(c.wire, notHTTP2)
		_ = c.socket.SetDeadline(time.Now().Add(time.Second))
		_, _ = io.Copy(io.Discard, c.wire) // closing on unread bytes would discard the answer
		return errors.ErrUnsupported
	}
	_ = c.socket.SetDeadline(time.Time{})
	c.mu.Lock()
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxCalls},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes})
	_ = c.framer.WriteWindowUpdate(0, connWindow-Window)
	c.stage = serving
	c.flush()
	c.mu.Unlock()
	if ctx.Err() != nil {
		c.warn()
	}
	return nil
}

func (c *conn) rejected(first string, err error) {
	if c.server.Rejected != nil {
		c.server.Rejected(c.socket.RemoteAddr().String(), first, err)
	}
}

// readFrame returns an error only if the connection must end.
func (c *conn) readFrame() error {
	header, err := c.framer.ReadFrameHeader()
	if err != nil {
		return err
	}
	if header.Type == http2.FrameData {
		return c.readData(header)
	}
	frame, err := c.framer.ReadFrameForHeader(header)
	bad, onlyTheCall := errors.AsType[http2.StreamError](err)
	if err != nil && !onlyTheCall {
		return err
	}
	if headers, ok := frame.(*http2.MetaHeadersFrame); ok && err == nil && headers.StreamID > c.lastID {
		return c.open(headers)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if onlyTheCall {
		if header.Type == http2.FrameHeaders {
			c.lastID = max(c.lastID, bad.StreamID)
		}
		c.reset(bad.StreamID, bad.Code)
	} else if err := c.control(frame); err != nil {
		return err
	}
	c.flush()
	return nil
}

// control takes any frame but a call's start and its bytes.
func (c *conn) control(frame http2.Frame) error {
	call := c.calls[frame.Header().StreamID]
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		if call != nil { // gRPC has no trailers in a request
			c.reset(f.StreamID, http2.ErrCodeProtocol)
		}
	case *http2.RSTStreamFrame:
		if call != nil {
			call.abandon()
		}
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			c.window += int64(f.Increment)
		} else if call != nil {
			call.granted += int64(f.Increment)
		}
		c.wakeAll()
	case *http2.SettingsFrame:
		if size, ok := f.Value(http2.SettingInitialWindowSize); ok {
			c.callWindow = int64(size)
			c.wakeAll()
		}
		if f.IsAck() {
			c.settingsAcknowledged()
		} else {
			_ = c.framer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			c.pong(f.Data)
		} else if f.Data == farewell {
			c.drain()
		}
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (c *conn) wakeAll() {
	for _, call := range c.calls {
		call.wake()
	}
}

// goProbe is the ping with which grpc-go's client measures a bandwidth that it never uses. It does not wait for the answer.
var goProbe = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}

// pong answers a ping, at most once in pongEvery. Clients probe the bandwidth with each
// answer that they get, unless a probe is unanswered.
func (c *conn) pong(data [8]byte) {
	wait := pongEvery - time.Since(c.ponged)
	switch {
	case data == goProbe && !c.probed:
		c.probed = true // so that the first is its last
		return
	case wait <= 0 || wait > pongEvery: // or another ping waits already
		c.ponged = clock.Later(c.ponged, time.Now())
		_ = c.framer.WritePing(true, data)
		return
	}
	c.ponged = c.ponged.Add(pongEvery)
	time.AfterFunc(wait, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		_ = c.framer.WritePing(true, data)
		c.flush()
	})
}

var payloads = sync.Pool{New: func() any { return new([maxFrame]byte) }}

// readData does not use the framer, which would keep a buffer for good.
func (c *conn) readData(header http2.FrameHeader) error {
	payload := payloads.Get().(*[maxFrame]byte)
	defer payloads.Put(payload)
	data := payload[:header.Length]
	if _, err := io.ReadFull(c.wire, data); err != nil {
		return err
	}
	padded := header.Flags.Has(http2.FlagDataPadded)
	if header.StreamID == 0 || header.StreamID > c.lastID || padded && (len(data) == 0 || int(data[0]) >= len(data)) {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if padded {
		data = data[1 : len(data)-int(data[0])]
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.consumed += int(header.Length); c.consumed >= connWindow/4 {
		_ = c.framer.WriteWindowUpdate(0, uint32(c.consumed))
		c.consumed = 0
	}
	if call := c.calls[header.StreamID]; call != nil && !call.abandoned {
		call.receive(data, int(header.Length), header.Flags.Has(http2.FlagDataEndStream))
	}
	c.flush()
	return nil
}

func (c *conn) reset(id uint32, code http2.ErrCode) {
	_ = c.framer.WriteRSTStream(id, code)
	if call := c.calls[id]; call != nil {
		call.abandon()
	}
}

// flush sends out, or leaves it to whoever is sending. It lets go of the lock meanwhile.
func (c *conn) flush() {
	if c.flushing && c.out.Len() > 1<<20 { // the client asks and does not read
		c.socket.Close()
	}
	for !c.flushing && c.out.Len() > 0 {
		c.flushing, c.out, c.spare = true, c.spare, c.out
		c.mu.Unlock()
		_ = c.socket.SetWriteDeadline(time.Now().Add(stalledFor))
		if _, err := c.spare.WriteTo(c.wire); err != nil {
			c.socket.Close()
		}
		c.mu.Lock()
		c.spare.Reset()
		c.flushing = false
	}
}

// send flushes, for one who does not hold the lock.
func (c *conn) send() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flush()
}

// warn tells the client to go elsewhere. Once it has answered the ping, no call is on its way.
func (c *conn) warn() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stage != serving {
		return
	}
	c.stage = warned
	_ = c.framer.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
	_ = c.framer.WritePing(false, farewell)
	time.AfterFunc(5*time.Second, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.drain()
		c.flush()
	})
	c.flush()
}

func (c *conn) drain() {
	if c.stage == warned {
		c.stage = draining
		_ = c.framer.WriteGoAway(c.lastID, http2.ErrCodeNo, nil)
		c.closeIfDrained()
	}
}

// closeIfDrained gives the client time to close first, as our close could discard its last answers.
func (c *conn) closeIfDrained() {
	if c.stage == draining && len(c.calls) == 0 {
		_ = c.socket.SetReadDeadline(time.Now().Add(time.Second))
	}
}

func (c *conn) close() {
	c.socket.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stage = closed
	for _, call := range c.calls {
		call.abandon()
	}
}
