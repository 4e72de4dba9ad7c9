package regen_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// Each endpoint runs its own statement, and then a command to a cache, which gives the same key hundreds of values. The first window is thin.
func TestAStatementKeepsItsEndpointThoughItsKeyHasManyValues(t *testing.T) {
	const key = "db.query.text"
	for _, thin := range []int{6, 20, 42} {
		f, r := model.NewFitter(model.Config{}), rand.New(rand.NewPCG(1, 2))
		for i := range thin + 1500 {
			endpoint, at := strconv.Itoa(r.IntN(2)), int64(1000+60_000*min(i/thin, 1))
			query, command := sp("SELECT", span.KindClient, 2, 1, at+1, at+5), sp("GET", span.KindClient, 3, 1, at+6, at+8)
			query.Attrs = []span.Attr{textAttr(key, "SELECT "+endpoint), textAttr("rows", strconv.Itoa(r.IntN(20)))}
			command.Attrs = []span.Attr{textAttr(key, "GET "+strconv.Itoa(r.IntN(200)))}
			f.AddTrace(span.TraceID{1, byte(i), byte(i >> 8)}, []span.Span{sp(endpoint, span.KindServer, 1, 0, at, at+9), query, command})
		}
		invented := 0
		for _, tr := range traces(t, []regen.Source{seal(t, "r1", f, model.Budget{})}, regen.Query{}) {
			own := func(a span.Attr) bool { return a.Value == "SELECT "+tr.Spans[0].Op.Name }
			if !slices.ContainsFunc(tr.Spans, func(s regen.Span) bool { return slices.ContainsFunc(s.Attrs, own) }) {
				invented++
			}
		}
		if invented > 0 {
			t.Errorf("with %d requests in the thin window, %d statements are under an endpoint that never ran them", thin, invented)
		}
	}
}
