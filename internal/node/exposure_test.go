package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"tracefold/internal/node/config"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
)

// edgeFrom loads an edge's file with the given addresses and TLS settings. Its senders' token is "secret".
func edgeFrom(t *testing.T, httpAddr, grpcAddr, serve string) config.Node {
	t.Helper()
	dir := t.TempDir()
	ca, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	bundle, err := ca.Issue(pki.Identity{Role: pki.Edge, Region: "r1", Name: "e1"}, []string{"edge"})
	if err != nil {
		t.Fatal(err)
	}
	_, err = bundle.Save(dir, "node")
	file := fmt.Appendf(nil, `{role: edge, name: e1, region: r1, data_dir: data, peer: "edge:7401", centers: ["c1:7403"],
		voters: [{name: e1, peer: "edge:7401", raft: "edge:7402"}], token_file: token,
		tls: {ca: ca.crt, cert: node.crt, key: node.key%s}, http: %q, otlp_grpc: %q}`, serve, httpAddr, grpcAddr)
	path := filepath.Join(dir, "node.yaml")
	if err := errors.Join(err, os.WriteFile(path, file, 0o600), os.WriteFile(filepath.Join(dir, "token"), []byte("secret"), 0o600)); err != nil {
		t.Fatal(err)
	}
	cfg, err := config.Load(path, pki.Edge)
	if err != nil {
		t.Fatal(err)
	}
	return cfg
}

func TestTLSIsOnWheneverAPublicPortIsBeyondLoopback(t *testing.T) {
	for _, c := range []struct {
		http, grpc, serve string
		want              bool
	}{
		{"127.0.0.1:4318", "[::1]:4317", "", false},
		{"localhost:4318", "localhost:4317", "", false},
		{"localhost:4318", "localhost:4317", ", serve: true", true},
		{"edge:4318", "edge:4317", "", true},
		{"edge:4318", "edge:4317", ", serve: false", true},
		{"0.0.0.0:4318", "127.0.0.1:4317", "", true},
		{"127.0.0.1:4318", ":4317", "", true},
	} {
		if got := edgeFrom(t, c.http, c.grpc, c.serve).TLS.Serve; got != c.want {
			t.Errorf("%+v: TLS is %v", c, got)
		}
	}
}

// The first release wrote a token file and no tls.serve.
func TestAGroupOfTheFirstReleaseTakesNoTokenInTheClear(t *testing.T) {
	cfg, network := edgeFrom(t, "edge:4318", "edge:4317", ""), peer.NewMem()
	creds, err := credentials(cfg)
	if err != nil {
		t.Fatal(err)
	}
	env := Env{Config: cfg, Network: network.Host("edge"), Peer: peer.New(network.Host("edge"), creds)}
	ln, err := env.Listen(cfg.HTTP)
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = ServeHTTP(t.Context(), ln, env.Guard().Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	}()
	pem, _ := os.ReadFile(cfg.TLS.CA)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(pem)
	client := http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		TLSClientConfig:   &tls.Config{RootCAs: roots},
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			return network.Host("sender").Dial(ctx, addr)
		},
	}}
	for scheme, want := range map[string]bool{"http": false, "https": true} {
		answer, err := client.Get(scheme + "://sender:secret@edge:4318/")
		if err == nil {
			answer.Body.Close()
		}
		if taken := err == nil && answer.StatusCode == http.StatusOK; taken != want {
			t.Errorf("over %s the token was taken: %v (%v)", scheme, taken, err)
		}
	}
}

func TestANodeThatAsksForNothingRefusesOtherSites(t *testing.T) {
	for _, c := range []struct {
		cfg  config.Node
		want int
	}{
		{config.Node{HTTP: "127.0.0.1:7400"}, http.StatusForbidden},
		{config.Node{HTTP: "127.0.0.1:7400", SharedNames: []string{"other.example"}}, http.StatusOK},
		{config.Node{HTTP: "127.0.0.1:7400", TokenFile: "token"}, http.StatusOK}, // as behind a proxy
	} {
		env, answer := Env{Config: c.cfg}, httptest.NewRecorder()
		env.Shield(env.Routes(nil)).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "http://other.example/healthz", nil))
		if answer.Code != c.want {
			t.Errorf("%+v: it answered %d", c.cfg, answer.Code)
		}
	}
}

func TestOnlyTheMonitorsTokenReadsANodesMetricsAndProfiles(t *testing.T) {
	for _, c := range []struct {
		senders, monitors, shown string
		want                     int
	}{
		{"send", "", "send", http.StatusUnauthorized},
		{"send", "", "", http.StatusUnauthorized},
		{"send", "watch", "send", http.StatusUnauthorized},
		{"send", "watch", "watch", http.StatusOK},
		{"", "", "", http.StatusOK},
	} {
		env := Env{Config: config.Node{Role: pki.Edge, Token: c.senders, MonitorToken: c.monitors}}
		for _, path := range []string{"/metrics", "/debug/pprof/heap"} {
			r, answer := httptest.NewRequest(http.MethodGet, "http://localhost"+path, nil), httptest.NewRecorder()
			r.Header.Set("Authorization", "Bearer "+c.shown)
			if env.Routes(nil).ServeHTTP(answer, r); answer.Code != c.want {
				t.Errorf("%+v: %s gave %d", c, path, answer.Code)
			}
		}
	}
}
