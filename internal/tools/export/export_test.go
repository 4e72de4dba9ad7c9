package export

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"tracefold/internal/center/api"
	"tracefold/internal/node/access"
)

func TestAWarningAfterTheTracesIsPassedOn(t *testing.T) {
	center := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Trailer", api.ResultTrailer)
		_, _ = io.WriteString(w, "{}\n"+api.ResultPrefix+api.ResultOK+"\n")
		w.Header().Set(http.TrailerPrefix+api.WarningHeader, "unpaired")
	}))
	defer center.Close()
	stream, err := Open(t.Context(), access.Client{URL: center.URL}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	if _, err := io.Copy(io.Discard, stream); err != nil || !slices.Equal(stream.LastWarnings(), []string{"unpaired"}) {
		t.Errorf("the warnings are %q: %v", stream.LastWarnings(), err)
	}
}
