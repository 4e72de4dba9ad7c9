package sums

import (
	"strings"
	"time"

	"tracefold/internal/model/call"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// A shard tells the layers of one call or request from separate ones by their times and attributes. Across a cut, these do that by the ends' stamps.

// since returns the time from an anchor's stamp to a fragment's, to within a tick, or 0 if that is not known.
func (e *end) since(anchor *end) time.Duration {
	if e.stamp == 0 || anchor.stamp == 0 {
		return 0
	}
	guess := time.Duration(e.window-anchor.window) * time.Millisecond
	if e.Span.Kind == span.KindConsumer {
		guess -= e.duration()
	}
	lag, _ := e.details().Since(anchor.details()).Near(int64(guess))
	return time.Duration(lag)
}

// details returns an end's stamp, or one that has no details.
func (e *end) details() stitch.Stamp { return max(e.stamp, 1) - 1 }

// exactlySince is since to within 66 µs, if both stamps are exact or have details.
func (e *end) exactlySince(anchor *end) (_ time.Duration, ok bool) {
	if e.details().Since(anchor.details()).Exact {
		return e.since(anchor), true
	}
	own, has := e.details().InTick()
	its, hasToo := anchor.details().InTick()
	return e.since(anchor) + time.Duration(own-its), has && hasToo
}

// compareSigns compares what model/details.go names for the kind of two spans.
func (e *end) compareSigns(to *end) (same, other bool) { return e.details().CompareSigns(to.details()) }

func (e *end) duration() time.Duration { return time.Duration(hist.Value(e.bucket)) }

func (e *end) longest() time.Duration { return time.Duration(hist.Value(e.Longest)) }

// took returns the duration of a fragment's top, or if its stamp lacks that, the most that it can have taken.
func (e *end) took() time.Duration {
	if fine, ok := e.details().Bucket(); ok && fine < hist.FineBuckets {
		return time.Duration(hist.Value(hist.Round(hist.FineScale).Index(fine)))
	}
	return e.longest()
}

// follows reports whether details show that a fragment's client or server began after its parent had ended, by more than rounding explains.
func (f *fragment) follows() bool {
	lag, ok := f.top.exactlySince(f.parent)
	const slack = 140 * time.Microsecond // of two ends, beside that of a bucket
	took := f.top.took()
	return ok && took > 0 && lag >= max(took+took/100+slack, call.Moment)
}

// takesMost reports whether a fragment's top may have taken most of the time of an open call that it is directly under.
func (f *fragment) takesMost(lead *end) bool {
	return lead.Open && f.top.since(f.parent).Abs() <= stitch.Tick && 2*f.top.took() > lead.duration()
}

// mayCarry reports whether a fragment's top may be the open call above it: it left no time for another request, or is the same one and ended late.
func (f *fragment) mayCarry(lead *end) bool {
	lag, ok := f.top.exactlySince(f.parent)
	if !ok {
		return f.takesMost(lead) && !f.otherMethod(lead)
	}
	same, other := f.top.compareSigns(f.parent)
	same = !f.otherMethod(lead) && (same || !other && strings.HasSuffix(f.top.Span.To, "."+lead.Span.To))
	return lag < call.Moment && (f.takesMost(lead) && -lag <= max(call.Moment, lead.duration()/100) || same && -2*lag < lead.duration())
}

// aside reports whether a fragment's top may be call.Aside to an open call that it is under.
func (f *fragment) aside(m making) bool {
	if f.top == nil || m.Span == nil || !m.Lead.Open || !m.Span.MayBeAside(&f.top.Span) || call.Crosses(m.Span, &f.top.Span) {
		return false
	}
	same, other := f.top.compareSigns(f.parent)
	return (other || f.otherMethod(m.Lead) || !same && !m.Span.MayBalance(&f.top.Span)) &&
		4*f.top.took() < m.Lead.duration() && 4*(stitch.Tick-f.top.since(f.parent)) > 3*m.Lead.duration()
}

// otherMethod reports whether a fragment's top and an open call are named for different methods.
func (f *fragment) otherMethod(lead *end) bool {
	return call.TwoMethods(lead.operation, f.top.operation)
}

// apart reports whether a fragment began after the request above it had ended, as far as stamps show. See call.Apart.
func (f *fragment) apart() bool {
	sameProcess, _ := f.top.compareSigns(f.parent)
	switch lag := f.top.since(f.parent); {
	case f.top.Span.Kind == span.KindServer && f.parent.Span.Kind == span.KindServer && sameProcess && f.follows():
		return true
	case lag <= 0 || !f.top.Span.Kind.Serves():
		return false
	case f.top.Span.Kind == span.KindConsumer: // its stamp is of its start
		return f.top.row.Name == f.parent.operation || f.top.Span.Target == call.Topic && f.parent.Span.Target == call.Topic && f.top.Span.To != f.parent.Span.To
	default:
		return lag > f.top.longest().Truncate(stitch.Tick)+stitch.Tick
	}
}

// inCallback reports whether a fragment's top is a call of its own that began after the query above it had ended.
func (f *fragment) inCallback() bool {
	query, top := &f.parent.Span, &f.top.Span
	return query.Target == call.Database && top.Kind == span.KindClient && !top.NamesNothing() && (top.Stores() || !query.CarriedBy(top, false)) && f.follows()
}

// retries reports whether a fragment's top is a request that began after the one above it had failed.
func (f *fragment) retries() bool {
	return f.top != nil && f.top.Span.Target == call.Request && f.parent.Span.Target == call.Request && f.parent.Failed && f.follows()
}

// drives reports whether a query is the driver's span for the mapper's call that it is under: it is of another library, and ended no later.
func drives(e *end, m making) bool {
	if m.Span == nil || m.Span.Target != call.Database || e.Span.Target != call.Database || e.Span.To != m.Span.To || e.Span.Apart ||
		call.Crosses(m.Span, &e.Span) || e.samePiece(m.Lead) {
		return false
	}
	lag, ok := e.exactlySince(m.Lead)
	_, other := e.compareSigns(m.Lead)
	return ok && other && lag < call.Moment
}

// isTask reports whether a fragment under a receive span is of another destination and messaging system, and so not that span's message.
func (f *fragment) isTask() bool {
	_, other := f.top.compareSigns(f.parent)
	return other && !f.top.Span.MayShareTopic(&f.parent.Span)
}
