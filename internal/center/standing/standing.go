// Package standing keeps the views that every operator opens first up to date, by asking for them as a browser would.
// That fills the running sums and caches behind them, so the first operator after a restart or a quiet hour waits no longer than the rest.
// It keeps nothing itself, and no answer depends on it.
package standing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
)

const (
	// windows is how many the UI shows unless told otherwise.
	windows = 60
	// retryAfter is the pause after a round that failed.
	retryAfter = time.Second
	// After any round, the node rests so many times as long, up to longestRest. So the views take a small part of
	// its time even if they are costly, and the next round takes in several deliveries at once.
	restFactor, longestRest = 9, time.Minute
	// patience is the longest that the first round keeps a node from being ready.
	patience = time.Minute
)

// Views asks one node. The zero value is ready to run.
type Views struct{ filled atomic.Bool }

// Ready returns an error until the first round is over.
func (v *Views) Ready() error {
	if !v.filled.Load() {
		return errors.New("the node is still adding up the last hour")
	}
	return nil
}

// Run asks routes once any sums have changed or a window has begun, until ctx ends.
func (v *Views) Run(ctx context.Context, e *query.Engine, routes http.Handler) {
	var asked string
	for ctx.Err() == nil {
		if now := look(e); now.version == asked {
			select {
			case <-now.changed:
			case <-time.After(now.to.Sub(e.Now())):
			case <-ctx.Done():
			}
			continue
		}
		// Nobody waits for these views, and a model that is being applied is about to change them.
		for since := time.Now(); v.filled.Load() && e.Applying() && time.Since(since) < longestRest && ctx.Err() == nil; {
			clock.Sleep(ctx, retryAfter)
		}
		if _, err := e.Regions(ctx); err != nil { // this brings the node up to date
			if clock.Sleep(ctx, retryAfter/10); v.filled.Load() {
				clock.Sleep(ctx, retryAfter)
			}
			continue
		}
		now, began, giveUp := look(e), time.Now(), time.AfterFunc(patience, func() { v.filled.Store(true) })
		var rest time.Duration
		if now.window == 0 || ask(ctx, routes, now.to.Add(-windows*now.window), now.to) {
			asked = now.version
		} else {
			rest = retryAfter
		}
		giveUp.Stop()
		v.filled.Store(true)
		clock.Sleep(ctx, rest+min(restFactor*time.Since(began), longestRest))
	}
}

// state is what the views depend on.
type state struct {
	version string
	window  time.Duration
	to      time.Time // the end of the window that is open
	changed <-chan struct{}
}

func look(e *query.Engine) (s state) {
	s.version, s.window, s.changed = e.SumsVersion()
	s.to = ledger.Ceil(e.Now().Add(1), cmp.Or(s.window, time.Minute))
	s.version += s.to.String()
	return s
}

// ask reports whether every view was answered.
func ask(ctx context.Context, routes http.Handler, from, to time.Time) bool {
	period, w := fmt.Sprintf("from=%d&to=%d", from.Unix(), to.Unix()), &discard{header: http.Header{}}
	for _, path := range []string{
		"/ui/api/services?" + period,
		"/ui/api/changes?" + period,
		fmt.Sprintf("/api/dependencies?endTs=%d&lookback=%d", to.UnixMilli(), to.Sub(from).Milliseconds()),
	} {
		r, _ := http.NewRequestWithContext(ctx, http.MethodGet, path, http.NoBody) // the paths are well formed
		routes.ServeHTTP(w, r)
	}
	return !w.failed
}

// discard is a client that only looks at the status.
type discard struct {
	header http.Header
	failed bool
}

func (d *discard) Header() http.Header       { return d.header }
func (d *discard) WriteHeader(status int)    { d.failed = d.failed || status != http.StatusOK }
func (*discard) Write(b []byte) (int, error) { return len(b), nil }
