package prom

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/span"
)

// lookup is a request for series, or for their labels.
type lookup struct {
	selectors []matchers
	from, to  time.Time
	limit     int    // 0 is none
	label     string // whose values are wanted, if any
}

func (s *Server) parseLookup(r *http.Request) (l lookup, err error) {
	if l.from, err = boundParam(r, "start", time.Unix(0, 0)); err != nil {
		return l, err
	}
	if l.to, err = boundParam(r, "end", time.Now().Add(day)); err != nil {
		return l, err
	}
	if l.limit, err = limitParam(r); err != nil {
		return l, err
	}
	if len(r.Form["match[]"]) > maxSelectors {
		return l, fmt.Errorf("%w: it has over %d selectors", query.ErrLimit, maxSelectors)
	}
	if err := checkTexts(r.Form["match[]"]...); err != nil {
		return l, err
	}
	parsed, err := s.parser.ParseMetricSelectors(r.Form["match[]"])
	if err != nil {
		return l, fmt.Errorf("%w: %w", query.ErrInvalid, err)
	}
	for _, ms := range parsed {
		l.selectors = append(l.selectors, newMatchers(ms))
	}
	return l, nil
}

func limitParam(r *http.Request) (int, error) {
	text := r.Form.Get("limit")
	limit, err := strconv.Atoi(text)
	if text != "" && (err != nil || limit < 0) {
		return 0, fmt.Errorf("%w: limit must be 0 or more", query.ErrInvalid)
	}
	return limit, nil
}

// find returns the series that have spans in the range, told apart only by the
// labels that keep accepts, and one more than the limit at most.
func (s *Server) find(ctx context.Context, l lookup, keep func(label string) bool) ([]labels.Labels, error) {
	if len(l.selectors) == 0 {
		l.selectors = []matchers{nil}
	}
	return read(ctx, s, func(ctx context.Context, src *source) ([]labels.Labels, error) {
		f := &finder{source: src, lookup: l, found: map[string]labels.Labels{}}
		src.earliest = l.from
		for _, ms := range l.selectors {
			sel := &selector{matchers: ms, keep: keep}
			if err := src.name(ctx, append(ms.names(), cmp.Or(l.label, labelName))); err != nil {
				return nil, err
			}
			for _, r := range src.regions(sel) {
				if err := f.region(ctx, sel, r); err != nil {
					return nil, err
				}
			}
		}
		return slices.SortedFunc(maps.Values(f.found), labels.Compare), nil
	})
}

type finder struct {
	*source
	lookup
	found map[string]labels.Labels
}

func (f *finder) full() bool { return f.limit > 0 && len(f.found) > f.limit }

func (f *finder) region(ctx context.Context, s *selector, r *ledger.Region) error {
	type reading struct {
		*dialect
		callerSide, calleeSide bool
		spansAtEnd             span.Status
	}
	known := map[reading][]*query.Series{}
	for _, m := range s.matchers.metrics() {
		if m.live {
			if err := f.findLive(ctx, s, m, r.Name); err != nil {
				return err
			}
			continue
		}
		if m.dialect == nil {
			for _, state := range s.gaugeStates(m) {
				if err := f.add(s, labels.NewBuilder(gaugeLabels(m, r, state))); err != nil {
					return err
				}
			}
			continue
		}
		rows, err := f.rows(ctx, s, m)
		if err != nil {
			return err
		}
		if rows == nil {
			continue
		}
		read := reading{m.dialect, rows.CallerSide, rows.CalleeSide, m.spansAtEnd}
		if _, ok := known[read]; !ok && !f.full() {
			rows.From, rows.To = r.Align(f.from.Add(-time.Millisecond), f.to)
			rows.CountsOnly = true
			if known[read], err = f.Sums(ctx, []*ledger.Region{r}, rows.SumsQuery); err != nil {
				return err
			}
		}
		bounds := []bound{{}}
		if m.measure == classic && s.keeps(labelBound) {
			bounds = s.bounds(m)
		}
		for _, series := range known[read] {
			if series.Unjudged || rows.job.refuses(series.Labels) {
				continue
			}
			series.Region = r.Name
			b := s.labels(m, rows, rows.job.series(series.Labels))
			for _, le := range bounds {
				if err := f.add(s, b.Set(labelBound, le.label)); err != nil || f.full() {
					return err
				}
			}
		}
	}
	return ctx.Err()
}

