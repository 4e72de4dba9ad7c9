package test

import (
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"

	"tracefold/internal/center/api"
	"tracefold/internal/center/mark"
)

// beforeExactCounts is the frozen releases that did not count what was sent and received.
var beforeExactCounts = []string{"frozen", "frozen-2416ff7", "frozen-732badbd", "frozen-c298602d", "frozen-1672ed94"}

func hasExactCounts(dir string) bool { return !slices.Contains(beforeExactCounts, path.Base(dir)) }

func (s *system) exactCounts(p period) string {
	return s.rows("edges", p, "caller", "callee", "calls", "sent", "received", "polls", "doubts")
}

// showsNoExactCounts checks that the windows of a release without them say so, and do not pass for windows in which nothing was sent.
func (s *system) showsNoExactCounts(p period) {
	var answer api.Edges
	s.get("/tracefold/v1/edges?peers=true&"+p.query(), &answer)
	shown := func(e api.Edge) bool { return e.Sent != nil || e.Received != nil || e.Doubts != nil }
	if len(answer.Edges) == 0 || slices.ContainsFunc(answer.Edges, shown) || len(answer.WithoutCalls) > 0 || len(answer.WithoutExact) != 1 {
		s.t.Errorf("the edges of an earlier release are %+v", answer)
	}
	expr := url.QueryEscape("sum(rate(traces_service_graph_received_total[10s]))")
	if body := fetch(s.t, fmt.Sprintf("%s/api/v1/query_range?start=%d&end=%d&step=10&query=%s", s.center, p.From, p.To, expr)); !strings.Contains(body, `"result":[]`) || !strings.Contains(body, mark.NoExactCounts.Sentence()) {
		s.t.Errorf("%s gives %s", expr, body)
	}
}
