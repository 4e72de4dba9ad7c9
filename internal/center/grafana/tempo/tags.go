package tempo

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"golang.org/x/sync/errgroup"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/query"
	"tracefold/internal/center/viewer"
	"tracefold/internal/model/regen"
	"tracefold/internal/span/search"
	"tracefold/internal/span/search/traceql"
)

// Tags and their values fill the menus of Grafana's query editor. Those that the sums do not keep come from a sample of traces.
const (
	sampledTraces = 200 // of each kind
	sampleTime    = 2 * time.Second
	intrinsic     = "intrinsic"
)

var errSampleTime = errors.New("the sample took too long")

// lookup is a request for tags or values. Its query only narrows the suggestions, so what cannot be applied is left out.
type lookup struct {
	from, to time.Time
	terms    []search.Condition
	limit    int
}

func (s *server) lookup(r *request) (l lookup) {
	l.from, l.to = r.period(s.data.Now())
	l.limit = r.count("limit", 0)
	if q, err := traceql.Parse(r.text("q")); err == nil { // the editor also sends what is half typed
		l.terms = traceql.Terms(traceql.LastRequired(q.Spans))
	}
	return l
}

func first[T any](all []T, limit int) []T {
	return append([]T{}, all[:min(len(all), cmp.Or(limit, len(all)))]...)
}

// sample calls fn with the spans of some recent real and regenerated traces. If the lookup names a service or an operation, it gives only theirs.
func (s *server) sample(ctx context.Context, l lookup, fn func(viewer.Located)) error {
	q, _ := archive.FiltersOf(search.Condition{All: l.terms})
	q.From, q.To, q.Limit = l.from, l.to, sampledTraces
	stored := archive.QueryOf(q)
	var mu sync.Mutex
	visit := func(t *viewer.Trace) {
		mu.Lock()
		defer mu.Unlock()
		passes := stored.SpanFilter(t.Parts)
		for at := range t.Spans {
			if passes(at.Region, at.Resource, at.Scope, at.Span) {
				fn(at)
			}
		}
	}
	stored.Bare, stored.Match = true, func(t *archive.Trace) bool { visit(viewer.FromArchive(t)); return true }
	ctx, cancel := context.WithTimeoutCause(ctx, sampleTime, errSampleTime)
	defer cancel()
	var both errgroup.Group
	both.Go(func() error {
		if _, err := s.real.Search(ctx, stored); !errors.Is(err, query.ErrForbidden) {
			return err
		}
		return nil
	})
	both.Go(func() error {
		found, err := s.data.Search(ctx, q)
		if err != nil {
			return err
		}
		for _, t := range found.Traces {
			visit(viewer.FromModel(t))
		}
		return nil
	})
	if err := both.Wait(); !errors.Is(err, errSampleTime) {
		return err
	}
	return nil
}

type scope struct {
	Name string   `json:"name"`
	Tags []string `json:"tags"`
}

// madeKeys are those that only regenerating gives a span.
var madeKeys = []string{regen.KeyCoarsened, regen.KeyFragment}

func (s *server) scopes(r *request) ([]scope, error) {
	l, wanted := s.lookup(r), r.text("scope")
	keys := map[search.Field]map[string]bool{intrinsic: {}}
	for name := range traceql.Intrinsics {
		keys[intrinsic][name] = true
	}
	for _, name := range scopeNames {
		keys[name] = map[string]bool{}
	}
	keys[search.OfProcess] = map[string]bool{traceql.KeyService: true, traceql.KeyRegion: true, traceql.KeySynthetic: true}
	if wanted == "all" || wanted == "none" {
		wanted = ""
	} else if wanted != "" && keys[search.Field(wanted)] == nil {
		r.refuse("there is no scope %.40q", wanted)
	}
	if r.err == nil && wanted != intrinsic {
		r.err = s.sample(r.Context(), l, func(at viewer.Located) {
			for _, name := range scopeNames {
				for _, attributes := range attributesOf(at, name) {
					for key := range attributes.All() {
						keys[name][key] = true
					}
				}
			}
		})
	}
	all := []scope{}
	for _, name := range slices.Sorted(maps.Keys(keys)) {
		tags := slices.DeleteFunc(slices.Sorted(maps.Keys(keys[name])), func(key string) bool { return slices.Contains(madeKeys, key) })
		if len(tags) > 0 && (wanted == "" || wanted == string(name)) {
			all = append(all, scope{string(name), first(tags, l.limit)})
		}
	}
	return all, r.err
}

