package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/pspan"
	"tracefold/internal/span/record"
	"tracefold/internal/span/redact"
)

// Query selects the real traces that have a span which ends in the range and
// passes every filter. A zero field does not filter.
type Query struct {
	query.Filter
	Operation                string
	MinDuration, MaxDuration time.Duration
	Errors                   bool              // the span failed
	Kinds                    exact.Kinds       // the trace was kept for one of these reasons
	Match                    func(*Trace) bool // a last filter, on the whole trace
	Limit                    int               // query.DefaultTraces; at most MaxTraces
	Bare                     bool              // the traces are returned without their Parts
	// Within, if set, is when the search ends with what it has, and a note. It then reads the recalled traces first, since someone has asked for those before.
	Within time.Duration

	known *sums.Known // which receive spans are empty polls; Search sets it
}

// Passes applies the filters that an index can. The names are those that the span is counted under.
func (q *Query) Passes(service, operation string, failed bool, d time.Duration) bool {
	return (q.Service == "" || redact.StandsFor(q.Service, service)) && (q.Operation == "" || redact.StandsFor(q.Operation, operation)) &&
		(failed || !q.Errors) && d >= q.MinDuration && (q.MaxDuration == 0 || d <= q.MaxDuration)
}

// SpanFilter returns the filters that are about one span of a trace.
func (q *Query) SpanFilter(trace []Part) func(region string, _ pcommon.Resource, _ pcommon.InstrumentationScope, _ ptrace.Span) bool {
	nested := sync.OnceValue(func() map[spanName]bool { return nestedIn(trace, q.known) })
	return func(region string, resource pcommon.Resource, scope pcommon.InstrumentationScope, s ptrace.Span) bool {
		service, kind := ServiceOf(resource), span.Kind(s.Kind())
		_, duration := pspan.Times(s)
		end := int64(s.EndTimestamp())
		if !q.takes(region, q.Kinds) || !q.overlaps(end, end) || !q.Passes(service, record.OperationName(s.Name()), pspan.Failed(s), time.Duration(duration)) ||
			!q.TakesKind(kind, kind.Serves()) || q.Kind == query.Served && nested()[nameOf(service, s)] {
			return false
		}
		for key, want := range q.Dimensions {
			if !span.DimensionIs(Dimension(resource, scope, s, key), want) {
				return false
			}
		}
		return true
	}
}

// Dimension returns a real span's value of a dimension. A key that is not a default one is read as an operator's own.
func Dimension(resource pcommon.Resource, scope pcommon.InstrumentationScope, s ptrace.Span, key string) string {
	var added []string
	if !slices.Contains(sums.DefaultDimensions, key) {
		added = []string{key}
	}
	row, _ := pspan.RowInScope(span.NewOp("", "", span.Kind(s.Kind())), resource, scope, s, added)
	return row.Value(key)
}

// takesTrace applies the filters that the index cannot.
func (q *Query) takesTrace(t *Trace) bool {
	passes, filter := q.Kind == "" && len(q.Dimensions) == 0, q.SpanFilter(t.Parts)
	for _, p := range t.Parts {
		for _, rs := range p.Resources() {
			for _, ss := range rs.ScopeSpans().All() {
				for i := 0; i < ss.Spans().Len() && !passes; i++ {
					passes = filter(p.Region, rs.Resource(), ss.Scope(), ss.Spans().At(i))
				}
			}
		}
	}
	return passes && (q.Match == nil || q.Match(t))
}

// QueryOf returns the search of real traces that has q's filters and limit, and no Match.
func QueryOf(q query.TraceQuery) Query {
	return Query{Filter: q.Filter, Operation: q.Operation, MinDuration: q.MinDuration, MaxDuration: q.MaxDuration, Errors: q.Errors, Limit: q.Limit}
}

// Summary is a real trace in a list.
type Summary struct {
	ID    string      `json:"trace_id"` // 32 lower-case hex digits
	Kinds exact.Kinds `json:"kinds"`
	// Service and Operation are the root's, or else the earliest span's.
	Service   string        `json:"service"`
	Operation string        `json:"operation"`
	Start     time.Time     `json:"start"`
	Duration  time.Duration `json:"duration_ns"`
	Spans     int           `json:"spans"`
	Errors    int           `json:"errors"`
	Regions   []string      `json:"regions"`
	// Partial is set if a span's parent is missing, or a region had to leave spans out.
	Partial bool `json:"partial"`
	// CompleteThrough is the time up to which the trace has every span that any region acknowledged.
	// A trace has no end marker, so more may have come since. It is zero if that can be said of no time.
	CompleteThrough time.Time `json:"complete_through,omitzero"`
}

// Trace is a real trace. Its spans, scopes and resources are as they were sent,
// dropped keys aside, and a span that was sent twice is there once.
type Trace struct {
	Summary
	TraceID span.TraceID `json:"-"`
	Parts   []Part       `json:"parts"` // by region
	// Notes say what may be missing, and why. A trace without any is whole, unless its work went on after CompleteThrough.
	Notes []string `json:"notes"`
}

// ShownBytes returns what the trace takes on its way to a client.
func (t *Trace) ShownBytes() (bytes int64) {
	for _, p := range t.Parts {
		bytes += query.ShownOTLP(p.Traces) + p.packedShown
	}
	return bytes
}

// Show counts the trace against the request that is to write it.
func (t *Trace) Show(ctx context.Context) error {
	err := query.Show(ctx, t.ShownBytes())
	if errors.Is(err, query.ErrLimit) {
		return fmt.Errorf("%w; %s", err, t.elsewhere())
	}
	return err
}

func (t *Trace) elsewhere() string {
	return fmt.Sprintf("%s/%s?format=protobuf has the trace", Path, t.TraceID)
}

// Results is the answer to a search, newest first.
type Results struct {
	Traces []*Trace
	// Notes say what could not be searched.
	Notes []string
}

// Miss is the error of a trace that was not found. It matches query.ErrNotFound,
// and its text has every reason.
type Miss struct {
	ID      span.TraceID
	Reasons []Reason
}

// Reason is why one region gave no spans.
type Reason struct {
	Region string `json:"region"`
	Why    string `json:"why"`
}

func (m *Miss) Error() string {
	text := "no real trace was found with the id " + m.ID.String()
	for _, r := range m.Reasons {
		text += "; " + r.Region + ": " + r.Why
	}
	return text
}

// Is makes a Miss match query.ErrNotFound.
func (m *Miss) Is(target error) bool { return target == query.ErrNotFound }
