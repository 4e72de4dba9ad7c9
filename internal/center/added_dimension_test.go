package center_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/api"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// take has an edge with some added dimensions take n server spans, which have the attributes that follow as keys and values.
func (s *site) take(region string, added []string, n int, attrs ...string) {
	td := ptrace.NewTraces()
	rs := td.ResourceSpans().AppendEmpty()
	rs.Resource().Attributes().PutStr("service.name", "shop")
	for range n {
		s.traces++
		sp := rs.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		sp.SetTraceID([16]byte{1, byte(s.traces >> 8), byte(s.traces)})
		sp.SetSpanID([8]byte{1})
		sp.SetName("get")
		sp.SetKind(ptrace.SpanKindServer)
		sp.SetStartTimestamp(pcommon.NewTimestampFromTime(s.window))
		sp.SetEndTimestamp(sp.StartTimestamp() + 1e7)
		for i := 0; i < len(attrs); i += 2 {
			sp.Attributes().PutStr(attrs[i], attrs[i+1])
		}
	}
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	if err == nil {
		err = record.NewExpander(nil, added...).Spans(request, func(id span.TraceID, sp *span.Span) {
			s.pending[region] = append(s.pending[region], querytest.Trace{ID: id, Spans: []span.Span{*sp}})
		})
	}
	if err != nil {
		s.t.Fatal(err)
	}
}

// counts returns the rows of operations as "count", or "count?" if their dimensions are unknown, and then "marked" if the answer is.
func (s *site) counts(params string) string {
	var answer api.Operations
	s.get("/tracefold/v1/operations?"+params, http.StatusOK, &answer)
	var words []string
	for _, row := range answer.Operations {
		words = append(words, fmt.Sprint(row.Count, map[bool]string{true: "?"}[row.Unknown]))
	}
	if len(answer.Incomplete) > 0 {
		words = append(words, "marked")
	}
	return strings.Join(words, " ")
}

func TestSpansThatWereNotSplitByADimensionAreNotJudgedByIt(t *testing.T) {
	tenant, both := []string{"tenant"}, []string{"tenant", "plan"}
	withSite(t, func(s *site) {
		first := s.window.Unix()
		s.take("r1", nil, 1, "tenant", "acme")
		s.deliver("r1", "r2")
		s.take("r1", nil, 2, "tenant", "acme") // one edge lags behind the other
		s.take("r1", tenant, 4, "tenant", "acme")
		s.deliver("r1", "r2")
		s.take("r1", tenant, 8, "tenant", "acme", "plan", "gold")
		s.take("r1", tenant, 16)
		s.take("r2", nil, 32, "tenant", "acme")
		s.deliver("r1", "r2")
		s.take("r1", both, 64) // no span of this window has either
		s.deliver("r1", "r2")
		s.take("r1", both, 128, "plan", "gold")
		for range 25 { // until the first ten minutes are rolled up
			s.deliver("r1", "r2")
		}
		for _, c := range []struct {
			from, to     int64
			params, want string
		}{
			{0, 1, "region=r1&where=tenant=acme", "marked"}, {0, 1, "region=r1&where=tenant=", "marked"}, {0, 1, "region=r1&by=tenant", "1?"},
			{1, 2, "region=r1&where=tenant=acme", "4 marked"},
			{2, 4, "region=r1&where=tenant=acme", "8"}, {2, 4, "region=r1&where=tenant=", "80"}, {2, 3, "where=tenant=acme", "8 marked"},
			{2, 3, "region=r1&where=plan=gold", "marked"}, {3, 5, "region=r1&where=plan=gold", "128"},
			{0, 10, "region=r1&by=tenant", "208 3? 12"}, {0, 10, "region=r1&where=http.route=", "223"},
		} {
			if got := s.counts(fmt.Sprintf("from=%d&to=%d&%s", first+60*c.from, first+60*c.to, c.params)); got != c.want {
				t.Errorf("%+v: %q", c, got)
			}
		}
		if pieces := s.Ledger.Cached().Region("r1").Pieces(time.Unix(first, 0), time.Unix(first+600, 0), 0); len(pieces) != 1 {
			t.Errorf("%d pieces, not one roll-up", len(pieces))
		}
		body := s.get(fmt.Sprintf("/api/v1/query?time=%d&query=%s", first+60, url.QueryEscape(`sum(increase(traces_spanmetrics_calls_total{tenant="acme"}[1m]))`)), http.StatusOK, nil)
		if !strings.Contains(body, `"result":[]`) || !strings.Contains(body, "the filter cannot be applied") {
			t.Errorf("PromQL: %s", body)
		}
		for _, route := range []string{"/tracefold/v1/dimensions", "/tracefold/v1/export", "/api/v1/labels"} {
			if body := s.get(route, http.StatusOK, nil); !strings.Contains(body, "tenant") || strings.Contains(body, ".dimensions") || strings.Contains(body, "_dimensions") {
				t.Errorf("%s: %.500s", route, body)
			}
		}
	})
}

