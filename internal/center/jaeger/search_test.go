package jaeger

import (
	"context"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
)

func TestASearchThatRunsOutOfTimeKeepsItsRealTraces(t *testing.T) {
	data, at := querytest.New(t, ledger.Config{}), time.Now().Add(-time.Hour).Truncate(time.Minute)
	data.Deliver("r1", spool.Window{Start: at, Model: querytest.Fit(t, time.Minute, querytest.Call(1, "get", at, time.Millisecond, 0))})
	s := &server{data: data.Engine, real: oneTrace(func() *archive.Trace { return realTrace(at) })} // with no time for tags
	r := &request{Request: httptest.NewRequestWithContext(context.Background(), "GET", "/", nil)}
	found, err := s.find(r, search{TraceQuery: query.TraceQuery{Filter: query.Filter{Service: "back"}}, tags: map[string]string{"event": "retry"}})
	if err != nil || len(found) != 1 || found[0].Synthetic || !slices.Contains(r.warnings, errTagTime.Error()) {
		t.Errorf("%d traces, with %q: %v", len(found), r.warnings, err)
	}
}
