// Package viewer makes real and regenerated traces ready for other projects' trace viewers, Jaeger's and Grafana's.
// Both kinds become OTLP with a list of warnings, and are found by one kind of id. It keeps no state.
package viewer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
)

// Regenerated is the first warning of every regenerated trace.
const Regenerated = "This trace was regenerated from a model. Its shape and durations are typical, but this request never happened."

// Archive is the part of archive.Archive that viewers' APIs use.
type Archive interface {
	Search(context.Context, archive.Query) (*archive.Results, error)
	SearchRings(context.Context, archive.RingQuery) (*archive.RingResults, error)
	Get(context.Context, span.TraceID) (*archive.Trace, error)
}

// Trace is a real or a regenerated trace. It owns its parts.
type Trace struct {
	ID        span.TraceID
	Parts     []archive.Part
	Synthetic bool
	Warnings  []string
	Through   time.Time // see archive.Summary.CompleteThrough
}

// MayPairValues is the warning of a regenerated trace that is regen.Trace.Unpaired.
const MayPairValues = "It may combine values of different spans that no real trace had together."

// FromModel returns a regenerated trace as OTLP.
func FromModel(t *regen.Trace) *Trace {
	td := ptrace.NewTraces()
	regen.OTLP(t, td)
	out := &Trace{ID: t.ID, Parts: []archive.Part{{Traces: td}}, Synthetic: true, Warnings: []string{Regenerated}}
	if t.Fragment {
		out.Warnings = append(out.Warnings, "This is a fragment: no model holds the parent of its top span.")
	}
	if slices.ContainsFunc(t.Spans, func(s regen.Span) bool { return s.Coarsened }) {
		out.Warnings = append(out.Warnings, "Its spans with the tag "+regen.KeyCoarsened+" are from a coarsened model.")
	}
	if t.Unpaired {
		out.Warnings = append(out.Warnings, MayPairValues)
	}
	return out
}

// FromArchive takes over the parts of a real trace.
func FromArchive(t *archive.Trace) *Trace {
	return &Trace{ID: t.TraceID, Parts: t.Parts, Warnings: slices.Clone(t.Notes), Through: t.CompleteThrough}
}

// Get finds a trace by an id in any of the forms that logs have. It also returns those of its warnings that say what it may lack.
func Get(ctx context.Context, data *query.Engine, archived Archive, text string) (_ *Trace, lacks []string, _ error) {
	id, err := exact.ParseID(text)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", query.ErrInvalid, err)
	}
	var notRegenerated error
	if window, ok := regen.Locate(id); ok {
		t, err := data.Lookup(ctx, id)
		if err == nil {
			coverage, err := data.Coverage(ctx, query.Filter{From: window, To: window.Add(1)})
			coverage.BadClocks = slices.DeleteFunc(coverage.BadClocks, func(b ledger.BadClock) bool {
				return b.Service != "" && !slices.ContainsFunc(t.Spans, func(sp regen.Span) bool { return sp.Region == b.Region && sp.Op.Service == b.Service })
			})
			coverage.Incomplete = append(coverage.Incomplete, data.Misplaced(t)...)
			found, lacks := FromModel(t), api.Warnings(coverage)
			found.Warnings = append(found.Warnings, lacks...)
			return found, lacks, err
		}
		notRegenerated = err
		if !errors.Is(err, query.ErrNotFound) { // a real id may look like one of ours
			return nil, nil, err
		}
	}
	t, err := archived.Get(ctx, id)
	if errors.Is(err, query.ErrNotFound) {
		err = errors.Join(notRegenerated, err)
	}
	if err != nil {
		return nil, nil, err
	}
	if err := t.Show(ctx); err != nil {
		return nil, nil, err
	}
	return FromArchive(t), t.Notes, nil
}

// Located is a span with what OTLP keeps around it.
type Located struct {
	Region   string // empty in a regenerated trace, whose resources name it
	Resource pcommon.Resource
	Scope    pcommon.InstrumentationScope
	Span     ptrace.Span
}

// Spans yields every span.
func (t *Trace) Spans(yield func(Located) bool) {
	for _, p := range t.Parts {
		for _, rs := range p.Resources() {
			for _, ss := range rs.ScopeSpans().All() {
				for _, s := range ss.Spans().All() {
					if !yield(Located{p.Region, rs.Resource(), ss.Scope(), s}) {
						return
					}
				}
			}
		}
	}
}

// Top returns the earliest root, or else the earliest span whose parent is missing, or else the earliest.
func (t *Trace) Top() (top Located) {
	ids, best := t.IDs(), -1
	for at := range t.Spans {
		rank := 0
		if parent := at.Span.ParentSpanID(); parent.IsEmpty() {
			rank = 2
		} else if !ids[parent] {
			rank = 1
		}
		if rank > best || rank == best && at.Span.StartTimestamp() < top.Span.StartTimestamp() {
			top, best = at, rank
		}
	}
	return top
}

// IDs returns those of the spans.
func (t *Trace) IDs() map[pcommon.SpanID]bool {
	ids := map[pcommon.SpanID]bool{}
	for at := range t.Spans {
		ids[at.Span.SpanID()] = true
	}
	return ids
}

// SeparateIDs gives a server span that has its client's id, as in Zipkin, a new one. It
// goes under the client and takes the id's children. No viewer can draw the trace otherwise.
func (t *Trace) SeparateIDs() {
	clients, renamed, used := map[pcommon.SpanID]bool{}, map[pcommon.SpanID]pcommon.SpanID{}, t.IDs()
	for at := range t.Spans {
		clients[at.Span.SpanID()] = clients[at.Span.SpanID()] || at.Span.Kind() == ptrace.SpanKindClient
	}
	var next uint64
	servers := map[ptrace.Span]bool{}
	for at := range t.Spans {
		if old := at.Span.SpanID(); clients[old] && at.Span.Kind() == ptrace.SpanKindServer {
			id := old
			for used[id] {
				next++
				binary.BigEndian.PutUint64(id[:], next)
			}
			at.Span.SetSpanID(id)
			at.Span.SetParentSpanID(old)
			used[id], servers[at.Span], renamed[old] = true, true, cmp.Or(renamed[old], id)
		}
	}
	for at := range t.Spans {
		if id, ok := renamed[at.Span.ParentSpanID()]; ok && !servers[at.Span] {
			at.Span.SetParentSpanID(id)
		}
	}
}