func (s *server) tagsV2(r *request) (any, error) {
	all, err := s.scopes(r)
	return map[string]any{"scopes": all}, err
}

func (s *server) tagsV1(r *request) (any, error) {
	all, err := s.scopes(r)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, one := range all {
		if one.Name != intrinsic || r.text("scope") == intrinsic {
			names = append(names, one.Tags...)
		}
	}
	slices.Sort(names)
	return map[string]any{"tagNames": first(slices.Compact(names), r.count("limit", 0))}, nil
}

// tagValue's type tells the editor whether to put it in quotes.
type tagValue struct {
	Type  string `json:"type"`
	Value string `json:"value"`
}

var typeNames = map[pcommon.ValueType]string{pcommon.ValueTypeStr: "string", pcommon.ValueTypeInt: "int", pcommon.ValueTypeDouble: "float", pcommon.ValueTypeBool: "bool"}

// valueSet has the type of each value, by its text.
type valueSet map[string]string

// add returns the memory that the new values take on their way to a client.
func (set valueSet) add(v pcommon.Value) (bytes int64) {
	const entryBytes, copies = 200, 4
	if v.Type() == pcommon.ValueTypeSlice {
		for _, element := range v.Slice().All() {
			bytes += set.add(element)
		}
	} else if text := v.AsString(); typeNames[v.Type()] != "" && set[text] == "" && text != "" && !isPlaceholder(v) {
		set[text], bytes = typeNames[v.Type()], entryBytes+copies*int64(len(text))
	}
	return bytes
}

var fixedValues = map[search.Field]struct {
	typ   string
	texts []string
}{search.Kind: {"keyword", search.KindNames}, search.Status: {"keyword", search.StatusNames}, traceql.Synthetic: {"bool", []string{"false", "true"}}}

func (s *server) values(r *request) (all []tagValue, err error) {
	name, ok := strings.CutSuffix(r.PathValue("values"), "/values") // a key may have slashes
	if !ok {
		_, err := unknownRoute(r)
		return nil, err
	}
	l, f, set := s.lookup(r), traceql.ParseField(name), valueSet{}
	if r.err != nil {
		return nil, r.err
	}
	f.Field = cmp.Or(rootFields[f.Field], f.Field)
	fixed, isFixed := fixedValues[f.Field]
	for _, text := range fixed.texts {
		set[text] = fixed.typ
	}
	if f.Key != "" {
		var noRoom error
		err = s.sample(r.Context(), l, func(at viewer.Located) {
			for _, v := range valuesOf(at, f) {
				if noRoom == nil { // a menu need not have every value
					noRoom = query.Show(r.Context(), set.add(v))
				}
			}
		})
	}
	if err == nil && !isFixed {
		err = s.addCounted(r.Context(), l, f, set)
	}
	for _, text := range slices.Sorted(maps.Keys(set)) {
		all = append(all, tagValue{set[text], text})
	}
	return first(all, l.limit), err
}

// addCounted adds every value of a field that the sums are kept by. It adds none for an older name of a dimension, which spans may not use.
func (s *server) addCounted(ctx context.Context, l lookup, f traceql.Field, set valueSet) error {
	within := query.Filter{From: l.from, To: l.to}
	dimensions, err := s.data.Dimensions(ctx, within)
	col, notCounted := columnOf(f, dimensions)
	if err != nil || notCounted != nil || col.dimension != "" && col.dimension != f.Key {
		return err
	}
	filter := newRowFilter(dimensions)
	for _, term := range l.terms {
		_ = filter.add(term) // see lookup
	}
	q := filter.question(within, []column{col})
	if q.CountsOnly = true; filter.single[column{by: query.ByRegion}] != nil {
		q.By |= query.ByRegion
	}
	found, err := s.data.Sums(ctx, q)
	if err != nil {
		return err
	}
	for _, row := range found.Series {
		if filter.mixed.pass(&row.Labels) && filter.takesRegion(row.Region) {
			set.add(col.typed(col.of(&row.Labels)))
		}
	}
	return nil
}

func (s *server) valuesV2(r *request) (any, error) {
	all, err := s.values(r)
	return map[string]any{"tagValues": all}, err
}

func (s *server) valuesV1(r *request) (any, error) {
	all, err := s.values(r)
	texts := []string{}
	for _, v := range all {
		texts = append(texts, v.Value)
	}
	return map[string]any{"tagValues": texts}, err
}
