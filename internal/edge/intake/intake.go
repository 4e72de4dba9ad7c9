// Package intake is an edge's front door: OTLP over gRPC and HTTP, and
// Pyroscope's two ways to send profiles. It admits requests by the memory they
// need, and answers once a Sink has made them durable. docs/reference/ingest.md describes
// it for users.
package intake

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/background"
	"tracefold/internal/base/memory"
	"tracefold/internal/span"
	"tracefold/internal/span/otlpfile"
	"tracefold/internal/span/record"
)

const (
	// MaxRequestBytes limits a request, both before and after decompression.
	MaxRequestBytes = 64 << 20

	// requestTimeout ends a request whose sender has stalled.
	requestTimeout = 30 * time.Second
	// retryAfter is the pause that a refused sender is told to make. It spreads an SDK's six tries over its 10 s. An SDK
	// drops its batch if the pause is longer than the time that it has left.
	retryAfter = 2 * time.Second
)

// Sink stores what intake accepts. Its methods are called concurrently.
type Sink interface {
	// Admit is asked before a request is read. An error pushes the sender back.
	Admit(*Ticket) error
	// Encode is record.Encoder.Encode, for each batch of spans before its Append.
	Encode(*record.Batch) error
	// Append returns nil once the batch is durable. After any error the sender
	// is told to try again, so it must not wait for good. It must not use the batch after it returns.
	Append(context.Context, *Ticket, *record.Batch) error
}

// Ticket is what is known of a request before it is read.
type Ticket struct {
	From     string // the sender's host and port
	Profiles bool
	// Content's Hash returns a hash of the request's bytes, or of its first ones, which is the same at each try. It is 0 if they cannot be read. Only Admit may call it.
	Content interface{ Hash() uint64 }

	// For the Sink's own use.
	Paid     float64
	Admitted time.Time
	Refusal  error // what the request gets once it is read, unless it is a resend
}

// Config sets up a Server. The zero value is usable.
type Config struct {
	// DropKeys are attributes that are removed before anything is stored.
	DropKeys []string
	// Dimensions are attributes that split rows, besides the default ones.
	Dimensions []string
	// Memory, if set, bounds the requests in progress, except for
	// one at a time, so that a request of any allowed size can get through.
	Memory *memory.Account
	// Allow, if set, decides by the Authorization header and the TLS state, which
	// is nil without TLS, who may send.
	Allow func(authorization string, state *tls.ConnectionState) bool
	// OnBusy, if set, is called for each request that is pushed back for lack of
	// memory. The Sink does not see those.
	OnBusy func()
	// Relay, if set, is asked for each request of spans. It returns nil if this node is to take it.
	Relay func() Relay
	// Slim, if set, reports whether only the totals of profiles are to be stored.
	Slim func() bool
	// Sampled, if set, chooses the traces that OnStored may extract.
	Sampled func(span.TraceID) bool
	// OnStored, if set, sees each request of spans after Append has succeeded and
	// before the answer. It must not keep its arguments.
	OnStored func(Request, *record.Batch)
}

// Request is a protobuf ExportTraceServiceRequest as it came, still compressed.
// One that came as JSON, or had credentials or attributes to drop, is not compressed.
type Request struct {
	Encoding Encoding
	Body     []byte
}

// Server takes requests for one Sink.
type Server struct {
	cfg      Config
	sink     Sink
	budget   *budget
	waste    *waste
	dropping atomic.Pointer[dropping]

	spans, profiles *queue
}

// New returns a server. Its GRPC and Handler share one memory budget.
func New(cfg Config, sink Sink) *Server {
	s := &Server{
		cfg: cfg, sink: sink,
		budget: &budget{account: cfg.Memory, now: time.Now}, waste: newWaste(wastePerCore * background.Cores()),
		spans: newQueue(background.Cores() + 1), profiles: newQueue(profilePlaces(background.Cores(), cfg.Memory)),
	}
	s.DropAlso(nil)
	return s
}

// call is one request on its way through the server.
type call struct {
	lease
	turn     *turn // while it is decoded
	encoding Encoding
	wire     []byte // the body as it came, or as plain protobuf if it was JSON or had to be changed
	sent     int    // its size as it came
	*dropping
	slim   bool // see Config
	passed passedOver

	unread  body  // zero once it is read
	readErr error // of that
}

// Hash implements Ticket.Content.
func (c *call) Hash() uint64 {
	if in := c.unread; in.peek != nil {
		var head []byte
		if err := c.whileReading(func() (err error) { head, err = in.peek(); return err }, in.cutOff); err != nil {
			return 0
		}
		return xxh3.Hash(head)
	}
	if c.readBody() != nil {
		return 0
	}
	return xxh3.Hash(c.wire)
}

func (c *call) readBody() error {
	if in := c.unread; in.read != nil {
		c.unread = body{}
		c.readErr = c.whileReading(in.read, in.cutOff)
	}
	return c.readErr
}

// A decoder makes a batch of a decompressed body.
type decoder func(c *call, body []byte) (*record.Batch, error)

func (s *Server) allowed(authorization string, state *tls.ConnectionState) error {
	if s.cfg.Allow != nil && !s.cfg.Allow(authorization, state) {
		return unauthenticated.errorf("send the edge's token as \"Authorization: Bearer TOKEN\", or a client certificate")
	}
	return nil
}

// open starts a request that holds so many bytes before it has a body. Unless it fails, the call must be released.
func (s *Server) open(bytes int) (*call, error) {
	c := &call{lease: lease{budget: s.budget}, dropping: s.dropping.Load(), slim: s.cfg.Slim != nil && s.cfg.Slim()}
	return c, s.noteBusy(c.charge(bytes))
}

