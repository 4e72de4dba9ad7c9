package tempo

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/viewer"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/pspan"
	"tracefold/internal/span/record"
	"tracefold/internal/span/search"
	"tracefold/internal/span/search/traceql"
)

// foundTrace is a row of a search's answer.
type foundTrace struct {
	ID           string     `json:"traceID"`
	RootService  string     `json:"rootServiceName"`
	RootName     string     `json:"rootTraceName"`
	Start        uint64     `json:"startTimeUnixNano,string"`
	Milliseconds uint32     `json:"durationMs"`
	SpanSet      *spanSet   `json:"spanSet"` // the first of SpanSets, for older clients
	SpanSets     []*spanSet `json:"spanSets"`

	lacks    []string                 // why a real trace may have more spans than it was matched by
	Services map[string]*serviceStats `json:"serviceStats"`
}

type spanSet struct {
	Spans      []foundSpan `json:"spans"`
	Matched    int         `json:"matched"`
	Attributes []keyValue  `json:"attributes,omitempty"`
}

type foundSpan struct {
	ID         string     `json:"spanID"`
	Name       string     `json:"name"`
	Start      uint64     `json:"startTimeUnixNano,string"`
	Duration   int64      `json:"durationNanos,string"`
	Attributes []keyValue `json:"attributes,omitempty"`
}

type serviceStats struct {
	Spans  int `json:"spanCount"`
	Errors int `json:"errorCount,omitempty"`
}

// matcher has the last word on whether a trace matches a query, wherever the trace came from. It is not safe for concurrent use.
type matcher struct {
	*traceql.Query
	spansPerSet int
	programs    map[string]*search.Program // by the JSON of the query, once it is bound to a trace's facts
	// nestings are those of the last trace's spans, if the query shows any.
	nestings map[search.Span]search.Nesting
}

// maxPrograms bounds the memory of compiled queries. Conditions on a trace's facts can make a new one for nearly every trace.
const maxPrograms = 32

// match returns a trace's row, or nil if the trace does not match. A partial trace matches only if it would with any further spans.
func (m *matcher) match(t *viewer.Trace, partial bool) (*foundTrace, error) {
	found, facts := summarize(t)
	selected, err := m.selectSpans(t, facts, partial)
	if len(selected) == 0 {
		return nil, err
	}
	set := &spanSet{Matched: len(selected), Spans: make([]foundSpan, min(len(selected), m.spansPerSet))}
	numbers := make([][]float64, len(m.Aggregates))
	for place, at := range locate(t, selected) {
		for i, a := range m.Aggregates {
			numbers[i] = appendNumber(numbers[i], at, a.Of)
		}
		if place < len(set.Spans) {
			set.Spans[place] = m.row(at, m.nestings[selected[place]], t.Synthetic)
		}
	}
	for i, a := range m.Aggregates {
		if partial && !a.Monotonic || !a.Passes(aggregate(a.Function, numbers[i])) {
			return nil, nil
		}
	}
	found.SpanSet, found.SpanSets = set, []*spanSet{set}
	return found, nil
}

// row returns a span with the fields that the query names. It leaves out what only stands for a value in a regenerated span.
func (m *matcher) row(at viewer.Located, nesting search.Nesting, synthetic bool) foundSpan {
	start, duration := pspan.Times(at.Span)
	s := foundSpan{ID: fmt.Sprintf("%x", [8]byte(at.Span.SpanID())), Name: record.OperationName(at.Span.Name()), Start: uint64(start), Duration: duration}
	for _, f := range m.Shown {
		if number := nestedNumbers[f.Field]; number != nil {
			s.Attributes = append(s.Attributes, pair(f.Label, pcommon.NewValueInt(int64(number(nesting)))))
		} else if values := valuesOf(at, f); len(values) > 0 && (!synthetic || !isPlaceholder(values[0])) {
			s.Attributes = append(s.Attributes, pair(f.Label[strings.IndexByte(f.Label, '.')+1:], values[0])) // Tempo leaves the scope out
		}
	}
	return s
}

var nestedNumbers = map[search.Field]func(search.Nesting) int{
	traceql.NestedLeft:   func(n search.Nesting) int { return n.Left },
	traceql.NestedRight:  func(n search.Nesting) int { return n.Right },
	traceql.NestedParent: func(n search.Nesting) int { return n.Parent },
}

// noRoot is what Tempo's API gives as the root service of a trace whose root is missing.
const noRoot = "<root span not yet received>"

