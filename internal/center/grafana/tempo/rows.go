package tempo

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/query"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
	"tracefold/internal/span/record"
	"tracefold/internal/span/search"
	"tracefold/internal/span/search/traceql"
)

// column is something that the rows of the sums are told apart by: one of their labels, or else a dimension.
type column struct {
	by        query.By
	dimension string
}

// keyColumn stands for the key of a rowFilter.
var keyColumn = column{dimension: "the key"}

// rootColumn has the ParentID of a root, and one other value for all other spans.
var rootColumn = column{by: query.ByRoot}

var labelColumns = map[search.Field]query.By{
	traceql.Region: query.ByRegion, search.Service: query.ByService, search.Name: query.ByName, search.Kind: query.ByKind, search.Status: query.ByStatus,
}

var resourceDimensions = []string{span.DimNamespace, span.DimEnvironment, span.DimVersion}

// dimensionField returns the attribute that stands for a dimension. One that an operator added may be in either scope.
func dimensionField(key string) traceql.Field {
	var scope search.Field
	if slices.Contains(resourceDimensions, key) {
		scope = search.OfProcess
	} else if slices.Contains(span.DefaultDimensions, key) {
		scope = search.OfSpan
	}
	f, _ := traceql.Attribute(string(scope), key) // these scopes exist
	return f
}

// columnOf returns the column that has a field, given the sums' dimensions.
func columnOf(f traceql.Field, dimensions []string) (column, error) {
	if f.Key == traceql.KeyCloudRegion && f.OfResource() && !slices.Contains(dimensions, f.Key) {
		f.Field = traceql.Region
	}
	if by, ok := labelColumns[f.Field]; ok {
		return column{by: by}, nil
	}
	key := query.DimensionKey(f.Key, dimensions)
	scope := dimensionField(key).Field
	inScope := f.Field == traceql.Unscoped || f.Field == scope || scope == traceql.Unscoped && (f.Field == search.OfSpan || f.Field == search.OfProcess)
	if rewritten := key == span.DimRPCStatus && f.Key != key; inScope && !rewritten && slices.Contains(dimensions, key) {
		return column{dimension: key}, nil
	}
	if f.Field == search.ParentID {
		return column{}, invalid("the sums know whether a span is a root, but not its parent")
	}
	known := []string{"resource.service.name", "resource." + traceql.KeyRegion, "name", "kind", "status"}
	for _, key := range dimensions {
		known = append(known, dimensionField(key).Label)
	}
	return column{}, invalid("the sums are not kept by %.80s; they are kept by %s, and an edge's setting dimensions adds more", f.Label, strings.Join(known, ", "))
}

func (c column) of(l *query.Labels) string {
	switch c.by {
	case query.ByRegion:
		return l.Region
	case query.ByService:
		return l.Service
	case query.ByName:
		return l.Name
	case query.ByKind:
		return kindName(l.Kind)
	case query.ByStatus:
		return search.StatusNames[l.Status]
	case query.ByRoot:
		if l.Root {
			return search.NoParent
		}
		return "another span"
	}
	return l.Dimensions.Value(c.dimension)
}

type rowTest func(*query.Labels) bool

type rowTests []rowTest

func (tests rowTests) pass(l *query.Labels) bool {
	return !slices.ContainsFunc(tests, func(passes rowTest) bool { return !passes(l) })
}

// rowFilter is the conditions of one set of spans, as a question to the sums.
type rowFilter struct {
	dimensions    []string // all that the sums have
	terms         []search.Condition
	service, name string // set if only one can pass
	// The sums apply a test of one column as they read. For a test of several, they must keep the rows apart by those columns.
	single map[column]rowTests
	mixed  rowTests
	apart  []column
	// Durations in (longer, atMost] pass. Both are ends of histogram buckets, or else no bound.
	longer, atMost time.Duration
	// key is set if the rows are those of the models, which have one attribute more.
	key *modelKey
}

const noBound = -1

func newRowFilter(dimensions []string) *rowFilter {
	return &rowFilter{dimensions: dimensions, single: map[column]rowTests{}, longer: noBound, atMost: noBound}
}

// add adds a condition that spans must meet. If the sums cannot tell, it says why and changes nothing.
func (f *rowFilter) add(term search.Condition) error {
	if term.Field == search.Duration {
		return f.addDuration(term)
	}
	var columns []column
	test, err := f.compile(term, &columns)
	switch {
	case err != nil:
		return err
	case len(columns) == 1:
		f.single[columns[0]] = append(f.single[columns[0]], test)
	default:
		f.mixed, f.apart = append(f.mixed, test), append(f.apart, columns...)
	}
	if f.terms = append(f.terms, term); term.Op == search.Equal && term.Field == search.Service {
		f.service = term.Value
	} else if term.Op == search.Equal && term.Field == search.Name {
		f.name = term.Value
	}
	return nil
}

var errDurations = invalid("the sums count durations in buckets, so they can test one only with > or <=, a round bound such as 100ms or 2.5s, and && around it")

func (f *rowFilter) addDuration(term search.Condition) error {
	d, _ := time.ParseDuration(term.Value) // the parser has checked it
	switch _, end := hist.Bounds(hist.Index(int64(d))); {
	case end != int64(d), term.Op != search.Greater && term.Op != search.AtMost:
		return errDurations
	case term.Op == search.Greater:
		f.longer = max(f.longer, d)
	case f.atMost == noBound || d < f.atMost:
		f.atMost = d
	}
	return nil
}

func (f *rowFilter) testsDurations() bool { return f.longer != noBound || f.atMost != noBound }

func (f *rowFilter) takesDuration(d time.Duration) bool {
	return d > f.longer && (f.atMost == noBound || d <= f.atMost)
}

