package prom

import (
	"context"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"tracefold/internal/center/ledger"
)

var windowMetrics = []*metric{
	{
		name: "tracefold_window_state", family: "tracefold_window_state", kind: "gauge",
		help:   "1 for the state of the region's window, and 0 for the other three.",
		states: []ledger.State{ledger.Applied, ledger.Pending, ledger.Lost, ledger.Expired},
		gauge:  func(w *ledger.Window, state ledger.State) (float64, bool) { return bit(w.State == state), true },
	},
	applied("incomplete", "1 if the window may lack data.", func(w *ledger.Window) float64 { return bit(len(w.Incomplete) > 0) }),
	applied("coarsened", "1 if a model gave something up for the window.", func(w *ledger.Window) float64 { return bit(w.Coarsened) }),
	applied("spans", "Spans that ended in the window.", func(w *ledger.Window) float64 { return float64(w.Spans) }),
	applied("model_bytes", "What the window's model took on the link.", func(w *ledger.Window) float64 { return float64(w.ModelBytes) }),
	applied("delay_seconds", "From the window's end until it was applied.", func(w *ledger.Window) float64 { return w.AppliedAt.Sub(w.End).Seconds() }),
}

// applied returns a gauge that only applied windows have.
func applied(name, help string, value func(*ledger.Window) float64) *metric {
	name = "tracefold_window_" + name
	return &metric{name: name, family: name, kind: "gauge", help: help, gauge: func(w *ledger.Window, _ ledger.State) (float64, bool) {
		if w.State != ledger.Applied {
			return 0, false
		}
		return value(w), true
	}}
}

func bit(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// gaugeStates returns the values of the label state that a selector wants. "" is a gauge without it.
func (s *selector) gaugeStates(m *metric) []ledger.State {
	if m.states == nil {
		return []ledger.State{""}
	}
	return slices.DeleteFunc(slices.Clone(m.states), func(state ledger.State) bool { return !s.matchers.allow(labelState, string(state)) })
}

func gaugeLabels(m *metric, r *ledger.Region, state ledger.State) labels.Labels {
	return labels.NewBuilder(labels.FromStrings(labelName, m.name, labelRegion, r.Name)).Set(labelState, string(state)).Labels()
}

func (src *source) gauge(_ context.Context, s *selector, m *metric, g *grid, regions []*ledger.Region) (all []promql.Series, err error) {
	const windowBytes = 250
	for _, r := range regions {
		ends := src.ends(s, g, r)
		from, to := r.Align(ends[0].Add(-1), ends[len(ends)-1])
		src.warnOfHistory(r, ends[0])
		src.noteWidening(s, g, r, from, to)
		bytes := g.bytes(len(s.gaugeStates(m)))
		if r.Epoch > 0 {
			bytes += windowBytes * int64(r.CountWindows(from, to, src.now))
		}
		if err := src.Take(bytes); err != nil {
			return nil, err
		}
		windows := r.Windows(from, to, src.now)
		for _, state := range s.gaugeStates(m) {
			all = append(all, g.floats(gaugeLabels(m, r, state), func(slot int) (float64, bool) {
				i := sort.Search(len(windows), func(i int) bool { return !windows[i].End.Before(ends[slot]) })
				if i == len(windows) || !windows[i].Start.Before(ends[slot]) || !g.shows(s, r, slot) {
					return 0, false
				}
				return m.gauge(&windows[i], state)
			}))
		}
	}
	return all, nil
}
