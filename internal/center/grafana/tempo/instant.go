package tempo

import (
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/grafana"
	"tracefold/internal/center/ledger"
	"tracefold/internal/span/search/traceql"
)

type instantSeries struct {
	Labels []keyValue `json:"labels"`
	Value  float64    `json:"value"`
}

type instantAnswer struct {
	Series []instantSeries `json:"series"`
	verdict
}

// metricsInstant gives one value for the whole range. If that lacks data, the value is of the rest, and a label says so.
func (s *server) metricsInstant(r *request) (any, error) {
	return s.metrics(r, func(m *metricsQuery, from, to time.Time) (any, error) {
		if m.instant = true; m.rings != nil {
			return s.instantOfRings(r, m, from, to)
		}
		return s.instantOfWindows(r, m, to)
	})
}

func (s *server) instantOfWindows(r *request, m *metricsQuery, to time.Time) (any, error) {
	if !m.Empty() {
		whole := step{start: m.From, end: m.To}
		for _, region := range m.Regions {
			if start, end := region.Align(m.From, m.To); region.Epoch > 0 {
				whole.start, whole.end = clock.Earlier(whole.start, start), clock.Later(whole.end, end)
			}
		}
		m.steps = []step{whole}
		if err := s.read(r.Context(), m, 0, 0); err != nil {
			return nil, err
		}
	}
	var lacks []string
	lacks, r.warnings = m.judge(to, to.After(m.Last), "")
	missing, warning := m.missesAny(), []keyValue{}
	if missing {
		warning = append(warning, textPair(keyWarning, "some windows are missing"))
	} else if len(lacks) > 0 { // without the reasons, whose times would give an alert a new identity at each run
		warning = append(warning, textPair(keyWarning, "some windows have marks"))
	}
	absent := slices.Concat(m.coverage.Gaps, m.outages)
	m.coverage.Incomplete, m.coverage.Gaps, m.outages = append(m.coverage.Incomplete, m.coverage.Gaps...), nil, nil
	all, err := m.series(r.Context())
	if err == nil && len(all) == 0 && missing {
		return nil, grafana.ErrNoPoints(lacks)
	}
	answer := instantAnswer{[]instantSeries{}, m.verdict}
	for _, one := range all {
		value := one.Samples[0].Value
		if missing && m.Function == traceql.Rate {
			value = one.group.rateOutside(absent, m.steps[0])
		}
		answer.Series = append(answer.Series, instantSeries{slices.Concat(one.Labels, warning), value})
	}
	return answer, err
}

func (s *server) instantOfRings(r *request, m *metricsQuery, from, to time.Time) (any, error) {
	if err := s.readRings(r.Context(), m, from, to, 0); err != nil {
		return nil, err
	}
	all, err := m.series(r.Context())
	if err != nil {
		return nil, err
	}
	var lacks []string
	estimates, warning := "", []keyValue{}
	if m.estimated() {
		all, estimates = m.withBounds(all)
	}
	lacks, r.warnings = m.judge(to, to.After(m.Last), estimates)
	missing := len(m.rings.notes)+len(m.coverage.Incomplete) > 0
	switch {
	case len(all) == 0 && m.missesAny():
		return nil, grafana.ErrNoPoints(lacks)
	case m.estimated() && !missing:
		warning = append(warning, textPair(keyWarning, "an estimate"))
	case m.estimated():
		warning = append(warning, textPair(keyWarning, "an estimate, and some spans are missing"))
	case missing:
		warning = append(warning, textPair(keyWarning, "some spans are missing"))
	case len(lacks) > 0:
		warning = append(warning, textPair(keyWarning, "some windows have marks"))
	}
	answer := instantAnswer{[]instantSeries{}, m.verdict}
	for _, one := range all {
		for _, p := range one.Samples { // a bound may have none
			answer.Series = append(answer.Series, instantSeries{slices.Concat(one.Labels, warning), p.Value})
		}
	}
	return answer, nil
}

// rateOutside returns a group's rate in a step that lacks some windows. Dividing by the whole step would take those for
// windows without traffic. So it adds up each region's rate in the windows that the region has.
func (g *group) rateOutside(absent []ledger.Range, s step) (rate float64) {
	slices.SortFunc(absent, func(a, b ledger.Range) int { return a.Start.Compare(b.Start) })
	for _, region := range slices.Sorted(maps.Keys(g.counts)) {
		present, done := s.end.Sub(s.start), s.start
		for _, r := range absent {
			if from, to := clock.Later(r.Start, done), clock.Earlier(r.End, s.end); r.Region == region && from.Before(to) {
				present, done = present-to.Sub(from), to
			}
		}
		if present > 0 {
			rate += float64(g.counts[region]) / present.Seconds()
		}
	}
	return rate
}
