package jaeger

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/query"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
	"tracefold/internal/span/record"
)

// A search's tags are mostly attributes. Jaeger derives others from a span's status, kind, scope and resource, under
// names that have changed between its versions and its stores. This file knows them all.

const (
	keyService      = "service.name"
	keyError        = "error"
	keyKind         = "span.kind"
	keyStatus       = "otel.status_code"
	keyOtherStatus  = "span.status"
	keyScopeVersion = "otel.scope.version"
	keyTraceState   = "w3c.tracestate"
	// resourcePrefix before a key asks for it on the process alone.
	resourcePrefix = "resource."
)

// otherKeys has the key under which a span is shown with a tag, by the other keys that a search may use for it.
var otherKeys = map[string]string{
	keyOtherStatus: keyStatus,
	"scope.name":   span.KeyScopeName, "otel.library.name": span.KeyScopeName,
	"scope.version": keyScopeVersion, "otel.library.version": keyScopeVersion,
}

// statusNames are the values of keyStatus, by span.Status.
var statusNames = []string{"UNSET", "OK", "ERROR"}

// readTags reads parameters that each hold a JSON object of tags, or one tag as key:value.
func (r *request) readTags(objects string, pairs ...string) map[string]string {
	all := map[string]string{}
	for _, text := range r.Form[objects] {
		var tags map[string]any
		in := json.NewDecoder(strings.NewReader(text))
		in.UseNumber() // a long id would lose its last digits
		if text != "" && (in.Decode(&tags) != nil || in.More()) {
			r.refuse(`%s must be a JSON object, like {"error":"true"}`, objects)
		}
		for key, value := range tags {
			if n, ok := value.(json.Number); ok && strings.ContainsAny(n.String(), ".eE") {
				f, _ := n.Float64()
				value = strconv.FormatFloat(f, 'f', -1, 64)
			}
			r.addTag(all, key, fmt.Sprint(value))
		}
	}
	for _, name := range pairs {
		for _, text := range r.Form[name] {
			if key, value, ok := strings.Cut(text, ":"); ok {
				r.addTag(all, key, value)
			} else if text != "" {
				r.refuse("%s must be like key:value", name)
			}
		}
	}
	return all
}

func (r *request) addTag(tags map[string]string, key, value string) {
	if before, ok := tags[key]; ok && before != value {
		r.refuse("the tag %.80q is given twice, with different values", key)
	}
	tags[key] = value
}

// source is the traces that a search is for.
type source int

const (
	anySource source = iota
	onlyReal
	onlyRegenerated
)

// madeKeys are those of the tags that Jaeger derives, or that regeneration adds. Such a tag is never empty, so an empty value asks for any.
var madeKeys = []string{keyError, keyKind, keyStatus, keyScopeVersion, keyTraceState, span.KeyScopeName, span.KeyStatusMessage, regen.KeyCoarsened, regen.KeyFragment, regen.KeyUnpaired}

// readings returns the searches whose traces together answer q, the usual one first.
//
// A span shows the tags for its kind and status either because of those fields, or because it has such an attribute, as OpenTracing's
// shims give it. A filter on a field is far quicker than a test of each trace, so each way is a search of its own.
func (q *search) readings() (all []search, from source, _ error) {
	choices := [][]string{nil}
	for _, key := range slices.Sorted(maps.Keys(q.tags)) {
		if q.tags[key] != "" && (key == keyKind || cmp.Or(otherKeys[key], key) == keyStatus) {
			for _, literal := range choices {
				choices = append(choices, append(slices.Clip(literal), key))
			}
		}
	}
	for _, literal := range choices {
		one := *q
		var err error
		if from, err = one.takeDerivedTags(literal); err != nil {
			return nil, from, err
		}
		if !slices.ContainsFunc(all, func(other search) bool { return maps.Equal(other.tags, one.tags) }) {
			all = append(all, one)
		}
	}
	return all, from, nil
}

// takeDerivedTags replaces the tags that are no attributes by the filters that they stand for. It leaves those with some keys as they are.
func (q *search) takeDerivedTags(literal []string) (from source, _ error) {
	given := q.tags
	q.tags = map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(given)) {
		value := given[key]
		yes, notBool := strconv.ParseBool(value)
		switch own := strings.TrimPrefix(key, resourcePrefix); {
		case slices.Contains(literal, key):
			q.tags[key] = value
		case own == regen.KeySynthetic && value != "":
			if notBool != nil {
				return from, fmt.Errorf("%w: %s must be true or false", query.ErrInvalid, key)
			}
			from = map[bool]source{true: onlyRegenerated, false: onlyReal}[yes]
		case own == regen.KeySynthetic, value == "" && slices.Contains([]string{regen.KeyCloudRegion, regen.KeyRegion, keyService}, own): // any will do
		case own == regen.KeyRegion:
			if len(q.Regions) > 0 && q.Regions[0] != value {
				return from, fmt.Errorf("%w: the tags name two regions", query.ErrInvalid)
			}
			q.Regions = []string{value}
		case own == keyService && slices.Contains([]string{"", span.Shorten(value, record.MaxKeyBytes)}, q.Service):
			q.Service = span.Shorten(value, record.MaxKeyBytes)
		case key == keyError && notBool == nil && yes:
			q.Errors = true
		case key == keyError && notBool == nil:
			q.NotStatus = append(q.NotStatus, span.StatusError)
		case cmp.Or(otherKeys[key], key) == keyStatus && q.takeStatus(value):
		case key == keyKind && query.IsKind(kindOf(value)):
			q.Kind = kindOf(value)
		case value == "" && !slices.Contains(madeKeys, cmp.Or(otherKeys[key], key)):
			q.tags[key] = values.EmptyText
		default:
			q.tags[key] = value
		}
	}
	return from, nil
}

