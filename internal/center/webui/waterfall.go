package webui

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/query"
	"tracefold/internal/center/viewer"
	"tracefold/internal/model/calltree"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/span/pspan"
)

// summary is a trace in a list.
type summary struct {
	ID        string    `json:"id"`
	Real      bool      `json:"real"`
	Kept      []string  `json:"kept,omitempty"` // why a real trace was
	Service   string    `json:"service"`        // of the first top span
	Operation string    `json:"operation"`
	Start     time.Time `json:"start"`
	Duration  int64     `json:"duration_ns"`
	SpanCount int       `json:"span_count"`
	Errors    int       `json:"errors"`
	Regions   []string  `json:"regions"`
	Partial   bool      `json:"partial"`   // spans are known to be missing
	Fragments int       `json:"fragments"` // top spans whose parent is missing
	Coarsened bool      `json:"coarsened"`
}

// waterfall is a trace, depth first. Times are nanoseconds from its Start,
// because a browser's numbers cannot hold Unix nanoseconds.
type waterfall struct {
	summary
	Spans     []bar      `json:"spans"`
	Resources [][]detail `json:"resources"`
	Notes     []string   `json:"notes,omitempty"` // on what it may lack, or have in the wrong place
	// CompleteThrough is, for a real trace, up to when it has every span that was acknowledged. It is zero if that can be said of no time.
	CompleteThrough time.Time `json:"complete_through,omitzero"`
}

type bar struct {
	ID         string   `json:"id"`
	Depth      int      `json:"depth"`
	Service    string   `json:"service"`
	Operation  string   `json:"operation"`
	Region     string   `json:"region"`
	Kind       string   `json:"kind"`
	Scope      string   `json:"scope,omitempty"`
	Start      int64    `json:"start_ns"`
	Duration   int64    `json:"duration_ns"`
	Critical   int64    `json:"critical_ns"` // its own time on the critical path
	Failed     bool     `json:"failed,omitempty"`
	Orphan     bool     `json:"orphan,omitempty"`
	Message    string   `json:"message,omitempty"`
	Resource   int      `json:"resource"`
	Attributes []detail `json:"attributes"`
	Events     []event  `json:"events,omitempty"`
	Links      []string `json:"links,omitempty"` // trace ids
	// Filtered means that it lacks a value that the page asks for, of a dimension or an attribute.
	Filtered bool `json:"filtered,omitempty"`

	span     ptrace.Span
	scope    pcommon.InstrumentationScope
	resource pcommon.Resource
}

// detail is a key and its value as text.
type detail [2]string

type event struct {
	Name       string   `json:"name"`
	At         int64    `json:"at_ns"` // from the span's start
	Attributes []detail `json:"attributes"`
}

func details(m pcommon.Map) []detail {
	all := make([]detail, 0, m.Len())
	for k, v := range m.All() {
		all = append(all, detail{k, v.AsString()})
	}
	slices.SortFunc(all, func(a, b detail) int { return cmp.Compare(a[0], b[0]) })
	return all
}

func text(m pcommon.Map, key string) string {
	if v, ok := m.Get(key); ok {
		return v.AsString()
	}
	return ""
}

func regenerated(t *regen.Trace) *waterfall {
	td := ptrace.NewTraces()
	regen.OTLP(t, td)
	w := newWaterfall(t.ID, archive.Part{Traces: td})
	if t.Unpaired {
		w.Notes = append(w.Notes, viewer.MayPairValues)
	}
	return w
}

func recorded(t *archive.Trace) *waterfall {
	w := newWaterfall(t.TraceID, t.Parts...)
	w.Real, w.Kept, w.Notes, w.Partial = true, t.Kinds.Names(), t.Notes, w.Partial || t.Partial
	w.CompleteThrough = t.CompleteThrough
	return w
}

// newWaterfall lays out a trace that has at least one span. A part without a
// region has it on its resources.
func newWaterfall(id span.TraceID, parts ...archive.Part) *waterfall {
	w := &waterfall{summary: summary{ID: id.String()}}
	var bars []bar
	var spans []*span.Span
	add := func(region string, rs ptrace.ResourceSpans) {
		resource := rs.Resource().Attributes()
		service, region := archive.ServiceOf(rs.Resource()), cmp.Or(region, text(resource, regen.KeyRegion))
		for _, scope := range rs.ScopeSpans().All() {
			for _, s := range scope.Spans().All() {
				b := newBar(s)
				b.span, b.scope, b.resource = s, scope.Scope(), rs.Resource()
				b.Service, b.Region, b.Resource, b.Scope = service, region, len(w.Resources), scope.Scope().Name()
				bars, spans = append(bars, b), append(spans, skeleton(service, s))
				w.Coarsened = w.Coarsened || text(s.Attributes(), regen.KeyCoarsened) == "true"
			}
		}
		w.Resources = append(w.Resources, details(resource))
	}
	for _, p := range parts {
		for _, rs := range p.Traces.ResourceSpans().All() {
			add(p.Region, rs)
		}
	}
	w.arrange(bars, spans)
	w.sumUp()
	return w
}

func newBar(s ptrace.Span) bar {
	start, duration := pspan.Times(s)
	b := bar{
		ID: s.SpanID().String(), Operation: s.Name(), Kind: strings.ToLower(s.Kind().String()),
		Start: start, Duration: duration,
		Failed: pspan.Failed(s), Message: s.Status().Message(), Attributes: details(s.Attributes()),
	}
	for _, e := range s.Events().All() {
		b.Events = append(b.Events, event{e.Name(), int64(e.Timestamp()) - start, details(e.Attributes())})
	}
	for _, l := range s.Links().All() {
		b.Links = append(b.Links, l.TraceID().String())
	}
	return b
}

