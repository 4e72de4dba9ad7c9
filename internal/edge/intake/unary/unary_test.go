package unary

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"tracefold/internal/base/beat"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// fixture is a server whose handlers read in pieces of any size, and pass on what they read.
type fixture struct {
	Server
	addr string
	open atomic.Int64 // calls that were opened, and whose handlers have not returned
	stop func()       // returns once Serve has

	dismissed atomic.Int64 // the connections that were made before this time are
}

func start(t testing.TB, maxAge func() time.Duration, got func(*Call, []byte) *Failure) *fixture {
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	f := &fixture{Server: Server{MaxAge: maxAge, StopWithin: time.Minute}, addr: ln.Addr().String()}
	f.Dismisses = func(made time.Time) bool { return made.UnixNano() < f.dismissed.Load() }
	f.Open = func(call *Call) (Handler, *Failure) {
		if call.Method == "/refused/M" {
			return nil, &Failure{Code: uint32(codes.Unavailable), Message: "100% busy: żółw\n"}
		}
		f.open.Add(1)
		return func() *Failure {
			defer f.open.Add(-1)
			var all bytes.Buffer
			if _, err := io.CopyBuffer(struct{ io.Writer }{&all}, call, make([]byte, 1+rand.IntN(3*Window))); err != nil {
				return &Failure{Code: uint32(codes.Canceled)}
			}
			return got(call, all.Bytes())
		}, nil
	}
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { must(0, f.Serve(ctx, beat.Listener{Listener: ln})) })
	f.stop = func() { cancel(); serving.Wait() }
	t.Cleanup(func() {
		if f.stop(); f.open.Load() != 0 {
			t.Errorf("%d handlers never ran", f.open.Load())
		}
	})
	return f
}

// client is grpc-go's.
func (f *fixture) client(t *testing.T) func(method string, b []byte) error {
	conn := must(grpc.NewClient(f.addr, grpc.WithTransportCredentials(insecure.NewCredentials())))
	t.Cleanup(func() { conn.Close() })
	return func(method string, b []byte) error {
		return conn.Invoke(t.Context(), method, wrapperspb.Bytes(b), new(emptypb.Empty))
	}
}

func pattern(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(b)
	return b
}

func TestMessagesOfAnySizeArriveWholeBesideRefusedOnes(t *testing.T) {
	f := start(t, nil, func(_ *Call, b []byte) *Failure {
		var m wrapperspb.BytesValue
		if proto.Unmarshal(b[Prefix:], &m) != nil || !bytes.Equal(m.Value, pattern(len(m.Value))) {
			return &Failure{Code: uint32(codes.DataLoss)}
		}
		return nil
	})
	send := f.client(t)
	sizes := []int{0, 1, maxFrame, connWindow + 1, 3 << 20}
	for n := Window - 12; n < Window+3; n++ {
		sizes = append(sizes, n)
	}
	for range 2 * maxCalls {
		sizes = append(sizes, rand.IntN(3*Window))
	}
	var all sync.WaitGroup
	for _, size := range sizes {
		all.Go(func() {
			if err := send("/a/M", pattern(size)); err != nil {
				t.Errorf("%d bytes: %v", size, err)
			}
			if st := status.Convert(send("/refused/M", pattern(size))); st.Code() != codes.Unavailable || st.Message() != "100% busy: żółw\n" {
				t.Errorf("%d bytes were refused with %v", size, st)
			}
		})
	}
	all.Wait()
}

