package load

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tracefold/internal/base/direct"
)

// connections is how many gRPC connections go to each node. Real senders do not share one.
const connections = 8

// Security is what a node that does not listen on loopback asks for.
type Security struct {
	Token string
	TLS   *tls.Config // nil for plain text
}

// refusal is a node's answer other than success. Any other error from send means that there was no answer.
type refusal struct {
	final   bool // it must not be retried
	after   time.Duration
	message string
}

func (r *refusal) Error() string { return r.message }

// node holds the connections to one edge.
type node struct {
	token        string
	url          string
	http         *http.Client
	direct       bool // each sender has its own connection
	connect      func() (*grpc.ClientConn, error)
	mu           sync.Mutex
	conns        map[int]*connection
	turn         atomic.Uint64
	shunnedUntil atomic.Int64
}

// connection is one over gRPC.
type connection struct {
	*grpc.ClientConn
	answers atomic.Int64
}

func dial(cfg *Config, addresses Node) (*node, error) {
	n := &node{direct: cfg.direct(), conns: map[int]*connection{}, token: cfg.Security.Token, url: "http://" + addresses.HTTP,
		http: direct.Client(&http.Transport{MaxIdleConnsPerHost: 256, TLSClientConfig: cfg.Security.TLS,
			DialContext: (&net.Dialer{Timeout: attemptTimeout}).DialContext, TLSHandshakeTimeout: attemptTimeout})} // both outlive their request
	creds := insecure.NewCredentials()
	if cfg.Security.TLS != nil {
		n.url, creds = "https://"+addresses.HTTP, credentials.NewTLS(cfg.Security.TLS)
	}
	if cfg.Protocol != GRPC {
		return n, nil
	}
	options := []grpc.DialOption{grpc.WithTransportCredentials(creds), grpc.WithNoProxy(), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{})),
		grpc.WithConnectParams(grpc.ConnectParams{MinConnectTimeout: attemptTimeout,
			Backoff: backoff.Config{BaseDelay: 200 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second}})}
	if cfg.Compression != uncompressed {
		//nolint:staticcheck // their replacement is global, and would reach an edge in the same binary
		options = append(options, grpc.WithCompressor(alreadyCompressed(cfg.Compression)), grpc.WithDecompressor(grpc.NewGZIPDecompressor()))
	}
	if n.direct { // thousands of connections would hold gigabytes of buffers
		options = append(options, grpc.WithReadBufferSize(0))
	}
	n.connect = func() (*grpc.ClientConn, error) { return grpc.NewClient("passthrough:///"+addresses.GRPC, options...) }
	for i := range connections {
		if _, err := n.conn(i); err != nil {
			n.close()
			return nil, fmt.Errorf("gRPC address %s: %w", addresses.GRPC, err)
		}
	}
	return n, nil
}

// conn returns a gRPC connection by its number, and opens it on first use.
func (n *node) conn(i int) (*connection, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.conns[i] == nil {
		conn, err := n.connect()
		if err != nil {
			return nil, err
		}
		conn.Connect()
		n.conns[i] = &connection{ClientConn: conn}
	}
	return n.conns[i], nil
}

// keeps reports whether a direct sender has a connection here. It forgets one that has ended.
func (n *node) keeps(sender int) bool {
	n.mu.Lock()
	conn := n.conns[sender]
	n.mu.Unlock()
	if conn == nil {
		return false
	}
	if state := conn.GetState(); state == connectivity.Ready || state == connectivity.Connecting {
		return true
	}
	n.forget(sender, conn)
	return false
}

// forget has the next call open another connection, and closes this one after any call that it still has.
func (n *node) forget(i int, conn *connection) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.conns[i] == conn {
		delete(n.conns, i)
		time.AfterFunc(attemptTimeout, func() { conn.Close() })
	}
}

func (n *node) close() {
	n.http.CloseIdleConnections()
	for _, conn := range n.conns {
		conn.Close()
	}
}

// send makes one attempt.
func (n *node) send(ctx context.Context, req *request) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if req.path == "" {
		return n.sendGRPC(ctx, req)
	}
	return n.sendHTTP(ctx, req)
}

