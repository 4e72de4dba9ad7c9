package load

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAGatewaysRedirectOrPageAcknowledgesNothing(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/ingest":
			_, _ = io.WriteString(w, "<html>Sign in</html>")
		case r.Method == http.MethodPost:
			http.Redirect(w, r, "/sign-in", http.StatusFound)
		}
	}))
	defer gateway.Close()
	n, err := dial(&Config{}, Node{HTTP: gateway.Listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{"/v1/traces", "/ingest"} {
		err := n.sendHTTP(t.Context(), &request{path: path, body: []byte("data")})
		if r, ok := errors.AsType[*refusal](err); !ok || !r.final {
			t.Errorf("%s: got %v, want a final refusal", path, err)
		}
	}
}