func TestNoCallFailsWhenItsConnectionIsRetired(t *testing.T) {
	var connections, calls atomic.Int64
	f := start(t, func() time.Duration { connections.Add(1); return 20 * time.Millisecond }, func(*Call, []byte) *Failure {
		calls.Add(1)
		time.Sleep(rand.N(10 * time.Millisecond))
		return nil
	})
	send := f.client(t)
	var all sync.WaitGroup
	var sent atomic.Int64
	for range 8 {
		all.Go(func() {
			for ; connections.Load() < 10; sent.Add(1) {
				if err := send("/a/M", pattern(100_000)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	if all.Wait(); calls.Load() != sent.Load() {
		t.Errorf("%d calls were sent and %d handled", sent.Load(), calls.Load())
	}
}

func TestStoppingFinishesTheCallsInProgress(t *testing.T) {
	began := make(chan struct{})
	f := start(t, nil, func(call *Call, _ []byte) *Failure {
		close(began)
		time.Sleep(1500 * time.Millisecond) // past the wait for an idle client
		if call.Context.Err() != nil {
			t.Error("the call was abandoned")
		}
		return nil
	})
	go func() { <-began; f.stop() }()
	if err := f.client(t)("/a/M", nil); err != nil {
		t.Error(err)
	}
}

func TestADismissedClientDialsAgain(t *testing.T) {
	var from atomic.Pointer[string]
	f := start(t, nil, func(call *Call, _ []byte) *Failure { from.Store(&call.From); return nil })
	send := f.client(t)
	must(0, send("/a/M", nil))
	first := *from.Load()
	if must(0, send("/a/M", nil)); *from.Load() != first {
		t.Fatal("it has dialled again already")
	}
	f.dismissed.Store(time.Now().UnixNano())
	for range 2 { // the first is answered after the warning
		must(0, send("/a/M", nil))
	}
	if *from.Load() == first {
		t.Error("it stays")
	}
}

func TestHTTP1IsToldWhereToGo(t *testing.T) {
	resp, err := http.Post("http://"+start(t, nil, nil).addr+"/v1/traces", "application/json", strings.NewReader("{}"))
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if body, _ := io.ReadAll(resp.Body); resp.StatusCode != http.StatusHTTPVersionNotSupported || !bytes.Contains(body, []byte("HTTP port")) {
		t.Errorf("%s: %s", resp.Status, body)
	}
}

// raw is a client that sends single frames. Its errors show as missing answers.
type raw struct{ *http2.Framer }

var callHeaders = encode(":method", "POST", ":scheme", "http", ":path", "/a/M", "content-type", "application/grpc+proto")

func (f *fixture) raw(t *testing.T, settings ...http2.Setting) raw {
	conn := must(net.Dial("tcp", f.addr))
	t.Cleanup(func() { conn.Close() })
	must(0, conn.SetDeadline(time.Now().Add(time.Minute)))
	must(io.WriteString(conn, http2.ClientPreface))
	r := raw{http2.NewFramer(conn, conn)}
	r.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	must(0, r.WriteSettings(settings...))
	return r
}

func (r raw) open(id uint32) {
	_ = r.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: callHeaders, EndHeaders: true})
}

// next describes the next frame that ends a call or the connection, or answers a ping.
func (r raw) next() string {
	for {
		switch f := must(r.ReadFrame()).(type) {
		case *http2.MetaHeadersFrame:
			if i := slices.IndexFunc(f.Fields, func(h hpack.HeaderField) bool { return h.Name == "grpc-status" }); i >= 0 {
				return "status " + f.Fields[i].Value
			}
		case *http2.RSTStreamFrame:
			return "reset " + f.ErrCode.String()
		case *http2.GoAwayFrame:
			return "away " + f.ErrCode.String()
		case *http2.PingFrame:
			return "pong"
		}
	}
}

func TestUnusualClients(t *testing.T) {
	message := append(binary.BigEndian.AppendUint32([]byte{0}, 300), pattern(300)...)
	f := start(t, nil, func(call *Call, b []byte) *Failure {
		if len(b) == 0 {
			<-call.Context.Done()
		}
		if !bytes.Equal(b, message) {
			return &Failure{Code: uint32(codes.DataLoss)}
		}
		return nil
	})
	for name, c := range map[string]struct {
		send func(raw)
		want string
	}{
		"split headers, and more padding than the window": {func(r raw) {
			_ = r.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: callHeaders[:7], PadLength: 9})
			_ = r.WriteContinuation(1, true, callHeaders[7:])
			for i := range message {
				_ = r.WriteDataPadded(1, false, message[i:i+1], make([]byte, 255))
			}
			_ = r.WriteData(1, true, nil)
		}, "status 0"},
		"no window until it is asked": {func(r raw) {
			_ = r.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
			r.open(1)
			_ = r.WriteData(1, true, message)
			time.Sleep(50 * time.Millisecond)
			if _ = r.WritePing(false, [8]byte{}); r.next() != "pong" {
				t.Error("answered without a window")
			}
			_ = r.WriteWindowUpdate(1, Prefix)
		}, "status 0"},
		"a call given up, and bytes for it": {func(r raw) {
			r.open(1)
			_ = r.WriteRSTStream(1, http2.ErrCodeCancel)
			_ = r.WriteData(1, false, message)
			_ = r.WriteRawFrame(0xee, 0, 0, []byte("of no known type"))
			r.open(3)
			_ = r.WriteData(3, true, message)
		}, "status 0"},
		"pings in quick succession": {func(r raw) {
			for i := range byte(3) {
				_ = r.WritePing(false, [8]byte{i})
			}
			r.next()
			r.next()
		}, "pong"},
		"too many calls": {func(r raw) {
			for i := range uint32(maxCalls + 1) {
				r.open(2*i + 1)
			}
		}, "reset REFUSED_STREAM"},
		"bytes after the end": {func(r raw) { r.open(1); _ = r.WriteData(1, true, nil); _ = r.WriteData(1, true, nil) }, "reset STREAM_CLOSED"},
		"not gRPC": {func(r raw) {
			_ = r.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: encode(":method", "GET", ":path", "/"), EndHeaders: true})
		}, "status 3"},
		"bytes before any call": {func(r raw) { _ = r.WriteData(1, true, message) }, "away PROTOCOL_ERROR"},
		"bad headers":           {func(r raw) { _ = r.WriteRawFrame(http2.FrameHeaders, 4, 1, []byte{0xff, 0xff, 0x7f}) }, "away COMPRESSION_ERROR"},
	} {
		t.Run(name, func(t *testing.T) {
			r := f.raw(t)
			c.send(r)
			if got := r.next(); got != c.want {
				t.Errorf("got %s", got)
			}
		})
	}
}

