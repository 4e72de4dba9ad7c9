package regen

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// The attributes that mark regenerated spans.
const (
	KeySynthetic   = "tracefold.synthetic"    // on every resource
	KeyCoarsened   = "tracefold.coarsened"    // see Span.Coarsened
	KeyUnpaired    = "tracefold.unpaired"     // see Span.Unpaired
	KeyFragment    = "tracefold.fragment"     // on a top span whose parent no model holds
	KeyCountedOnly = "tracefold.counted_only" // see Span.CountedOnly
	KeyRegion      = "tracefold.region"       // on every resource: the region that received the spans
	// KeyCloudRegion is KeyRegion too, on a resource that was sent without it.
	KeyCloudRegion = values.KeyCloudRegion

	keyService = "service.name"
)

// OTLP's span flags.
const (
	sampled     = 0x01
	knowsRemote = 0x100
	isRemote    = 0x200
)

// OTLP adds a trace to td. td shares no memory that the trace may reuse.
func OTLP(t *Trace, td ptrace.Traces) {
	resources, scopes := map[resourceID]ptrace.ScopeSpansSlice{}, map[scopeID]ptrace.SpanSlice{}
	var p parts
	randomness := t.randomness()
	for i := range t.Spans {
		s := &t.Spans[i]
		p.split(s, randomness)
		if _, ok := resources[p.scope.resourceID]; !ok {
			rs := td.ResourceSpans().AppendEmpty()
			setAll(rs.Resource().Attributes(), resourceOf(s, new(pairSet)))
			resources[p.scope.resourceID] = rs.ScopeSpans()
		}
		if _, ok := scopes[p.scope]; !ok {
			scope := resources[p.scope.resourceID].AppendEmpty()
			scope.Scope().SetName(p.scope.name)
			setAll(scope.Scope().Attributes(), p.ofScope)
			scopes[p.scope] = scope.Spans()
		}
		p.set(scopes[p.scope].AppendEmpty(), t, s)
	}
}

func (p *parts) set(out ptrace.Span, t *Trace, s *Span) {
	out.SetTraceID(pcommon.TraceID(t.ID))
	out.SetSpanID(spanID(s.ID))
	out.SetParentSpanID(spanID(s.Parent))
	out.SetName(s.Op.Name)
	out.SetKind(ptrace.SpanKind(s.Op.Kind))
	out.SetStartTimestamp(pcommon.Timestamp(max(s.Start, 0)))
	out.SetEndTimestamp(pcommon.Timestamp(max(s.End, 0)))
	out.Status().SetCode(ptrace.StatusCode(s.Status))
	out.Status().SetMessage(p.message)
	out.SetFlags(p.flags)
	out.TraceState().FromRaw(p.state)
	setAll(out.Attributes(), p.attributes.list)
	for _, e := range p.events {
		event := out.Events().AppendEmpty()
		event.SetName(e.name)
		event.SetTimestamp(out.EndTimestamp())
		setAll(event.Attributes(), e.attributes)
	}
}

func setAll(m pcommon.Map, pairs []*span.Pair) {
	m.EnsureCapacity(len(pairs))
	for _, p := range pairs {
		values.SetValue(m.PutEmpty(p.Key), p)
	}
}

func spanID(id uint64) (b pcommon.SpanID) {
	binary.BigEndian.PutUint64(b[:], id)
	return b
}

// parts is what OTLP shows of a span beside its fields.
type parts struct {
	scope          scopeID
	ofScope        []*span.Pair
	flags          uint32
	state, message string
	attributes     pairSet
	events         []event // the model has no times for them, so they are at the span's end
}

type event struct {
	name       string
	attributes []*span.Pair
}

type resourceID struct {
	service, attributes uint64
	region              string
}

type scopeID struct {
	resourceID
	name  string
	pairs uint64 // the sum of its attributes' hashes
}