// Rows that the last release stored do not list the added keys. Their file does, and a roll-up must not forget that.
func TestOlderRowsAreJudgedByTheKeysOfTheirFile(t *testing.T) {
	withSite(t, func(s *site) {
		first := s.window.Unix()
		s.send(1, "shop get server 10ms")
		s.deliver("r1")
		s.send(2, "shop get server 10ms")
		s.send(4, "shop get server 10ms tenant.id=acme")
		for range 25 {
			s.deliver("r1")
		}
		for _, minutes := range []int64{2, 10} {
			if got := s.counts(fmt.Sprintf("from=%d&to=%d&by=tenant.id", first, first+60*minutes)); got != "2 1? 4" {
				t.Errorf("over %d minutes: %q", minutes, got)
			}
		}
	})
}

func TestAnAddedKeyComesBeforeTheDimensionThatItFeeds(t *testing.T) {
	added := []string{"server.address", "db.name", "kind"}
	withSite(t, func(s *site) {
		s.take("r1", added, 7, "server.address", "shop.test", "db.name", "eu", "kind", "a")
		s.take("r1", added, 3, "server.address", "admin.test", "db.name", "us", "kind", "b")
		s.deliver("r1")
		for params, want := range map[string]string{"where=db.name=us": "3", "by=db.name": "7 3", "where=server.address=admin.test": "3", "by=kind": "7 3", "by=db.namespace": "10"} {
			if got := s.counts(params); got != want {
				t.Errorf("%s: %q", params, got)
			}
		}
		if got := strings.Count(s.get("/tracefold/v1/export?where=db.name=us", http.StatusOK, nil), `"spanId"`); got != 3 {
			t.Errorf("the export has %d spans", got)
		}
		if got := s.rule(`sum(increase(traces_spanmetrics_calls_total{db_name="us"}[1m]))`, 0); got != 3 {
			t.Errorf("PromQL has %v", got)
		}
	})
}

func TestAnOlderLabelIsDroppedAndReadWithItsDimension(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(9, "shop get server 10ms http.status_code=200")
		s.send(1, "shop get server 10ms http.status_code=429")
		s.deliver("r1")
		for _, expr := range []string{
			`sum without (http_status_code) (increase(X{http_status_code="429"}[1m])) / sum without (http_status_code) (increase(X[1m]))`,
			`sum without (http_response_status_code) (increase(X{http_status_code="429"}[1m])) / sum without (http_response_status_code) (increase(X[1m]))`,
			`increase(X{http_status_code="429"}[1m]) / ignoring (http_status_code) increase(X{http_status_code="429"}[1m] ) / ignoring (http_status_code) (increase(X{http_status_code="200"}[1m]) + 1)`,
			`min(sum by (class) (label_replace(increase(X[1m]), "class", "$1", "http_status_code", "(.).."))) / 10`,
		} {
			if got := s.rule(strings.ReplaceAll(expr, "X", "traces_spanmetrics_calls_total"), 0); got != 0.1 {
				t.Errorf("%s is %v", expr, got)
			}
		}
	})
}