// skeleton is what calltree needs of a span.
func skeleton(service string, s ptrace.Span) *span.Span {
	id, parent := s.SpanID(), s.ParentSpanID()
	start, _ := pspan.Times(s)
	return &span.Span{
		ID: binary.BigEndian.Uint64(id[:]), Parent: binary.BigEndian.Uint64(parent[:]),
		Start: start, End: int64(s.EndTimestamp()), Op: span.NewOp(service, s.Name(), span.Kind(s.Kind())),
	}
}

// arrange puts the bars depth first, with whole trees before fragments.
func (w *waterfall) arrange(bars []bar, spans []*span.Span) {
	var forest calltree.Forest
	forest.Build(len(spans), func(i int) *span.Span { return spans[i] })
	var todo []int32
	for tree := range forest.Trees() {
		top := tree[0]
		todo = append(todo, top)
		bars[top].Orphan = spans[top].Parent != 0
		forest.CriticalPath(top, func(i int32, nanos int64) { bars[i].Critical = nanos })
	}
	slices.SortFunc(todo, func(a, b int32) int {
		return cmp.Or(cmp.Compare(min(spans[b].Parent, 1), min(spans[a].Parent, 1)), cmp.Compare(spans[b].Start, spans[a].Start))
	})
	for len(todo) > 0 {
		i := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		w.Spans = append(w.Spans, bars[i])
		for _, child := range slices.Backward(forest.Children(i)) {
			todo = append(todo, child)
			bars[child].Depth = bars[i].Depth + 1
		}
	}
}

func (w *waterfall) sumUp() {
	start := slices.MinFunc(w.Spans, func(a, b bar) int { return cmp.Compare(a.Start, b.Start) }).Start
	w.Start, w.SpanCount = time.Unix(0, start).UTC(), len(w.Spans)
	w.Service, w.Operation = w.Spans[0].Service, w.Spans[0].Operation
	for i := range w.Spans {
		b := &w.Spans[i]
		b.Start -= start
		w.Duration = max(w.Duration, b.Start+b.Duration)
		if b.Failed {
			w.Errors++
		}
		if b.Orphan {
			w.Fragments++
			w.Partial = true
		}
		if !slices.Contains(w.Regions, b.Region) {
			w.Regions = append(w.Regions, b.Region)
		}
	}
}

// filtered marks the spans that a search leaves out, by its dimensions or its tag.
func (w *waterfall) filtered(f query.Filter, sought tag) *waterfall {
	hasTag := sought.test()
	for i := range w.Spans {
		b := &w.Spans[i]
		b.Filtered = !hasTag(b.Region, b.resource, b.scope, b.span)
		for key, want := range f.Dimensions {
			b.Filtered = b.Filtered || !span.DimensionIs(archive.Dimension(b.resource, b.scope, b.span, key), want)
		}
	}
	return w
}

const (
	// maxBars keeps a giant trace from stopping the browser.
	maxBars = 20_000
	// notableBars is how many spans of each notable kind a giant trace keeps before all others.
	notableBars = 500
)

// notable returns a test for the spans that an operator most likely came for: the longest, those with the most time on the
// critical path, and the matches of a search that few spans pass.
func (w *waterfall) notable() func(*bar) bool {
	durations, critical, matches := make([]int64, len(w.Spans)), make([]int64, len(w.Spans)), 0
	for i, b := range w.Spans {
		if durations[i], critical[i] = b.Duration, b.Critical; !b.Filtered {
			matches++
		}
	}
	slices.Sort(durations)
	slices.Sort(critical)
	usual := len(w.Spans) - 1 - notableBars
	return func(b *bar) bool {
		return b.Duration > durations[usual] || b.Critical > critical[usual] || !b.Filtered && matches <= notableBars
	}
}

// capped keeps the notable spans, then those that failed, and then those nearest the top. A span that stays keeps its
// ancestors. SpanCount still counts all.
func (w *waterfall) capped() *waterfall {
	if len(w.Spans) <= maxBars {
		return w
	}
	// The lowest ranks stay. A span's rank is 0 on the way to a notable span, 1 on the way to a failure, and else grows with its depth.
	ranks, isNotable := make([]int, len(w.Spans)), w.notable()
	notableBelow, failureBelow := 0, 0 // the depth of the last span that was given that rank
	for i := len(w.Spans) - 1; i >= 0; i-- {
		b := &w.Spans[i]
		if ranks[i] = 2 + b.Depth; b.Failed || b.Depth < failureBelow {
			ranks[i], failureBelow = 1, b.Depth
		}
		if isNotable(b) || b.Depth < notableBelow {
			ranks[i], notableBelow = 0, b.Depth
		}
	}
	sorted := slices.Sorted(slices.Values(ranks))
	last := sorted[maxBars]
	room, kept := maxBars-slices.Index(sorted, last), w.Spans[:0]
	for i, b := range w.Spans {
		if ranks[i] == last {
			room--
		}
		if ranks[i] < last || ranks[i] == last && room >= 0 {
			kept = append(kept, b)
		}
	}
	w.Spans = kept
	return w
}
