package sim

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tracefold/internal/edge/intake"
	"tracefold/internal/node/config"
)

func TestAKeyThatIntakeDroppedCostsAModelNothingMore(t *testing.T) {
	t.Parallel()
	keys := []string{"version"}
	simulateNow(t, 68, 3, func(c *config.Node) { minuteWindows(c); c.DropKeys = keys }, func(w *world) {
		w.oracle.lossy = true
		w.oracle.finish()
		time.Sleep(3 * time.Minute)
		end, answer := time.Now(), httptest.NewRecorder()
		url := fmt.Sprintf("/ingest?name=billing%%7Bservice.version=v2%%7D&format=folded&until=%d", end.UnixNano())
		intake.New(intake.Config{DropKeys: keys}, w.edges[0].edge.Load()).Handler().
			ServeHTTP(answer, httptest.NewRequestWithContext(w.t.Context(), http.MethodPost, url, strings.NewReader("main;charge 7\n")))
		time.Sleep(3 * time.Minute)
		packed, err := w.oracle.fetch("profile?service=billing&version=v2")
		w.must(err)
		r, err := gzip.NewReader(bytes.NewReader(packed))
		w.must(err)
		profile, err := io.ReadAll(r)
		if w.must(err); !bytes.Contains(profile, []byte("charge")) {
			w.t.Errorf("a profile that got %d is not under its version", answer.Code)
		}
	})
}
