package pyroscope

import (
	"context"
	"slices"
	"strings"
	"time"

	typesv1 "github.com/grafana/pyroscope/api/gen/proto/go/types/v1"
	"github.com/prometheus/prometheus/model/labels"

	"tracefold/internal/center/grafana"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
)

const (
	labelName      = "__name__"
	labelType      = "__profile_type__"
	labelRegion    = "region"
	labelService   = "service_name"
	labelOperation = "span_name"
	labelVersion   = "version"
)

// labelNames is sorted.
var labelNames = []string{labelName, labelType, labelRegion, labelService, labelOperation, labelVersion}

// profileTypes are the two kinds of time that models keep. Their SampleType is the name that package stacks has for them.
var profileTypes = []*typesv1.ProfileType{profileType("process_cpu", stacks.CPU), profileType("wall", stacks.Wall)}

func profileType(name, measure string) *typesv1.ProfileType {
	const unit = "nanoseconds"
	return &typesv1.ProfileType{
		ID: strings.Join([]string{name, measure, unit, measure, unit}, ":"), Name: name, SampleType: measure, SampleUnit: unit, PeriodType: measure, PeriodUnit: unit,
	}
}

// seriesKey has the values of a series' labels, in the order of labelNames.
type seriesKey [6]string

func keyOf(measure, region, service, operation, version string) seriesKey {
	t := profileTypes[slices.IndexFunc(profileTypes, func(t *typesv1.ProfileType) bool { return t.GetSampleType() == measure })]
	return seriesKey{t.GetName(), t.GetID(), region, service, operation, version}
}

func (k seriesKey) region() string { return k[slices.Index(labelNames, labelRegion)] }

// only returns the key with just some of its labels.
func (k seriesKey) only(names []string) seriesKey {
	for i, name := range labelNames {
		if !slices.Contains(names, name) {
			k[i] = ""
		}
	}
	return k
}

func (k seriesKey) pairs() (pairs []*typesv1.LabelPair) {
	for i, value := range k {
		if value != "" {
			pairs = append(pairs, &typesv1.LabelPair{Name: labelNames[i], Value: value})
		}
	}
	return pairs
}

func compareKeys(a, b seriesKey) int { return slices.Compare(a[:], b[:]) }

// selector is a request's label matchers, and the part of its range that is delivered.
type selector struct {
	matchers []*labels.Matcher
	grafana.Range
	pending []string        // the warnings, if the request's range goes on past that part
	skipped map[string]bool // services that a look-up need not read again
}

// checkLabel refuses a label that was not kept. To ignore it would give a wrong answer, and to match nothing would hide why.
func checkLabel(name string) error {
	if !slices.Contains(labelNames, name) {
		return invalid("profiles have no label %.80q; they have %s", name, strings.Join(labelNames[2:], ", "))
	}
	return nil
}

// selector reads matchers in PromQL's syntax, and a range in Unix milliseconds. An end of zero is the present.
func (s *server) selector(ctx context.Context, text string, start, end int64) (sel selector, err error) {
	if strings.TrimSpace(text) != "" {
		if sel.matchers, err = prom.ParseSelector(text); err != nil {
			return sel, err
		}
	}
	sel.matchers = slices.DeleteFunc(sel.matchers, func(m *labels.Matcher) bool { return m.Type == labels.MatchRegexp && m.Value == ".*" })
	for _, m := range sel.matchers {
		if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual { // a long name may be given as it was sent
			m.Value = span.Shorten(m.Value, span.MaxKeyBytes)
		}
		if err := checkLabel(m.Name); err != nil {
			return sel, err
		} else if m.Name == labelOperation && sel.only(labelOperation) == "" {
			return sel, invalid(`%s can only be given one name, like %[1]s="GET /cart"`, labelOperation)
		}
	}
	to := s.data.Now()
	if end != 0 {
		to = time.UnixMilli(end)
	}
	sel.Range, err = s.data.Delivered(ctx, time.UnixMilli(start), to, func(region string) bool { return sel.allows(labelRegion, region) })
	if len(sel.Regions) > 0 && to.After(sel.Last) {
		sel.pending = []string{sel.Undelivered()}
	}
	// An empty range is not read, so no gap would name the regions that have yet to deliver their first window.
	for _, region := range sel.Regions {
		if sel.Empty() && region.Epoch == 0 {
			sel.pending = append(sel.pending, region.Name+" is pending: "+mark.NeverDelivered.Reason().String())
		}
	}
	return sel, err
}

// selection is what the requests for stacks and for series share.
type selection interface {
	GetProfileTypeID() string
	GetLabelSelector() string
	GetStart() int64
	GetEnd() int64
}

// selectorOf also returns the type of time that is asked for, as package stacks names it.
// If no window of the range is delivered yet, an empty answer would read as "no profiles", so that is an error.
func (s *server) selectorOf(ctx context.Context, r selection) (sel selector, measure string, err error) {
	i := slices.IndexFunc(profileTypes, func(t *typesv1.ProfileType) bool { return t.GetID() == r.GetProfileTypeID() })
	if i < 0 {
		return sel, "", invalid("there is no profile type %.100q; tracefold keeps %s and %s", r.GetProfileTypeID(), profileTypes[0].GetID(), profileTypes[1].GetID())
	}
	sel, err = s.selector(ctx, r.GetLabelSelector(), r.GetStart(), r.GetEnd())
	if err == nil && sel.Empty() && len(sel.pending) > 0 {
		err = grafana.ErrNoPoints(sel.pending)
	}
	sel.matchers = append(sel.matchers, labels.MustNewMatcher(labels.MatchEqual, labelType, r.GetProfileTypeID()))
	return sel, profileTypes[i].GetSampleType(), err
}

func (sel *selector) allows(name, value string) bool {
	return !slices.ContainsFunc(sel.matchers, func(m *labels.Matcher) bool { return m.Name == name && !m.Matches(value) })
}

func (sel *selector) takesService(name string) bool {
	return !sel.skipped[name] && sel.allows(labelService, name)
}

func (sel *selector) takes(k seriesKey) bool {
	return !slices.ContainsFunc(sel.matchers, func(m *labels.Matcher) bool { return !m.Matches(k[slices.Index(labelNames, m.Name)]) })
}

// listed returns all the values that a label can have, or nil if no matcher lists them.
func (sel *selector) listed(name string) []string {
	for _, m := range sel.matchers {
		if m.Name == name && m.Type == labels.MatchEqual {
			return []string{m.Value}
		} else if m.Name == name && m.Type == labels.MatchRegexp && len(m.SetMatches()) > 0 {
			return slices.Compact(slices.Sorted(slices.Values(m.SetMatches())))
		}
	}
	return nil
}

// only returns the one value that a label can have, or "".
func (sel *selector) only(name string) string {
	if values := sel.listed(name); len(values) == 1 {
		return values[0]
	}
	return ""
}

// filters returns filters that together have all that the selector takes, each once.
func (sel *selector) filters() []query.Filter {
	return sel.filtersOf(sel.listed(labelService))
}

// filtersOf is filters for some services, or if that is nil, for all. A few are far quicker to read one by one than all together.
func (sel *selector) filtersOf(services []string) (all []query.Filter) {
	const few = 128
	if sel.Empty() {
		return nil
	} else if services == nil || len(services) > few || slices.Contains(services, "") {
		services = []string{""}
	}
	for _, service := range services {
		f := sel.Filter()
		f.Service = service
		all = append(all, f)
	}
	return all
}
