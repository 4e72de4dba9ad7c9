package jaeger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/viewer"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

const (
	defaultLimit = 100
	// tagTime bounds a search by tags. Jaeger's UI gives up after 10 s.
	tagTime = 8 * time.Second

	// maxSpans is where a search stops adding traces of one kind. A span takes about 5 kB on its way out.
	maxSpans = 40_000
)

// trace is a trace on its way into an answer.
type trace struct {
	*viewer.Trace
	model *regen.Trace // in place of its spans, until the trace is known to fit the answer
}

func unbuilt(t *regen.Trace) *trace { return &trace{&viewer.Trace{}, t} }

func (t *trace) shownBytes() int64 {
	if t.model != nil {
		return query.ShownBytes(t.model)
	}
	return (&archive.Trace{Parts: t.Parts}).ShownBytes()
}

func fromModel(t *regen.Trace) *trace { return &trace{Trace: viewer.FromModel(t)} }

func fromArchive(t *archive.Trace) *trace { return &trace{Trace: viewer.FromArchive(t)} }

func (s *server) get(r *request, id string) (*trace, error) {
	t, lacks, err := viewer.Get(r.Context(), s.data, s.real, id)
	r.warnings = lacks
	return &trace{Trace: t}, err
}

// search asks for the traces with one span that passes every filter and has every tag.
type search struct {
	query.TraceQuery
	tags map[string]string // each as the Value of a values.Tag
	home []string          // see findHome
}

// findHome notes a region that the tag cloud.region names. That selects the region, and any other spans
// with the attribute. Those are rare, so what other regions lack does not make an empty answer an error.
func (s *server) findHome(ctx context.Context, q *search) error {
	name := cmp.Or(q.tags[regen.KeyCloudRegion], q.tags[resourcePrefix+regen.KeyCloudRegion])
	if q.home = q.Regions; name == "" || len(q.Regions) > 0 {
		return nil
	}
	regions, err := s.data.Regions(ctx)
	if slices.ContainsFunc(regions, func(r query.Region) bool { return r.Name == name }) {
		q.home = []string{name}
	}
	return err
}

// find returns real traces first, up to half of the limit unless there are too few others.
func (s *server) find(r *request, q search) ([]*trace, error) {
	if r.err != nil {
		return nil, r.err
	}
	if q.MaxDuration > 0 && q.MaxDuration < q.MinDuration {
		return nil, fmt.Errorf("%w: the longest duration is less than the shortest", query.ErrInvalid)
	}
	if q.Limit == 0 {
		q.Limit = defaultLimit
	}
	readings, source, err := q.readings()
	for i := range readings {
		err = cmp.Or(err, s.findHome(r.Context(), &readings[i]))
	}
	if err != nil {
		return nil, err
	}
	q = readings[0]

	var kept, made []*trace
	var keptNotes, madeNotes []string
	var unsure, unsearched bool
	room := query.Room(r.Context())
	both, ctx := errgroup.WithContext(r.Context())
	if source != onlyRegenerated {
		both.Go(func() (err error) { kept, keptNotes, unsearched, err = s.findReal(ctx, readings, source); return err })
	}
	if source != onlyReal {
		both.Go(func() (err error) { made, madeNotes, unsure, err = s.findEachRegenerated(ctx, readings); return err })
	}
	if source == onlyReal { // otherwise the other half names the gaps
		both.Go(func() (err error) {
			f := q.Filter
			f.Regions = q.home
			madeNotes, err = s.metrics.Unheard(ctx, f)
			unsure = len(madeNotes) > 0
			return err
		})
	}
	if err := both.Wait(); err != nil {
		return nil, err
	}
	r.warnings = slices.Concat(madeNotes, keptNotes)
	kept = kept[:min(len(kept), max(q.Limit/2, q.Limit-len(made)))]
	made = made[:min(len(made), q.Limit-len(kept))]
	query.Unshow(r.Context(), room-query.Room(r.Context())) // what the search of real traces held
	found, err := fit(r, kept, made)
	if err != nil {
		return nil, err
	}
	if len(found) == 0 && (unsure || unsearched && source == onlyReal) { // Jaeger's clients show nothing but an error's text
		return nil, fmt.Errorf("%w: no trace was found, but there may be some: %s", query.ErrNotFound, strings.Join(r.warnings, "; "))
	}
	for _, t := range found {
		for _, line := range r.warnings {
			t.Warnings = append(t.Warnings, "The search lacks data: "+line)
		}
	}
	return found, nil
}

// fit returns as many traces of both kinds as the answer has room for, and warns of the rest. The kinds take turns.
func fit(r *request, kept, made []*trace) ([]*trace, error) {
	var fitting [2][]*trace
	for i := range max(len(kept), len(made)) {
		for kind, all := range [][]*trace{kept, made} {
			if i >= len(all) || i > len(fitting[kind]) {
				continue
			}
			if err := query.Show(r.Context(), all[i].shownBytes()); err == nil {
				fitting[kind] = append(fitting[kind], all[i])
			} else if !errors.Is(err, query.ErrLimit) {
				return nil, err
			}
		}
	}
	for i, t := range fitting[1] {
		fitting[1][i] = fromModel(t.model)
	}
	found := slices.Concat(fitting[:]...)
	if n := len(kept) + len(made) - len(found); n > 0 {
		r.warnings = append(r.warnings, fmt.Sprintf("%d traces were left out, as the answer has no room for more spans", n))
	}
	return found, nil
}

