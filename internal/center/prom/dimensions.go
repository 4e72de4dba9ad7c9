package prom

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// targetLabels are those that Prometheus adds to what it scrapes. Shared dashboards filter by them.
var targetLabels = []string{labelJob, "instance"}

// fixedLabels is every label that is not a dimension's.
var fixedLabels = func() []string {
	names := slices.Clone(targetLabels)
	for _, m := range catalog {
		names = append(names, m.labelNames()...)
	}
	return names
}()

// labelOf returns a dimension's label, as the Collector's connector spells it.
func labelOf(key string) string {
	label := strutil.SanitizeLabelName(key)
	if slices.Contains(fixedLabels, label) || strings.HasPrefix(label, "__") || label < "A" {
		return "key_" + label
	}
	return label
}

// dimensions is the keys of some dimensions, by their labels.
type dimensions map[string]string

func (d dimensions) with(keys []string) dimensions {
	all := dimensions{}
	maps.Copy(all, d)
	for _, key := range keys {
		label := labelOf(key)
		for all[label] != "" && all[label] != key { // as for a.b and a_b
			label += "_"
		}
		all[label] = key
	}
	return all
}

var defaultDimensions, callDimensions = dimensions{}.with(sums.DefaultDimensions), dimensions{}.with(sums.CallDimensions)

// otherNames is the labels of the attributes that a default dimension stands for. A series
// has one only if the query names it. Those of RPC codes that are rewritten are left out, since their values differ.
var otherNames = func() dimensions {
	names := dimensions{}
	for name, source := range span.AllSources() {
		if key := span.DimensionOf(name); key != name && (key != span.DimRPCStatus || !source.Folds()) {
			names[labelOf(name)] = key
		}
	}
	return names
}()

// dimensions returns those that a selector may filter a metric by, or keep.
func (src *source) dimensions(ctx context.Context, s *selector, m *metric) (dimensions, error) {
	switch {
	case m.dialect == nil:
		return nil, nil
	case m.edges:
		return callDimensions, nil
	}
	all, needsOwn := defaultDimensions.with(nil), s.keeps(anyLabel)
	maps.Copy(all, src.older)
	for _, label := range src.named {
		needsOwn = needsOwn || all[label] == "" && !slices.Contains(fixedLabels, label)
	}
	if needsOwn {
		if err := src.findKeys(ctx); err != nil {
			return nil, err
		}
	}
	return all.with(src.keys), nil
}

func (src *source) findKeys(ctx context.Context) (err error) {
	if src.keys == nil {
		src.keys, err = src.Dimensions(ctx, src.earliest)
	}
	return err
}

// name sets the labels that the query names, and finds the older names among them.
func (src *source) name(ctx context.Context, named []string) error {
	src.named, src.older = named, dimensions{}
	for _, label := range src.named {
		if otherNames[label] == "" {
			continue
		}
		if err := src.findKeys(ctx); err != nil {
			return err
		}
		if !slices.ContainsFunc(src.keys, func(key string) bool { return labelOf(key) == label }) { // an operator's own key comes first
			src.older[label] = otherNames[label]
		}
	}
	return nil
}

// dropAllNames has an expression that drops a dimension's label drop all its names, since a series has each.
func (src *source) dropAllNames(e parser.Expr) {
	allNames := func(dropped []string) []string {
		all := slices.Clone(dropped)
		for older, key := range src.older {
			if slices.ContainsFunc(dropped, func(label string) bool { return label == labelOf(key) || src.older[label] == key }) {
				all = append(all, older, labelOf(key))
			}
		}
		return all
	}
	parser.Inspect(e, func(node parser.Node, _ []parser.Node) error {
		if n, ok := node.(*parser.AggregateExpr); ok && n.Without {
			n.Grouping = allNames(n.Grouping)
		} else if n, ok := node.(*parser.BinaryExpr); ok && n.VectorMatching != nil && !n.VectorMatching.On {
			n.VectorMatching.MatchingLabels = allNames(n.VectorMatching.MatchingLabels)
		}
		return nil
	})
}

// anyLabel is one that no query can name.
const anyLabel = ""

// rows is the part of the sums that a selector reads, and what to call its columns.
type rows struct {
	query.SumsQuery
	dialect
	kept dimensions
	job  *byJob // nil unless the selector needs that label
}