func (n *node) sendGRPC(ctx context.Context, req *request) error {
	if n.token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+n.token)
	}
	var answer []byte
	number := req.sender
	if !n.direct {
		number = int(n.turn.Add(1) % connections)
	}
	conn, err := n.conn(number)
	if err != nil {
		return err
	}
	before := conn.answers.Load()
	err = conn.Invoke(ctx, "/opentelemetry.proto.collector.trace.v1.TraceService/Export", req.body, &answer)
	if status.Code(err) != codes.DeadlineExceeded {
		conn.answers.Add(1)
	} else if conn.answers.Load() == before { // once its socket is full, gRPC keeps every request for as long as the connection lasts
		n.forget(number, conn)
	}
	if err == nil {
		return partialSuccess(answer, ptraceotlp.ExportResponse.UnmarshalProto)
	}
	s := status.Convert(err)
	for _, detail := range s.Details() {
		if info, ok := detail.(*errdetails.RetryInfo); ok && (s.Code() == codes.ResourceExhausted || slices.Contains(retryableCodes, s.Code())) {
			return &refusal{after: info.GetRetryDelay().AsDuration(), message: err.Error()}
		}
	}
	if slices.Contains(retryableCodes, s.Code()) {
		return err
	}
	return &refusal{final: true, message: err.Error()}
}

// What the OTLP specification lets a sender retry.
var (
	retryableCodes    = []codes.Code{codes.Canceled, codes.DeadlineExceeded, codes.Aborted, codes.OutOfRange, codes.Unavailable, codes.DataLoss}
	retryableStatuses = []int{http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}
)

func (n *node) sendHTTP(ctx context.Context, req *request) error {
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, n.url+req.path, bytes.NewReader(req.body))
	if err != nil {
		return &refusal{final: true, message: err.Error()}
	}
	post.Header.Set("Content-Type", req.contentType)
	if req.encoding != "" {
		post.Header.Set("Content-Encoding", req.encoding)
	}
	if n.token != "" {
		post.Header.Set("Authorization", "Bearer "+n.token)
	}
	resp, err := n.http.Do(post)
	if errors.Is(err, direct.ErrMisdirected) {
		return &refusal{final: true, message: fmt.Sprintf("%s: %v", n.url, errors.Unwrap(err))}
	} else if err != nil {
		return fmt.Errorf("%s: %w", n.url, errors.Unwrap(err)) // without the long query
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(resp.Body, 4096))
	switch {
	case resp.StatusCode != http.StatusOK:
		seconds, _ := strconv.Atoi(resp.Header.Get("Retry-After")) // no hint is a hint of 0
		return &refusal{final: !slices.Contains(retryableStatuses, resp.StatusCode), after: time.Duration(seconds) * time.Second,
			message: fmt.Sprintf("%s: %q", resp.Status, answer)}
	case err != nil || req.path != "/v1/traces":
		return err
	case req.contentType == "application/json":
		return partialSuccess(answer, ptraceotlp.ExportResponse.UnmarshalJSON)
	}
	return partialSuccess(answer, ptraceotlp.ExportResponse.UnmarshalProto)
}

// partialSuccess treats an answer that rejects any span as a rejection, since it does not say which.
func partialSuccess(answer []byte, unmarshal func(ptraceotlp.ExportResponse, []byte) error) error {
	if len(answer) == 0 {
		return nil
	}
	resp := ptraceotlp.NewExportResponse()
	if err := unmarshal(resp, answer); err != nil {
		return &refusal{final: true, message: fmt.Sprintf("the answer is not OTLP: %v", err)}
	}
	if p := resp.PartialSuccess(); p.RejectedSpans() > 0 {
		return &refusal{final: true, message: fmt.Sprintf("%d spans rejected: %s", p.RejectedSpans(), p.ErrorMessage())}
	}
	return nil
}

// rawCodec passes encoded messages through gRPC.
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }
func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.([]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	*v.(*[]byte) = data.Materialize()
	return nil
}

// alreadyCompressed labels a message with its compression. Compressing beforehand keeps that time out of the acknowledgement's.
type alreadyCompressed string

func (c alreadyCompressed) Type() string { return string(c) }
func (alreadyCompressed) Do(w io.Writer, p []byte) error {
	_, err := w.Write(p)
	return err
}
