package sums

import (
	"slices"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// Orphans counts a window's fragments that have found no parent.
type Orphans struct {
	All int64
	// Trailing ones may have a parent that is further back than stitch.Near: they are consumers, long, or late.
	Trailing int64
	// TooLate ones came so late that a parent which was on time is out of reach.
	TooLate int64
	// Doubted ones serve a request, and their shard may have lost or forgotten their parent.
	Doubted int64
	// Misplaced counts other spans: clients and servers with one id, whose being apart left some spans under the wrong parent, and those spans.
	Misplaced int64
	// Exposed counts the requests that may be nested in a span which such a fragment lacks, or answer its call, in their own windows.
	// It also counts the Misplaced spans whose being apart may hide that a request is nested.
	Exposed int64
}

// Plus returns the sum of two counts.
func (o Orphans) Plus(more Orphans) Orphans {
	return Orphans{o.All + more.All, o.Trailing + more.Trailing, o.TooLate + more.TooLate, o.Doubted + more.Doubted, o.Misplaced + more.Misplaced, o.Exposed + more.Exposed}
}

// Orphans returns what the step changes in each window's, by its start in Unix milliseconds.
func (j *Joins) Orphans() map[int64]Orphans { return j.orphans }

// addOrphan counts an orphan, misplaced or exposed span, or if undo is Withdrawn, takes it back.
func (j *Joins) addOrphan(c correction, undo Marks) {
	top := c.span
	o, late := Orphans{All: 1}, top.party.Start.Sub(time.UnixMilli(top.window))
	if undo != 0 {
		o.All = -1
	}
	if top.Span.Kind == span.KindConsumer || time.Duration(hist.Value(top.bucket)) > stitch.Near-late {
		o.Trailing = o.All
	}
	if late > stitch.Reach {
		o.TooLate = o.All
	}
	if top.check&stitch.Doubted != 0 && top.Span.Kind.Serves() { // any other flags its service
		o.Doubted = o.All
	}
	switch c.what {
	case misplaced:
		o = Orphans{Misplaced: o.All}
	case exposed:
		o = Orphans{Exposed: o.All}
	default:
	}
	j.orphans[top.window] = j.orphans[top.window].Plus(o)
}

// WindowsExposedTo returns, in order, the windows of the spans under some parents that may be, or lead to, a request that is nested in them.
func (l *Ends) WindowsExposedTo(parents []stitch.Key) ([]time.Time, error) {
	ends, err := l.withKeys(parents)
	return windowsOf(slices.DeleteFunc(ends, func(e end) bool { return e.Role != model.Top && e.Role != model.Inner || e.Span.Kind.Calls() }), err)
}
