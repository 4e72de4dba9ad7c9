package prom

import (
	"bytes"
	"io"
	"net/http"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// A rule on the live counts must see a failure within seconds, and an incident is when a center has the most queries.
// Such a rule reads only memory. So it has a queue of its own, and is let in even by a node that is behind.

// isLiveRule reports whether a query is of one time, and reads only live series.
func (q Query) isLiveRule() bool {
	if q.Step > 0 || q.check() != nil {
		return false
	}
	expr, err := parser.NewParser(parser.Options{}).ParseExpr(q.Text)
	if err != nil {
		return false
	}
	live, other := false, false
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.SubqueryExpr:
			other = true
		case *parser.VectorSelector:
			name := matchers(n.LabelMatchers).only(labelName)
			isLive := slices.ContainsFunc(liveMetrics, func(m *metric) bool { return m.name == name })
			live, other = live || isLive, other || !isLive
		}
		return nil
	})
	return live && !other
}

// LiveRulesTo passes the requests of rules on the live counts to one handler, and all others to another.
func LiveRulesTo(rules, others http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/api/v1/query" && (Query{Text: peekQuery(r)}).isLiveRule() {
			rules.ServeHTTP(w, r)
		} else {
			others.ServeHTTP(w, r)
		}
	})
}

// peekQuery returns a request's expression, and leaves its body to be read again.
func peekQuery(r *http.Request) string {
	var read bytes.Buffer
	peek := r.Clone(r.Context())
	peek.Body = io.NopCloser(io.TeeReader(io.LimitReader(r.Body, maxBodyBytes), &read))
	_ = peek.ParseForm() // the route reports what is wrong with it
	r.Body = io.NopCloser(io.MultiReader(&read, r.Body))
	return peek.Form.Get("query")
}
