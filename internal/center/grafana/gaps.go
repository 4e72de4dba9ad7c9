package grafana

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
)

// Outages returns the runs of windows in a range that have no spans at all, from an incomplete one on. See ledger.Region.Outages.
func (s Source) Outages(ctx context.Context, f query.Filter) ([]ledger.Range, error) {
	return query.Read(ctx, s.Engine, func(_ context.Context, n *query.Snapshot) (runs []ledger.Range, _ error) {
		for _, r := range n.Regions {
			if r.Epoch > 0 && slices.Contains(f.Regions, r.Name) {
				runs = append(runs, r.Outages(r.Align(f.From, f.To))...)
			}
		}
		return runs, nil
	})
}

// Warning returns the value of the label that says what a graph lacks.
//
// Grafana's data sources for Tempo and Pyroscope read no warning of a graph, but its legend shows every series. So an answer that
// lacks data ends with one more series, which has this label and no points. It takes no part in sums or alerts.
func Warning(lines []string) string {
	return fmt.Sprintf("this graph lacks data: %.500s", strings.Join(lines, "; "))
}

// ErrNoPoints returns the error for a graph that is empty where data is missing. Grafana would only say "No data", as if nothing had happened.
func ErrNoPoints(lines []string) error {
	return fmt.Errorf("%w: there is nothing to draw, but data is missing: %.2000s", query.ErrNotFound, strings.Join(lines, "; "))
}

// Limited returns a context that ends when a request has run for too long. One request may make many queries, and each has the whole limit to itself.
func Limited(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, requestTime, fmt.Errorf("%w: it ran for over %s; ask for a shorter range, or one service or region", query.ErrLimit, requestTime))
}

const requestTime = 30 * time.Second
