package tempo

import (
	"cmp"
	"fmt"
	"math"
	"strconv"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/viewer"
	"tracefold/internal/span/search"
)

// spanFilter is what a look-up by id may ask for in place of the whole trace: the spans that match a query, with some levels above and below each.
type spanFilter struct {
	matcher
	above, below int
}

// spanFilter returns nil if the request has none.
func (r *request) spanFilter() *spanFilter {
	if r.text("q") == "" {
		return nil
	}
	f := &spanFilter{matcher: matcher{Query: r.query(), programs: map[string]*search.Program{}}, below: r.depth("match_depth", 0)}
	if keep, err := strconv.ParseBool(cmp.Or(r.text("keep_hierarchy"), "false")); err != nil {
		r.refuse("keep_hierarchy must be true or false")
	} else if keep {
		f.above = r.depth("ancestor_depth", -1)
	}
	if r.err == nil && (f.Metric != nil || len(f.Aggregates) > 0) {
		r.refuse("the filter of a trace's spans takes no function; write it like { status = error }")
	}
	return f
}

// depth reads a number of levels, where -1 is all.
func (r *request) depth(name string, otherwise int) int {
	if text := cmp.Or(r.text(name), strconv.Itoa(otherwise)); text == "-1" {
		return math.MaxInt
	}
	return r.count(name, otherwise)
}

// matching returns the spans that match. Call it while they have the ids that were sent.
func (f *spanFilter) matching(t *viewer.Trace) (map[ptrace.Span]bool, error) {
	if t.Synthetic {
		t = byRegion(t)
	}
	_, facts := summarize(t)
	selected, err := f.selectSpans(t, facts, false)
	matches := map[ptrace.Span]bool{}
	for _, at := range locate(t, selected) {
		matches[at.Span] = true
	}
	return matches, err
}

// keep removes from a trace all but some spans and their relatives, and says how many are left.
func (f *spanFilter) keep(t *viewer.Trace, matches map[ptrace.Span]bool) string {
	parents, children := map[pcommon.SpanID][]pcommon.SpanID{}, map[pcommon.SpanID][]pcommon.SpanID{}
	var matched []pcommon.SpanID
	for at := range t.Spans {
		id, parent := at.Span.SpanID(), at.Span.ParentSpanID()
		if !id.IsEmpty() && !parent.IsEmpty() {
			parents[id], children[parent] = append(parents[id], parent), append(children[parent], id)
		}
		if matches[at.Span] {
			matched = append(matched, id)
		}
	}
	above, below := reach(matched, parents, f.above), reach(matched, children, f.below)
	var all, kept int
	for _, p := range t.Parts {
		all += p.Traces.SpanCount()
		p.Traces.ResourceSpans().RemoveIf(func(rs ptrace.ResourceSpans) bool {
			rs.ScopeSpans().RemoveIf(func(ss ptrace.ScopeSpans) bool {
				ss.Spans().RemoveIf(func(s ptrace.Span) bool { return !matches[s] && !above[s.SpanID()] && !below[s.SpanID()] })
				return ss.Spans().Len() == 0
			})
			return rs.ScopeSpans().Len() == 0
		})
		kept += p.Traces.SpanCount()
	}
	return fmt.Sprintf("The filter leaves %d of the trace's %d spans.", kept, all)
}

// reach returns the spans that are up to so many steps from some others.
func reach(level []pcommon.SpanID, next map[pcommon.SpanID][]pcommon.SpanID, steps int) map[pcommon.SpanID]bool {
	reached := map[pcommon.SpanID]bool{}
	for ; steps > 0 && len(level) > 0; steps-- {
		var further []pcommon.SpanID
		for _, from := range level {
			for _, id := range next[from] {
				if !reached[id] {
					reached[id], further = true, append(further, id)
				}
			}
			delete(next, from)
		}
		level = further
	}
	return reached
}
