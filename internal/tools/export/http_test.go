package export

import (
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func answer(contentType, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", contentType)
		_, _ = io.WriteString(w, body)
	}
}

func TestOnlyAnOTLPReceiverAcknowledgesSpans(t *testing.T) {
	empty := httptest.NewServer(answer("", ""))
	defer empty.Close()
	for name, c := range map[string]struct {
		gateway http.Handler
		want    string // in the error
	}{
		"301":               {http.RedirectHandler(empty.URL, http.StatusMovedPermanently), "redirect"},
		"302":               {http.RedirectHandler(empty.URL, http.StatusFound), "redirect"},
		"303":               {http.RedirectHandler(empty.URL, http.StatusSeeOther), "redirect"},
		"a page":            {answer("text/html; charset=utf-8", "<html>Sign in</html>"), "web page"},
		"an empty page":     {answer("text/html", ""), "web page"},
		"plain text":        {answer("text/plain", "Sign in"), "not OTLP"},
		"rejection in JSON": {answer("application/json; charset=utf-8", `{"partialSuccess":{"rejectedSpans":"3","errorMessage":"too old"}}`), "too old"},
	} {
		gateway := httptest.NewServer(c.gateway)
		if sent, err := (Endpoint{URL: gateway.URL}).Send(t.Context(), lines(1)); sent != 0 || err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: %d spans count as sent, with the error %v", name, sent, err)
		}
		gateway.Close()
	}
}

func TestARedirectThatKeepsTheSpansIsFollowed(t *testing.T) {
	e, got := receiver(t, nil)
	gateway := httptest.NewServer(http.RedirectHandler(e.URL, http.StatusTemporaryRedirect))
	defer gateway.Close()
	if sent, err := (Endpoint{URL: gateway.URL}).Send(t.Context(), lines(1)); err != nil || sent != 1020 || got.Load() != 1020 {
		t.Errorf("%d spans were sent and %d came, of 1020: %v", sent, got.Load(), err)
	}
}

func TestTheEndpointsAuthorityComesFromOpenTelemetrysVariable(t *testing.T) {
	server := httptest.NewTLSServer(answer("application/json", "{}"))
	defer server.Close()
	if _, err := (Endpoint{URL: server.URL}).Send(t.Context(), lines(1)); err == nil {
		t.Error("an unknown authority was trusted")
	}
	file := filepath.Join(t.TempDir(), "ca.crt")
	if err := os.WriteFile(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("OTEL_EXPORTER_OTLP_CERTIFICATE", file)
	if sent, err := (Endpoint{URL: server.URL}).Send(t.Context(), lines(1)); err != nil || sent != 1020 {
		t.Errorf("%d spans of 1020 were sent: %v", sent, err)
	}
}
