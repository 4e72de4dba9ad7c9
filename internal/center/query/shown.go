package query

import (
	"unicode/utf8"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/model/regen"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// What the parts of a trace take on their way to a client: as OTLP, as an interface's own types, and as JSON with its copies.
const (
	usualSpanBytes = 5000 // the least that a span counts for
	bareSpanBytes  = 1500
	attributeBytes = 200
	elementBytes   = 100 // of an array
	eventBytes     = 500 // or a link
	textCopies     = 4
)

// ShownBytes returns what a regenerated trace takes on its way to a client. A model has each text once, and an answer has it for each span.
func ShownBytes(t *regen.Trace) (bytes int64) {
	const long = 256
	weighed := map[*span.Pair]int64{}
	weigh := func(p *span.Pair) int64 {
		if p.Type != span.TypeOther && len(p.Value) < long {
			return pairBytes(p)
		}
		if weighed[p] == 0 {
			weighed[p] = pairBytes(p)
		}
		return weighed[p]
	}
	type process struct {
		region, service string
		resource        uint64
	}
	seen := map[process]bool{}
	for i := range t.Spans {
		sp := &t.Spans[i]
		n := bareSpanBytes + textBytes(sp.Op.Name)
		for _, a := range sp.Attrs {
			n += weigh(a.Pair)
		}
		if sp.Resource != nil {
			if key := (process{sp.Region, sp.Op.Service, sp.Resource.Hash}); !seen[key] {
				seen[key], n = true, n+textBytes(sp.Op.Service)
				for _, p := range sp.Resource.Attrs {
					n += weigh(p)
				}
			}
		}
		bytes += max(n, usualSpanBytes)
	}
	return bytes
}

// ShownOTLP is ShownBytes for real spans. Jaeger's format has a scope for each span.
func ShownOTLP(td ptrace.Traces) (bytes int64) {
	for _, rs := range td.ResourceSpans().All() {
		resource := mapBytes(rs.Resource().Attributes()) + textBytes(rs.SchemaUrl())
		for _, ss := range rs.ScopeSpans().All() {
			scope := mapBytes(ss.Scope().Attributes()) + textBytes(ss.Scope().Name(), ss.Scope().Version(), ss.SchemaUrl())
			for _, s := range ss.Spans().All() {
				bytes, resource = bytes+max(resource+scope+spanBytes(s), usualSpanBytes), 0
			}
		}
	}
	return bytes
}

func spanBytes(s ptrace.Span) int64 {
	n := bareSpanBytes + mapBytes(s.Attributes()) + textBytes(s.Name(), s.Status().Message(), s.TraceState().AsRaw())
	for _, e := range s.Events().All() {
		n += eventBytes + mapBytes(e.Attributes()) + textBytes(e.Name())
	}
	for _, l := range s.Links().All() {
		n += eventBytes + mapBytes(l.Attributes()) + textBytes(l.TraceState().AsRaw())
	}
	return n
}

func pairBytes(p *span.Pair) int64 {
	n := attributeBytes + textBytes(p.Key)
	switch {
	case p.Opaque || p.Type == span.TypeString:
		n += textBytes(values.Text(p))
	case p.Type == span.TypeOther:
		n += valueBytes(values.Value(p))
	}
	return n
}

func mapBytes(m pcommon.Map) (n int64) {
	for key, v := range m.All() {
		n += attributeBytes + textBytes(key) + valueBytes(v)
	}
	return n
}

func valueBytes(v pcommon.Value) (n int64) {
	switch v.Type() {
	case pcommon.ValueTypeStr:
		return textBytes(v.Str())
	case pcommon.ValueTypeBytes:
		return 2 * textCopies * int64(v.Bytes().Len())
	case pcommon.ValueTypeMap:
		n = mapBytes(v.Map())
	case pcommon.ValueTypeSlice:
		for _, element := range v.Slice().All() {
			n += elementBytes + valueBytes(element)
		}
	}
	return n
}

// textBytes counts texts by their length in JSON.
func textBytes(texts ...string) int64 {
	n := 0
	for _, text := range texts {
		n += len(text)
		for _, r := range text {
			switch {
			case r == '"' || r == '\\' || r == '\n' || r == '\r' || r == '\t':
				n++
			case r < ' ' || r == '<' || r == '>' || r == '&' || r == '\u2028' || r == '\u2029' || r == utf8.RuneError:
				n += len(`\u003c`) - 1
			}
		}
	}
	return textCopies * int64(n)
}
