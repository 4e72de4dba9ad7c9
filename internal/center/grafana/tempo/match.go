package tempo

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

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
}

// match returns a trace's row, or nil if the trace does not match. A partial trace matches only if it would with any further spans.
func (m *matcher) match(t *viewer.Trace, partial bool) (*foundTrace, error) {
	found, facts := summarize(t)
	bind := traceql.Bind
	if _, hasRoot := facts[traceql.RootName]; partial {
		bind = traceql.BindPartial
	} else if !hasRoot {
		facts[traceql.RootService], facts[traceql.RootName] = "", ""
	}
	selected, err := m.selectSpans(t, func(region string) *search.Query {
		facts[traceql.Region] = region
		return bind(m.Spans, facts)
	})
	fails := func(a traceql.Aggregate) bool { return partial && !a.Monotonic || !a.Passes(aggregate(a, selected)) }
	if len(selected) == 0 || slices.ContainsFunc(m.Aggregates, fails) {
		return nil, err
	}
	set := &spanSet{Matched: len(selected)}
	for _, at := range selected[:min(len(selected), m.spansPerSet)] {
		start, duration := pspan.Times(at.Span)
		s := foundSpan{ID: fmt.Sprintf("%x", [8]byte(at.Span.SpanID())), Name: record.OperationName(at.Span.Name()), Start: uint64(start), Duration: duration}
		for _, f := range m.Shown {
			if values := valuesOf(at, f); len(values) > 0 {
				s.Attributes = append(s.Attributes, pair(f.Label[strings.IndexByte(f.Label, '.')+1:], values[0])) // Tempo leaves the scope out
			}
		}
		set.Spans = append(set.Spans, s)
	}
	found.SpanSet, found.SpanSets = set, []*spanSet{set}
	return found, nil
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

// selectSpans returns the spans of a trace that the query selects, the earliest first. boundFor gives the query for a region's spans.
func (m *matcher) selectSpans(t *viewer.Trace, boundFor func(region string) *search.Query) (selected []viewer.Located, err error) {
	var spans search.Trace
	var program *search.Program // those of all regions have the same sets and operators
	for _, p := range t.Parts {
		if program, err = m.compile(boundFor(p.Region)); err != nil {
			return nil, err
		}
		otlp, err := new(ptrace.ProtoMarshaler).MarshalTraces(p.Traces)
		if err != nil {
			return nil, err
		}
		program.Add(&spans, exact.Piece{OTLP: otlp}, search.AllSets)
	}
	matches := program.Select(&spans)
	if len(matches) == 0 {
		return nil, nil
	}
	located := map[search.Span]viewer.Located{}
	for at := range t.Spans {
		id := at.Span.SpanID()
		located[search.Span{
			ID: binary.BigEndian.Uint64(id[:]), Service: archive.ServiceOf(at.Resource), Name: record.OperationName(at.Span.Name()), End: int64(at.Span.EndTimestamp()),
		}] = at
	}
	for _, s := range matches {
		if at, ok := located[search.Span{ID: s.ID, Service: s.Service, Name: s.Name, End: s.End}]; ok {
			selected = append(selected, at)
		}
	}
	return selected, nil
}

func (m *matcher) compile(bound *search.Query) (*search.Program, error) {
	key, _ := json.Marshal(bound) // plain fields
	if m.programs[string(key)] == nil {
		program, err := search.Compile(search.Sought{Query: bound}, nil)
		if err != nil {
			return nil, invalid("%v", err)
		}
		m.programs[string(key)] = program
	}
	return m.programs[string(key)], nil
}

// aggregate returns a function of some spans in decimal, or "" if none of them has the number.
func aggregate(a traceql.Aggregate, spans []viewer.Located) string {
	var numbers []float64
	for _, at := range spans {
		if a.Of.Key == "" {
			numbers = append(numbers, float64(exampleOf(at).Duration()))
		} else if v := valuesOf(at, a.Of); len(v) > 0 && (v[0].Type() == pcommon.ValueTypeInt || v[0].Type() == pcommon.ValueTypeDouble) {
			numbers = append(numbers, float64(v[0].Int())+v[0].Double())
		}
	}
	if len(numbers) == 0 {
		return ""
	}
	sum, count := 0.0, float64(len(numbers))
	for _, n := range numbers {
		sum += n
	}
	results := map[string]float64{"count": count, "sum": sum, "avg": sum / count, "min": slices.Min(numbers), "max": slices.Max(numbers)}
	return strconv.FormatFloat(results[a.Function], 'f', -1, 64)
}
