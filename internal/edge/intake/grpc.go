package intake

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"runtime"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	_ "google.golang.org/grpc/encoding/gzip" // gRPC turns away an encoding that has no compressor registered
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"
)

// GRPC returns a server for OTLP traces and for push.v1. To serve TLS, pass
// grpc.Creds; client certificates are not seen through a TLS listener.
func (s *Server) GRPC(opts ...grpc.ServerOption) *grpc.Server {
	g := grpc.NewServer(append([]grpc.ServerOption{
		// Fixed windows bound what a sender can make us buffer, and spare a ping for each request.
		grpc.StaticStreamWindowSize(256 << 10),
		grpc.StaticConnWindowSize(16 << 20),
		grpc.ForceServerCodecV2(emptyCodec{}),
		grpc.MaxConcurrentStreams(256),
		grpc.MaxHeaderListSize(64 << 10),
		grpc.NumStreamWorkers(uint32(16 * runtime.GOMAXPROCS(0))),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.InTapHandle(limitTime),
		grpc.UnknownServiceHandler(unknownMethod),
	}, opts...)...)
	register := func(service, method string, decode decoder) {
		handler := func(_ any, stream grpc.ServerStream) error {
			return answer(stream, s.takeGRPC(stream.Context(), decode))
		}
		g.RegisterService(&grpc.ServiceDesc{ServiceName: service, Streams: []grpc.StreamDesc{{StreamName: method, Handler: handler}}}, nil)
	}
	register("opentelemetry.proto.collector.trace.v1.TraceService", "Export", s.protobufTraces)
	register("push.v1.PusherService", "Push", pushedProfiles)
	return g
}

func limitTime(ctx context.Context, _ *tap.Info) (context.Context, error) {
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) <= requestTimeout {
		return ctx, nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	_ = cancel // the end of the stream cancels the parent
	return ctx, nil
}

func unknownMethod(_ any, stream grpc.ServerStream) error {
	if method, _ := grpc.MethodFromServerStream(stream); strings.Contains(method, ".collector.profiles.") {
		return answer(stream, errOTLPProfiles)
	}
	return answer(stream, errOtherSignal)
}

// rawStream is the part of gRPC's transport that gives a message's length
// before the message is read, and then its bytes still compressed. RecvMsg gives
// neither: it would buffer and decompress a request before we could refuse it.
type rawStream interface {
	ReadMessageHeader([]byte) error
	Read(n int) (mem.BufferSlice, error)
	RecvCompress() string
}

func (s *Server) takeGRPC(ctx context.Context, decode decoder) error {
	if s.cfg.Allow != nil {
		if err := s.allowed(grpcCredentials(ctx)); err != nil {
			return err
		}
	}
	stream, ok := grpc.ServerTransportStreamFromContext(ctx).(rawStream)
	if !ok {
		return errors.New("this build's gRPC library does not give raw messages")
	}
	_, err := s.take(ctx, stream.RecvCompress(), func(c *call) error { return c.readMessage(stream) }, decode)
	return err
}

func grpcCredentials(ctx context.Context) (authorization string, state *tls.ConnectionState) {
	if values := metadata.ValueFromIncomingContext(ctx, "authorization"); len(values) > 0 {
		authorization = values[0]
	}
	if p, ok := peer.FromContext(ctx); ok {
		if info, ok := p.AuthInfo.(credentials.TLSInfo); ok {
			state = &info.State
		}
	}
	return authorization, state
}

// readMessage reads the one message of a unary call.
func (c *call) readMessage(stream rawStream) error {
	var header [5]byte
	if err := stream.ReadMessageHeader(header[:]); errors.Is(err, io.EOF) {
		return malformed.errorf("the call has no message")
	} else if err != nil {
		return errCutOff(err)
	}
	if header[0] == 0 {
		c.encoding = Identity
	} else if header[0] > 1 || c.encoding == Identity {
		return malformed.errorf("the message is marked as compressed, and the call has no grpc-encoding")
	}
	size := int64(binary.BigEndian.Uint32(header[1:]))
	if size > MaxRequestBytes {
		return errTooLarge
	}
	buf, err := c.buffer(int(size))
	if err != nil {
		return err
	}
	c.wire = buf[:size]
	for rest := c.wire; len(rest) > 0; { // in pieces, so that no large message is held twice
		piece, err := stream.Read(min(len(rest), 1<<20))
		if err != nil {
			return errCutOff(err)
		}
		rest = rest[piece.CopyTo(rest):]
		piece.Free()
	}
	if err := stream.ReadMessageHeader(header[:]); err == nil {
		return malformed.errorf("the call has more than one message")
	} else if !errors.Is(err, io.EOF) {
		return errCutOff(err)
	}
	return nil
}

// emptyCodec writes the only message that we send. Requests are read past it.
type emptyCodec struct{}

func (emptyCodec) Name() string                         { return "proto" }
func (emptyCodec) Marshal(any) (mem.BufferSlice, error) { return nil, nil }
func (emptyCodec) Unmarshal(mem.BufferSlice, any) error { return errors.ErrUnsupported }

// answer ends a call. A refusal is sent with no headers before it, since Java's
// exporter retries only then, and with the trailer that Python's reads its hint from.
func answer(stream grpc.ServerStream, err error) error {
	if err == nil {
		return stream.SendMsg(struct{}{})
	}
	from := ""
	if p, ok := peer.FromContext(stream.Context()); ok {
		from = p.Addr.String()
	}
	r := refuse(err, from)
	if r.reason == unavailable {
		hint, _ := proto.Marshal(retryInfo) // a constant
		stream.SetTrailer(metadata.Pairs("google.rpc.retryinfo-bin", string(hint)))
	}
	return r.status().Err()
}

// zstdCompressor makes gRPC accept the name "zstd". Only clients in this
// process use its methods: the server decompresses for itself, and its answers are empty.
type zstdCompressor struct{}

func init() { encoding.RegisterCompressor(zstdCompressor{}) }

func (zstdCompressor) Name() string { return Zstd.String() }

func (zstdCompressor) Compress(w io.Writer) (io.WriteCloser, error) {
	return zstd.NewWriter(w, zstd.WithEncoderConcurrency(1))
}

func (zstdCompressor) Decompress(r io.Reader) (io.Reader, error) {
	return zstd.NewReader(r, zstd.WithDecoderConcurrency(1))
}
