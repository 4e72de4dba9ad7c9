package tempo_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/grafana"
	"tracefold/internal/center/grafana/tempo"
	"tracefold/internal/center/grafana/tempo/tempotest"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/span"
)

// slowArchive takes an hour for a look-up or a search.
type slowArchive struct{ oneTrace }

func waitAnHour(ctx context.Context) error {
	select {
	case <-ctx.Done():
	case <-time.After(time.Hour):
	}
	return ctx.Err()
}

func (a *slowArchive) Get(ctx context.Context, _ span.TraceID) (*archive.Trace, error) {
	return a.trace(), waitAnHour(ctx)
}

func (a *slowArchive) SearchRings(ctx context.Context, _ archive.RingQuery) (*archive.RingResults, error) {
	return &a.covered, waitAnHour(ctx)
}

func TestARequestEndsAfter30SecondsAndSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux := http.NewServeMux()
		tempo.Mount(mux, grafana.Source{Engine: querytest.New(t, ledger.Config{}).Engine}, &slowArchive{})
		for _, route := range []string{"search", "v2/traces/" + realID.String()} {
			began := time.Now()
			status, body := tempotest.Client{T: t, Handler: mux}.Ask(route, "", "q", "{}")
			if took := time.Since(began); took != 30*time.Second || status != http.StatusUnprocessableEntity || !strings.Contains(string(body), "over 30s") {
				t.Errorf("%s gives after %s: %d %s", route, took, status, body)
			}
		}
	})
}
