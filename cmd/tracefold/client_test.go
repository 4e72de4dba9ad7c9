package main

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"tracefold/internal/node/pki"
)

func TestCommandsRefuseANodeWhoseCertificateWasWithdrawn(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	ca, err := pki.NewAuthority()
	must(err)
	bundle, err := ca.Issue(pki.Identity{Role: pki.Center, Name: "c1"}, []string{"127.0.0.1"})
	must(err)
	_, err = bundle.Save(dir, "node")
	must(err)
	pair, err := tls.X509KeyPair(bundle.Cert, bundle.Key)
	must(err)
	center := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") }))
	center.TLS, center.Config.ErrorLog = &tls.Config{Certificates: []tls.Certificate{pair}}, log.New(t.Output(), "", 0)
	center.StartTLS()
	defer center.Close()

	ask := func() error {
		client, err := clientFlags{Token: "secret", CA: filepath.Join(dir, "ca.crt")}.node(center.URL)
		must(err)
		return client.GetJSON(t.Context(), "/", new(struct{}))
	}
	must(ask())
	must(ca.Withdraw(dir, []string{filepath.Join(dir, "node.crt")}))
	if err := ask(); !errors.Is(err, pki.ErrWithdrawn) {
		t.Errorf("the command got %v", err)
	}
}

func TestCommandsSendNoTokenToAnotherMachineWithoutTLS(t *testing.T) {
	for addr, allowed := range map[string]bool{
		"localhost:7400": true, "http://127.0.0.1:7400": true, "http://[::1]": true, "https://c1:7400": true,
		"c1:7400": false, "http://c1": false, "HTTP://192.0.2.7:7400/": false,
	} {
		if _, err := (clientFlags{Token: "secret"}).node(addr); (err == nil) != allowed {
			t.Errorf("%s: %v", addr, err)
		}
	}
}