var (
	synthetic   = span.NewPair(KeySynthetic, span.TypeBool, "\x01")
	coarsened   = span.NewPair(KeyCoarsened, span.TypeBool, "\x01")
	unpaired    = span.NewPair(KeyUnpaired, span.TypeBool, "\x01")
	countedOnly = span.NewPair(KeyCountedOnly, span.TypeBool, "\x01")
	fragment    = span.NewPair(KeyFragment, span.TypeBool, "\x01")
)

// split sets p to the parts of a span. It turns back into a scope, events and a status message what intake made attributes of.
func (p *parts) split(s *Span, randomness string) {
	*p = parts{attributes: pairSet{list: p.attributes.list[:0]}, events: p.events[:0]}
	p.scope.service, p.scope.region = s.Op.ServiceHash, s.Region
	if s.Resource != nil {
		p.scope.attributes = s.Resource.Hash
	}
	switch {
	case s.Flags&span.RemoteParent != 0:
		p.flags = knowsRemote | isRemote
	case s.Flags&span.LocalParent != 0:
		p.flags = knowsRemote
	}
	if p.state = traceState(s, randomness); p.state != randomness { // a threshold is valid only on a span that says it was sampled
		p.flags |= sampled
	}
	exception := -1 // the event that gets its type
	var exceptionType *span.Pair
	for _, a := range s.Attrs {
		switch a.Key {
		case span.KeyScopeName:
			p.scope.name = values.Text(a.Pair)
		case span.KeyStatusMessage:
			p.message = values.Text(a.Pair)
		case span.KeyExceptionType:
			exceptionType = a.Pair
		case span.KeyEventName:
			if p.events = append(p.events, event{name: values.Text(a.Pair)}); values.Text(a.Pair) == "exception" {
				exception = len(p.events) - 1
			}
		default:
			if key, ok := strings.CutPrefix(a.Key, span.ScopePrefix); ok {
				p.ofScope, p.scope.pairs = append(p.ofScope, &span.Pair{Key: key, Type: a.Type, Value: a.Value, Opaque: a.Opaque}), p.scope.pairs+a.Hash
			} else {
				p.attributes.put(a.Pair)
			}
		}
	}
	if exceptionType != nil && exception >= 0 {
		p.events[exception].attributes = []*span.Pair{exceptionType}
	} else if exceptionType != nil {
		p.attributes.put(exceptionType)
	}
	if s.Coarsened {
		p.attributes.put(coarsened)
	}
	if s.Unpaired {
		p.attributes.put(unpaired)
	}
	if s.CountedOnly {
		p.attributes.put(countedOnly)
	}
	if s.Fragment {
		p.attributes.put(fragment)
	}
}

// resourceOf returns the attributes of a span's resource, in the memory of set.
func resourceOf(s *Span, set *pairSet) []*span.Pair {
	*set = pairSet{list: set.list[:0]}
	set.put(span.NewPair(keyService, span.TypeString, s.Op.Service))
	set.put(span.NewPair(KeyCloudRegion, span.TypeString, cmp.Or(s.Region, "local")))
	if s.Resource != nil {
		for _, p := range s.Resource.Attrs {
			set.put(p)
		}
	}
	if s.Region != "" {
		set.put(span.NewPair(KeyRegion, span.TypeString, s.Region))
	}
	set.put(synthetic)
	return set.list
}

// pairSet is attributes of distinct keys. A later one takes the place of an earlier.
type pairSet struct {
	list []*span.Pair
	seen [4]uint64 // a bit for each key, which few keys share
}

func (s *pairSet) put(p *span.Pair) {
	bit := byte(p.KeyHash)
	if s.seen[bit/64]>>(bit%64)&1 != 0 {
		if i := slices.IndexFunc(s.list, func(q *span.Pair) bool { return q.Key == p.Key }); i >= 0 {
			s.list[i] = p
			return
		}
	}
	s.seen[bit/64] |= 1 << (bit % 64)
	s.list = append(s.list, p)
}
