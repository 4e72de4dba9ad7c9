package model

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/model/stacks"
)

// A region folds a service's stacks by its share of the profiles that one model has of a
// window. If some of them come late or early, only the center knows the true share.

// JudgeProfiles flags, in m's Summary, the services whose stacks fail their gate once m is
// added to the earlier models with profiles of the same window. Nothing else may use m meanwhile.
// It returns the newest window that m has profiles of.
func (m *Model) JudgeProfiles(earlier func(window time.Time) ([]*Model, error)) (newest time.Time, _ error) {
	profiled := map[int64]bool{}
	err := m.ProfileTotals("", func(_ string, window time.Time, _ *stacks.Series) { profiled[window.UnixNano()] = true })
	if err != nil {
		return newest, err
	}
	for i := range m.summary.Windows {
		if w := &m.summary.Windows[i]; profiled[w.Start.UnixNano()] {
			others, openErr := earlier(w.Start)
			newest = w.Start
			err = cmp.Or(err, openErr)
			if len(others) > 0 {
				err = cmp.Or(err, w.judgeProfiles(append(others, m)))
			}
		}
	}
	return newest, err
}

func (w *WindowSummary) judgeProfiles(models []*Model) error {
	type profiled struct{ service, typ string }
	nanos, region := map[profiled]uint64{}, map[string]uint64{}
	for _, m := range models {
		err := m.ProfileTotals("", func(service string, window time.Time, s *stacks.Series) {
			if window.Equal(w.Start) {
				nanos[profiled{service, s.Type}] += s.Time()
				region[s.Type] += s.Time()
			}
		})
		if err != nil {
			return err
		}
	}
	for p, total := range nanos {
		if !stacks.Gated(total, region[p.typ]) {
			continue
		}
		var all []*stacks.Series
		for _, m := range models {
			err := m.Profiles(p.service, func(_ string, window time.Time, s *stacks.Series) {
				if window.Equal(w.Start) && s.Type == p.typ && s.Part != stacks.SamplesOnly {
					all = append(all, s)
				}
			})
			if err != nil {
				return err
			}
		}
		if stacks.TooFolded(all) {
			w.flag(p.service, GaveUpStacks)
		}
	}
	return nil
}

func (w *WindowSummary) flag(service, what string) {
	i, found := slices.BinarySearchFunc(w.Coarsened, service, func(c Coarsened, service string) int { return cmp.Compare(c.Service, service) })
	if !found {
		w.Coarsened = slices.Insert(w.Coarsened, i, Coarsened{Service: service, Error: MinError})
	}
	if c := &w.Coarsened[i]; !slices.Contains(c.GaveUp, what) {
		c.GaveUp = append(slices.Clip(c.GaveUp), what)
	}
}
