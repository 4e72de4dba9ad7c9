package intake

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tracefold/internal/node/access"
	"tracefold/internal/node/pki"
	"tracefold/internal/span/record"
)

// Unchecked, the 200 requests would hold about 2 GiB. The child has no GOMEMLIMIT,
// so its heap may reach twice what is live.
func TestAFloodOfLargeRequestsStaysUnderAMemoryCap(t *testing.T) {
	t.Parallel()
	const budget, memoryCap = 64 << 20, 640 << 20
	large, bomb := asProtobuf(traces(8192, 1200)), compress(Gzip, make([]byte, MaxRequestBytes+1))
	kinds := []struct {
		body     []byte
		encoding Encoding
		spans    int64 // 0 if it must be refused
	}{
		{large, Identity, 8192}, {compress(Gzip, large), Gzip, 8192},
		{compress(Gzip, emptySpans(record.MaxSpans)), Gzip, record.MaxSpans}, {bomb, Gzip, 0},
	}
	server := startChild(t, childConfig{InFlightBytes: budget, Hold: 300 * time.Millisecond}, "GOMAXPROCS=2")
	conns := map[Encoding]*grpc.ClientConn{
		Identity: dial(t, server.grpcAddr),
		Gzip:     dial(t, server.grpcAddr, grpc.WithCompressor(compressed(Gzip))), //nolint:staticcheck // the newer way is global
	}
	var acknowledged, pushedBack atomic.Int64
	send := func(i int) {
		k := kinds[i/2%2]
		if i < 4*len(kinds) { // the last two kinds are slow to decode, so there are few
			k = kinds[i/2%len(kinds)]
		}
		var code codes.Code
		if i%2 == 0 {
			code = status.Code(conns[k.encoding].Invoke(t.Context(), exportMethod, k.body, nil))
		} else {
			r := post(http.DefaultClient, server.url, bytes.NewReader(k.body), "Content-Type", typeProtobuf, "Content-Encoding", k.encoding.String())
			var known bool
			if code, known = map[int]codes.Code{200: codes.OK, 503: codes.Unavailable, 413: codes.ResourceExhausted}[r.code]; !known {
				t.Errorf("answered %+v", r)
				return
			}
		}
		switch {
		case code == codes.Unavailable:
			pushedBack.Add(1)
		case code == codes.OK && k.spans > 0:
			acknowledged.Add(k.spans)
		case code != codes.ResourceExhausted || k.spans > 0:
			t.Errorf("request %d: answered %v", i, code)
		}
	}
	inParallel(200, 200, send)
	flooded := pushedBack.Load()
	inParallel(1, 2*len(kinds), send)
	u := server.usage()
	t.Logf("%d pushed back; peak %d MiB", flooded, u.PeakBytes>>20)
	if flooded == 0 || pushedBack.Load() != flooded || u.Spans != acknowledged.Load() || u.PeakBytes > memoryCap {
		t.Errorf("%d pushed back in the flood and %d after; %d spans stored and %d acknowledged; peak %d MiB",
			flooded, pushedBack.Load()-flooded, u.Spans, acknowledged.Load(), u.PeakBytes>>20)
	}
}

func TestATokenOrACertificateIsNeeded(t *testing.T) {
	edgeID := pki.Identity{Role: pki.Edge, Region: "r1", Name: "e1"}
	authority := must(pki.NewAuthority())
	serverTLS := must(authority.Credentials(edgeID)).ServerTLS(nil, "h2", "http/1.1")
	sink := newMemorySink()
	s := New(Config{Allow: access.Guard{Tokens: func() []string { return []string{"s3cret"} }, Roles: []string{pki.Sender}}.Allow}, sink)
	secure := s.GRPC()
	secure.TLS = serverTLS
	addr := serveGRPC(t, secure)
	web := httptest.NewUnstartedServer(s.Handler())
	web.Listener = tls.NewListener(web.Listener, serverTLS)
	web.Start()
	defer web.Close()
	base := strings.Replace(web.URL, "http:", "https:", 1)

	for _, c := range []struct {
		role, authorization string
		allowed             bool
	}{{"", "", false}, {"", "Bearer wrong", false}, {"", "Bearer s3cret", true}, {pki.Sender, "", true}, {pki.Center, "", false}} {
		config := must(authority.Credentials(pki.Identity{Role: cmp.Or(c.role, pki.Sender), Name: "c"})).ClientTLS(edgeID)
		if c.role == "" {
			config.Certificates, config.GetClientCertificate = nil, nil
		}
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", c.authorization)
		err := dial(t, addr, grpc.WithTransportCredentials(credentials.NewTLS(config))).Invoke(ctx, exportMethod, asProtobuf(traces(1, 1)), nil)
		wantCode, wantStatus, wantEach := codes.Unauthenticated, http.StatusUnauthorized, 0
		if c.allowed {
			wantCode, wantStatus, wantEach = codes.OK, http.StatusOK, 2
		}
		if status.Code(err) != wantCode {
			t.Errorf("%+v: gRPC answered %v", c, err)
		}
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
		for path, body := range map[string][]byte{"/v1/traces": asProtobuf(traces(1, 1)), "/ingest?name=a&until=1800000010": []byte("a 1"), pushPath: pushRequest("a", sample("1", cpuProfile(1)))} {
			if r := post(client, base+path, bytes.NewReader(body), "Content-Type", typeProtobuf, "Authorization", c.authorization); r.code != wantStatus {
				t.Errorf("%+v: %s answered %+v", c, path, r)
			}
		}
		if spans, profiles := sink.drain(); len(spans) != wantEach || len(profiles) != wantEach {
			t.Errorf("%+v: stored %d spans and %d profiles", c, len(spans), len(profiles))
		}
	}
}
