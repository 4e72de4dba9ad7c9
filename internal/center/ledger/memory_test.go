package ledger

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/model"
	"tracefold/internal/span"
)

// Y1: twelve regions deliver at once, and each model takes a second.
func TestBacklogsAreSummedWithinOneBudget(t *testing.T) {
	f := model.NewFitter(model.Config{})
	for w := range int64(100) {
		end := (1 + w) * int64(time.Minute)
		f.AddTrace(span.TraceID{1, byte(w)}, []span.Span{{ID: 1, Start: end, End: end, Op: span.NewOp("shop", "GET", span.KindServer), Resource: span.NewResource(nil)}})
	}
	m := openFitted(t, f)
	for models, want := range map[int64]time.Duration{1: 12 * time.Second, 6: 4 * time.Second, 24: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			w, began := newWorkspace(models*m.TallyBytes()), time.Now()
			early := int64(0) // these never end, as over slow links
			for _, ok := w.takeEarly(m); ok; _, ok = w.takeEarly(m) {
				early++
			}
			var regions errgroup.Group
			for range 12 {
				regions.Go(func() error {
					held, err := w.take(t.Context(), m)
					if err == nil {
						time.Sleep(time.Second)
						held.keep(0)
					}
					return err
				})
			}
			if err := regions.Wait(); err != nil || time.Since(began) != want || early != models/2 {
				t.Errorf("with memory for %d models, %d were summed early and twelve took %s: %v", models, early, time.Since(began), err)
			}
		})
	}
}
