package intake

import (
	"encoding/binary"
	"errors"
	"io"

	"google.golang.org/protobuf/proto"

	"tracefold/internal/edge/intake/unary"
)

const pushMethod = "/push.v1.PusherService/Push"

// GRPC returns a server for OTLP traces and profiles, and for push.v1.
func (s *Server) GRPC() *unary.Server {
	return &unary.Server{Open: s.openGRPC, ArriveWithin: requestTimeout, Rejected: failedHandshake}
}

// openGRPC charges for a call's window before any of its bytes are held.
func (s *Server) openGRPC(in *unary.Call) (unary.Handler, *unary.Failure) {
	decode, err := s.method(in.Method)
	if err == nil {
		err = s.allowed(in.Authorization, in.TLS)
	}
	var c *call
	if err == nil {
		c, err = s.open(callBytes + in.Holds)
	}
	if err != nil {
		return nil, failure(err, in.From)
	}
	return func() *unary.Failure {
		defer c.release()
		read := func() error { return c.readMessage(in) }
		ticket := Ticket{From: in.From, Profiles: in.Method == pushMethod || in.Method == profilesMethod}
		err := s.take(in.Context, c, body{ticket: ticket, encoding: in.Encoding, read: read, peek: in.Peek, cutOff: in.CutOff}, decode)
		if in.Method == profilesMethod {
			in.Reply = c.passed.otlpAnswer(false)
		}
		return failure(err, in.From)
	}, nil
}

func (s *Server) method(name string) (decoder, error) {
	switch name {
	case "/opentelemetry.proto.collector.trace.v1.TraceService/Export":
		return s.protobufTraces, nil
	case pushMethod:
		return pushedProfiles, nil
	case profilesMethod:
		return protobufProfiles, nil
	}
	return nil, errOtherSignal
}

// readMessage reads the one message of a unary call.
func (c *call) readMessage(in *unary.Call) error {
	var prefix [unary.Prefix]byte
	if n, err := io.ReadFull(in, prefix[:]); n == 0 && errors.Is(err, io.EOF) {
		return malformed.errorf("the call has no message")
	} else if err != nil {
		return errCutOff(err)
	}
	if prefix[0] == 0 {
		c.encoding = Identity
	} else if prefix[0] > 1 || c.encoding == Identity {
		return malformed.errorf("the message is marked as compressed, and the call has no grpc-encoding")
	}
	size := int64(binary.BigEndian.Uint32(prefix[1:]))
	if size > MaxRequestBytes {
		return errTooLarge
	}
	rest, whole := in.Rest()
	if whole {
		c.wire = rest
	} else if err := c.readAll(io.LimitReader(in, size), size); err != nil {
		return err
	}
	if int64(len(c.wire)) < size {
		return errCutOff(io.ErrUnexpectedEOF)
	}
	if n, err := in.Read(prefix[:1]); n > 0 || int64(len(c.wire)) > size {
		return malformed.errorf("the call has more than one message")
	} else if !errors.Is(err, io.EOF) {
		return errCutOff(err)
	}
	return c.charge(cap(rest) - in.Holds)
}

// failure is nil if err is. A hint is also in the trailer that Python's exporter reads it from.
func failure(err error, from string) *unary.Failure {
	if err == nil {
		return nil
	}
	r := refuse(err, from)
	f := &unary.Failure{Code: uint32(r.grpc), Message: r.message, After: r.after}
	if r.hinted() {
		details, _ := proto.Marshal(r.status().Proto()) // the message is valid UTF-8
		hint, _ := proto.Marshal(r.retryInfo())
		f.Binary = map[string][]byte{"grpc-status-details-bin": details, "google.rpc.retryinfo-bin": hint}
	}
	return f
}
