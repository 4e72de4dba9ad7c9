package audit

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	spb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// client speaks to one edge.
type client struct {
	Edge
	conn *grpc.ClientConn
	web  web
}

// A request can be tried on any edge. The text is for the record.
type request func(context.Context, *client) (Outcome, string)

func dial(edge Edge, web web, secure *tls.Config) (*client, error) {
	transport := insecure.NewCredentials()
	if secure != nil {
		transport = credentials.NewTLS(secure)
	}
	reconnect := backoff.Config{BaseDelay: 200 * time.Millisecond, Multiplier: 1.5, MaxDelay: time.Second}
	conn, err := grpc.NewClient(edge.GRPC, grpc.WithTransportCredentials(transport),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnect, MinConnectTimeout: attemptTimeout}))
	return &client{Edge: edge, conn: conn, web: web}, err
}

func overGRPC(traces ptrace.Traces) request {
	return func(ctx context.Context, c *client) (Outcome, string) {
		if c.Token != "" {
			ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+c.Token)
		}
		answer, err := ptraceotlp.NewGRPCClient(c.conn).Export(ctx,
			ptraceotlp.NewExportRequestFromTraces(traces), grpc.UseCompressor(gzip.Name))
		switch s := status.Convert(err); {
		case err == nil && answer.PartialSuccess().RejectedSpans() > 0:
			return Rejected, answer.PartialSuccess().ErrorMessage()
		case err == nil:
			return Acked, ""
		case s.Code() == codes.Unavailable && len(s.Details()) > 0: // only a server gives a retry hint
			return Refused, s.Message()
		case s.Code() == codes.Unavailable || s.Code() == codes.DeadlineExceeded || s.Code() == codes.Canceled:
			return Silent, s.Code().String()
		}
		return Rejected, err.Error()
	}
}

func overHTTP(path, contentType string, body []byte) request {
	return func(ctx context.Context, c *client) (Outcome, string) {
		resp, text, err := c.web.fetch(ctx, http.MethodPost, c.web.scheme+c.HTTP+path, c.Token, contentType, body)
		switch {
		case err != nil:
			return Silent, ""
		case resp.StatusCode == http.StatusOK:
			return Acked, ""
		case resp.StatusCode == http.StatusServiceUnavailable:
			return Refused, refusal(text)
		}
		return Rejected, fmt.Sprintf("%s: %q", resp.Status, text)
	}
}

// refusal returns the message of a status, in either encoding.
func refusal(body []byte) string {
	var s spb.Status
	if proto.Unmarshal(body, &s) != nil && protojson.Unmarshal(body, &s) != nil {
		return string(bytes.TrimSpace(bytes.ToValidUTF8(body, nil)))
	}
	return s.GetMessage()
}

// reply is the head of an HTTP response.
type reply struct {
	StatusCode int
	Status     string
	Header     http.Header
}

// web makes HTTP requests, with or without TLS.
type web struct {
	scheme string
	client *http.Client
}

func newWeb(secure *tls.Config) web {
	if secure == nil {
		return web{"http://", http.DefaultClient}
	}
	return web{"https://", &http.Client{Transport: &http.Transport{TLSClientConfig: secure}}}
}

func (w web) fetch(ctx context.Context, method, url, token, contentType string, body []byte) (reply, []byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return reply{}, nil, err
	}
	if contentType != "" {
		req.Header.Set("Content-Type", contentType)
	}
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := w.client.Do(req)
	if err != nil {
		return reply{}, nil, err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	return reply{resp.StatusCode, resp.Status, resp.Header}, text, err
}
