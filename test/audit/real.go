package audit

import (
	"context"
	"encoding/json"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"
)

const (
	realTraces = routes + "real/traces/"
	// wholeWithin is how soon after its end a span must be acknowledged to be in a trace that has no notes.
	wholeWithin = 15 * time.Second
	// ringDelay allows for the ring being written behind the acknowledgement.
	ringDelay = time.Second
)

// recall asks one center for traces of the last half minute.
func (a *Audit) recall(ctx context.Context, center string) {
	for sleep(ctx, 2*pollEvery) {
		c := Recall{Center: center}
		a.update(func(r *Record) {
			if n := len(r.Items); n > 0 {
				item := r.Items[n-1-rand.IntN(min(n, 4000))]
				if now().Sub(item.Sent) < 30*time.Second {
					c.Trace = item.Trace
				}
			}
		})
		if c.Asked = now(); c.Trace == "" {
			continue
		}
		if a.get(ctx, center, realTraces+c.Trace, nil, func(_ reply, body []byte) error { return c.read(body) }) == nil {
			c.Answered = now()
			a.update(func(r *Record) { r.Recalls = append(r.Recalls, c) })
		}
	}
}

func (c *Recall) read(body []byte) error {
	var answer struct {
		Partial bool
		Notes   []string
		Reasons []struct{ Why string }
		Parts   []struct{ OTLP json.RawMessage }
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return err
	}
	if c.Caveats = answer.Notes; answer.Partial {
		c.Caveats = append(c.Caveats, "partial")
	}
	for _, reason := range answer.Reasons {
		c.Caveats = append(c.Caveats, reason.Why)
	}
	for _, part := range answer.Parts {
		traces, err := (&ptrace.JSONUnmarshaler{}).UnmarshalTraces(part.OTLP)
		if err != nil {
			return err
		}
		c.Digests = append(c.Digests, digests(traces)...)
	}
	return nil
}

// digests hashes every field of each span, with those of its scope and resource.
func digests(traces ptrace.Traces) (all []uint64) {
	for _, resource := range traces.ResourceSpans().All() {
		for _, scope := range resource.ScopeSpans().All() {
			for _, sp := range scope.Spans().All() {
				alone := ptrace.NewTraces()
				resource.Resource().CopyTo(alone.ResourceSpans().AppendEmpty().Resource())
				into := alone.ResourceSpans().At(0).ScopeSpans().AppendEmpty()
				scope.Scope().CopyTo(into.Scope())
				sp.CopyTo(into.Spans().AppendEmpty())
				encoded, _ := (&ptrace.ProtoMarshaler{}).MarshalTraces(alone) // never fails
				h := fnv.New64a()
				h.Write(encoded)
				all = append(all, h.Sum64())
			}
		}
	}
	return all
}

func (j *judge) checkRecalls() {
	traces := map[string][]*Item{}
	for _, item := range j.Items {
		traces[item.Trace] = append(traces[item.Trace], item)
	}
	for _, c := range j.Recalls {
		extra, missing := slices.Clone(c.Digests), 0
		for _, item := range traces[c.Trace] {
			if i := slices.Index(extra, item.Digest); i >= 0 {
				extra = slices.Delete(extra, i, i+1)
			} else if !item.Acked.IsZero() && item.Acked.Before(c.Asked.Add(-ringDelay)) && item.Acked.Before(item.End.Add(wholeWithin)) {
				missing++
			}
		}
		if len(extra) > 0 || len(c.Caveats) == 0 && (missing > 0 || len(c.Digests) == 0) {
			j.fail(AsSent, "%s at %s: trace %s has %d spans, of which %d are changed or repeated, and lacks %d; it says %q",
				c.Center, clock(c.Asked), c.Trace, len(c.Digests), len(extra), missing, c.Caveats)
		}
	}
}