// kindOf returns the query.Filter's name for a kind, which may be written as OTLP does.
func kindOf(text string) string { return strings.TrimPrefix(strings.ToLower(text), "span_kind_") }

// takeStatus has the search take only one status, and reports whether the text names any.
func (q *search) takeStatus(text string) bool {
	wanted := slices.Index(statusNames, strings.TrimPrefix(strings.ToUpper(text), "STATUS_CODE_"))
	for other := range statusNames {
		if wanted >= 0 && other != wanted {
			q.NotStatus = append(q.NotStatus, span.Status(other))
		}
	}
	q.Errors = q.Errors || wanted == int(span.StatusError)
	return wanted >= 0
}

// attributes returns the tags that a model holds as attributes, by its names for them, and whether that says all that the tags do.
// The others are made when a trace is shown. An attribute's own key may begin with resourcePrefix, or be among otherKeys, so
// those are read as Jaeger's names only if derived is set.
func (q *search) attributes(derived bool) (found map[string]string, whole bool) {
	found, whole = map[string]string{}, true
	for key, value := range q.tags {
		own, ofResource := strings.CutPrefix(key, resourcePrefix)
		switch {
		case value == "" && slices.Contains([]string{keyError, keyStatus, keyKind}, key), slices.Contains([]string{keyTraceState, regen.KeyCoarsened, regen.KeyFragment, regen.KeyUnpaired}, key):
			whole = false
		case derived && ofResource:
			found[own], whole = value, false
		case derived && otherKeys[key] != "":
			found[otherKeys[key]], whole = value, false
		default:
			found[modelKey(key)] = value
		}
	}
	return found, whole
}

// modelKey returns the key of a values.Tag for what Jaeger shows under a key.
func modelKey(key string) string {
	if key == "event" {
		return values.KeyEvent
	}
	return key
}

// matches reports whether a span of a trace passes the filters, and has every tag.
func (q *search) matches(t *trace) bool {
	filters := archive.QueryOf(q.TraceQuery)
	if t.Synthetic { // its durations were drawn from their buckets
		shortest, _ := hist.Bounds(hist.Index(int64(q.MinDuration)))
		_, longest := hist.Bounds(hist.Index(int64(q.MaxDuration)))
		filters.MinDuration, filters.MaxDuration = time.Duration(shortest), time.Duration(longest)
		filters.From, filters.To = time.Time{}, time.Time{} // its search has judged its times, which are not exact
	}
	passes := filters.SpanFilter(t.Parts)
	for at := range t.spans {
		if !slices.Contains(q.NotStatus, at.status()) && passes(at.Region, at.Resource, at.Scope, at.Span) && at.hasAll(q.tags) {
			return true
		}
	}
	return false
}

// status is the one that the span is counted under.
func (at located) status() span.Status {
	switch {
	case at.failed():
		return span.StatusError
	case at.Span.Status().Code() == ptrace.StatusCodeOk:
		return span.StatusOK
	}
	return span.StatusUnset
}

// hasAll looks for tags as Jaeger shows them: on the span, its process or its logs. Or they are its dimensions.
func (at located) hasAll(wanted map[string]string) bool {
	process := append([]tag{textTag(keyService, at.service())}, at.process().Tags...)
	all := slices.Concat(at.tags(), process)
	for _, l := range logs(at.Span) {
		all = append(all, l.Fields...)
	}
	for key, value := range wanted {
		among := func(tags []tag, key string) bool {
			passes := values.Tag{Key: modelKey(key), Value: value}.Test()
			return slices.ContainsFunc(tags, func(t tag) bool { return t.Key == key && passes(t.sent) })
		}
		own, ofResource := strings.CutPrefix(key, resourcePrefix)
		dimension, want := span.AsDimension(key, value)
		has := among(all, key) || otherKeys[key] != "" && among(all, otherKeys[key]) || ofResource && among(process, own) ||
			own == regen.KeyCloudRegion && among(process, regen.KeyRegion) || value != "" && archive.Dimension(at.Resource, at.Scope, at.Span, dimension) == want
		if !has {
			return false
		}
	}
	return true
}