// compile returns a condition as a test of rows, and adds the columns that it reads to a list.
func (f *rowFilter) compile(c search.Condition, columns *[]column) (rowTest, error) {
	switch {
	case c.Field == search.Duration:
		return nil, errDurations
	case c.Field != "":
		return f.comparison(c, columns)
	case c.Not != nil:
		inner, err := f.compile(*c.Not, columns)
		return func(l *query.Labels) bool { return !inner(l) }, err
	}
	var parts rowTests
	for _, part := range slices.Concat(c.All, c.Any) {
		test, err := f.compile(part, columns)
		if parts = append(parts, test); err != nil {
			return nil, err
		}
	}
	if len(c.Any) == 0 {
		return parts.pass, nil
	}
	return func(l *query.Labels) bool {
		return slices.ContainsFunc(parts, func(passes rowTest) bool { return passes(l) })
	}, nil
}

func (f *rowFilter) comparison(c search.Condition, columns *[]column) (rowTest, error) {
	if f.key.takes(traceql.FieldOf(c)) {
		*columns = append(*columns, keyColumn)
		return f.key.test(c)
	}
	col, err := columnOf(traceql.FieldOf(c), f.dimensions)
	if c.Field == search.ParentID && c.Value == search.NoParent && (c.Op == "" || c.Op == search.Equal || c.Op == search.NotEqual) {
		col = rootColumn
	} else if err != nil {
		return nil, err
	}
	if !slices.Contains(*columns, col) {
		*columns = append(*columns, col)
	}
	if col.dimension != "" && (c.Op == search.Equal || c.Op == search.NotEqual) {
		if c.Value == "" && c.Op == search.Equal {
			return nil, invalid("the sums count an empty value of %.80s as none; write = nil", c.Key)
		}
		c.Value = span.Shorten(c.Value, span.MaxDimensionBytes)
	}
	passes, err := c.TextTest()
	return func(l *query.Labels) bool { return passes(col.of(l)) }, err
}

func (f *rowFilter) takes(by query.By, l query.Labels) bool { return f.single[column{by: by}].pass(&l) }

// reads reports whether any test needs a column.
func (f *rowFilter) reads(col column) bool {
	return f.single[col] != nil || slices.Contains(f.apart, col)
}

func (f *rowFilter) takesRegion(name string) bool {
	return f.takes(query.ByRegion, query.Labels{Region: name})
}

// question returns the query for the rows of a range, kept apart by some columns. The caller applies f.mixed to its series.
func (f *rowFilter) question(within query.Filter, by []column) query.SumsQuery {
	key, _ := json.Marshal(f.terms) // plain fields
	q := query.SumsQuery{Filter: within, MatchKey: "traceql " + string(key) + strings.Join(f.dimensions, " "), MatchDimensions: map[string]func(string) bool{}}
	for col, tests := range f.single {
		switch col.by {
		case query.ByService:
			q.Service, q.MatchService = f.service, func(name string) bool { return tests.pass(&query.Labels{Service: name}) }
		case query.ByName:
			if q.MatchName = func(name string) bool { return tests.pass(&query.Labels{Name: name}) }; q.MatchName(f.name) {
				q.Named(f.name)
			}
		case query.ByKind, query.ByStatus:
			q.MatchSpan = f.spanTest()
		case query.ByRoot:
			q.MatchRoot = func(root bool) bool { return tests.pass(&query.Labels{Root: root}) }
		case 0:
			if col == keyColumn { // the sums cannot test it
				continue
			}
			q.MatchDimensions[col.dimension] = func(value string) bool {
				var l query.Labels
				l.Dimensions = l.Dimensions.With(col.dimension, value)
				return tests.pass(&l)
			}
		}
	}
	for _, col := range slices.Concat(by, f.apart) {
		if q.By |= col.by; col.by == 0 && col != keyColumn && !slices.Contains(q.ByDimensions, col.dimension) {
			q.ByDimensions = append(q.ByDimensions, col.dimension)
		}
	}
	return q
}

// spanTest returns the test of a row's kind and status. It runs for each row, so it looks its few answers up.
func (f *rowFilter) spanTest() func(span.Kind, span.Status) bool {
	var passes [span.KindConsumer + 1][span.StatusError + 1]bool
	for kind := range passes {
		for status := range passes[kind] {
			l := query.Labels{Kind: span.Kind(kind), Status: span.Status(status)}
			passes[kind][status] = f.takes(query.ByKind, l) && f.takes(query.ByStatus, l)
		}
	}
	return func(kind span.Kind, status span.Status) bool {
		return kind <= span.KindConsumer && status <= span.StatusError && passes[kind][status]
	}
}

// labelsOf returns the labels of the row that counts a real span, as far as some columns and the filter read them, and whether the filter takes the span.
func (f *rowFilter) labelsOf(e archive.Example, by []column) (*query.Labels, bool) {
	l := &query.Labels{Region: e.Region, Service: archive.ServiceOf(e.Resource), Name: record.OperationName(e.Span.Name()), Kind: span.Kind(e.Span.Kind()), Status: e.Status(),
		Root: e.Span.ParentSpanID().IsEmpty()}
	for _, key := range f.dimensions {
		if col := (column{dimension: key}); f.reads(col) || slices.Contains(by, col) {
			l.Dimensions = l.Dimensions.With(key, archive.Dimension(e.Resource, e.Scope, e.Span, key))
		}
	}
	return l, f.passes(l) && f.takesDuration(e.Duration())
}

func (f *rowFilter) passes(l *query.Labels) bool {
	for _, tests := range f.single {
		if !tests.pass(l) {
			return false
		}
	}
	return f.mixed.pass(l)
}