func (f *finder) add(s *selector, b *labels.Builder) error {
	b.Range(func(l labels.Label) {
		if !s.keeps(l.Name) {
			b.Del(l.Name)
		}
	})
	l := b.Labels()
	key := string(l.Bytes(nil))
	if _, ok := f.found[key]; ok || l.IsEmpty() || f.full() {
		return nil
	}
	f.found[key] = l
	return f.Take(seriesBytes)
}

// limited answers with the first of a list.
func limited[T any](list []T, limit int) *reply {
	if limit > 0 && len(list) > limit {
		return &reply{Data: list[:limit], Warnings: []string{"results truncated due to limit"}}
	}
	return &reply{Data: append([]T{}, list...)}
}

func (s *Server) series(r *http.Request) (*reply, error) {
	l, err := s.parseLookup(r)
	if err != nil {
		return nil, err
	}
	if len(l.selectors) == 0 {
		return nil, fmt.Errorf("%w: match[] is missing", query.ErrInvalid)
	}
	found, err := s.find(r.Context(), l, nil)
	return limited(found, l.limit), err
}

// values returns a label's values, sorted.
func (s *Server) values(ctx context.Context, l lookup, label string) (values []string, err error) {
	if len(l.selectors) == 0 { // no need to read the same rows for every metric
		for _, m := range slices.Backward(catalog) {
			if label == labelName && !m.alias && (!m.live || s.cfg.Live != nil) {
				values = append(values, m.name)
			} else if l.selectors == nil && !m.exact && m.mayHave(label) {
				l.selectors = []matchers{{labels.MustNewMatcher(labels.MatchEqual, labelName, m.name)}}
			}
		}
		if label == labelName || l.selectors == nil {
			slices.Sort(values)
			return values, nil
		}
	}
	l.label = label
	found, err := s.find(ctx, l, func(name string) bool { return name == label })
	for _, series := range found {
		values = append(values, series.Get(label))
	}
	return values, err
}

func (s *Server) labelValues(r *http.Request) (*reply, error) {
	l, err := s.parseLookup(r)
	if err != nil {
		return nil, err
	}
	values, err := s.values(r.Context(), l, model.UnescapeName(r.PathValue("name"), model.ValueEncodingEscaping))
	return limited(values, l.limit), err
}

func (s *Server) labelNames(r *http.Request) (*reply, error) {
	l, err := s.parseLookup(r)
	if err != nil {
		return nil, err
	}
	limit := l.limit
	l.limit = 0
	metrics, err := s.values(r.Context(), l, labelName)
	if err != nil {
		return nil, err
	}
	names, err := read(r.Context(), s, func(ctx context.Context, src *source) (names []string, _ error) {
		src.earliest = l.from
		for _, m := range catalog {
			if slices.Contains(metrics, m.name) {
				dims, err := src.dimensions(ctx, new(selector), m)
				if err != nil {
					return nil, err
				}
				if names = slices.AppendSeq(append(names, m.labelNames()...), maps.Keys(dims)); m.hasJob() {
					names = append(names, labelJob)
				}
			}
		}
		return names, nil
	})
	slices.Sort(names)
	return limited(slices.Compact(names), limit), err
}

func metadata(r *http.Request) (*reply, error) {
	wanted, all := r.Form.Get("metric"), map[string][]map[string]string{}
	limit, err := strconv.Atoi(cmp.Or(r.Form.Get("limit"), "-1"))
	if err != nil {
		return nil, fmt.Errorf("%w: limit must be a number", query.ErrInvalid)
	}
	for _, m := range catalog {
		if !m.alias && (wanted == "" || wanted == m.family) && len(all) != limit {
			all[m.family] = []map[string]string{{"type": m.kind, "help": m.help, "unit": ""}}
		}
	}
	return &reply{Data: all}, nil
}

// DimensionMatcher returns the PromQL that selects the spans with a value of a dimension, given by its key or its label.
func DimensionMatcher(key, value string) string { return fmt.Sprintf("%s=%q", labelOf(key), value) }
