package alerts

import (
	"context"
	"slices"
	"time"

	"tracefold/internal/model/values"
)

// The analysis tries the best of many runs of windows in each of thousands of series, so now and then it lists an
// innocent service, and goes on doing so until five usual windows have followed. Staying listed is therefore
// little evidence. A change is confirmed by the windows that came after it was first listed, which had no part in that choice.

// onePercentile is how many such windows it takes if only one percentile has moved. One that
// lies between quick and slow requests leaps when their mix drifts, as it does for minutes at a time.
const onePercentile = 3

// stark reports whether a change is beyond what chance brings, so that it need not be confirmed.
// That is a service of which a tenth of all requests have begun to fail, or which has stopped.
func (c *change) stark() bool {
	failing, fails := c.shift(failures)
	traffic, falls := c.shift(lessTraffic)
	return fails && c.Cause == value{} && failing.After >= max(failing.Before+0.1, 3*failing.Before) || falls && traffic.After == 0
}

// confirmAll fires the pending incidents that the newer windows bear out.
func (t *term) confirmAll(ctx context.Context, listed map[*incident]bool, window time.Duration) {
	due := slices.DeleteFunc(slices.Clone(t.list.Incidents), func(in *incident) bool {
		return in.State != pending || !listed[in] || !in.Last.After(in.First)
	})
	confirmed := make([]bool, len(due))
	inTime(ctx, len(due), func(ctx context.Context, i int) { confirmed[i] = t.confirms(ctx, due[i], window) })
	for i, in := range due {
		if confirmed[i] {
			t.list.fire(in)
		}
	}
}

// confirms reports false if it cannot tell, and is then asked again at the next window.
func (t *term) confirms(ctx context.Context, in *incident, window time.Duration) bool {
	c := &in.Change
	if c.Cause != (value{}) {
		var found findings
		if t.ask(ctx, "causes", c.compared(in.First, in.Last), &found) == nil && slices.ContainsFunc(found.Failing, func(f values.Finding) bool {
			return value{f.Key, f.Value} == c.Cause && standsOut(f)
		}) {
			return true
		}
	}
	params := c.compared(in.First, in.Last)
	params.Set("by", "region")
	var table struct{ Rows []row }
	return t.ask(ctx, "compare/spans", params, &table) == nil && slices.ContainsFunc(table.Rows, func(r row) bool {
		alike := slices.DeleteFunc(r.Shifts, func(s shift) bool { return !slices.Contains(c.measures(), s.kind()) })
		return len(alike) > 1 || len(alike) == 1 && (alike[0].kind() != latency || in.Last.Sub(in.First) >= onePercentile*window)
	})
}