func (s *Server) noteBusy(err error) error {
	if errors.Is(err, errBusy) && s.cfg.OnBusy != nil {
		s.cfg.OnBusy()
	}
	return err
}

// body is how a protocol gives a request's body.
type body struct {
	ticket   Ticket
	encoding string
	read     func() error // into memory of the call's
	cutOff   func()       // makes read fail at once
	// peek, if set, returns its length and first bytes. It is for a protocol whose sender keeps the rest until it is read.
	peek    func() ([]byte, error)
	json    bool
	relayed bool // by another node
}

// take runs one request from admission to storage. A panic ends only that request.
func (s *Server) take(ctx context.Context, c *call, in body, decode decoder) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("A request made the edge fail, which is a bug", "from", in.ticket.From, "cause", cause, "stack", string(debug.Stack()))
			err = unavailable.errorf("not stored: the edge failed on this request, and its log says why")
		}
	}()
	if c.encoding, err = parseEncoding(in.encoding); err != nil {
		return err
	}
	q := s.spans
	if c.ticket = in.ticket; c.ticket.Profiles {
		q = s.profiles
	}
	c.unread, c.ticket.Content = in, c
	if s.cfg.Relay != nil && !c.ticket.Profiles && !in.relayed {
		if answered, err := c.relay(ctx, s.cfg.Relay(), in.json); answered {
			return s.noteBusy(err)
		}
	}
	if q.tooLong() {
		return s.noteBusy(errBusy)
	}
	if err := s.sink.Admit(&c.ticket); err != nil {
		return err
	}
	var b *record.Batch
	if err = c.readBody(); err == nil {
		err = q.run(ctx, func(t *turn) (err error) {
			c.turn = t
			b, err = c.decode(decode)
			return err
		})
	}
	if err == nil {
		err = s.store(ctx, c, b)
	}
	return s.noteBusy(err)
}

func (s *Server) store(ctx context.Context, c *call, b *record.Batch) error {
	defer b.Release()
	if b.Spans() == 0 && len(b.Profiles()) == 0 {
		return nil
	}
	if err := s.sink.Append(ctx, &c.ticket, b); err != nil {
		if _, local := errors.AsType[NodeOnly](err); local || c.ticket.Refusal != nil {
			return err
		}
		return unavailable.errorf("not stored: %v", err)
	}
	acceptedSpans.Add(float64(b.Spans()))
	acceptedProfiles.Add(float64(len(b.Profiles())))
	acceptedBytes.Add(float64(c.sent))
	if s.cfg.OnStored != nil && b.Spans() > 0 {
		s.cfg.OnStored(Request{c.encoding, c.wire}, b)
	}
	return nil
}

func (c *call) decode(decode decoder) (*record.Batch, error) {
	c.sent = len(c.wire)
	body, err := c.decompress(c.encoding, c.wire, MaxRequestBytes)
	if err != nil {
		return nil, err
	}
	b, err := decode(c, body)
	if err != nil {
		return nil, err
	}
	if err := c.charge(b.Size()); err != nil {
		b.Release()
		return nil, err
	}
	return b, nil
}

func (s *Server) protobufTraces(c *call, body []byte) (*record.Batch, error) {
	b, err := c.parser.Encoded(body, c.charge, s.sink.Encode)
	switch {
	case errors.Is(err, errBusy):
		return nil, err
	case errors.Is(err, record.ErrLimit):
		return nil, tooLarge.errorf("%v", err)
	case err != nil:
		return nil, malformed.errorf("%v", err)
	}
	request, rewritten := b.Request()
	if rewritten {
		c.free(body)
		c.free(c.wire)
	}
	if b.Scrub() || rewritten {
		c.encoding, c.wire = Identity, request
	}
	if b.Detach(func(id span.TraceID) bool { return s.cfg.Sampled != nil && s.cfg.Sampled(id) }) && c.encoding != Identity {
		c.free(body)
	}
	return b, nil
}

func (s *Server) jsonTraces(c *call, body []byte) (*record.Batch, error) {
	buf, err := c.buffer(len(body))
	if err != nil {
		return nil, err
	}
	var stopped error
	otlp, err := otlpfile.AppendProtoInSteps(buf[:0], body, func() error {
		if stopped == nil && c.turn.isOver() { // all that it holds is charged
			stopped = c.turn.giveWay()
		}
		return stopped
	})
	switch {
	case stopped != nil:
		return nil, stopped
	case otlpfile.PastLimit(err):
		return nil, tooLarge.errorf("%v", err)
	case err != nil:
		return nil, malformed.errorf("%v", err)
	}
	c.free(body)
	c.free(c.wire)
	c.encoding, c.wire = Identity, otlp
	return s.protobufTraces(c, otlp)
}

// readAll reads a body of size bytes, or of unknown size if that is negative. Its
// buffer grows as the bytes come, so a size that is only announced costs little.
func (c *call) readAll(r io.Reader, size int64) error {
	if size > MaxRequestBytes {
		return errTooLarge
	}
	most := MaxRequestBytes + 1
	if size >= 0 {
		most = int(size) + 1 // so that the end shows without another buffer
	}
	for room := 64 << 10; ; room = min(max(4*room, 1<<20), most) {
		buf, err := c.buffer(min(room, most))
		if err != nil {
			return err
		}
		have := copy(buf, c.wire)
		c.free(c.wire)
		for err == nil && have < len(buf) {
			var n int
			n, err = r.Read(buf[have:])
			have += n
		}
		c.wire = buf[:have]
		switch {
		case have > MaxRequestBytes:
			return errTooLarge
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, errBusy):
			return err
		case err != nil:
			return errCutOff(err)
		}
	}
}