// findReal also reports whether the regions left some of the range unsearched.
func (s *server) findReal(ctx context.Context, readings []search, from source) (found []*trace, notes []string, unsearched bool, err error) {
	q := readings[0]
	aq := archive.QueryOf(q.TraceQuery)
	aq.Limit = min(q.Limit, archive.MaxTraces)
	if len(readings) > 1 { // they differ in these
		aq.Kind, aq.Errors = "", readings[len(readings)-1].Errors
	}
	if len(q.tags)+len(q.NotStatus) > 0 || len(readings) > 1 {
		aq.Match = matchesAny(readings)
	}
	result, err := s.real.Search(ctx, aq)
	if errors.Is(err, query.ErrForbidden) && from == anySource {
		return nil, []string{err.Error()}, true, nil
	}
	if err == nil && q.needsRings(len(result.Traces), from) {
		unsearched, err = s.addFromRings(ctx, readings, from, result)
	}
	if err != nil {
		return nil, nil, false, err
	}
	found, notes = convert(result.Traces, fromArchive)
	return found, append(notes, result.Notes...), unsearched, nil
}

func matchesAny(readings []search) func(*archive.Trace) bool {
	return func(t *archive.Trace) bool {
		return slices.ContainsFunc(readings, func(q search) bool { return q.matches(fromArchive(t)) })
	}
}

// convert stops at maxSpans, and then says so.
func convert[T any](all []T, from func(T) *trace) (found []*trace, notes []string) {
	spans := 0
	for _, each := range all {
		if spans >= maxSpans {
			return found, []string{fmt.Sprintf("%d traces were left out, to keep the answer near %d spans", len(all)-len(found), maxSpans)}
		}
		t := from(each)
		if t.model != nil {
			spans += len(t.model.Spans)
		}
		for _, p := range t.Parts {
			spans += p.Traces.SpanCount()
		}
		found = append(found, t)
	}
	return found, nil
}

var errTagTime = errors.New("a search by tags stops after " + tagTime.String() + ", so older traces were not searched; name an operation or a shorter range")

// findEachRegenerated is findRegenerated for each reading of a search, until the limit is reached. They share the time for tags.
func (s *server) findEachRegenerated(ctx context.Context, readings []search) (found []*trace, notes []string, unsure bool, _ error) {
	deadline, seen := time.Now().Add(s.tagTime), map[span.TraceID]bool{}
	for i := 0; i < len(readings) && len(found) < readings[i].Limit; i++ {
		more, said, doubts, err := s.findRegenerated(ctx, readings[i], deadline)
		if err != nil {
			return nil, nil, false, err
		}
		for _, t := range more {
			if !seen[t.model.ID] {
				seen[t.model.ID], found = true, append(found, t)
			}
		}
		notes, unsure = append(notes, slices.DeleteFunc(said, func(note string) bool { return slices.Contains(notes, note) })...), unsure || doubts
	}
	return found, notes, unsure, nil
}

// findRegenerated also reports whether there may be traces that it could not find.
func (s *server) findRegenerated(ctx context.Context, q search, deadline time.Time) (found []*trace, notes []string, unsure bool, err error) {
	bounded, matched, whole := ctx, map[span.TraceID]*regen.Trace{}, true
	if len(q.tags) > 0 {
		var cancel context.CancelFunc
		bounded, cancel = context.WithDeadlineCause(ctx, deadline, errTagTime)
		defer cancel()
		q.Tags, whole = q.attributes(false)
		q.Match = func(t *regen.Trace) bool {
			if whole || q.matches(fromModel(t)) {
				matched[t.ID] = t.Clone()
			}
			return matched[t.ID] != nil
		}
	}
	result, err := s.data.Search(bounded, q.TraceQuery)
	if tags, _ := q.attributes(true); err == nil && len(result.Traces) == 0 && !maps.Equal(tags, q.Tags) {
		unknown := result.Unknown
		q.Tags, whole = q.attributes(true)
		if result, err = s.data.Search(bounded, q.TraceQuery); err == nil && len(result.Traces) == 0 {
			result.Unknown = slices.Compact(append(unknown, result.Unknown...))
		}
	}
	if errors.Is(err, errTagTime) {
		coverage, err := s.data.Coverage(ctx, q.Filter)
		found, notes = convert(slices.Collect(maps.Values(matched)), unbuilt)
		return found, slices.Concat(notes, []string{errTagTime.Error()}, api.Warnings(coverage)), true, err
	}
	if err != nil {
		return nil, nil, false, err
	}
	// Any key may be on a span's events, of which models keep no attributes. But a tag for the kind or status is the span's own.
	result.Unknown = slices.DeleteFunc(result.Unknown, func(why string) bool {
		return slices.ContainsFunc([]string{keyKind, keyStatus, keyOtherStatus}, func(key string) bool { return why == values.UnknownValue(key) })
	})
	if _, ok := q.tags[keyTraceState]; ok && len(result.Traces) < q.Limit {
		result.Unknown = append(result.Unknown, "models keep only the sampling threshold of "+keyTraceState)
	}
	found, notes = convert(result.Traces, unbuilt)
	gaps, err := s.metrics.UnusualGaps(ctx, result.Gaps)
	unsure = slices.ContainsFunc(gaps, func(gap ledger.Range) bool { return len(q.home) == 0 || gap.Region == q.home[0] }) ||
		slices.ContainsFunc(result.Unknown, func(why string) bool {
			return len(q.home) == len(q.Regions) || why != values.UnknownValue(regen.KeyCloudRegion)
		})
	return found, slices.Concat(notes, result.Unknown, api.Warnings(result.Coverage)), unsure, err
}
