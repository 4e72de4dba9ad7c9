package ledger

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"tracefold/internal/model"
)

// judgeProfiles flags what m's profiles lack together with those of r's earlier models, and of
// the arrivals that come before it. If one of those cannot be read, m is applied all the same.
// It returns the newest window that m has profiles of.
func (l *Ledger) judgeProfiles(ctx context.Context, r *Region, before []*arrival, m *model.Model, start time.Time) time.Time {
	newest, err := m.JudgeProfiles(func(window time.Time) (earlier []*model.Model, failures error) {
		add := func(m *model.Model, err error) {
			failures = errors.Join(failures, err)
			if err == nil {
				earlier = append(earlier, m)
			}
		}
		for _, old := range r.Holding(window, window.Add(1)) {
			if old.Start.Before(start) && !old.ProfilesTo.Before(window) && !r.Restarted(old.Start, start) {
				add(l.openModel(ctx, old.Model))
			}
		}
		for _, a := range before {
			if !a.conflict && a.Model != nil && !a.Oldest.After(window) && !a.Newest.Before(window) {
				add(model.Open(a.Model))
			}
		}
		return earlier, failures
	})
	if err != nil {
		slog.Warn("cannot tell whether a window's stacks are folded too far", "region", r.Name, "window", start, "err", err)
	}
	return newest
}
