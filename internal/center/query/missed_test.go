package query_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// r1 cannot read its keys. A late span in r0 asks for one, two windows after its own.
func TestKeysThatAreGoneMarkBothEndsInTheSpansWindow(t *testing.T) {
	windows, _, _, _ := cutWorkload(t, 4, true)
	synctest.Test(t, func(t *testing.T) {
		a, end := newAsking(t), at(1).UnixNano()+1e9
		late := span.Span{ID: 5, Parent: 2, Start: end - 1e6, End: end, Op: span.NewOp("back", "op", span.KindServer), Resource: span.NewResource(nil)}
		for minute := range 4 {
			var traces []querytest.Trace
			if minute == 3 {
				traces = append(traces, querytest.Trace{ID: span.TraceID{1}, Spans: []span.Span{late}})
			}
			windows[1][minute].SpanIndex = []byte("damaged")
			a.seal(0, spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, traces...)})
			a.seal(1, windows[1][minute])
			a.seal(2, spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute)})
		}
		c := a.settled()
		for region, reason := range map[string]string{"r0": "calls from r1 may be missing", "r1": "calls to r0 may be missing"} {
			got, found := edges(t, c, query.SumsQuery{Filter: query.Filter{Regions: []string{region}, From: at(1), To: at(2)}, Table: sums.Calls}), false
			for _, run := range got.Incomplete {
				found = found || strings.Contains(run.Reason.String(), reason) && !run.Start.After(at(1)) && run.End.After(at(1))
			}
			if !found {
				t.Errorf("%s: %v", region, got.Incomplete)
			}
		}
	})
}
