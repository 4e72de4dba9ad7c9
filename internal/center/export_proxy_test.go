package center_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"tracefold/internal/node/access"
	"tracefold/internal/tools/export"
)

// oldProxy passes on no trailers, and takes a broken connection for the end of an answer, as one that speaks HTTP/1.0 does.
type oldProxy struct {
	center http.Handler
	lost   int // bytes at the end
}

func (p oldProxy) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	p.center.ServeHTTP(w, r)
	w.Body.Truncate(max(w.Body.Len()-p.lost, 0))
	return &http.Response{StatusCode: w.Code, Body: io.NopCloser(w.Body)}, nil
}

func TestAnExportThroughAProxyIsWholeOrFails(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(1500, "shop get server 20ms")
		s.deliver("r1")
		params := url.Values{"from": {"0"}}
		whole := []byte(s.get("/tracefold/v1/export?"+params.Encode(), http.StatusOK, nil))
		lastLine := len(whole) - 1 - bytes.LastIndexByte(whole[:len(whole)-1], '\n')
		for _, lost := range []int{0, 1, 10, 22, 23, 24, lastLine, lastLine + 23, 2 * len(whole)} {
			stream, err := export.Open(s.t.Context(), access.Client{URL: "http://center", HTTP: &http.Client{Transport: oldProxy{s.mux, lost}}}, params)
			if err != nil {
				s.t.Fatal(err)
			}
			got, err := io.ReadAll(stream)
			if stream.Close(); lost == 0 && (err != nil || !bytes.Equal(got, whole)) || lost > 0 && err == nil || !bytes.HasPrefix(whole, got) {
				t.Errorf("with %d bytes lost, it gave %d of %d, and %v", lost, len(got), len(whole), err)
			}
		}
	})
}