func TestBytesPastTheWindowAreNotHeld(t *testing.T) {
	f := start(t, nil, nil)
	f.Open = func(call *Call) (Handler, *Failure) {
		return func() *Failure { <-call.Context.Done(); return nil }, nil
	}
	r := f.raw(t)
	r.open(1)
	for range 4 {
		_ = r.WriteData(1, false, make([]byte, maxFrame))
	}
	if got := r.next(); got != "reset FLOW_CONTROL_ERROR" {
		t.Errorf("got %s", got)
	}
}

// Whatever a client sends, the server ends the connection after it, and runs every handler.
func FuzzConnection(f *testing.F) {
	var seed bytes.Buffer
	r := raw{http2.NewFramer(&seed, nil)}
	r.open(1)
	r.open(3)
	must(0, errors.Join(r.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2}), r.WritePing(true, farewell),
		r.WriteDataPadded(1, false, []byte{0, 0, 9, 0, 0, 1}, make([]byte, 3)), r.WriteData(1, true, []byte("rest")),
		r.WriteWindowUpdate(1, 9), r.WriteRSTStream(3, http2.ErrCodeCancel)))
	f.Add(seed.Bytes())
	s := start(f, nil, func(*Call, []byte) *Failure { return nil })
	f.Fuzz(func(t *testing.T, frames []byte) {
		conn := must(net.Dial("tcp", s.addr)).(*net.TCPConn)
		defer conn.Close()
		_, _ = conn.Write(append([]byte(http2.ClientPreface), frames...)) // it may be closed before the end
		_ = errors.Join(conn.CloseWrite(), conn.SetLinger(0), conn.SetDeadline(time.Now().Add(time.Minute)))
		if _, err := io.Copy(io.Discard, conn); err != nil && err.(net.Error).Timeout() { //nolint:errorlint // as net returns it
			t.Error("the connection stayed open")
		}
	})
}

func TestACallThatStopsArrivingIsCutOff(t *testing.T) {
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	server := Server{ArriveWithin: 50 * time.Millisecond, Open: func(call *Call) (Handler, *Failure) {
		return func() *Failure {
			_, err := io.ReadAll(call)
			return &Failure{Code: uint32(status.FromContextError(err).Code())}
		}, nil
	}}
	go func() { _ = server.Serve(t.Context(), beat.Listener{Listener: ln}) }()
	r := (&fixture{addr: ln.Addr().String()}).raw(t)
	r.open(1)
	if got := r.next(); got != "status 1" {
		t.Errorf("got %s", got)
	}
}