// summarize returns a trace's row without its spans, and the facts of the whole trace.
func summarize(t *viewer.Trace) (*foundTrace, traceql.Facts) {
	found := &foundTrace{ID: t.ID.String(), RootService: noRoot, Services: map[string]*serviceStats{}}
	start, end := int64(math.MaxInt64), int64(math.MinInt64)
	for at := range t.Spans {
		began, duration := pspan.Times(at.Span)
		start, end = min(start, began), max(end, began+duration)
		service := archive.ServiceOf(at.Resource)
		stats := cmp.Or(found.Services[service], &serviceStats{})
		if found.Services[service] = stats; pspan.Failed(at.Span) {
			stats.Errors++
		}
		stats.Spans++
	}
	found.Start, found.Milliseconds = uint64(start), uint32(min(uint64(end-start)/1e6, math.MaxUint32))
	facts := traceql.Facts{
		traceql.TraceID: found.ID, traceql.TraceDuration: strconv.FormatInt(end-start, 10), traceql.Synthetic: strconv.FormatBool(t.Synthetic),
	}
	if top := t.Top(); top.Span.ParentSpanID().IsEmpty() {
		found.RootService, found.RootName = archive.ServiceOf(top.Resource), record.OperationName(top.Span.Name())
		facts[traceql.RootService], facts[traceql.RootName] = found.RootService, found.RootName
	}
	return found, facts
}

// selectSpans returns the spans of a trace that the query selects, the earliest first.
func (m *matcher) selectSpans(t *viewer.Trace, facts traceql.Facts, partial bool) (_ []search.Span, err error) {
	bind := traceql.Bind
	if _, hasRoot := facts[traceql.RootName]; partial {
		bind = traceql.BindPartial
	} else if !hasRoot {
		facts[traceql.RootService], facts[traceql.RootName] = "", ""
	}
	var spans search.Trace
	var program *search.Program // those of all regions have the same sets and operators
	for _, p := range t.Parts {
		facts[traceql.Region] = p.Region
		if program, err = m.compile(bind(m.Spans, facts)); err != nil {
			return nil, err
		}
		for _, otlp := range p.Encoded() {
			program.Add(&spans, exact.Piece{OTLP: otlp}, search.AllSets)
		}
	}
	if slices.ContainsFunc(m.Shown, func(f traceql.Field) bool { return nestedNumbers[f.Field] != nil }) {
		m.nestings = spans.Nestings()
	}
	return program.Select(&spans), nil
}

// locate yields some spans of a trace, each with its place among them. Most of a very large trace is decoded only
// a piece at a time, so a caller that kept the spans would hold it whole.
func locate(t *viewer.Trace, spans []search.Span) iter.Seq2[int, viewer.Located] {
	places := map[search.Span][]int{}
	for i, s := range spans {
		key := search.Span{ID: s.ID, Service: s.Service, Name: s.Name, End: s.End}
		places[key] = append(places[key], i)
	}
	return func(yield func(int, viewer.Located) bool) {
		for at := range t.Spans {
			id := at.Span.SpanID()
			key := search.Span{ID: binary.BigEndian.Uint64(id[:]), Service: archive.ServiceOf(at.Resource), Name: record.OperationName(at.Span.Name()), End: int64(at.Span.EndTimestamp())}
			if left := places[key]; len(left) > 0 {
				if places[key] = left[1:]; !yield(left[0], at) {
					return
				}
			}
		}
	}
}

func (m *matcher) compile(bound *search.Query) (*search.Program, error) {
	key, _ := json.Marshal(bound) // plain fields
	if m.programs[string(key)] == nil {
		if len(m.programs) == maxPrograms {
			clear(m.programs)
		}
		program, err := search.Compile(search.Sought{Query: bound}, nil)
		if err != nil {
			return nil, invalid("%v", err)
		}
		m.programs[string(key)] = program
	}
	return m.programs[string(key)], nil
}

// appendNumber appends a span's value of a numeric attribute, if it has one, or for any other field its duration.
func appendNumber(numbers []float64, at viewer.Located, f traceql.Field) []float64 {
	if f.Key == "" {
		return append(numbers, float64(exampleOf(at).Duration()))
	} else if v := valuesOf(at, f); len(v) > 0 && (v[0].Type() == pcommon.ValueTypeInt || v[0].Type() == pcommon.ValueTypeDouble) {
		return append(numbers, float64(v[0].Int())+v[0].Double())
	}
	return numbers
}

// aggregate returns a function of some numbers in decimal, or "" if there are none.
func aggregate(function string, numbers []float64) string {
	if len(numbers) == 0 {
		return ""
	}
	sum, count := 0.0, float64(len(numbers))
	for _, n := range numbers {
		sum += n
	}
	results := map[string]float64{"count": count, "sum": sum, "avg": sum / count, "min": slices.Min(numbers), "max": slices.Max(numbers)}
	return strconv.FormatFloat(results[function], 'f', -1, 64)
}
