package tempo

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/viewer"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/values"
	"tracefold/internal/span/search"
	"tracefold/internal/span/search/traceql"
)

const regeneratedTime = 8 * time.Second

var errRegeneratedTime = errors.New("the search of regenerated traces stopped after " + regeneratedTime.String())

// findRegenerated searches the models. They vouch for an attribute only if it is asked for as a plain value. Any other test of
// one would be judged on placeholders and dealt values, so it is refused.
func (t *traceSearch) findRegenerated(ctx context.Context) error {
	q, regions, err := t.narrowed(ctx, t.Spans, true)
	if q == nil || err != nil {
		return err
	}
	filters, left := archive.FiltersOf(traceql.LastRequired(t.Spans))
	filters.From, filters.To, filters.Regions, filters.Limit, filters.Tags = t.from, t.to, regions, t.wanted(), map[string]string{}
	for _, c := range left {
		if testsAttribute(c) && (c.Op == search.Exists || c.Op == search.Equal) && c.Field != search.OfLink {
			if filters.Tags[c.Key] = c.Value; c.Op == search.Equal && c.Value == "" {
				filters.Tags[c.Key] = values.EmptyText
			}
		}
	}
	if len(filters.Tags) < attributeTests(t.Spans) {
		return invalid("in regenerated traces, an attribute can only be tested with = or != nil, once, and joined by && in the last set of spans; a link's cannot be tested")
	}
	filters.Match = func(found *regen.Trace) bool {
		trace := byRegion(viewer.FromModel(found))
		for key, value := range filters.Tags {
			reveal(trace, values.Tag{Key: key, Value: value})
		}
		return t.offer(ctx, trace)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, regeneratedTime, errRegeneratedTime)
	defer cancel()
	found, err := t.data.Search(ctx, filters)
	if errors.Is(err, errRegeneratedTime) { // what it has offered by now is kept
		t.note(true, errRegeneratedTime.Error())
		return nil
	} else if err != nil {
		return err
	}
	found.Gaps, err = t.data.Metrics.UnusualGaps(ctx, found.Gaps)
	t.note(!t.full(), found.Unknown...)
	t.note(len(found.Gaps) > 0, api.Warnings(found.Coverage)...)
	return err
}

func testsAttribute(c search.Condition) bool { return c.Key != "" && c.Key != traceql.KeyCloudRegion }

func attributeTests(q *search.Query) int {
	if q.Spans == nil {
		return attributeTests(q.Left) + attributeTests(q.Right)
	}
	return len(slices.DeleteFunc(traceql.Comparisons(*q.Spans), func(c search.Condition) bool { return !testsAttribute(c) }))
}

// reveal puts a value that was asked for in the place of its placeholder. Of a long or rare value, a model may have only a digest.
func reveal(t *viewer.Trace, tag values.Tag) {
	for at := range t.Spans {
		for _, scope := range scopeNames {
			for _, v := range valuesOf(at, traceql.Field{Field: scope, Key: tag.Key}) {
				if tag.HiddenIn(v.Str()) {
					v.SetStr(tag.Value)
				}
			}
		}
	}
}

// byRegion gives each resource of a regenerated trace a part that names its region, as the parts of a real trace do.
func byRegion(t *viewer.Trace) *viewer.Trace {
	all := t.Parts[0].Traces
	t.Parts = nil
	for _, rs := range all.ResourceSpans().All() {
		region, _ := rs.Resource().Attributes().Get(traceql.KeyCloudRegion) // each has it
		p := archive.Part{Region: region.Str(), Traces: ptrace.NewTraces()}
		rs.MoveTo(p.Traces.ResourceSpans().AppendEmpty())
		t.Parts = append(t.Parts, p)
	}
	return t
}
