package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// A trace goes from a in r2 to b and c in r1, and on to d in r2. The region r1 is rebuilt or restored before window 3.
func TestTracesAreWholeAndHaveEachSpanOnceAcrossARebuild(t *testing.T) {
	for name, tc := range map[string]struct {
		ends          [4]int // the windows of a to d
		before, after string // the spans in r1's models of windows 2 and 3
		writer        string // of the second, which replays data if that is "old"
	}{
		"queued spans come after the break":       {[4]int{2, 2, 2, 2}, "", "bc", "new"},
		"the break cuts the region's own spans":   {[4]int{2, 2, 2, 2}, "c", "b", "new"},
		"the caller ends after the break":         {[4]int{3, 2, 2, 2}, "bc", "", "new"},
		"the spans are replayed":                  {[4]int{2, 2, 2, 2}, "bc", "bc", "old"},
		"they are replayed beside a later caller": {[4]int{3, 2, 2, 2}, "bc", "bc", "old"},
		"a new span has a replayed child":         {[4]int{3, 3, 2, 2}, "c", "bc", "old"},
		"replayed spans replace early ones":       {[4]int{2, 3, 3, 3}, "bc", "bc", "old"},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, ledger.Config{}, func(t *testing.T, c center) {
				window := func(i int, has func(step int) bool) spool.Window {
					trace := querytest.Trace{ID: span.TraceID{15: 9}}
					for step, kind := range []span.Kind{span.KindClient, span.KindServer, span.KindClient, span.KindServer} {
						if end := at(tc.ends[step]).Add(30 * time.Second).UnixNano(); has(step) {
							trace.Spans = append(trace.Spans, span.Span{ID: uint64(step + 1), Parent: uint64(step), Start: end - 1e6, End: end,
								Op: span.NewOp("abcd"[step:step+1], "op", kind), Resource: span.NewResource(nil), Flags: span.RemoteParent})
						}
					}
					return spool.Window{Start: at(i), Model: querytest.Fit(t, time.Minute, trace)}
				}
				of := func(spans string) func(int) bool {
					return func(step int) bool { return strings.Contains(spans, "abcd"[step:step+1]) }
				}
				for i := 2; i <= 3; i++ {
					c.Deliver("r2", window(i, func(step int) bool { return of("ad")(step) && tc.ends[step] == i }))
				}
				c.send(sealedBy("first", nil, c.chain(2, "a", by("old", window(2, of(tc.before)))))...)
				c.send(sealedBy("second", nil, c.chain(3, "b", by(tc.writer, window(3, of(tc.after)))))...)

				const want = "[ a a b b c c d]"
				var exported []regen.Span
				err := c.Export(t.Context(), query.TraceQuery{}, func(query.Coverage) {}, func(trace *regen.Trace) error {
					exported = append(exported, trace.Spans...)
					return nil
				})
				if got := parentsAndChildren(exported); err != nil || got != want {
					t.Errorf("the export has %s: %v", got, err)
				}
				for _, service := range []string{"a", "b", "c", "d"} {
					found, err := c.Search(t.Context(), query.TraceQuery{Filter: query.Filter{Service: service}})
					if err != nil || len(found.Traces) != 1 {
						t.Fatalf("a search for %s: %+v, %v", service, found, err)
					}
					again, err := c.Lookup(t.Context(), found.Traces[0].ID)
					if got := parentsAndChildren(found.Traces[0].Spans); err != nil || got != want || parentsAndChildren(again.Spans) != want {
						t.Errorf("a search for %s has %s, and its look-up %+v, %v", service, got, again, err)
					}
				}
			})
		})
	}
}

// parentsAndChildren lists each span's service after its parent's, and says so if it is a fragment.
func parentsAndChildren(spans []regen.Span) string {
	services := map[uint64]string{}
	for _, s := range spans {
		services[s.ID] = s.Op.Service
	}
	var calls []string
	for _, s := range spans {
		calls = append(calls, services[s.Parent]+" "+s.Op.Service+map[bool]string{true: " (a fragment)"}[s.Fragment])
	}
	slices.Sort(calls)
	return fmt.Sprint(calls)
}