// services returns the rows of the services that a selector names.
func (s *selector) services(m *metric) *rows {
	r := &rows{dialect: *m.dialect, kept: dimensions{}}
	if m.edges {
		r.Table, r.Peers, r.AsPeer = sums.Calls, true, true
		if m.spansAtEnd != 0 {
			r.Exact = []span.Status{m.spansAtEnd}
		}
		if s.matchers.test(r.service) == nil && s.matchers.test(r.name) != nil {
			r.Table, r.service, r.name = sums.Callers, r.name, r.service
		}
	}
	r.Service, r.MatchService, r.MatchKey = s.matchers.only(r.service), s.matchers.test(r.service), fmt.Sprint(r.service, s.matchers.of(r.service), s.matchers.of(labelJob))
	if m.hasJob() {
		r.MatchService = s.mayRunJob(r.MatchService)
	}
	return r
}

// rows returns nil if the selector can match none.
func (src *source) rows(ctx context.Context, s *selector, m *metric) (*rows, error) {
	dims, err := src.dimensions(ctx, s, m)
	names, jobs := m.labelNames(), m.hasJob() && slices.Contains(src.named, labelJob)
	if jobs {
		names = append(names, labelJob)
	}
	if err != nil || slices.ContainsFunc(s.matchers, func(x *labels.Matcher) bool {
		return dims[x.Name] == "" && !slices.Contains(names, x.Name) && !x.Matches("")
	}) {
		return nil, err
	}
	r := s.services(m)
	r.MatchName, r.MatchDimensions, r.MatchKey = s.matchers.test(r.name), map[string]func(string) bool{}, fmt.Sprint("rows", r.service, s.matchers)
	if name := s.matchers.only(r.name); name != "" && r.MatchName(name) {
		r.Named(name)
	}
	if r.CountsOnly = m.measure == calls || m.measure == failures; m.weighted {
		r.By |= query.ByWeight
	}
	r.CallerSide, r.CalleeSide = m.callerSide, m.edges && m.kind == "histogram" && !m.callerSide && m.spansAtEnd == 0
	if s.matchers.test(r.kind) != nil || s.matchers.test(labelStatus) != nil { // or a smaller table will do
		r.MatchSpan = func(k span.Kind, status span.Status) bool {
			return s.matchers.allow(r.kind, r.kindLabel(k)) && (m.edges || s.matchers.allow(labelStatus, statusLabel(status)))
		}
	}
	if takes := s.matchers.test(labelNested); takes != nil && slices.Contains(names, labelNested) {
		r.MatchNested = func(nested bool) bool { return takes(nestedLabel(nested)) }
	}
	for label, by := range map[string]query.By{
		r.service: query.ByService, r.name: query.ByName, r.kind: query.ByKind, labelStatus: query.ByStatus, labelNested: query.ByNested,
	} {
		if s.keeps(label) && slices.Contains(names, label) {
			r.By |= by
		}
	}
	for _, label := range slices.Sorted(maps.Keys(dims)) {
		key := dims[label]
		if takes, other := s.matchers.test(label), r.MatchDimensions[key]; takes != nil {
			r.MatchDimensions[key] = func(value string) bool { return takes(value) && (other == nil || other(value)) }
		}
		if s.keeps(label) {
			r.kept[label], r.ByDimensions = key, append(r.ByDimensions, key)
		}
	}
	if jobs {
		r.kept[labelJob] = jobKey
		r.readJobs(s)
	}
	return r, nil
}

// series returns the labels of the series that a row adds to. Some differences have no label.
func (r *rows) series(l query.Labels) query.Labels {
	if l.Unknown, l.Weight = false, 0; r.edges {
		l.Kind = span.Kind(slices.Index(r.kinds, r.kindLabel(l.Kind)))
	}
	return r.job.series(l)
}

func (r *rows) labels(b *labels.Builder, l query.Labels) {
	b.Set(r.service, l.Service).Set(r.name, l.Name).Set(labelNested, nestedLabel(l.Nested))
	if r.By&query.ByKind != 0 {
		b.Set(r.kind, r.kindLabel(l.Kind))
	}
	if r.By&query.ByStatus != 0 {
		b.Set(labelStatus, statusLabel(l.Status))
	}
	for key, value := range l.Dimensions.All() {
		for label, kept := range r.kept {
			if kept == key {
				b.Set(label, value)
			}
		}
	}
}

func nestedLabel(nested bool) string {
	if nested {
		return "true"
	}
	return ""
}
